package worker

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

// openDataDirectory locks the data directory, and reads the worker's ID from it or creates one. Two processes with one
// ID would replace each other in the ring without end.
func (w *worker) openDataDirectory(context.Context) error {
	directory := w.config.DataDirectory
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, "worker-id"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	w.closers = append(w.closers, func() { _ = file.Close() })
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("data directory %s is in use by another worker: %w", directory, err)
	}
	w.self.ID = w.config.ID
	if w.self.ID != "" {
		return nil
	}
	stored, err := io.ReadAll(io.LimitReader(file, maxIDLength))
	w.self.ID = strings.TrimSpace(string(stored))
	if err != nil || w.self.ID != "" && !strings.ContainsFunc(w.self.ID, isInvalidInID) {
		return err
	}
	w.self.ID = strings.ToLower(rand.Text()[:generatedIDLength])
	if _, err := file.WriteAt([]byte(w.self.ID+"\n"), 0); errors.Join(err, file.Truncate(generatedIDLength+1),
		file.Sync()) != nil {
		w.config.Logger.Warn("cannot save the worker's ID, so its ring position will change at the next start", "path",
			file.Name(), "error", err)
	}
	return nil
}

// directoryOwner is the cluster that last used a data directory. A new peer secret changes only Identity, and a new name
// of the store only Location, so either one identifies the cluster.
type directoryOwner struct {
	Identity string `json:"identity"`
	// Location is a hash of the store's endpoint and the control prefix.
	Location string `json:"location"`
}

func (w *worker) newDirectoryOwner(identity rpc.ClusterIdentity) directoryOwner {
	location := sha256.Sum256([]byte(w.store.GetEndpoint() + " " + string(w.config.Control)))
	return directoryOwner{hex.EncodeToString(identity[:]), hex.EncodeToString(location[:])}
}

// claimPinsFile returns the path of the pins file, after moving aside one of another cluster. Workers merge their pins,
// so that file would change the pins of this cluster.
func (w *worker) claimPinsFile(identity rpc.ClusterIdentity) string {
	pinsPath, ownerPath := filepath.Join(w.config.DataDirectory, "pins.json"), filepath.Join(w.config.DataDirectory, "owner.json")
	current, previous := w.newDirectoryOwner(identity), directoryOwner{}
	content, err := os.ReadFile(ownerPath)
	if err == nil && json.Unmarshal(content, &previous) == nil &&
		previous.Identity != current.Identity && previous.Location != current.Location {
		backupPath := pinsPath + ".other-cluster"
		if err := os.Rename(pinsPath, backupPath); err == nil {
			w.config.Logger.Warn("the data directory is from another cluster, whose pins do not apply", "moved_to", backupPath)
		} else if !errors.Is(err, fs.ErrNotExist) {
			w.config.Logger.Warn("cannot move the pins of another cluster aside, so this worker saves no pins", "error", err)
			return ""
		}
	}
	if previous != current {
		if content, err = json.Marshal(current); err == nil {
			err = renameio.WriteFile(ownerPath, content, 0o600)
		}
		if err != nil {
			w.config.Logger.Warn("cannot record the cluster in the data directory", "path", ownerPath, "error", err)
		}
	}
	return pinsPath
}

const (
	generatedIDLength = 12
	maxIDLength       = 128
)

// isInvalidInID recognizes a corrupt ID file.
func isInvalidInID(r rune) bool { return r <= ' ' || r > '~' }
