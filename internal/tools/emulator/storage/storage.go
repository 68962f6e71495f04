// Package storage is the emulator's durable object store: S3's semantics without latency, limits or faults.
//
// Metadata and small bodies are in one bbolt database, and each large body is a file. A file is synced before the
// transaction that refers to it commits, and a reader sees only committed transactions, so nothing that was
// acknowledged or served is lost in a crash. Procedural datasets lie under the database: a stored record, or a
// tombstone, hides the procedural object at its path.
package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/loxbridge/ringcache/internal/object"
)

// The tables of the database.
var (
	bucketTable  = []byte("buckets")  // name -> creation time
	objectTable  = []byte("objects")  // path -> record
	blobTable    = []byte("blobs")    // blob ID -> bytes, or nothing if the blob is a file
	uploadTable  = []byte("uploads")  // path, NUL, upload ID -> uploadRecord
	partTable    = []byte("parts")    // upload ID, part number -> record
	datasetTable = []byte("datasets") // path of the prefix -> dataset.Spec
	shardTable   = []byte("shard")    // "shard" -> Shard
)

// Storage implements object.Backend.
type Storage struct {
	// KeepsETagOnCopy gives a copy the ETag of its source.
	KeepsETagOnCopy atomic.Bool
	// IsEncrypting makes SSE-KMS the default encryption, which gives random ETags. The bytes are stored as they are.
	IsEncrypting atomic.Bool

	database      *bolt.DB
	shard         Shard
	blobDirectory string
	lastBlobID    atomic.Uint64
	datasets      atomic.Pointer[datasetList]
	datasetMutex  sync.Mutex // serializes AddDataset

	mutations         chan *mutation
	closing, finished chan struct{}
}

var _ object.Backend = (*Storage)(nil)

// Options are the options of Open.
type Options struct {
	// SkipSync omits fsync. Objects then survive a process crash, but not a power loss. It is for tests.
	SkipSync bool
	// Shard limits listings to its part of the procedural objects. The caller sends it no request for another path.
	Shard Shard
}

// Open creates or recovers the storage in directory.
func Open(directory string, options Options) (*Storage, error) {
	s := &Storage{
		shard:         options.Shard,
		blobDirectory: filepath.Join(directory, "blobs"),
		mutations:     make(chan *mutation),
		closing:       make(chan struct{}),
		finished:      make(chan struct{}),
	}
	if err := os.MkdirAll(s.blobDirectory, 0o700); err != nil {
		return nil, err
	}
	var err error
	s.database, err = bolt.Open(filepath.Join(directory, "objects.db"), 0o600, &bolt.Options{
		Timeout: 2 * time.Second, NoSync: options.SkipSync, NoGrowSync: options.SkipSync,
		NoFreelistSync: true, FreelistType: bolt.FreelistMapType,
	})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("data directory %s is in use by another emulator", directory)
	} else if err != nil {
		return nil, fmt.Errorf("open database in %s: %w", directory, err)
	}
	err = errors.Join(s.database.Update(s.recoverState), s.syncDirectory(directory), s.syncDirectory(filepath.Dir(directory)))
	if err != nil {
		return nil, errors.Join(err, s.database.Close())
	}
	go s.commitMutations()
	return s, nil
}

func (s *Storage) recoverState(tx *bolt.Tx) error {
	for _, table := range [][]byte{bucketTable, objectTable, blobTable, uploadTable, partTable, datasetTable, shardTable} {
		if _, err := tx.CreateBucketIfNotExists(table); err != nil {
			return err
		}
	}
	return errors.Join(s.checkShard(tx), s.recoverBlobs(tx), s.loadDatasets(tx))
}

func (s *Storage) syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return s.syncAndClose(directory)
}

func (s *Storage) syncAndClose(file *os.File) error {
	if s.database.NoSync {
		return file.Close()
	}
	return errors.Join(file.Sync(), file.Close())
}

// Close waits for the commit in progress and closes the database. It must be called once.
func (s *Storage) Close() error {
	close(s.closing)
	<-s.finished
	return s.database.Close()
}
