package worker

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	isValid := w.self.ID != "" && !strings.ContainsFunc(w.self.ID, isInvalidInID)
	if err != nil || isValid {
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

const (
	generatedIDLength = 12
	maxIDLength       = 128
)

// isInvalidInID recognizes a corrupt ID file.
func isInvalidInID(r rune) bool { return r <= ' ' || r > '~' }
