package fuse

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
)

// The first byte of a key of a spillTable. An ID's value is a spilledDirectory, and a path's value is an ID.
const idKeyKind, pathKeyKind = 'i', 'p'

var spillBucket = []byte("directories")

// spilledDirectory is what a directory's node needs to be restored.
type spilledDirectory struct {
	_                struct{} `cbor:",toarray"`
	ID, LookupCount  uint64
	Path, Descendant []byte
	EmptiedAt        int64
	IsCached         bool
}

// spillTable holds directories in a file without a name. It is read through a mapping, so its pages are the kernel's to reclaim.
// The methods of a nil table find nothing.
type spillTable struct{ database *bbolt.DB }

func openSpillTable(directory string) (*spillTable, error) {
	openFile := func(string, int, os.FileMode) (*os.File, error) { return createSpool(directory) }
	database, err := bbolt.Open("", 0, &bbolt.Options{OpenFile: openFile, NoSync: true, NoGrowSync: true, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, err
	}
	return &spillTable{database}, nil
}

func encodeIDKey(id uint64) []byte          { return binary.BigEndian.AppendUint64([]byte{idKeyKind}, id) }
func encodePathKey(path object.Path) []byte { return append([]byte{pathKeyKind}, path...) }

func (t *spillTable) view(read func(*bbolt.Bucket)) {
	if t == nil {
		return
	}
	_ = t.database.View(func(transaction *bbolt.Tx) error { // It fails only after a Close.
		if bucket := transaction.Bucket(spillBucket); bucket != nil {
			read(bucket)
		}
		return nil
	})
}

func (t *spillTable) get(id uint64) (directory spilledDirectory, ok bool) {
	t.view(func(bucket *bbolt.Bucket) { ok = cbor.Unmarshal(bucket.Get(encodeIDKey(id)), &directory) == nil })
	return directory, ok
}

// findID returns 0 if the table lacks path.
func (t *spillTable) findID(path object.Path) (id uint64) {
	t.view(func(bucket *bbolt.Bucket) {
		if value := bucket.Get(encodePathKey(path)); value != nil {
			id = binary.BigEndian.Uint64(value)
		}
	})
	return id
}

func (t *spillTable) listIDs(prefix object.Path) (ids []uint64) {
	t.view(func(bucket *bbolt.Bucket) {
		cursor, start := bucket.Cursor(), encodePathKey(prefix)
		for key, value := cursor.Seek(start); bytes.HasPrefix(key, start); key, value = cursor.Next() {
			ids = append(ids, binary.BigEndian.Uint64(value))
		}
	})
	return ids
}

// replace changes nothing if it fails. It removes the records of removedIDs and of added, and then adds the latter.
func (t *spillTable) replace(removedIDs []uint64, added []spilledDirectory) error {
	return t.database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(spillBucket)
		if err != nil {
			return err
		}
		for _, directory := range added {
			removedIDs = append(removedIDs, directory.ID)
		}
		for _, id := range removedIDs {
			idKey := encodeIDKey(id)
			var earlier spilledDirectory
			if cbor.Unmarshal(bucket.Get(idKey), &earlier) != nil {
				continue
			}
			// A later directory can have taken the path.
			if pathKey := encodePathKey(object.Path(earlier.Path)); bytes.Equal(bucket.Get(pathKey), idKey[1:]) {
				err = errors.Join(err, bucket.Delete(pathKey))
			}
			err = errors.Join(err, bucket.Delete(idKey))
		}
		for _, directory := range added {
			idKey := encodeIDKey(directory.ID)
			value, encodeErr := cbor.Marshal(directory)
			err = errors.Join(err, encodeErr, bucket.Put(idKey, value), bucket.Put(encodePathKey(object.Path(directory.Path)), idKey[1:]))
		}
		return err
	})
}
