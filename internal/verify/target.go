package verify

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/router"
	"github.com/loxbridge/ringcache/internal/store"
)

// Target is one way into the cache.
type Target struct {
	Name   string
	Reader object.Reader
	// Writer and Syncer are nil for a target that is only read.
	Writer object.Writer
	Syncer object.Syncer

	router           *router.Router
	isStore, isMount bool
}

// NewNativeTarget returns the target that uses the native protocol, as the Go client does.
func NewNativeTarget(routes *router.Router) Target {
	return Target{Name: "native", Reader: routes, Writer: routes, Syncer: routes, router: routes}
}

// NewS3Target returns the target for the S3 endpoint of a worker or a gateway. It never repeats a request.
func NewS3Target(ctx context.Context, config store.Config) (Target, error) {
	config.IsUnlimited, config.IsSingleAttempt = true, true
	endpoint, err := store.New(ctx, config)
	_, host, _ := strings.Cut(config.Endpoint, "://")
	return Target{Name: host, Reader: endpoint, Writer: endpoint, Syncer: store.CacheSyncer{Client: endpoint}}, err
}

// NewMountTarget returns a target that reads whole files from directory, where prefix is mounted.
func NewMountTarget(directory string, prefix object.Path) Target {
	return Target{Name: "mount", Reader: mountReader{directory, prefix}, isMount: true}
}

// mountReader derives a fingerprint from a file's bytes, so mixed bytes show as a version that was never written.
type mountReader struct {
	directory string
	prefix    object.Path
}

func (m mountReader) Get(ctx context.Context, path object.Path, options object.GetOptions) (result object.GetResult, err error) {
	name := filepath.Join(m.directory, string(path[len(m.prefix):]))
	data, err := os.ReadFile(name)
	for errors.Is(err, syscall.ESTALE) && ctx.Err() == nil { // the open version was replaced
		data, err = os.ReadFile(name)
	}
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

func (m mountReader) Head(ctx context.Context, path object.Path) (object.Info, error) {
	result, err := m.Get(ctx, path, object.GetOptions{})
	return result.Info, err
}

func (mountReader) List(context.Context, object.ListRequest) (object.ListPage, error) {
	return object.ListPage{}, object.ErrNotImplemented.Withf("a directory of a mount has no pages and no ETags")
}
