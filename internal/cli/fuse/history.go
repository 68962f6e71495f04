package fuse

import (
	"strings"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// getParent returns the directory that contains a file or directory. That of a bucket is empty.
func getParent(path object.Path) object.Path {
	return path[:strings.LastIndexByte(string(path[:len(path)-1]), '/')+1]
}

// checkRemoval returns the retention of a delete of version, or object.ErrPreconditionFailed if a move to another file
// system, which copies and then removes, can have missed that version. It also fails for a file of a database whose claim is lost.
func (f *fileSystem) checkRemoval(path object.Path, version object.Fingerprint) (object.Retention, error) {
	if err := f.checkWALClaimForRemoval(path); err != nil {
		return object.RetainDefault, err
	}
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
