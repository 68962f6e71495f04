package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// FS is a read-only view of the objects under a prefix, in which slashes separate directories. It implements fs.FS,
// fs.StatFS, fs.ReadFileFS, fs.ReadDirFS, fs.GlobFS and fs.SubFS. Open returns a *File for a file.
//
// A key that is not valid for fs.ValidPath, such as "a//b" or "a/../b", is left out. If a name is both an object and a
// common prefix, the object hides the directory and everything under it.
type FS struct {
	client *Client
	ctx    context.Context
	root   Path // ends in a slash
	// topLength is the length of the root that Client.FS was given, which Sub extends.
	topLength int
}

// FS returns the file system whose root is prefix, such as "bucket" or "bucket/dir". ctx applies to all its calls.
func (c *Client) FS(ctx context.Context, prefix Path) *FS {
	root := Path(strings.TrimSuffix(string(prefix), "/") + "/")
	return &FS{c, ctx, root, len(root)}
}

// toPathError wraps err, or the error of package fs that corresponds to it.
func toPathError(operation, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrNoSuchBucket), errors.Is(err, object.ErrKeyTooLong):
		err = fs.ErrNotExist
	case errors.Is(err, ErrAccessDenied):
		err = fs.ErrPermission
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

func (f *FS) getPrefix(name string) Path {
	if name == "." {
		return f.root
	}
	return f.root + Path(name) + "/"
}

// checkName returns fs.ErrInvalid, or fs.ErrNotExist if an object hides a directory above name.
func (f *FS) checkName(name string) error {
	if !fs.ValidPath(name) {
		return fs.ErrInvalid
	}
	var ancestors []Path
	for prefix, index := f.getPrefix(name), f.topLength; index < len(prefix)-1; index++ {
		if prefix[index] == '/' {
			ancestors = append(ancestors, prefix[:index])
		}
	}
	if len(ancestors) == 0 {
		return nil
	}
	results, err := f.client.StatEach(f.ctx, ancestors)
	for _, result := range results {
		if result.Version.Exists() {
			return fs.ErrNotExist
		} else if !isInvisible(result.Err) {
			err = cmp.Or(err, result.Err)
		}
	}
	return err
}

// isInvisible reports whether a stat has failed with err because the access key sees no object. A grant on "a/b/" does
// not cover "a".
func isInvisible(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrAccessDenied)
}

// checkDirectory is checkName for a directory. It returns ENOTDIR if an object has that name.
func (f *FS) checkDirectory(name string) error {
	prefix := f.getPrefix(name)
	if err := f.checkName(name); err != nil || len(prefix) == f.topLength {
		return err
	}
	_, err := f.client.Stat(f.ctx, prefix[:len(prefix)-1])
	if isInvisible(err) {
		return nil
	}
	return cmp.Or[error](err, syscall.ENOTDIR)
}

func (f *FS) findFile(name string) (*fileInfo, error) {
	if err := f.checkName(name); err != nil {
		return nil, err
	}
	info := &fileInfo{name: path.Base(name)}
	if name == "." {
		return info, nil
	}
	version, err := f.client.Stat(f.ctx, f.root+Path(name))
	if !errors.Is(err, ErrNotFound) {
		info.version = version
		return info, err
	}
	for _, err := range f.client.List(f.ctx, f.getPrefix(name), ListOptions{Delimiter: "/", PageSize: 1}) {
		return info, err
	}
	return nil, fs.ErrNotExist
}

// Stat implements fs.StatFS. The result's Sys is the Version.
func (f *FS) Stat(name string) (fs.FileInfo, error) {
	info, err := f.findFile(name)
	if err != nil {
		return nil, toPathError("stat", name, err)
	}
	return info, nil
}

// Open implements fs.FS.
func (f *FS) Open(name string) (fs.File, error) {
	info, err := f.findFile(name)
	if err != nil {
		return nil, toPathError("open", name, err)
	}
	if info.IsDir() {
		return &directory{fs: f, name: name, info: info}, nil
	}
	return f.client.OpenVersion(f.ctx, f.root+Path(name), info.version), nil
}

// ReadFile implements fs.ReadFileFS.
func (f *FS) ReadFile(name string) (data []byte, err error) {
	switch err = f.checkName(name); {
	case err != nil:
	case name == ".":
		err = syscall.EISDIR
	default:
		data, err = f.client.ReadFile(f.ctx, f.root+Path(name))
	}
	return data, toPathError("read", name, err)
}

