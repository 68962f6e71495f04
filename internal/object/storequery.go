package object

import (
	"context"
	"io"
	"strings"
)

// QueryKind selects what a StoreQuery asks.
type QueryKind uint8

// The kinds, with the fields of StoreQuery that each reads beside Path.
const (
	// QueryHead describes VersionID, or the current version. With PartNumber it also locates that part.
	QueryHead QueryKind = iota + 1
	// QueryBytes reads Length bytes at Offset of VersionID, which must have ETag.
	QueryBytes
	// QueryAttributes is GetObjectAttributes, with Names, MaxParts and PartMarker.
	QueryAttributes
	// QueryOwner fails with ErrAccessDenied unless the store accepts Owner as that of the bucket of Path.
	QueryOwner
)

// MaxQueryLength is the limit on StoreQuery.Length.
const MaxQueryLength = 8 << 20

// The errors of a StoreQuery.
var (
	ErrNoSuchVersion     = &Error{"NoSuchVersion", 404, "the specified version does not exist"}
	ErrInvalidPartNumber = &Error{"InvalidPartNumber", 416, "the object has no part with the requested number"}
)

// HeaderVersionID names the version of a response.
const HeaderVersionID = "x-amz-version-id"

// StoreQuery is a read that the store answers. A cache syncs Path if the answer can show a later version than its own.
type StoreQuery struct {
	Kind           QueryKind
	Path           Path
	VersionID      string `cbor:",omitzero"`
	PartNumber     int    `cbor:",omitzero"`
	NeedsChecksum  bool   `cbor:",omitzero"`
	ETag           ETag   `cbor:",omitzero"`
	Offset, Length int64  `cbor:",omitzero"`
	// These are the texts of request headers.
	Names, MaxParts, PartMarker, Owner string `cbor:",omitzero"`
}

// Validate refuses what a store could resolve to another object than Path, as one on a file system can with a version ID.
func (q *StoreQuery) Validate() error {
	const maxVersionIDLength = 1024
	isUnsafe := func(r rune) bool { return r <= ' ' || r > '~' || r == '\\' || r == '%' }
	segments := "/" + q.VersionID + "/"
	switch {
	case q.Kind < QueryHead || q.Kind > QueryOwner:
		return ErrInvalidArgument.Withf("query kind %d is unknown", q.Kind)
	case len(q.VersionID) > maxVersionIDLength || strings.ContainsFunc(q.VersionID, isUnsafe) || strings.Contains(segments, "/../") || strings.Contains(segments, "/./"):
		return ErrInvalidArgument.Withf("versionId %.64q is not a valid version ID", q.VersionID)
	case q.Kind == QueryBytes && (q.Offset < 0 || q.Length < 1 || q.Length > MaxQueryLength):
		return ErrInvalidArgument.Withf("the query has offset %d and length %d, expected a length of 1 to %d", q.Offset, q.Length, MaxQueryLength)
	}
	return nil
}

// PartExtent locates a part in its object.
type PartExtent struct {
	Offset, Length int64
	// PartCount is 0 for an object that was not uploaded in parts.
	PartCount int
}

// XMLElement is an element of a response of the store, with its content as XML.
type XMLElement struct{ Name, Content string }

// StoreAnswer is the result of a StoreQuery.
type StoreAnswer struct {
	// Info has only the ETag and Last-Modified after QueryAttributes.
	Info      Info         `cbor:",omitzero"`
	VersionID string       `cbor:",omitzero"`
	Checksum  Checksum     `cbor:",omitzero"`
	Part      PartExtent   `cbor:",omitzero"`
	Data      []byte       `cbor:",omitempty"`
	Elements  []XMLElement `cbor:",omitempty"`
	// IsCurrent means that a cache has the version of StoreQuery.VersionID as the current one of its path.
	IsCurrent bool `cbor:",omitzero"`
}

// StoreQuerier answers each query with one store request. The store client, the emulator and a cache implement it beside Backend.
type StoreQuerier interface {
	QueryStore(ctx context.Context, query StoreQuery) (StoreAnswer, error)
}

// VersionOpener reads a range of a known version from a cache, without a lookup of its path. The reader fails with
// ErrVersionChanged if that version is neither cached nor current in the store.
type VersionOpener interface {
	OpenVersion(ctx context.Context, path Path, version Fingerprint, offset, length int64) io.ReadCloser
}
