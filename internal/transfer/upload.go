package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"mime"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
)

func (b *Batch) submitUploads(source string, destination object.Path, isRecursive bool) error {
	if source == "-" {
		if strings.HasSuffix(string(destination), "/") {
			return errors.New("standard input has no name: the destination needs a key that does not end in a slash")
		}
		b.planCopy(Pair{"-", destination}, source, 0, func(progress *progressCounter) error {
			return b.upload(os.Stdin, destination, nil, progress)
		})
		return nil
	}
	info, err := os.Stat(source)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		b.submitUpload(source, info.Size(), completePath(destination, filepath.Base(source)), nil)
		return nil
	case !isRecursive:
		return errIsDirectory
	}
	// WalkDir does not follow a root that is a symbolic link, and resolves LINK/.. as text.
	root, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	return b.submitTreeUploads(root, config.ToDirectory(destination))
}

// walkFiles calls visit for each entry under root that is no directory, and for each directory that it cannot list.
func (b *Batch) walkFiles(root string, destination object.Path, visit func(name string, path object.Path, err error)) error {
	return filepath.WalkDir(root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			relativeName, relativeErr := filepath.Rel(root, name)
			visit(name, destination+object.Path(relativeName), cmp.Or(err, relativeErr))
		}
		return b.ctx.Err()
	})
}

// submitTreeUploads uploads only the commit markers of a first walk, in their versions at that time, as walkCopySources does.
func (b *Batch) submitTreeUploads(root string, destination object.Path) error {
	markerInfos, markers := map[object.Path]fs.FileInfo{}, map[object.Path]object.Fingerprint{}
	var firstErr error // of the first walk, which may then lack a marker
	err := b.walkFiles(root, destination, func(name string, path object.Path, err error) {
		if err == nil && b.order.GetStage(path) > 0 {
			var info fs.FileInfo
			if info, err = os.Stat(name); err == nil {
				markerInfos[path], markers[path] = info, getLocalFingerprint(info)
			}
		}
		firstErr = cmp.Or(firstErr, err)
	})
	if err != nil {
		return err
	}
	return b.walkFiles(root, destination, func(name string, path object.Path, err error) {
		info, statErr := os.Stat(name)
		switch listed := markerInfos[path]; {
		case err != nil || statErr != nil:
			b.reportFailure(name, cmp.Or(err, statErr))
		case !info.Mode().IsRegular():
			b.reportFailure(name, errors.New("not a regular file or a symbolic link to one"))
		case listed != nil || b.order.GetStage(path) == 0:
			b.submitUpload(name, info.Size(), path, listed)
		case firstErr != nil:
			b.reportFailure(name, firstErr)
		case b.hasPublishingMarker(markers, path, getLocalFingerprint(info)):
			b.reportFailure(name, errMarkerRewritten)
		}
	})
}

func getLocalFingerprint(info fs.FileInfo) object.Fingerprint {
	return object.Fingerprint{Size: info.Size(), LastModified: info.ModTime().Unix()}
}

// submitUpload stores the file only in the version listed, unless that is nil.
func (b *Batch) submitUpload(name string, size int64, destination object.Path, listed fs.FileInfo) {
	b.planCopy(Pair{toLocalPath(name), destination}, name, size, func(progress *progressCounter) error {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		return b.upload(file, destination, listed, progress)
	})
}

// versionChecker is an empty reader that fails unless file is in the version listed.
type versionChecker struct {
	file   *os.File
	listed fs.FileInfo
}

// Read returns io.EOF for the version listed.
func (c versionChecker) Read([]byte) (int, error) {
	info, err := c.file.Stat()
	if err == nil && (!os.SameFile(info, c.listed) || info.Size() != c.listed.Size() || !info.ModTime().Equal(c.listed.ModTime())) {
		err = errMarkerRewritten
	}
	return 0, cmp.Or(err, io.EOF)
}

func (b *Batch) upload(file *os.File, destination object.Path, listed fs.FileInfo, progress *progressCounter) error {
	source := io.TeeReader(newInterruptibleReader(b.ctx, file), progress)
	if listed != nil {
		source = io.MultiReader(source, versionChecker{file, listed})
	}
	status, err := file.Stat()
	if err != nil {
		return err
	}
	options := client.PutOptions{ExpectedSize: status.Size()}
	if !status.Mode().IsRegular() {
		options.Retention = object.RetainClose // A producer that fails gives the same EOF as one that has finished.
	}
	_, err = Upload(b.ctx, b.client, destination, source, options)
	return err
}

// newInterruptibleReader delays the end of a pipe. A signal to a whole pipeline ends the producer, whose EOF can arrive
// before the same signal has cancelled ctx.
func newInterruptibleReader(ctx context.Context, file *os.File) io.Reader {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file
	}
	return io.MultiReader(file, interruptWaiter{ctx})
}

// interruptWaiter is an empty reader that fails if ctx ends soon.
type interruptWaiter struct{ ctx context.Context }

// Read sleeps in steps, so that the wait does not pass while the process gets no CPU.
func (w interruptWaiter) Read([]byte) (int, error) {
	const stepCount, stepDuration = 10, 10 * time.Millisecond
	for range stepCount {
		if err := clock.Sleep(w.ctx, stepDuration); err != nil {
			return 0, err
		}
	}
	return 0, io.EOF
}

// InferAttributes returns the content type that the extension of path implies, if any.
func InferAttributes(path object.Path) (attributes object.Attributes) {
	if contentType := mime.TypeByExtension(filepath.Ext(path.Key())); contentType != "" {
		attributes, _ = object.NewAttributes(map[string]string{"content-type": contentType})
	}
	return attributes
}

// Upload stores all of source or nothing. Without attributes, it sets those of InferAttributes.
func Upload(
	ctx context.Context, c *client.Client, destination object.Path, source io.Reader, options client.PutOptions,
) (object.ETag, error) {
	options.Attributes = cmp.Or(options.Attributes, InferAttributes(destination))
	writer := c.Create(ctx, destination, options)
	defer writer.Abort()
	if _, err := io.Copy(writer, source); err != nil {
		return object.ETag{}, err
	}
	err := writer.Commit()
	return writer.ETag(), err
}
