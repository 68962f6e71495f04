package transfer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
)

func (b *Batch) submitDownloads(source object.Path, destination string, options CopyOptions) error {
	var root *os.Root
	// The directory is created only once an object is known to exist.
	submit := func(directory, name string, path object.Path, version object.Fingerprint) (err error) {
		if root == nil {
			if err := os.MkdirAll(directory, 0o777); err != nil {
				return err
			}
			if root, err = os.OpenRoot(directory); err != nil {
				return err
			}
			b.closers = append(b.closers, root)
		}
		pair := Pair{path, toLocalPath(strings.TrimSuffix(directory, "/") + "/" + name)}
		b.planCopy(pair, config.FormatRemotePath(path), version.Size, func(progress *progressCounter) error {
			if options.IsRecursive && b.order.GetStage(pair.Destination) > 0 {
				if _, err := checkListedMarker(b.ctx, b.client, path, version, options.IsCached); err != nil {
					return err
				}
			}
			return b.download(path, version, root, name, progress)
		})
		return nil
	}
	if options.IsRecursive {
		return b.walkCopySources(config.ToDirectory(source), options.IsCached, func(path object.Path, relativeKey string, version object.Fingerprint) {
			b.reportFailure(config.FormatRemotePath(path), submit(destination, relativeKey, path, version))
		})
	}
	version, err := b.statObject(source)
	if err != nil {
		return err
	}
	info, err := os.Stat(destination)
	if (err == nil && info.IsDir()) || strings.HasSuffix(destination, "/") {
		return submit(destination, getBaseName(source), source, version)
	}
	if err == nil && !info.Mode().IsRegular() {
		// A device or a pipe, such as /dev/null, is written in place.
		b.submit(config.FormatRemotePath(source), version.Size, func(progress *progressCounter) error {
			file, err := os.OpenFile(destination, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(b.writeVersion(source, version, file, progress), file.Close())
		})
		return nil
	}
	return submit(filepath.Dir(destination), filepath.Base(destination), source, version)
}

// download writes an object to name under root, through a temporary file. It refuses a name that the file system would
// resolve to another one, or that is a symbolic link, and root refuses a linked directory outside it. The file is durable at
// the return, since the caller may delete the source or write a commit marker next.
func (b *Batch) download(
	path object.Path, version object.Fingerprint, root *os.Root, name string, progress *progressCounter,
) error {
	isMarker := strings.HasSuffix(string(path), "/") && version.Size == 0
	if isMarker && name == "" {
		return nil
	} else if isMarker {
		name = strings.TrimSuffix(name, "/")
	}
	if !filepath.IsLocal(name) || filepath.Clean(name) != name || name == "." {
		return errors.New(`the key has an empty, "." or ".." segment, so no file has its name`)
	}
	if isMarker {
		return root.MkdirAll(name, 0o777)
	}
	if err := root.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	if info, err := root.Lstat(name); err == nil && info.Mode()&os.ModeSymlink != 0 {
		return fmt.Errorf("the destination %q is a symbolic link: remove it, or name its target", filepath.Join(root.Name(), name))
	}
	temporaryName := filepath.Join(filepath.Dir(name), ".ringcache-"+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if err = b.writeCurrentVersion(path, version, file, progress); err == nil {
		err = syncFile(file)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName)
		return err
	}
	directory, err := root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}

// syncFile is File.Sync, but succeeds on a file system that has no fsync for this type of file, as some have none for directories.
func syncFile(file *os.File) error {
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// writeCurrentVersion starts again with the current version if the object is overwritten during the download.
func (b *Batch) writeCurrentVersion(
	path object.Path, version object.Fingerprint, file *os.File, progress *progressCounter,
) error {
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		err := b.writeVersion(path, version, io.NewOffsetWriter(file, 0), progress)
		if !errors.Is(err, object.ErrVersionChanged) || attempt == maxAttempts {
			return err
		}
		progress.reset()
		version, err = b.client.Stat(b.ctx, path)
		if err = errors.Join(err, file.Truncate(0)); err != nil {
			return err
		}
	}
}

func (b *Batch) writeVersion(path object.Path, version object.Fingerprint, output io.Writer, progress *progressCounter) error {
	source := b.client.OpenVersion(b.ctx, path, version)
	defer source.Close()
	_, err := io.Copy(io.MultiWriter(output, progress), source)
	return err
}
