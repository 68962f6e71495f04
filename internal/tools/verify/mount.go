package verify

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// errNotApplied is a mutation that the file system refused because of the path's state, like a false condition.
var errNotApplied = object.ErrPreconditionFailed

// NewMountTarget returns a target that uses the files in directory, where prefix is mounted.
func NewMountTarget(directory string, prefix object.Path) Target {
	m := &mount{directory: directory, prefix: prefix}
	return Target{Name: "mount", Reader: m, mount: m}
}

// mount derives a fingerprint from a file's bytes, so mixed bytes show as a version that was never written.
type mount struct {
	directory string
	prefix    object.Path
	// exclusiveCreation keeps listings apart from O_EXCL writes: a mount lists an open file that close may yet reject.
	exclusiveCreation sync.RWMutex
	locksByPath       sync.Map
}

// fileLocks keeps apart the opens that would share one partly written file, as they would on a local disk.
type fileLocks struct {
	writing sync.Mutex
	// creation excludes readers. An overwrite does not, since they get the stored version.
	creation sync.RWMutex
}

func (m *mount) getLocks(path object.Path) *fileLocks {
	locks, _ := m.locksByPath.LoadOrStore(path, new(fileLocks))
	return locks.(*fileLocks)
}

func (m *mount) getFileName(path object.Path) string {
	return filepath.Join(m.directory, string(path[len(m.prefix):]))
}

// readCurrent repeats read while the version that it opened is replaced.
func readCurrent[Content any](ctx context.Context, read func(name string) (Content, error), name string) (Content, error) {
	for {
		content, err := read(name)
		if !errors.Is(err, syscall.ESTALE) || clock.Sleep(ctx, time.Millisecond) != nil {
			return content, err
		}
	}
}

func (m *mount) Get(ctx context.Context, path object.Path, options object.GetOptions) (result object.GetResult, err error) {
	locks := m.getLocks(path)
	locks.creation.RLock()
	defer locks.creation.RUnlock()
	data, err := readCurrent(ctx, os.ReadFile, m.getFileName(path))
	if errors.Is(err, fs.ErrNotExist) {
		return result, object.ErrNotFound
	} else if err != nil {
		return result, err
	}
	result.Fingerprint = object.Fingerprint{ETag: object.ETag{Digest: md5.Sum(data), Form: 1}, Size: int64(len(data))}
	result.Offset, result.Length, _ = options.Range.Resolve(result.Size) // only a file that was never written is too short
	result.Body = io.NopCloser(bytes.NewReader(data[result.Offset:][:result.Length]))
	return result, nil
}

func (m *mount) Head(ctx context.Context, path object.Path) (object.Info, error) {
	result, err := m.Get(ctx, path, object.GetOptions{})
	return result.Info, err
}

func (*mount) List(context.Context, object.ListRequest) (object.ListPage, error) {
	return object.ListPage{}, object.ErrNotImplemented.Withf("a directory of a mount has no pages and no ETags")
}

// readDirectory checks the directory of k as a listing of one page. An absent directory is an empty listing.
func (c *client) readDirectory(ctx context.Context, k key) error {
	m, directory := c.target.mount, k.getParent()
	m.exclusiveCreation.RLock()
	defer m.exclusiveCreation.RUnlock()
	listing := c.beginListing(object.ListRequest{Prefix: directory, Delimiter: "/"})
	defer listing.Close()
	files, err := readCurrent(ctx, os.ReadDir, m.getFileName(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	entries := make([]history.Entry, len(files))
	for index, file := range files {
		entries[index] = (history.Entry{Name: directory.Key() + file.Name(), Version: history.Present})
		if file.IsDir() {
			entries[index] = history.Entry{Name: entries[index].Name + "/"}
		}
	}
	slices.SortFunc(entries, func(a, b history.Entry) int { return strings.Compare(a.Name, b.Name) })
	listing.EndPage(entries, true)
	return nil
}

// changeFile records the mutation that change makes. Only ENOENT, EEXIST and EBUSY prove that nothing was stored. They
// are not errors: the workload makes no directory among its keys, because other targets would list its marker.
func (c *client) changeFile(k key, version history.Version, change func(name string) error) error {
	err := c.write(k, version, func() error {
		err := change(c.target.mount.getFileName(k.path))
		if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EEXIST) || errors.Is(err, syscall.EBUSY) {
			return errNotApplied
		}
		return err
	})
	if errors.Is(err, errNotApplied) {
		return nil
	}
	return err
}

func writeFile(name string, flag int, written content) error {
	file, err := os.OpenFile(name, os.O_WRONLY|flag, 0o666)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, written.getBody().Reader)
	return errors.Join(err, file.Close())
}

// putFile writes k in place. flag is os.O_TRUNC or os.O_EXCL.
func (c *client) putFile(k key, flag int) error {
	written := c.contents.createFile(k.class)
	if flag == os.O_EXCL {
		c.target.mount.exclusiveCreation.Lock()
		defer c.target.mount.exclusiveCreation.Unlock()
	}
	locks := c.target.mount.getLocks(k.path)
	locks.writing.Lock()
	defer locks.writing.Unlock()
	return c.changeFile(k, written.version, func(name string) error {
		if flag == os.O_TRUNC {
			err := writeFile(name, flag, written)
			if !errors.Is(err, syscall.ENOENT) {
				return err
			}
		}
		locks.creation.Lock()
		defer locks.creation.Unlock()
		return writeFile(name, os.O_CREATE|flag, written)
	})
}

// renameFile writes a temporary file outside the checked keys and renames it to k, as a checkpoint writer does.
func (c *client) renameFile(k key) error {
	written, temporaryName := c.contents.createFile(k.class), c.target.mount.getFileName(c.root+"temporary/"+object.Path(rand.Text()))
	if err := os.MkdirAll(filepath.Dir(temporaryName), 0o777); err != nil {
		return err
	}
	if err := writeFile(temporaryName, os.O_CREATE|os.O_EXCL, written); err != nil {
		return err
	}
	request := c.checker.Begin(c.name)
	defer request.Abandon()
	err := c.changeFile(k, written.version, func(name string) error { return syscall.Rename(temporaryName, name) })
	return classifyRefusal(request, c.root+"temporary/", err) // A rename also deletes its source.
}

func (c *client) unlinkFile(k key) error { return c.changeFile(k, history.Absent, syscall.Unlink) }
