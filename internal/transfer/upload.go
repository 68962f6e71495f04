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
			return b.upload(os.Stdin, destination, progress)
		})
		return nil
	}
	info, err := os.Stat(source)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		b.submitUpload(source, info.Size(), completePath(destination, filepath.Base(source)))
		return nil
	case !isRecursive:
		return errIsDirectory
	}
	// The trailing separator makes WalkDir follow a source that is a symbolic link.
	return filepath.WalkDir(source+"/", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = b.submitTreeUpload(source, name, config.ToDirectory(destination))
		}
		b.reportFailure(name, err)
		return b.ctx.Err()
	})
}

func (b *Batch) submitTreeUpload(root, name string, destination object.Path) error {
	info, err := os.Stat(name)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("not a regular file or a symbolic link to one")
	}
	relativeName, err := filepath.Rel(root, name)
	if err == nil {
		b.submitUpload(name, info.Size(), destination+object.Path(relativeName))
	}
	return err
}

func (b *Batch) submitUpload(name string, size int64, destination object.Path) {
	b.planCopy(Pair{toLocalPath(name), destination}, name, size, func(progress *progressCounter) error {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		return b.upload(file, destination, progress)
	})
}

func (b *Batch) upload(file *os.File, destination object.Path, progress *progressCounter) error {
	source := io.TeeReader(newInterruptibleReader(b.ctx, file), progress)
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
