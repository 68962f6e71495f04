package native

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// The methods. Those from methodGetRing to methodDeleteBucket, and from methodListTags to before methodStatInViews, use
// CBOR, and the others have hand-written encodings. The numbers and encodings are part of rpc.FormatVersion.
const (
	methodStat uint8 = iota
	methodRead
	methodReadBlock
	methodList
	methodStatHits
	methodGetRing
	methodSync
	methodSyncPrefix
	methodPeek
	methodListBuckets
	methodHeadBucket
	methodListUploads
	methodListParts
	methodAdmin
	methodPut
	methodCopy
	methodDelete
	methodCreateUpload
	methodUploadPart
	methodUploadPartCopy
	methodCompleteUpload
	methodAbortUpload
	methodCreateBucket
	methodDeleteBucket
	methodReadHits
	methodListTags
	methodGetVersioning
	methodReadChecksum
	methodCheckChangeInPlace
	methodStatInViews
	methodReadCopy
	methodAdminMutation
	methodCount
)

// isMutation reports whether method is sent as a stream.
func isMutation(method uint8) bool {
	return (method >= methodPut && method <= methodDeleteBucket) || method == methodAdminMutation
}

// relayBit, added to a method that must reach an owner, asks any worker to pass the call on.
const relayBit uint8 = 0x80

var methodNames = [methodCount]string{
	"Stat", "Read", "ReadBlock", "List", "StatHits", "GetRing", "Sync", "SyncPrefix", "Peek", "ListBuckets",
	"HeadBucket", "ListUploads",
	"ListParts", "Admin", "Put", "Copy", "Delete", "CreateUpload", "UploadPart", "UploadPartCopy", "CompleteUpload",
	"AbortUpload", "CreateBucket", "DeleteBucket", "ReadHits", "ListTags", "GetVersioning", "ReadChecksum",
	"CheckChangeInPlace", "StatInViews", "ReadCopy", "AdminMutation",
}

// MaxListKeys is the most entries in one page. A server lowers a larger ListRequest.MaxKeys to it.
const MaxListKeys = 16000

// MaxSmallSize is the most bytes of an object that a cache hit returns on rpc.SmallClass.
const MaxSmallSize = 128 << 10

type flags uint8

// The flags of a lookup.
const (
	flagNeedsAttributes flags = 1 << iota
	flagRangeIsSet
	flagRangeIsSuffix
	flagOnSmallClass
	flagIsLatencyBound
	flagIsStrictLookup
	flagMayRedirect
	// flagHasZoneFlags announces a byte with the next flags.
	flagHasZoneFlags
)

const (
	flagOmitsCopiedData flags = 1 << iota
	flagIsHitOnly
	flagHasCopyHolder
)

// The flags of a BlockRequest.
const (
	flagIsForwarded flags = 1 << iota
	flagIsCachedOnly
	flagIsEarly
	flagIsZoneLocal
)

// The flags of a listing.
const (
	flagNeedsStorageClasses flags = 1 << iota
	flagIsInternalListing
	flagIsStrictListing
	flagAcceptsRelay
)

// The flags of responses. The low bits hold a LoadLevel.
const (
	loadLevelMask      flags = 3
	flagIsDataHot      flags = 4
	flagNeedsBulkClass flags = 8
	flagWasFetched     flags = 16
	flagIsShared       flags = 32
	flagIsWithheld     flags = 64
)

func (f flags) has(flag flags) bool { return f&flag != 0 }

func setIf(condition bool, flag flags) flags {
	if condition {
		return flag
	}
	return 0
}

var errMalformed = object.ErrInvalidArgument.Withf("the payload is malformed")

// decoder reads a payload. After it has run out of bytes, it returns zero values and isTruncated is true.
type decoder struct {
	data        []byte
	isTruncated bool
}

func (d *decoder) readBytes(size int) []byte {
	if size < 0 || size > len(d.data) {
		d.data, d.isTruncated = nil, true
		return make([]byte, 8)
	}
	value := d.data[:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readFlags() flags { return flags(d.readBytes(1)[0]) }

func (d *decoder) readInt() int64 { return int64(binary.LittleEndian.Uint64(d.readBytes(8))) }

// readString returns a string that aliases the payload.
func (d *decoder) readString() string {
	value := d.readBytes(int(binary.LittleEndian.Uint32(d.readBytes(4))))
	return unsafe.String(unsafe.SliceData(value), len(value))
}

func (d *decoder) readFingerprint(fingerprint *object.Fingerprint) {
	rest, ok := object.DecodeFingerprint(d.data, fingerprint)
	d.data, d.isTruncated = rest, d.isTruncated || !ok
}

func (d *decoder) finish() error {
	if d.isTruncated || len(d.data) > 0 {
		return errMalformed
	}
	return nil
}

func appendInt(buffer []byte, value int64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

func appendString(buffer []byte, value string) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(value))), value...)
}

