package readguard

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// A client can take the ranges of a multipart copy from an outdated size, which any endpoint can have served at any time.
// So an upload that begins with the start of a source, copied without x-amz-copy-source-if-match, is completed only if it is as
// long as that source, and the source is unchanged.

const uploadCall = "guard-upload"

// recentUploadCount is the least number of uploads whose first part a Guard remembers.
const recentUploadCount = 4096

// uploadStep is what an uploadQuery does with the copyRecord of a part. The values are part of the native protocol.
type uploadStep uint8

const (
	writeRecord uploadStep = iota
	checkCompletion
	deleteRecord
)

type uploadQuery struct {
	Step   uploadStep
	Upload object.Upload
	// PartNumbers ascend. The first is that of the record.
	PartNumbers []int
	// Source and Version are set for writeRecord.
	Source  object.Path
	Version object.Fingerprint
}

// queryUpload reports whether a completion has found a record.
func (g *Guard) queryUpload(ctx context.Context, query uploadQuery) (hasRecord bool, err error) {
	err = g.cluster.CallOwner(ctx, query.Upload.Path, func(remote *native.Remote) (err error) {
		if remote == nil {
			hasRecord, err = g.localOwner.forCaller(g.caller).handleUpload(ctx, &query)
		} else {
			hasRecord, err = native.CallMethod[bool](ctx, remote, uploadCall, query)
		}
		return err
	})
	return hasRecord, err
}

// FinishPart follows the upload of a part from a body. An upload that begins with it needs no record.
func (g *Guard) FinishPart(upload object.Upload, partNumber int, etag object.ETag) {
	if g != nil && partNumber == 1 {
		g.uploads.set(upload, etag)
	}
}

// AdmitCompletion returns ErrObjectChanged if parts can be a truncated or mixed copy. If hasRecord is true, FinishUpload must follow
// the completion.
func (g *Guard) AdmitCompletion(ctx context.Context, upload object.Upload, parts []object.Part) (hasRecord bool, err error) {
	if g == nil || len(parts) == 0 {
		return false, nil
	}
	if etag := g.uploads.get(upload); !etag.IsZero() && etag == parts[0].ETag {
		return false, nil
	}
	query := uploadQuery{Step: checkCompletion, Upload: upload}
	for _, part := range parts {
		query.PartNumbers = append(query.PartNumbers, part.Number)
	}
	return g.queryUpload(ctx, query)
}

// FinishUpload deletes the record of a part of upload, which has ended. A sweep deletes the records that it misses.
func (g *Guard) FinishUpload(ctx context.Context, upload object.Upload, partNumber int) {
	if g != nil && g.uploads.get(upload).IsZero() {
		_, _ = g.queryUpload(ctx, uploadQuery{Step: deleteRecord, Upload: upload, PartNumbers: []int{partNumber}})
	}
}

func (o *Owner) serveUpload(ctx context.Context, caller *auth.Key, query uploadQuery) (bool, error) {
	if err := native.AuthorizeObject(caller, auth.Write, query.Upload.Path); err != nil {
		return false, err
	}
	if len(query.PartNumbers) == 0 {
		return false, object.ErrInvalidArgument.Withf("the call %s has no part number", uploadCall)
	}
	if query.Step == writeRecord {
		if err := native.AuthorizeObject(caller, auth.Read, query.Source); err != nil {
			return false, err
		}
	}
	return o.forCaller(caller.GetCaller()).handleUpload(ctx, &query)
}

func (o *Owner) handleUpload(ctx context.Context, query *uploadQuery) (hasRecord bool, err error) {
	var record *copyRecord
	switch path := o.Copies.getPath(query.Upload, query.PartNumbers[0]); query.Step {
	case writeRecord:
		err = o.Copies.write(ctx, path, copyRecord{
			UploadPath: []byte(query.Upload.Path), UploadID: query.Upload.ID,
			SourcePath: []byte(query.Source), SourceETag: []byte(query.Version.ETag.Quoted()), SourceSize: query.Version.Size,
		})
	case deleteRecord:
		err = o.Copies.Store.Delete(ctx, path, object.MutationOptions{})
	default:
		record, err = o.Copies.read(ctx, path)
	}
	if err != nil {
		return false, object.ErrUnavailable.Withf("cannot use the record of the multipart upload under the control prefix: %v", err)
	}
	if record == nil {
		return false, nil
	}
	return true, o.guard.checkCopiedParts(ctx, query, record)
}

func (g *Guard) checkCopiedParts(ctx context.Context, query *uploadQuery, record *copyRecord) error {
	parts, err := g.cluster.ListParts(ctx, query.Upload)
	if errors.Is(err, object.ErrNoSuchUpload) { // The store answers the repetition of a completion.
		return nil
	} else if err != nil {
		return err
	}
	var size int64
	for _, part := range parts {
		if _, isUsed := slices.BinarySearch(query.PartNumbers, part.Number); isUsed {
			size += part.Size
		}
	}
	source := object.Path(record.SourcePath)
	refusal := ErrObjectChanged.Withf("the parts have %d of the %d bytes of the copy source, whose size can have changed; "+
		"start a new upload, with x-amz-copy-source-if-match to copy only some bytes", size, record.SourceSize)
	if size >= record.SourceSize {
		current, err := readhistory.FetchVersion(ctx, g.cluster, source)
		if err != nil || !current.Exists() || current.ETag.Quoted() == string(record.SourceETag) {
			return err
		}
		refusal = ErrObjectChanged.Withf("the copy source has changed since its first part was copied; start a new upload")
	}
	if err := g.cluster.Sync(ctx, source); err != nil { // The client's next attempt must find the current size.
		return err
	}
	return refusal
}

// uploadTable has the ETag of each upload's first part, if this endpoint has received that as a body.
type uploadTable struct {
	mutex sync.Mutex
	etags *recentmap.Map[uint64, object.ETag]
}

func hashUpload(upload object.Upload) uint64 {
	return combineHashes(upload.Path.Hash(), xxhash.Sum64String(upload.ID))
}

func (t *uploadTable) get(upload object.Upload) object.ETag {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.etags.Get(hashUpload(upload))
}

func (t *uploadTable) set(upload object.Upload, etag object.ETag) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.etags.Set(hashUpload(upload), etag)
}
