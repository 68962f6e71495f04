package blockcache

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// Both tiers store a block as one record. Integers are little-endian.
//
//	 0  uint32  CRC32C of the rest of the header
//	 4  uint32  data length
//	 8  int32   block index
//	12  uint16  path length
//	14  uint16  content ID length
//	16  uint16  attributes length, or noAttributes
//	18  int64   Last-Modified
//	26          path, content ID, attributes, one CRC32C for each chunk of the data (the header ends here), data
//
// The content ID is the encoded ETag and size. The attributes start with a stamp: the uint64 ID of the Cache that wrote
// them, and the int64 start of their store request.
const (
	fixedHeaderSize = 26
	noAttributes    = 0xffff
	stampSize       = 16
	// formatOneFlags are bits of Last-Modified that a record of format 1 can have set. They mean nothing: its attributes
	// lack the stamp of this Cache, so they are never used.
	formatOneFlags = 1<<61 | 1<<62
	maxHeaderSize  = 16 << 10
	chunkSize      = 16 << 10
	maxRecordSize  = maxHeaderSize + MaxBlockSize
)

// MaxBlockSize is the limit on the length of Block.Data.
const MaxBlockSize = 1 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// computeChunkChecksum is computeChecksum for bytes that are not in the CPU cache, such as those that a disk has written.
// The CRC reads three interleaved streams, which the hardware prefetcher does not follow.
func computeChunkChecksum(chunk []byte) (checksum uint32) {
	const stepSize = 4096
	for start := 0; start < len(chunk); start += stepSize {
		if ahead := chunk[:cap(chunk)]; start+3*stepSize <= len(ahead) {
			cpucache.Prefetch(unsafe.Pointer(&ahead[start+2*stepSize]), stepSize)
		}
		checksum = crc32.Update(checksum, castagnoli, chunk[start:min(start+stepSize, len(chunk))])
	}
	return checksum
}

// Key names a block. The cache holds at most one version for each key.
type Key struct {
	Path  object.Path
	Index int64
}

// hash is stable across processes, because the disk index is rebuilt from keys. A lookup compares the whole key, so a
// collision only makes two keys replace each other.
//
// A negative index changes neither the shard nor the slot of block 0, so one prefetch covers both.
func (k Key) hash() uint64 {
	if k.Index < 0 {
		return k.Path.Hash() ^ uint64(uint32(k.Index*shardCount))
	}
	high, low := bits.Mul64(uint64(k.Index), 0x9e3779b97f4a7c15)
	return k.Path.Hash() ^ high ^ low
}

// Block is one block of one version, with that version's attributes if they are known and final.
type Block struct {
	Key
	Info object.Info
	// RequestedAt is the start of the store request that returned the attributes, or 0 if they are not to be cached.
	// It means nothing to another worker, which therefore gets none.
	RequestedAt clock.Time `cbor:"-"`
	// StartedAt is the start of the transfer that has brought the block. 0 stands for the time at which it is offered.
	StartedAt clock.Time `cbor:"-"`
	Data      []byte
}

func appendContentID(buffer []byte, version object.Fingerprint) []byte {
	version.LastModified = 0
	return object.AppendFingerprint(buffer, version)
}

func countChunks(dataLength int) int { return (dataLength + chunkSize - 1) / chunkSize }

// encodeHeader omits attributes that do not fit. It returns nil if the block still exceeds the format's limits.
func (c *Cache) encodeHeader(block *Block) record {
	header := c.encodeHeaderFields(block, len(block.Data))
	if header != nil {
		header.setChunkChecksums(block.Data, 0)
		header.setHeaderChecksum()
	}
	return header
}

// encodeHeaderFields is encodeHeader with zeros for the checksums.
func (c *Cache) encodeHeaderFields(block *Block, dataLength int) record {
	contentID := appendContentID(nil, block.Info.Fingerprint)
	size := fixedHeaderSize + len(block.Path) + len(contentID) + 4*countChunks(dataLength)
	if size > maxHeaderSize || dataLength > MaxBlockSize {
		return nil
	}
	attributes, attributesLength := []byte(nil), noAttributes
	if block.RequestedAt != 0 && size+stampSize+len(block.Info.Attributes) <= maxHeaderSize {
		attributes = binary.LittleEndian.AppendUint64(attributes, c.id)
		attributes = binary.LittleEndian.AppendUint64(attributes, uint64(block.RequestedAt))
		attributes = append(attributes, block.Info.Attributes...)
		attributesLength = len(attributes)
	}
	header := make([]byte, 4, size+len(attributes))
	header = binary.LittleEndian.AppendUint32(header, uint32(dataLength))
	header = binary.LittleEndian.AppendUint32(header, uint32(block.Index))
	header = binary.LittleEndian.AppendUint16(header, uint16(len(block.Path)))
	header = binary.LittleEndian.AppendUint16(header, uint16(len(contentID)))
	header = binary.LittleEndian.AppendUint16(header, uint16(attributesLength))
	header = binary.LittleEndian.AppendUint64(header, uint64(block.Info.LastModified))
	header = append(append(append(header, block.Path...), contentID...), attributes...)
	return header[:size+len(attributes)]
}

