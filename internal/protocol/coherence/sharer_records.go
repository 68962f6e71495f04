package coherence

import (
	"sync/atomic"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
)

// recordLog is the records of a replica, without pointers for the garbage collector to scan. A record is a tick, then one
// encoded object.Entry, padded to the tick's alignment. Records are only appended.
type recordLog struct {
	// base is the first partition, which is never copied. The offsets of tail follow those of base.
	base, tail []byte
}

// A record's tick is the time at which a hit last counted as a saved miss, in units of about 67 ms, or 0.
const (
	tickSize  = 4
	tickShift = 26
)

func alignRecord(offset int) int { return (offset + tickSize - 1) &^ (tickSize - 1) }

// countRecordBytes returns an upper bound on the size of the entries of status as records.
func (status *viewStatus) countRecordBytes() int {
	return len(status.Entries) + status.EntryCount*(2*tickSize-1)
}

// reserve makes room for records of size bytes.
func (l *recordLog) reserve(size int) {
	switch {
	case size == 0:
	case len(l.base) == 0:
		l.base = make([]byte, 0, size)
	case l.tail == nil && len(l.base)+size <= cap(l.base):
	case len(l.tail)+size > cap(l.tail):
		l.tail = append(make([]byte, 0, len(l.tail)+size+len(l.tail)/16), l.tail...)
	}
}

// appendRecord adds entry in the room that reserve has made, and returns its offset.
func (l *recordLog) appendRecord(entry object.Entries) uint32 {
	segment, segmentStart := &l.base, 0
	if l.tail != nil {
		segment, segmentStart = &l.tail, len(l.base)
	}
	start := len(*segment)
	*segment = (*segment)[:alignRecord(start+tickSize+len(entry))]
	copy((*segment)[start+tickSize:], entry)
	return uint32(segmentStart + start)
}

// getRecord returns the bytes from the record at offset on.
func (l *recordLog) getRecord(offset uint32) []byte {
	if int(offset) < len(l.base) {
		return l.base[offset:]
	}
	return l.tail[int(offset)-len(l.base):]
}

// getOffset returns that of the record that starts with tick.
func (l *recordLog) getOffset(tick *atomic.Uint32) uint32 {
	address := uintptr(unsafe.Pointer(tick))
	if offset := address - uintptr(unsafe.Pointer(unsafe.SliceData(l.base))); offset < uintptr(len(l.base)) {
		return uint32(offset)
	}
	return uint32(address-uintptr(unsafe.Pointer(unsafe.SliceData(l.tail)))) + uint32(len(l.base))
}

// decodeRecord decodes the record at offset into decoded, and returns its tick.
func (l *recordLog) decodeRecord(offset uint32, decoded *object.Entry) *atomic.Uint32 {
	record := l.getRecord(offset)
	object.Entries(record[tickSize:]).DecodeFirst(decoded)
	return (*atomic.Uint32)(unsafe.Pointer(&record[0]))
}

// getEntry returns the encoded entry of the record at offset.
func (l *recordLog) getEntry(offset uint32) object.Entries {
	var decoded object.Entry
	entries := object.Entries(l.getRecord(offset)[tickSize:])
	rest, _ := entries.DecodeFirst(&decoded)
	return entries[:len(entries)-len(rest)]
}

func (l *recordLog) getKey(offset uint32) string {
	return object.Entries(l.getRecord(offset)[tickSize:]).GetFirstKey()
}
