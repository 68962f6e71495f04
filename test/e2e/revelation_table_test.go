package e2e

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"reflect"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
)

// This file has a row for each S3 operation, and for each method of the router that takes a context.

// revelation is a request whose answer shows the state of a path in the store.
type revelation struct {
	// operation is "S3." or "Router.", and a name. variant tells the rows of one operation apart.
	operation, variant string
	send               func(r *revealer) error
}

const (
	otherETag     = `"0123456789abcdef0123456789abcdef"`
	strictHeader  = "Cache-Control: no-cache"
	otherIfMatch  = "If-Match: " + otherETag
	versionIDRead = "versionId"
)

var otherVersion = object.WriteConditions{IfMatch: otherETag}

func ignoreResult[Result any](_ Result, err error) error { return err }

var s3Revelations = []revelation{
	{"S3.HeadObject", "strict", func(r *revealer) error { return r.send("HEAD", r.key, "", strictHeader) }},
	{"S3.HeadObject", "If-Match", func(r *revealer) error { return r.send("HEAD", r.key, "", "If-Match: "+r.etag) }},
	{"S3.HeadObject", versionIDRead, func(r *revealer) error { return r.send("HEAD", r.key+"?versionId="+r.versionID, "") }},
	{"S3.GetObject", "strict", func(r *revealer) error { return r.send("GET", r.key, "", strictHeader) }},
	{"S3.GetObject", "checksum", func(r *revealer) error { return r.send("GET", r.key, "", strictHeader, "X-Amz-Checksum-Mode: ENABLED") }},
	{"S3.GetObject", "If-Match", func(r *revealer) error { return r.send("GET", r.key, "", "If-Match: "+r.etag) }},
	{"S3.GetObject", "partNumber", func(r *revealer) error { return r.send("GET", r.key+"?partNumber=1", "", "If-Match: "+r.etag) }},
	{"S3.GetObject", versionIDRead, func(r *revealer) error { return r.send("GET", r.key+"?versionId="+r.versionID, "") }},
	{"S3.GetObjectTagging", "", func(r *revealer) error { return r.send("GET", r.key+"?tagging", "") }},
	{"S3.GetObjectAttributes", "", func(r *revealer) error {
		return r.send("GET", r.key+"?attributes", "", "X-Amz-Object-Attributes: ETag")
	}},
	{"S3.GetObjectAttributes", versionIDRead, func(r *revealer) error {
		return r.send("GET", r.key+"?attributes&versionId="+r.versionID, "", "X-Amz-Object-Attributes: ETag")
	}},
	{"S3.PutObject", "If-Match", func(r *revealer) error { return expectRejection(r.send("PUT", r.key, "body", otherIfMatch)) }},
	{"S3.CopyObject", "source", func(r *revealer) error {
		return r.send("PUT", "copies/"+r.key, "", "X-Amz-Copy-Source: "+string(r.path))
	}},
	{"S3.CopyObject", "source If-Match", func(r *revealer) error {
		return expectRejection(r.send("PUT", "copies/"+r.key, "", "X-Amz-Copy-Source: "+string(r.path), "X-Amz-Copy-Source-"+otherIfMatch))
	}},
	{"S3.CopyObject", "destination If-Match", func(r *revealer) error {
		return expectRejection(r.send("PUT", r.key, "", "X-Amz-Copy-Source: "+string(r.store.Path(unchangedKey)), otherIfMatch))
	}},
	{"S3.UploadPartCopy", "source", func(r *revealer) error {
		return r.send("PUT", "copies/"+r.key+"?partNumber=2&uploadId="+r.store.UploadParts("copies/"+r.key, "part").ID, "", "X-Amz-Copy-Source: "+string(r.path))
	}},
	{"S3.CompleteMultipartUpload", "If-Match", func(r *revealer) error {
		return expectRejection(ignoreResult(r.workers[0].TryComplete(r.workers[0].UploadParts(r.key, "part"), otherVersion)))
	}},
	{"S3.DeleteObject", "If-Match", func(r *revealer) error { return expectRejection(r.send("DELETE", r.key, "", otherIfMatch)) }},
	{"S3.DeleteObjects", "ETag", func(r *revealer) error {
		body := "<Delete><Object><Key>" + r.key + "</Key><ETag>" + otherETag + "</ETag></Object></Delete>"
		digest := md5.Sum([]byte(body))
		return r.send("POST", "?delete", body, "Content-MD5: "+base64.StdEncoding.EncodeToString(digest[:]))
	}},
	{"S3.ListObjects", "strict", func(r *revealer) error { return r.send("GET", "?prefix="+r.key, "", strictHeader) }},
	{"S3.ListObjectsV2", "strict", func(r *revealer) error { return r.send("GET", "?list-type=2&prefix="+r.key, "", strictHeader) }},
	{"S3.ListObjectVersions", "strict", func(r *revealer) error { return r.send("GET", "?versions&prefix="+r.key, "", strictHeader) }},
	{"S3.Sync", "", func(r *revealer) error { return r.send("POST", r.key+"?sync", "") }},
	{"S3.SyncPrefix", "", func(r *revealer) error { return r.send("POST", "?sync&prefix="+r.key, "") }},
}