// setChunkChecksums sets the checksums of chunks, which starts at the chunk-aligned dataOffset.
func (r record) setChunkChecksums(chunks []byte, dataOffset int) {
	checksums := r[:r.attributesEnd()+dataOffset/chunkSize*4]
	for chunk := range slices.Chunk(chunks, chunkSize) {
		checksums = binary.LittleEndian.AppendUint32(checksums, computeChecksum(chunk))
	}
}

func (r record) setHeaderChecksum() {
	binary.LittleEndian.PutUint32(r, computeChecksum(r[4:r.headerSize()]))
}

// content is a record that is to be stored.
type content struct {
	header record
	data   []byte
	// buffer, if not nil, is a segment of the arena that starts with header and data, followed by zeros up to ioAlignment.
	buffer *segment
	// startedAt is that of the Block.
	startedAt clock.Time
}

func (c content) getSize() int { return len(c.header) + len(c.data) }

// record is the bytes of a record from its start. Its methods need a complete header, except where noted.
type record []byte

func (r record) dataLength() int     { return int(binary.LittleEndian.Uint32(r[4:])) }
func (r record) hasAttributes() bool { return binary.LittleEndian.Uint16(r[16:]) != noAttributes }
func (r record) pathEnd() int        { return fixedHeaderSize + int(binary.LittleEndian.Uint16(r[12:])) }
func (r record) contentIDEnd() int   { return r.pathEnd() + int(binary.LittleEndian.Uint16(r[14:])) }
func (r record) contentID() []byte   { return r[r.pathEnd():r.contentIDEnd()] }

func (r record) lastModified() int64 {
	seconds := int64(binary.LittleEndian.Uint64(r[18:]))
	if seconds < 0 {
		return seconds
	}
	return seconds &^ formatOneFlags
}

// decodeAttributes returns a requestedAt of 0 unless the Cache with cacheID has written attributes to r. Those from before a
// restart can have missed a sync.
func (r record) decodeAttributes(cacheID uint64) (attributes []byte, requestedAt clock.Time) {
	stamped := r[r.contentIDEnd():r.attributesEnd()]
	if len(stamped) < stampSize || binary.LittleEndian.Uint64(stamped) != cacheID {
		return nil, 0
	}
	return stamped[stampSize:], clock.Time(binary.LittleEndian.Uint64(stamped[8:]))
}

func (r record) attributesEnd() int {
	if !r.hasAttributes() {
		return r.contentIDEnd()
	}
	return r.contentIDEnd() + int(binary.LittleEndian.Uint16(r[16:]))
}

// headerSize needs only the fixed part of the header.
func (r record) headerSize() int { return r.attributesEnd() + 4*countChunks(r.dataLength()) }

// key returns a key whose path aliases r.
func (r record) key() Key {
	return Key{aliasPath(r[fixedHeaderSize:r.pathEnd()]), int64(int32(binary.LittleEndian.Uint32(r[8:])))}
}

func aliasPath(path []byte) object.Path {
	return object.Path(unsafe.String(unsafe.SliceData(path), len(path)))
}

// hasContent reports whether the record has the ETag and size of version.
func (r record) hasContent(version object.Fingerprint) bool {
	var buffer [128]byte
	return bytes.Equal(r.contentID(), appendContentID(buffer[:0], version))
}

func (r record) decodeVersion() (version object.Fingerprint, ok bool) {
	_, ok = object.DecodeFingerprint(r.contentID(), &version)
	version.LastModified = r.lastModified()
	return version, ok
}

// verifyHeader accepts any bytes. It reports whether they start with the intact header of a record of recordSize bytes.
func (r record) verifyHeader(recordSize int) bool {
	if len(r) < fixedHeaderSize || r.headerSize() > len(r) || r.headerSize()+r.dataLength() != recordSize {
		return false
	}
	return binary.LittleEndian.Uint32(r) == computeChecksum(r[4:r.headerSize()])
}

// verifyChunks reports whether chunks, which starts at the chunk-aligned dataOffset, is intact.
func (r record) verifyChunks(chunks []byte, dataOffset int) bool {
	checksums := r[r.attributesEnd()+dataOffset/chunkSize*4:]
	for start := 0; start < len(chunks); start, checksums = start+chunkSize, checksums[4:] {
		if binary.LittleEndian.Uint32(checksums) != computeChunkChecksum(chunks[start:min(start+chunkSize, len(chunks))]) {
			return false
		}
	}
	return true
}
