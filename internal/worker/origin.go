package worker

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

// originRecord is the origin ID of a worker's latest ring, which it gives to a ring document that it has to create (S13).
// It holds only for an equal Owner, since a separate cluster on a copy of the store can have either half.
type originRecord struct {
	Owner    directoryOwner `json:"owner"`
	OriginID uint64         `json:"origin_id"`
}

type originFile struct {
	owner directoryOwner
	// originID is the latest one. Each write reads it under writeMutex, so the last write has it.
	originID   atomic.Uint64
	writeMutex sync.Mutex
	path       string
	logger     *slog.Logger
	writes     sync.WaitGroup
}

// openOriginFile returns an originID of 0 if the file is missing, damaged or of another owner.
func (w *worker) openOriginFile(identity rpc.ClusterIdentity) *originFile {
	file := &originFile{path: filepath.Join(w.config.DataDirectory, "origin.json"), logger: w.config.Logger}
	file.owner = w.newDirectoryOwner(identity)
	var saved originRecord
	if content, err := os.ReadFile(file.path); err == nil && json.Unmarshal(content, &saved) == nil && saved.Owner == file.owner {
		file.originID.Store(saved.OriginID)
	}
	w.closers = append(w.closers, file.writes.Wait)
	return file
}

// saveOriginID does not wait for the disk.
func (f *originFile) saveOriginID(originID uint64) {
	if f.originID.Swap(originID) == originID {
		return
	}
	f.writes.Go(func() {
		f.writeMutex.Lock()
		defer f.writeMutex.Unlock()
		content, err := json.Marshal(originRecord{f.owner, f.originID.Load()})
		if err == nil {
			err = renameio.WriteFile(f.path, content, 0o600)
		}
		if err != nil {
			f.logger.Warn("cannot save the ring's origin ID", "path", f.path, "error", err)
		}
	})
}