func getRangeFlags(selected *object.Range) flags {
	return setIf(selected.IsSet, flagRangeIsSet) | setIf(selected.IsSuffix, flagRangeIsSuffix)
}

func appendRange(buffer []byte, selected *object.Range) []byte {
	if !selected.IsSet {
		return buffer
	}
	return appendInt(appendInt(buffer, selected.Offset), selected.Length)
}

func (d *decoder) readRange(bits flags) object.Range {
	if !bits.has(flagRangeIsSet) {
		return object.Range{}
	}
	return object.Range{IsSet: true, IsSuffix: bits.has(flagRangeIsSuffix), Offset: d.readInt(), Length: d.readInt()}
}

func appendLookup(buffer []byte, lookup *Lookup, extra flags) []byte {
	bits := extra | setIf(lookup.NeedsAttributes, flagNeedsAttributes) | setIf(lookup.IsLatencyBound, flagIsLatencyBound) |
		setIf(lookup.Caller.IsStrict, flagIsStrictLookup) | setIf(lookup.MayRedirect, flagMayRedirect) | getRangeFlags(&lookup.Range)
	zoneBits := setIf(lookup.OmitsCopiedData, flagOmitsCopiedData) | setIf(lookup.IsHitOnly, flagIsHitOnly) |
		setIf(lookup.CopyHolder != 0, flagHasCopyHolder)
	if buffer = append(buffer, byte(bits|setIf(zoneBits != 0, flagHasZoneFlags))); zoneBits != 0 {
		buffer = append(buffer, byte(zoneBits))
	}
	if lookup.CopyHolder != 0 {
		buffer = appendInt(buffer, int64(lookup.CopyHolder))
	}
	return appendRange(appendString(buffer, string(lookup.Path)), &lookup.Range)
}

func decodeLookup(method uint8, payload []byte, lookup *Lookup) (flags, error) {
	d := decoder{data: payload}
	lookup.IsStat = method == methodStat
	bits := d.readLookup(lookup)
	d.readReader(&lookup.Reader)
	return bits, d.finish()
}

func (d *decoder) readLookup(lookup *Lookup) flags {
	bits := d.readFlags()
	if bits.has(flagHasZoneFlags) {
		zoneBits := d.readFlags()
		lookup.OmitsCopiedData, lookup.IsHitOnly = zoneBits.has(flagOmitsCopiedData), zoneBits.has(flagIsHitOnly)
		if zoneBits.has(flagHasCopyHolder) {
			lookup.CopyHolder = ring.Incarnation(d.readInt())
		}
	}
	lookup.Path, lookup.NeedsAttributes = object.Path(d.readString()), bits.has(flagNeedsAttributes)
	lookup.IsLatencyBound, lookup.Range = bits.has(flagIsLatencyBound), d.readRange(bits)
	lookup.Caller.IsStrict, lookup.MayRedirect = bits.has(flagIsStrictLookup), bits.has(flagMayRedirect)
	return bits
}

// appendInfo encodes the head of the response to a Lookup. An absent path has a fingerprint that does not exist.
func appendInfo(buffer []byte, bits flags, info *object.Info) []byte {
	return append(object.AppendFingerprint(append(buffer, byte(bits)), info.Fingerprint), info.Attributes...)
}

// decodeInfo keeps the attributes that it decoded last in recent. Most objects of a dataset have the same, so it rarely
// allocates.
func decodeInfo(head []byte, info *object.Info, recent *atomic.Pointer[object.Attributes]) (flags, error) {
	d := decoder{data: head}
	bits := d.readFlags()
	d.readFingerprint(&info.Fingerprint)
	if encoded := d.readBytes(len(d.data)); len(encoded) == 0 {
		info.Attributes = ""
	} else if last := recent.Load(); last != nil && string(*last) == string(encoded) {
		info.Attributes = *last
	} else {
		info.Attributes = object.Attributes(encoded)
		recent.Store(new(info.Attributes))
	}
	return bits, d.finish()
}

