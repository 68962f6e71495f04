package native

import (
	"encoding/binary"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

// Reader tells the owner of a path for which S3 client an endpoint makes a lookup. Package readguard defines the values.
type Reader struct {
	ClientHash uint64
	// EndpointID is 0 in the lookup of a native client.
	EndpointID uint32
	Kind       uint8
	// IsNew means that the endpoint has no record of the client and the path.
	IsNew bool
	// Range is the client's, which the lookup does not always have.
	Range object.Range
	// ListedHash is the version in the client's latest listing at the endpoint, or 0. That was served ListedAge ago.
	ListedHash uint64
	ListedAge  time.Duration
}

// A CallerBinder is a Backend with a cache. An S3 endpoint binds it to the caller of each request.
type CallerBinder interface {
	// BindCaller returns the backend for the requests of caller. Its Head and Get send the value that reader has during the call.
	// It prefetches only what key may read.
	BindCaller(caller object.Caller, key *auth.Key, reader *Reader) object.Backend
}

const flagIsNew flags = 1

// appendReader appends nothing for the zero value. It ends the payload of a lookup.
func appendReader(buffer []byte, reader *Reader) []byte {
	if reader.EndpointID == 0 {
		return buffer
	}
	bits := setIf(reader.IsNew, flagIsNew) | getRangeFlags(&reader.Range)
	buffer = binary.LittleEndian.AppendUint32(appendInt(buffer, int64(reader.ClientHash)), reader.EndpointID)
	buffer = appendRange(append(buffer, reader.Kind, byte(bits)), &reader.Range)
	if reader.ListedHash == 0 {
		return buffer
	}
	return appendInt(appendInt(buffer, int64(reader.ListedHash)), int64(reader.ListedAge))
}

func (d *decoder) readReader(reader *Reader) {
	if len(d.data) == 0 {
		return
	}
	reader.ClientHash, reader.EndpointID = uint64(d.readInt()), binary.LittleEndian.Uint32(d.readBytes(4))
	reader.Kind = d.readBytes(1)[0]
	bits := d.readFlags()
	reader.IsNew, reader.Range = bits.has(flagIsNew), d.readRange(bits)
	if len(d.data) > 0 {
		reader.ListedHash, reader.ListedAge = uint64(d.readInt()), time.Duration(d.readInt())
	}
}