// ReadDir implements fs.ReadDirFS.
func (f *FS) ReadDir(name string) ([]fs.DirEntry, error) {
	if err := f.checkDirectory(name); err != nil {
		return nil, toPathError("readdir", name, err)
	}
	prefix := f.getPrefix(name)
	prefixLength, exists := len(prefix.Key()), name == "."
	var entries []fs.DirEntry
	for entry, err := range f.client.List(f.ctx, prefix, ListOptions{Delimiter: "/"}) {
		if err != nil {
			return nil, toPathError("readdir", name, err)
		}
		exists = true
		if child := strings.TrimSuffix(entry.Key[prefixLength:], "/"); child != "." && fs.ValidPath(child) {
			entries = append(entries, &fileInfo{child, entry.Fingerprint})
		}
	}
	if !exists {
		return nil, toPathError("readdir", name, fs.ErrNotExist)
	}
	// Keys sort "a.b" before "a/", and names sort "a" before "a.b". The stable sort keeps object "a" before prefix "a/".
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return slices.CompactFunc(entries, func(a, b fs.DirEntry) bool { return a.Name() == b.Name() }), nil
}

// Sub implements fs.SubFS.
func (f *FS) Sub(name string) (fs.FS, error) {
	if !fs.ValidPath(name) {
		return nil, toPathError("sub", name, fs.ErrInvalid)
	}
	return &FS{f.client, f.ctx, f.getPrefix(name), f.topLength}, nil
}

// Glob implements fs.GlobFS. Unlike the generic fs.Glob, it does not take a failed request for an empty directory.
func (f *FS) Glob(pattern string) ([]string, error) {
	recorder := &failureRecorder{files: f}
	matches, err := fs.Glob(recorder, pattern)
	if err = cmp.Or(err, recorder.failure); err != nil {
		return nil, err
	}
	return matches, nil
}

// failureRecorder is an FS that keeps the first error which does not prove a name absent.
type failureRecorder struct {
	files   *FS
	failure error
}

func (r *failureRecorder) recordFailure(err error) error {
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrInvalid) && !errors.Is(err, syscall.ENOTDIR) {
		r.failure = cmp.Or(r.failure, err)
	}
	return err
}

func (r *failureRecorder) Open(name string) (fs.File, error) {
	file, err := r.files.Open(name)
	return file, r.recordFailure(err)
}

func (r *failureRecorder) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := r.files.ReadDir(name)
	return entries, r.recordFailure(err)
}

// directory is an open directory. The first ReadDir lists all of it.
type directory struct {
	fs       *FS
	name     string
	info     *fileInfo
	isListed bool
	entries  []fs.DirEntry
}

func (d *directory) Stat() (fs.FileInfo, error) { return d.info, nil }
func (d *directory) Read([]byte) (int, error)   { return 0, toPathError("read", d.name, syscall.EISDIR) }
func (d *directory) Close() error               { return nil }

func (d *directory) ReadDir(count int) (entries []fs.DirEntry, err error) {
	if !d.isListed {
		if d.entries, err = d.fs.ReadDir(d.name); err != nil {
			return nil, err
		}
		d.isListed = true
	}
	if count > 0 && len(d.entries) == 0 {
		return nil, io.EOF
	}
	if count <= 0 || count > len(d.entries) {
		count = len(d.entries)
	}
	entries, d.entries = d.entries[:count:count], d.entries[count:]
	return entries, nil
}

// fileInfo is an fs.FileInfo and an fs.DirEntry. A directory has a zero version.
type fileInfo struct {
	name    string
	version Version
}

func (i *fileInfo) Name() string               { return i.name }
func (i *fileInfo) Size() int64                { return i.version.Size }
func (i *fileInfo) IsDir() bool                { return !i.version.Exists() }
func (i *fileInfo) Sys() any                   { return i.version }
func (i *fileInfo) Type() fs.FileMode          { return i.Mode().Type() }
func (i *fileInfo) Info() (fs.FileInfo, error) { return i, nil }

func (i *fileInfo) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir | 0o555
	}
	return 0o444
}

func (i *fileInfo) ModTime() time.Time {
	if i.IsDir() {
		return time.Time{}
	}
	return time.Unix(i.version.LastModified, 0)
}
