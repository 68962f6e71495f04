package fuse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/object"
)

// preservedVersion is a local copy of a version that this mount has removed while it was open for reading. A mapping has no
// other way to survive that: it gets SIGBUS where a read gets ESTALE.
type preservedVersion struct {
	spool          *spoolFile
	referenceCount atomic.Int64
	// size is its part of space.totalSize.
	size  int64
	space *preservedSpace
}

// preservedSpace counts the bytes of all preserved versions, and of those among them whose download has not ended.
type preservedSpace struct{ totalSize, pendingSize atomic.Int64 }

func (v *preservedVersion) release() {
	if v.referenceCount.Add(-1) == 0 {
		_ = v.spool.Close()
		v.space.totalSize.Add(-v.size)
	}
}

var errReadersClosed = errors.New("the readers of the version have closed it")

// preserveVersionsLocked downloads the versions that the read-only opens of p have, once each. The kernel locks the directory
// meanwhile, also for lookups, so Config.Timeout bounds the downloads.
func (f *fileSystem) preserveVersionsLocked(p *openPath) {
	if !f.paths.isShared(p) {
		return
	}
	readersByETag := map[object.ETag][]*reader{}
	for h := range f.handles.all() {
		if r := h.reader; r != nil && h.path == p && r.version.Size > 0 && r.preserved.Load() == nil {
			etag := f.followRenamesLocked(h).Version().ETag
			readersByETag[etag] = append(readersByETag[etag], r)
		}
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	for _, readers := range readersByETag {
		if err := f.preserveVersion(ctx, p.path, readers); err != nil && !errors.Is(err, errReadersClosed) {
			f.Logger.Warn("cannot keep a removed file for its readers, which can get ESTALE or SIGBUS", "path", p.path, "error", err)
		}
	}
}

func (f *fileSystem) preserveVersion(ctx context.Context, path object.Path, readers []*reader) error {
	version := readers[0].file.Load().Version()
	spool, err := newSpoolFile(f.SpoolDirectory)
	if err != nil {
		return err
	}
	preserved := &preservedVersion{spool: spool, size: version.Size, space: &f.preserved}
	pendingSize := f.preserved.pendingSize.Add(version.Size)
	defer f.preserved.pendingSize.Add(-version.Size)
	totalSize := f.preserved.totalSize.Add(version.Size)
	preserved.referenceCount.Store(1)
	defer preserved.release()
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(spool.file.Fd()), &status); err != nil {
		return err
	}
	// A full disk would fail the files that are being written, so the copies together leave as much free as they take.
	if freeSize := status.Bavail * uint64(status.Bsize); uint64(totalSize+pendingSize) > freeSize {
		return fmt.Errorf("with its %d bytes, the copies of removed files would take %d, over half of the space available in --spool-dir",
			version.Size, totalSize)
	}
	source := f.Client.OpenVersion(ctx, path, version)
	defer source.Close()
	if _, err := source.WriteTo(preservingWriter{io.NewOffsetWriter(spool, 0), readers}); err != nil {
		return err
	}
	for _, r := range readers {
		r.mu.Lock()
		if !r.isClosed.Load() {
			preserved.referenceCount.Add(1)
			r.preserved.Store(preserved)
		}
		r.mu.Unlock()
	}
	return nil
}

// preservingWriter ends a download with its last reader. The RELEASE of a file can arrive after the unlink that follows its close.
type preservingWriter struct {
	output  io.Writer
	readers []*reader
}

func (w preservingWriter) Write(data []byte) (int, error) {
	if !slices.ContainsFunc(w.readers, func(r *reader) bool { return !r.isClosed.Load() }) {
		return 0, errReadersClosed
	}
	return w.output.Write(data)
}
