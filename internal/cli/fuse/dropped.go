package fuse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// This file keeps content that the mount will not store, and whose loss no call can report: that of a killed writer, of a
// mapping after its last close, and of a file that is open at a shutdown.

// keepDroppedContentLocked puts the content of s in the trash, or else in SpoolDirectory. It does so once for the same content.
func (f *fileSystem) keepDroppedContentLocked(ctx context.Context, s *sharedFile) {
	if s.isKept || s.spool == nil || s.spoolError != nil || s.size.Load() == 0 || s.owner.path == "" {
		return
	}
	s.isKept = true
	s.dropStream()
	sibling := newSiblingPath(s.owner.path)
	if err := f.sendToTrash(ctx, sibling, s); err == nil {
		f.Logger.Warn("moved unstored content to the trash", "path", s.owner.path, "trash_path", "s3://"+sibling)
	} else if !slices.ContainsFunc(s.handles, func(h *handle) bool { return h.savedName != "" }) {
		f.saveContentLocked(s, fmt.Errorf("cannot move the content to the trash as s3://%s: %w", sibling, err))
	}
}

// newSiblingPath returns an unused, hidden name in the directory of path, which the same grants and purges cover. It does not
// end in the name of path, so no pattern for that file's type or for a commit marker matches it.
func newSiblingPath(path object.Path) object.Path {
	directory, suffix := getParent(path), ".unstored-"+rand.Text()[:12]
	name := "." + string(path[len(directory):])
	maxLength := min(maxNameLength, object.MaxKeyLength-len(directory.Key())) - len(suffix)
	return directory + object.Path(strings.ToValidUTF8(name[:max(1, min(len(name), maxLength))], "")+suffix)
}

// sendToTrash stores the content of s as sibling and deletes that, since the trash takes only copies of stored versions.
func (f *fileSystem) sendToTrash(ctx context.Context, sibling object.Path, s *sharedFile) error {
	// A process's exit can be waiting, and the fallback needs no store.
	ctx, cancel := context.WithTimeout(ctx, f.Timeout+time.Duration(s.size.Load()/minStreamRate)*time.Second)
	defer cancel()
	if err := f.checkPathsAreMutable(sibling); err != nil {
		return err
	}
	_, err := transfer.Upload(ctx, f.Client, sibling, s.newSpoolReader(), client.PutOptions{ExpectedSize: s.size.Load()})
	if err != nil && !errors.Is(err, object.ErrInternal) {
		return err
	}
	_, deleteErr := retryUnapplied(func() (struct{}, error) {
		return struct{}{}, f.Client.DeleteWith(ctx, sibling, client.DeleteOptions{Retention: object.RetainClose})
	})
	return errors.Join(err, deleteErr)
}

// saveContentLocked copies the content of s to a file in SpoolDirectory, and returns its name, or "" after a failure.
func (f *fileSystem) saveContentLocked(s *sharedFile, cause error) (name string) {
	err := s.spoolError
	if err == nil {
		name, err = saveFile(f.SpoolDirectory, s.newSpoolReader())
	}
	if err != nil {
		f.Logger.Error("cannot save unstored content", "path", s.owner.path, "error", errors.Join(err, cause))
		return ""
	}
	f.Logger.Error("saved unstored content", "path", s.owner.path, "saved_file", name, "error", cause)
	return name
}

func saveFile(directory string, content io.Reader) (name string, err error) {
	file, err := os.CreateTemp(directory, "ringcache-unstored-")
	if err != nil {
		return "", err
	}
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = os.Remove(file.Name())
	}
	return file.Name(), err
}