func appendBlockRequest(buffer []byte, request *BlockRequest) []byte {
	bits := setIf(request.IsForwarded, flagIsForwarded) | setIf(request.IsCachedOnly, flagIsCachedOnly) | setIf(request.IsEarly, flagIsEarly) |
		setIf(request.IsZoneLocal, flagIsZoneLocal)
	buffer = appendString(append(buffer, byte(bits)), string(request.Path))
	buffer = appendInt(appendInt(object.AppendFingerprint(buffer, request.Version), request.Offset), request.Length)
	return appendInt(appendInt(buffer, request.ReadBehind), request.ReadAhead)
}

func decodeBlockRequest(payload []byte, request *BlockRequest) error {
	d := decoder{data: payload}
	bits := d.readFlags()
	request.IsForwarded, request.IsCachedOnly, request.Path = bits.has(flagIsForwarded), bits.has(flagIsCachedOnly), object.Path(d.readString())
	request.IsEarly, request.IsZoneLocal = bits.has(flagIsEarly), bits.has(flagIsZoneLocal)
	d.readFingerprint(&request.Version)
	request.Offset, request.Length, request.ReadBehind, request.ReadAhead = d.readInt(), d.readInt(), d.readInt(), d.readInt()
	if err := d.finish(); err != nil {
		return err
	}
	size, offset, length := request.Version.Size, request.Offset, request.Length
	if !request.IsInOneBlock() {
		return object.ErrInvalidArgument.Withf("%d bytes at offset %d are not within one block of an existing version of %d bytes", length, offset, size)
	}
	request.ReadBehind, request.ReadAhead = min(max(request.ReadBehind, 0), offset), min(max(request.ReadAhead, 0),
		size-offset-length)
	return nil
}

func appendListRequest(buffer []byte, request *object.ListRequest) []byte {
	for _, text := range [...]string{string(request.Prefix), request.Delimiter, request.StartAfter, request.Token} {
		buffer = appendString(buffer, text)
	}
	bits := setIf(request.NeedsStorageClasses, flagNeedsStorageClasses) | setIf(request.IsInternal, flagIsInternalListing) |
		setIf(request.Caller.IsStrict, flagIsStrictListing) | setIf(request.AcceptsRelay, flagAcceptsRelay)
	return append(appendInt(buffer, int64(request.MaxKeys)), byte(bits), byte(request.Routing))
}

func decodeListRequest(payload []byte) (object.ListRequest, error) {
	d := decoder{data: payload}
	request := object.ListRequest{
		Prefix: object.Path(d.readString()), Delimiter: d.readString(), StartAfter: d.readString(), Token: d.readString(),
		MaxKeys: int(min(d.readInt(), MaxListKeys)),
	}
	bits := d.readFlags()
	request.NeedsStorageClasses, request.IsInternal = bits.has(flagNeedsStorageClasses), bits.has(flagIsInternalListing)
	request.Caller.IsStrict, request.Routing = bits.has(flagIsStrictListing), object.ListRouting(d.readFlags())
	request.AcceptsRelay = bits.has(flagAcceptsRelay)
	if err := d.finish(); err != nil {
		return request, err
	}
	if request.MaxKeys < 1 || len(request.Delimiter) > object.MaxKeyLength {
		return request, object.ErrInvalidArgument.Withf("page size is %d and the delimiter has %d bytes, expected at least 1 and at most %d", request.MaxKeys, len(request.Delimiter), object.MaxKeyLength)
	}
	return request, nil
}

// appendPageHead encodes the head of a page. Its entries are the data of the response.
func appendPageHead(buffer []byte, page *object.ListPage, bits flags) []byte {
	return append(appendInt(append(buffer, byte(bits)), int64(page.Count)), page.NextToken...)
}

func decodePage(head, data []byte) (ListResult, error) {
	d := decoder{data: head}
	bits := d.readFlags()
	if bits.has(flagIsRedirect) {
		return ListResult{}, d.readRedirect()
	}
	page := object.ListPage{Entries: data, Count: int(d.readInt()), NextToken: string(d.readBytes(len(d.data)))}
	return ListResult{page, LoadLevel(bits & loadLevelMask), bits.has(flagIsWithheld)}, d.finish()
}
