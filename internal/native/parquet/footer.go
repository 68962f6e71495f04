// Package parquet finds the column chunks of a Parquet file in its footer, which is in Thrift's compact encoding. Any user can
// write a footer, so time and memory are linear in its length, and its depth is limited.
package parquet

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
)

// TrailerSize is the length of what follows the footer: its length and the magic bytes.
const TrailerSize = 8

// GetFooterLength returns 0 unless trailer ends a file whose footer is not encrypted.
func GetFooterLength(trailer [TrailerSize]byte) int64 {
	if string(trailer[4:]) != "PAR1" {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(trailer[:]))
}

// Chunk is the bytes [Start, End) of one column in one row group.
type Chunk struct{ Start, End int64 }

// Layout has a chunk for each column of each row group, group by group and in file order.
type Layout struct {
	SchemaHash  uint64
	ColumnCount int
	Chunks      []Chunk
}

// The IDs of the fields in parquet.thrift.
const (
	fieldSchema, fieldRowGroups                                 = 2, 4 // of FileMetaData
	fieldColumns                                                = 1    // of RowGroup
	fieldMetadata                                               = 3    // of ColumnChunk
	fieldCompressedSize, fieldDataOffset, fieldDictionaryOffset = 7, 9, 11
)

var errMalformed = errors.New("the Parquet footer is malformed, has too many chunks, or has them out of order")

// ParseFooter returns the layout of a file of fileSize bytes, if it has at most maxChunkCount chunks.
func ParseFooter(footer []byte, fileSize int64, maxChunkCount int) (Layout, error) {
	var layout Layout
	d := decoder{data: footer}
	readChunk := func() {
		chunk := d.readChunk()
		isInOrder := len(layout.Chunks) == 0 || chunk.Start >= layout.Chunks[len(layout.Chunks)-1].End
		if !isInOrder || chunk.Start <= 0 || chunk.End < chunk.Start || chunk.End > fileSize || len(layout.Chunks) == maxChunkCount {
			d.fail()
			return
		}
		layout.Chunks = append(layout.Chunks, chunk)
	}
	readRowGroup := func() {
		initialCount := len(layout.Chunks)
		d.readStruct(func(id int64, kind byte) bool { return id == fieldColumns && d.readStructs(kind, readChunk) })
		if initialCount == 0 {
			layout.ColumnCount = len(layout.Chunks)
		} else if len(layout.Chunks)-initialCount != layout.ColumnCount {
			d.fail()
		}
	}
	d.readStruct(func(id int64, kind byte) bool {
		if id == fieldSchema {
			rest := d.data
			d.skip(kind)
			layout.SchemaHash = xxhash.Sum64(rest[:len(rest)-len(d.data)])
			return true
		}
		return id == fieldRowGroups && d.readStructs(kind, readRowGroup)
	})
	if d.hasFailed {
		return Layout{}, errMalformed
	}
	return layout, nil
}

func (d *decoder) readChunk() Chunk {
	var values [fieldDictionaryOffset + 1]int64
	d.readStruct(func(id int64, kind byte) bool {
		if id != fieldMetadata || kind != kindStruct {
			return false
		}
		d.readStruct(func(id int64, kind byte) bool {
			isNeeded := kind == kindInt64 && (id == fieldCompressedSize || id == fieldDataOffset || id == fieldDictionaryOffset)
			if isNeeded {
				values[id] = d.readInteger()
			}
			return isNeeded
		})
		return true
	})
	start := values[fieldDataOffset]
	if offset := values[fieldDictionaryOffset]; offset > 0 { // Some writers store 0 for no dictionary.
		start = offset
	}
	return Chunk{start, start + values[fieldCompressedSize]}
}

// The types of the compact encoding.
const (
	kindTrue byte = iota + 1
	kindFalse
	kindByte
	kindInt16
	kindInt32
	kindInt64
	kindDouble
	kindBinary
	kindList
	kindSet
	_ // Parquet has no maps.
	kindStruct
)

const maxDepth = 16

// decoder returns zero values after a failure.
type decoder struct {
	data      []byte
	depth     int
	hasFailed bool
}

func (d *decoder) fail() { d.data, d.hasFailed = nil, true }

func (d *decoder) discard(size uint64) {
	if size > uint64(len(d.data)) {
		d.fail()
		return
	}
	d.data = d.data[size:]
}

func (d *decoder) readByte() (value byte) {
	if len(d.data) > 0 {
		value = d.data[0]
	}
	d.discard(1)
	return value
}

func (d *decoder) readUnsigned() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readInteger() int64 {
	zigzag := d.readUnsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// readStruct calls readField for each field, and skips those for which it returns false.
func (d *decoder) readStruct(readField func(id int64, kind byte) bool) {
	var id int64
	for header := d.readByte(); header != 0; header = d.readByte() {
		if id += int64(header >> 4); header>>4 == 0 {
			id = d.readInteger()
		}
		// A boolean field has its value in its header.
		if kind := header & 15; kind > kindFalse && !readField(id, kind) {
			d.skip(kind)
		}
	}
}

func (d *decoder) readList(readElement func(kind byte)) {
	header := d.readByte()
	count := uint64(header >> 4)
	if count == 15 {
		count = d.readUnsigned()
	}
	for ; count > 0 && !d.hasFailed; count-- {
		readElement(header & 15)
	}
}

// readStructs reads a field that is a list of structures. It returns false if the field is no list.
func (d *decoder) readStructs(kind byte, readElement func()) bool {
	if kind == kindList {
		d.readList(func(byte) { readElement() })
	}
	return kind == kindList
}

func (d *decoder) skip(kind byte) {
	if d.depth++; d.depth > maxDepth {
		d.fail()
	}
	switch kind {
	case kindTrue, kindFalse, kindByte:
		d.discard(1)
	case kindInt16, kindInt32, kindInt64:
		d.readUnsigned()
	case kindDouble:
		d.discard(8)
	case kindBinary:
		d.discard(d.readUnsigned())
	case kindList, kindSet:
		d.readList(d.skip)
	case kindStruct:
		d.readStruct(func(int64, byte) bool { return false })
	default:
		d.fail()
	}
	d.depth--
}