var routerRevelations = []revelation{
	{"Router.Stat", "strict", func(r *revealer) error { return ignoreResult(r.strict.Stat(r.ctx, r.path)) }},
	{"Router.Head", "strict", func(r *revealer) error { return ignoreResult(r.strict.Head(r.ctx, r.path)) }},
	{"Router.StatBatch", "strict", func(r *revealer) error { return ignoreResult(r.strict.StatBatch(r.ctx, []object.Path{r.path})) }},
	{"Router.StatEach", "strict", func(r *revealer) error { return r.strict.StatEach(r.ctx, []object.Path{r.path})[0].Err }},
	{"Router.ReadBatch", "strict", func(r *revealer) error {
		return r.strict.ReadBatch(r.ctx, []native.PathRange{{Path: r.path}}, native.BlockSize)[0].Err
	}},
	{"Router.ReadAll", "strict", func(r *revealer) error { return ignoreResult(r.strict.ReadAll(r.ctx, r.path)) }},
	{"Router.ReadInto", "strict", func(r *revealer) error {
		_, _, err := r.strict.ReadInto(r.ctx, r.path, make([]byte, 1), 0)
		return err
	}},
	{"Router.Get", "If-Match", func(r *revealer) error {
		_, _, err := r.native.TryGet(r.key, object.GetOptions{Conditions: object.ReadConditions{IfMatch: r.etag}})
		return err
	}},
	{"Router.List", "strict", func(r *revealer) error { return ignoreResult(r.strict.List(r.ctx, r.native.NewListRequest(r.key, ""))) }},
	{"Router.ListTags", "", func(r *revealer) error { return ignoreResult(r.router.ListTags(r.ctx, r.path)) }},
	{"Router.CheckChangeInPlace", "", func(r *revealer) error { return r.router.CheckChangeInPlace(r.ctx, r.path) }},
	{"Router.QueryStore", "attributes", func(r *revealer) error {
		return ignoreResult(r.router.QueryStore(r.ctx, object.StoreQuery{Kind: object.QueryAttributes, Path: r.path, Names: "ETag"}))
	}},
	{"Router.QueryStore", versionIDRead, func(r *revealer) error {
		return ignoreResult(r.router.QueryStore(r.ctx, object.StoreQuery{Kind: object.QueryHead, Path: r.path, VersionID: r.versionID}))
	}},
	{"Router.Put", "If-Match", func(r *revealer) error {
		return expectRejection(ignoreResult(r.native.TryPut(r.key, "body", otherVersion)))
	}},
	{"Router.Delete", "If-Match", func(r *revealer) error { return expectRejection(r.native.TryDelete(r.key, otherVersion)) }},
	{"Router.Copy", "source", func(r *revealer) error {
		return ignoreResult(r.router.Copy(r.ctx, r.store.Path("copies/"+r.key), object.CopySource{Path: r.path}, localCopyOptions))
	}},
	{"Router.UploadPartCopy", "source", func(r *revealer) error {
		return ignoreResult(r.router.UploadPartCopy(r.ctx, r.store.UploadParts("copies/"+r.key, "part").Upload, 2, object.CopySource{Path: r.path}))
	}},
	{"Router.CreateUpload", "KeepsMetadata", func(r *revealer) error {
		return ignoreResult(r.router.CreateUpload(r.ctx, r.path, object.PutOptions{KeepsMetadata: true, Conditions: object.WriteConditions{IfMatch: r.etag}}))
	}},
	{"Router.CompleteUpload", "If-Match", func(r *revealer) error {
		return expectRejection(ignoreResult(r.native.TryComplete(r.native.UploadParts(r.key, "part"), otherVersion)))
	}},
	{"Router.RestoreFromTrash", "ReplacedETag", func(r *revealer) error {
		request := native.RestoreRequest{Path: r.store.Path("trashed/" + r.key), Destination: r.path, ReplacedETag: object.ParseETag(otherETag)}
		r.store.Put(request.Path.Key(), "content")
		r.check(r.router.Delete(r.ctx, request.Path, object.MutationOptions{Retention: object.RetainReplaced, Confirmer: object.LocalCaller}))
		page := native.TrashPageRequest{Prefix: request.Path, IsExact: true, ShardIndex: native.GetTrashShard(request.Path)}
		r.check(r.router.VisitTrashShard(r.ctx, native.ListTrashCall, page, func(entries []native.TrashEntry) {
			for _, entry := range entries {
				request.ID = entry.ID
			}
		}))
		return expectRejection(ignoreResult(r.router.RestoreFromTrash(r.ctx, request)))
	}},
	{"Router.Sync", "", func(r *revealer) error { return r.router.Sync(r.ctx, r.path) }},
	{"Router.SyncPath", "", func(r *revealer) error { return r.router.SyncPath(r.ctx, r.path, true) }},
	{"Router.SyncPrefix", "", func(r *revealer) error { return r.router.SyncPrefix(r.ctx, r.path) }},
}

