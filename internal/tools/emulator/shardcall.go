package emulator

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// A frontend calls a shard with a POST whose callHeader is a shardCall as CBOR in base64, and whose body is the uploaded
// bytes. The response is a shardReply as CBOR, followed by the downloaded bytes.
const (
	callPath   = controlPath + "call"
	callHeader = "Emulator-Call"
	// maxCallSize is above a Complete of 10,000 parts.
	maxCallSize = 8 << 20
)

// callDecoder accepts keys that are not UTF-8. Its options are valid, so there is no error.
var callDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// shardMethod names a method of object.Backend.
type shardMethod uint8

const (
	methodNone shardMethod = iota // only counts and throttles the request
	methodHead
	methodGet
	methodList
	methodPut
	methodCopy
	methodDelete
	methodCreateUpload
	methodUploadPart
	methodUploadPartCopy
	methodCompleteUpload
	methodAbortUpload
	methodListBuckets
	methodHeadBucket
	methodCreateBucket
	methodDeleteBucket
	methodListUploads
	methodListParts
	methodListTags
	methodGetVersioning
)

// shardCall has the arguments of every method.
type shardCall struct {
	Method shardMethod `cbor:"1,keyasint"`
	// Operation is that of the S3 request. It is Unknown for the parts of a request that other shards than the one that holds
	// its path serve, which have no latency, limit or fault and are not counted.
	Operation  s3server.Operation `cbor:"2,keyasint"`
	Shard      storage.Shard      `cbor:"3,keyasint"`
	Path       object.Path        `cbor:"4,keyasint"`
	List       object.ListRequest `cbor:"5,keyasint,omitzero"`
	Get        object.GetOptions  `cbor:"6,keyasint,omitzero"`
	Write      object.CopyOptions `cbor:"7,keyasint,omitzero"`
	UploadID   string             `cbor:"8,keyasint,omitzero"`
	PartNumber int                `cbor:"9,keyasint,omitzero"`
	Parts      []object.Part      `cbor:"10,keyasint,omitzero"`
	BodySize   int64              `cbor:"11,keyasint,omitzero"`
	Source     object.CopySource  `cbor:"12,keyasint,omitzero"`
	// SourceInfo is set if another shard holds Source. The body then has its bytes.
	SourceInfo object.Info `cbor:"13,keyasint,omitzero"`
	// RefusedCounts is the requests that the frontend has refused for this shard since its previous probe.
	RefusedCounts operationCounts `cbor:"14,keyasint,omitzero"`
}

type operationCounts map[s3server.Operation]int64

// isCounted reports whether c is the one call of its S3 request that is counted and throttled.
func (c *shardCall) isCounted() bool {
	switch c.Operation {
	case s3server.Unknown:
		return false
	case s3server.DeleteObjects:
		return c.Method == methodNone
	case s3server.CompleteMultipartUpload:
		return c.Method == methodCompleteUpload
	}
	return c.Method != methodGetVersioning || c.Operation == s3server.GetBucketVersioning
}

// shardReply has the results of every method.
type shardReply struct {
	Error *object.Error `cbor:"1,keyasint,omitzero"`
	// Fault is a key of responseFaults.
	Fault  FaultKind   `cbor:"2,keyasint,omitzero"`
	Info   object.Info `cbor:"3,keyasint,omitzero"`
	Offset int64       `cbor:"4,keyasint,omitzero"`
	Length int64       `cbor:"5,keyasint,omitzero"`
	// IsProcedural tells the frontend to generate the bytes, at Bandwidth.
	IsProcedural bool                   `cbor:"6,keyasint,omitzero"`
	Bandwidth    int64                  `cbor:"7,keyasint,omitzero"`
	Page         storage.CompactPage    `cbor:"8,keyasint,omitzero"`
	UploadID     string                 `cbor:"9,keyasint,omitzero"`
	Buckets      []object.Bucket        `cbor:"10,keyasint,omitzero"`
	Uploads      []object.PendingUpload `cbor:"11,keyasint,omitzero"`
	Parts        []object.Part          `cbor:"12,keyasint,omitzero"`
	Tags         []object.Tag           `cbor:"13,keyasint,omitzero"`
	Versioning   object.Versioning      `cbor:"14,keyasint,omitzero"`
}

// responseFaults are the errors that tell the S3 server how to fail, and have no S3 code.
var responseFaults = map[FaultKind]error{
	FaultDropRequest: s3server.ErrDropConnection, FaultErrorInBody: s3server.ErrErrorInBody,
}

func (r *shardReply) setError(err error) {
	r.Error = object.ToError(err)
	for kind, fault := range responseFaults {
		if errors.Is(err, fault) {
			r.Fault, r.Error = kind, nil
		}
	}
}

func (r *shardReply) getError() error {
	if r.Error != nil {
		return r.Error
	}
	return responseFaults[r.Fault]
}
