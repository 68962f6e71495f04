package fuse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// This file keeps content that the mount will not store, and whose loss no call can report: that of a killed writer, of a
// mapping after its last close, and of a file that is open at a shutdown.

// siblingInfix precedes the random end of a sibling's name.
const siblingInfix = ".unstored-"

// dropTable has the moves of dropped content to the trash that are in progress.
type dropTable struct {
	// siblings has the object.Path of each one, from before its upload until after its delete.
	siblings sync.Map

	mu sync.Mutex
	// exitDeadlines has the end of the last wait of each exiting process, by its ID.
	exitDeadlines map[int]time.Time
}

// getTransferTime is what a move of size bytes to the trash may take in addition to Config.Timeout.
func getTransferTime(size int64) time.Duration {
	return time.Duration(size/minStreamRate) * time.Second
}

// newExitContext limits the wait of closer for the upload or the move of size bytes. An exit closes one file after another, so all of them
// share one Timeout.
func (f *fileSystem) newExitContext(closer process, size int64) (context.Context, context.CancelFunc) {
	t, now := &f.drops, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.exitDeadlines, func(_ int, deadline time.Time) bool { return now.Sub(deadline) > f.Timeout })
	deadline, isKnown := t.exitDeadlines[closer.id]
	if !isKnown {
		deadline = now.Add(f.Timeout)
	}
	if t.exitDeadlines == nil {
		t.exitDeadlines = map[int]time.Time{}
	}
	t.exitDeadlines[closer.id] = deadline.Add(getTransferTime(size))
	return context.WithDeadline(context.Background(), t.exitDeadlines[closer.id])
}

// isTemporarySibling reports whether path, which a listing has returned, is only on its way to the trash, or has arrived.
func (f *fileSystem) isTemporarySibling(path object.Path) bool {
	if !strings.Contains(string(path[len(getParent(path)):]), siblingInfix) {
		return false
	}
	if _, isInProgress := f.drops.siblings.Load(path); isInProgress {
		return true
	}
	return f.isAbsent(path)
}

// isAbsent is false after an error.
func (f *fileSystem) isAbsent(path object.Path) bool {
	version, err := f.statFile(path)
	return err == nil && !version.Exists()
}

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
	directory, suffix := getParent(path), siblingInfix+rand.Text()[:12]
	name := "." + string(path[len(directory):])
	maxLength := min(maxNameLength, object.MaxKeyLength-len(directory.Key())) - len(suffix)
	return directory + object.Path(strings.ToValidUTF8(name[:max(1, min(len(name), maxLength))], "")+suffix)
}

// sendToTrash stores the content of s as sibling and deletes that, since the trash takes only copies of stored versions.
func (f *fileSystem) sendToTrash(ctx context.Context, sibling object.Path, s *sharedFile) error {
	// A process's exit can be waiting, and the fallback needs no store.
	ctx, cancel := context.WithTimeout(ctx, f.Timeout+getTransferTime(s.size.Load()))
	defer cancel()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := f.checkPathsAreMutableContext(ctx, sibling); err != nil {
		return err
	}
	f.drops.siblings.Store(sibling, nil)
	defer func() {
		if ctx.Err() == nil {
			f.drops.siblings.Delete(sibling)
			return
		}
		// The store can have applied an upload whose deadline has passed.
		go func() {
			defer f.drops.siblings.Delete(sibling)
			ctx, cancel := f.newRequestContext()
			defer cancel()
			_ = f.deleteSibling(ctx, sibling)
		}()
	}()
	_, err := transfer.Upload(ctx, f.Client, sibling, s.newSpoolReader(), client.PutOptions{ExpectedSize: s.size.Load()})
	if err != nil && !errors.Is(err, object.ErrInternal) {
		return err
	}
	if err := errors.Join(err, f.deleteSibling(ctx, sibling)); err != nil {
		return err
	}
	// A delete also succeeds where the workers make no copy.
	entries, err := f.Client.ListTrash(ctx, sibling)
	if err == nil && len(entries) == 0 {
		return errors.New("the trash has no copy, as under --no-trash or in a bucket with versioning")
	}
	return err
}

func (f *fileSystem) deleteSibling(ctx context.Context, sibling object.Path) error {
	_, err := retryUnapplied(func() (struct{}, error) {
		return struct{}{}, f.Client.DeleteWith(ctx, sibling, client.DeleteOptions{Retention: object.RetainClose})
	})
	return err
}

// saveContentLocked copies the content of s to a file in SpoolDirectory, and returns its name, or "" after a failure.
func (f *fileSystem) saveContentLocked(s *sharedFile, cause error) (name string) {
	err := s.spoolError
	if err == nil {
		name, err = saveFile(f.SpoolDirectory, s.newSpoolReader())
	}
	f.logSavedContent(s.owner.path, name, err, cause)
	if err != nil {
		return ""
	}
	return name
}

// saveUploadingContent is saveContentLocked for a file whose lock an upload holds. Without an upload, it does nothing.
func (f *fileSystem) saveUploadingContent(s *sharedFile, cause error) {
	if spool := s.uploadingSpool.Load(); spool != nil {
		name, err := saveFile(f.SpoolDirectory, io.NewSectionReader(spool, 0, s.size.Load()))
		f.logSavedContent(f.paths.getPath(s.owner), name, err, cause)
	}
}

func (f *fileSystem) logSavedContent(path object.Path, name string, saveError, cause error) {
	if saveError != nil {
		f.Logger.Error("cannot save unstored content", "path", path, "error", errors.Join(saveError, cause))
		return
	}
	f.Logger.Error("saved unstored content", "path", path, "saved_file", name, "error", cause)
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
