package native

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// arguments is the request of every CBOR method. Each method uses some of the fields.
type arguments struct {
	// Path is an object, a prefix, or "bucket/".
	Path       object.Path        `cbor:"1,keyasint,omitzero"`
	UploadID   string             `cbor:"2,keyasint,omitzero"`
	PartNumber int                `cbor:"3,keyasint,omitzero"`
	Size       int64              `cbor:"4,keyasint,omitzero"`
	Source     object.CopySource  `cbor:"5,keyasint,omitzero"`
	Options    object.CopyOptions `cbor:"6,keyasint,omitzero"`
	Parts      []object.Part      `cbor:"7,keyasint,omitzero"`
	IsRemoval  bool               `cbor:"8,keyasint,omitzero"`
	// Checksum is that of a completed object, or has the algorithm of a body.
	Checksum object.Checksum `cbor:"22,keyasint,omitzero"`
	// WriteHash is that of a delete's object.MutationOptions.
	WriteHash uint64 `cbor:"30,keyasint,omitzero"`
	// KeyID is the rpc.Call.KeyID of a mutation, whose frame has no head.
	KeyID string `cbor:"16,keyasint,omitzero"`
	// ClusterID, Epoch and MemberDigest name the ring that the caller of GetRing already has.
	ClusterID    string `cbor:"9,keyasint,omitzero"`
	Epoch        uint64 `cbor:"10,keyasint,omitzero"`
	MemberDigest uint64 `cbor:"15,keyasint,omitzero"`
}

func (a *arguments) getUpload() object.Upload { return object.Upload{Path: a.Path, ID: a.UploadID} }

// newMutationArguments is the inverse of Options.GetMutationOptions.
func newMutationArguments(path object.Path, options object.MutationOptions) arguments {
	in := arguments{Path: path, WriteHash: options.WriteHash}
	in.Options.Conditions, in.Options.Retention, in.Options.Confirmer = options.Conditions, options.Retention, options.Confirmer
	in.Options.RepeatsUnknownOutcome = options.RepeatsUnknownOutcome
	return in
}

// results is the response of every CBOR method.
type results struct {
	Version    object.Fingerprint     `cbor:"1,keyasint,omitzero"`
	IsKnown    bool                   `cbor:"2,keyasint,omitzero"`
	UploadID   string                 `cbor:"3,keyasint,omitzero"`
	Buckets    []object.Bucket        `cbor:"4,keyasint,omitzero"`
	Uploads    []object.PendingUpload `cbor:"5,keyasint,omitzero"`
	Parts      []object.Part          `cbor:"6,keyasint,omitzero"`
	Ring       ring.Document          `cbor:"7,keyasint,omitzero"`
	VersionID  string                 `cbor:"23,keyasint,omitzero"`
	Versioning object.Versioning      `cbor:"9,keyasint,omitzero"`
	Tags       []object.Tag           `cbor:"8,keyasint,omitzero"`
	Cluster    rpc.ClusterIdentity    `cbor:"15,keyasint,omitzero"`
	// RingDelta is nil unless the members of Ring are only the added ones.
	RingDelta *ringDelta `cbor:"40,keyasint,omitzero"`
	// IsStrictKey is that of the access key which has called GetRing.
	IsStrictKey bool `cbor:"21,keyasint,omitzero"`
	// Checksum is that of Version. For a mutation, it and Encryption are from its object.WriteReport.
	Checksum   object.Checksum   `cbor:"22,keyasint,omitzero"`
	Encryption object.Attributes `cbor:"20,keyasint,omitzero"`
}

// Keys are opaque bytes and CBOR text must be UTF-8, so strings travel as byte strings.
// Requests keep the decoder's default limit of 131,072 elements per array.
var (
	cborEncoder         = mustSucceed(cbor.EncOptions{String: cbor.StringToByteString, Time: cbor.TimeRFC3339Nano}.EncMode())
	cborRequestDecoder  = newCBORDecoder(0)
	cborResponseDecoder = newCBORDecoder(1 << 24)
)

func newCBORDecoder(maxElements int) cbor.DecMode {
	return mustSucceed(cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, ByteStringToTime: cbor.ByteStringToTimeAllowed,
		FieldNameByteString: cbor.FieldNameByteStringAllowed, MaxArrayElements: maxElements, MaxMapPairs: maxElements,
	}.DecMode())
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decodeCBORRequest(payload []byte, value any) error {
	if err := cborRequestDecoder.Unmarshal(payload, value); err != nil {
		return errMalformed.Withf("the payload is malformed: %v", err)
	}
	return nil
}
