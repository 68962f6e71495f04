package transfer

import (
	"cmp"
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
			write := b.writeCurrentVersion
			if options.IsRecursive && b.order.GetStage(pair.Destination) > 0 {
				write = b.writeListedMarker
				if _, err := checkListedMarker(b.ctx, b.client, path, version, options.IsCached); err != nil {
					return err
				}
			}
			return downloadFile(path, version, root, name, func(file *os.File) error { return write(path, version, file, progress) })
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
	directory, name := filepath.Split(destination) // Dir would resolve LINK/.. as text.
	return submit(cmp.Or(directory, "."), name, source, version)
}

// downloadFile writes an object to name under root, through a temporary file. It refuses a name that the file system would
// resolve to another one, or that has a symbolic link as a segment. The file is durable at
// the return, since the caller may delete the source or write a commit marker next.
func downloadFile(path object.Path, version object.Fingerprint, root *os.Root, name string, write func(*os.File) error) error {
	isMarker := strings.HasSuffix(string(path), "/") && version.Size == 0
	if isMarker && name == "" {
		return nil
	} else if isMarker {
		name = strings.TrimSuffix(name, "/")
	}
	if !filepath.IsLocal(name) || filepath.Clean(name) != name || name == "." {
		return errors.New(`the key has an empty, "." or ".." segment, so no file has its name`)
	}
	replaced, err := statWithoutLinks(root, name)
	if err != nil {
		return err
	}
	if isMarker {
		return root.MkdirAll(name, 0o777)
	}
	if err := root.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	mode := os.FileMode(0o666)
	if replaced != nil {
		mode = 0o600
	}
	temporaryName := filepath.Join(filepath.Dir(name), ".ringcache-"+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if replaced != nil {
		copyPermissions(file, root.Name()+"/"+name, replaced)
	}
	if err = write(file); err == nil {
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

// statWithoutLinks returns nil for an absent name, and an error if one of its segments is a symbolic link.
func statWithoutLinks(root *os.Root, name string) (info os.FileInfo, err error) {
	ancestor := ""
	for segment := range strings.SplitSeq(name, "/") {
		ancestor = filepath.Join(ancestor, segment)
		switch info, err = root.Lstat(ancestor); {
		case errors.Is(err, os.ErrNotExist):
			return nil, nil
		case err != nil:
			return nil, err
		case info.Mode()&os.ModeSymlink != 0:
			return nil, fmt.Errorf("the destination %q is a symbolic link: remove it, or name its target",
				strings.TrimSuffix(root.Name(), "/")+"/"+ancestor)
		}
	}
	return info, nil
}

// copyPermissions gives a private file the owner, group, ACL and mode of replaced, as far as the process and the file
// system can. A failure leaves it less accessible.
func copyPermissions(file *os.File, replacedPath string, replaced os.FileInfo) {
	acl, err := readACL(replacedPath)
	if err != nil {
		return
	}
	mode := replaced.Mode().Perm()
	if status, ok := replaced.Sys().(*syscall.Stat_t); ok {
		if file.Chown(int(status.Uid), int(status.Gid)) != nil && file.Chown(-1, int(status.Gid)) != nil {
			if acl != nil { // Its entry for the owning group would apply to another group.
				return
			}
			mode &= 0o707 | mode<<3 // Another group gets no more than all others.
		}
	}
	if setACL(file, acl) == nil {
		_ = file.Chmod(mode)
	}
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

// writeListedMarker takes no later version, which could publish files that the listing lacks.
func (b *Batch) writeListedMarker(path object.Path, listed object.Fingerprint, file *os.File, progress *progressCounter) error {
	err := b.writeVersion(path, listed, file, progress)
	if errors.Is(err, object.ErrVersionChanged) {
		return errMarkerRewritten
	}
	return err
}

func (b *Batch) writeVersion(path object.Path, version object.Fingerprint, output io.Writer, progress *progressCounter) error {
	source := b.client.OpenVersion(b.ctx, path, version)
	defer source.Close()
	_, err := io.Copy(io.MultiWriter(output, progress), source)
	return err
}