// unrevealingOperations has the other operations, by the reason that they need no row.
var unrevealingOperations = map[string][]string{
	"It names no object.": {
		"S3.ListBuckets", "S3.HeadBucket", "S3.CreateBucket", "S3.GetBucketLocation", "S3.GetBucketVersioning", "S3.AssumeRoleWithWebIdentity",
		"Router.ListBuckets", "Router.HeadBucket", "Router.CreateBucket", "Router.GetVersioning", "Router.FetchRing", "Router.WaitForRingChange",
		"Router.FindImmutablePath", "Router.VisitTrashShard", "Router.WaitForTrashCopies", "Router.ProbePrefix",
	},
	"It describes an upload, and not the object.": {
		"S3.CreateMultipartUpload", "S3.UploadPart", "S3.AbortMultipartUpload", "S3.ListParts", "S3.ListMultipartUploads",
		"Router.UploadPart", "Router.AbortUpload", "Router.ListParts", "Router.ListUploads",
	},
	"It syncs the whole bucket.": {"S3.DeleteBucket", "Router.DeleteBucket"},
	"It reads a version that its caller names, and syncs the path if the store has another.": {
		"Router.ReadAt", "Router.ReadBlock", "Router.ReadBlockInto", "Router.NewStream", "Router.NewRangeStream", "Router.OpenVersion",
	},
	"It is the owner's lookup, as in the row of ReadInto.":       {"Router.ReadFirstBlock", "Router.RelayLookup"},
	"Its result is served only with that of a strict read.":      {"Router.ReadChecksum"},
	"It asks no store, or its result does not reach any client.": {"Router.Peek", "Router.CallOwner"},
}

func TestEveryOperationHasARowOfRevelations(t *testing.T) {
	var operations, rows []string
	for operation := s3server.Unknown + 1; operation < s3server.OperationCount; operation++ {
		operations = append(operations, "S3."+operation.String())
	}
	for method := range reflect.TypeFor[*router.Router]().Methods() {
		if method.Type.NumIn() > 1 && method.Type.In(1) == reflect.TypeFor[context.Context]() {
			operations = append(operations, "Router."+method.Name)
		}
	}
	for _, row := range slices.Concat(s3Revelations, routerRevelations) {
		rows = append(rows, row.operation)
	}
	for _, names := range unrevealingOperations {
		rows = append(rows, names...)
	}
	for _, operation := range operations {
		if !slices.Contains(rows, operation) {
			t.Errorf("%s has no row: add a revelation if its answer can show the state of a path, or else add it to unrevealingOperations", operation)
		}
	}
	for _, row := range rows {
		if !slices.Contains(operations, row) {
			t.Errorf("the row %s has no operation", row)
		}
	}
}
