package fuse

import (
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// maxHintAge is how long a listing decides that a name is a directory rather than an object.
const maxHintAge = time.Minute

// getParent returns the directory that contains a file or directory. That of a bucket is empty.
func getParent(path object.Path) object.Path {
	return path[:strings.LastIndexByte(string(path[:len(path)-1]), '/')+1]
}

// isListedDirectory reports whether a recent listing of its parent had directory, and no object of the same name.
func (f *fileSystem) isListedDirectory(directory object.Path) bool {
	return f.history.IsListedDirectory(getParent(directory), directory, maxHintAge)
}

// checkRemoval returns the retention of a delete of version, or object.ErrPreconditionFailed if a move to another file
// system, which copies and then removes, can have missed that version.
func (f *fileSystem) checkRemoval(path object.Path, version object.Fingerprint) (object.Retention, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	cluster := readhistory.Workers{Router: clientrouter.Get(f.Client)}
	verdict, err := retryUnapplied(func() (readhistory.Verdict, error) {
		return f.history.CheckDeleteOfVersion(ctx, cluster, path, version.ETag)
	})
	if err == nil && verdict == readhistory.Refuse {
		err = object.ErrPreconditionFailed
	}
	return verdict.GetRetention(), err
}
