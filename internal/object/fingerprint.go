package object

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// ETag is a comparable entity tag without its quotes. The zero value means no ETag.
// S3's two usual forms, 32 lowercase hexadecimal digits with or without "-partCount", take no heap memory.
type ETag struct {
	Digest [16]byte
	// Form is 0 for an opaque or empty ETag, 1 for a plain digest, and 1 + partCount for a multipart digest.
	Form uint16
	// Opaque is the text of an ETag whose Form is 0.
	Opaque string
}

// ParseETag accepts any text, quoted or not. The result does not alias text.
func ParseETag(text string) ETag {
	if len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		text = text[1 : len(text)-1]
	}
	var etag ETag
	if rest, ok := etag.CutDigest(text); ok && rest == "" {
		return etag
	}
	return ETag{Opaque: strings.Clone(text)}
}

// maxETagPartCount is the highest part count that ETag.Form holds.
const maxETagPartCount = 1<<15 - 1

// CutDigest sets e, which is the zero value, from the digest and the optional "-partCount" with which text starts, and returns
// the rest of text. If ok is false, e is undefined.
func (e *ETag) CutDigest(text string) (rest string, ok bool) {
	if len(text) < 2*len(e.Digest) {
		return "", false
	}
	digits := unsafe.Slice(unsafe.StringData(text), 2*len(e.Digest))
	var invalidBits uint64
	for half := range 2 {
		high, highInvalidBits := decodeHex(binary.BigEndian.Uint64(digits[16*half:]))
		low, lowInvalidBits := decodeHex(binary.BigEndian.Uint64(digits[16*half+8:]))
		binary.BigEndian.PutUint64(e.Digest[8*half:], high<<32|low)
		invalidBits |= highInvalidBits | lowInvalidBits
	}
	rest, partCount := text[len(digits):], 0
	if len(rest) > 1 && rest[0] == '-' && rest[1]-'1' < 9 {
		for rest = rest[1:]; rest != "" && rest[0]-'0' < 10 && partCount <= maxETagPartCount; rest = rest[1:] {
			partCount = 10*partCount + int(rest[0]-'0')
		}
	}
	e.Form = uint16(1 + partCount)
	return rest, invalidBits == 0 && partCount <= maxETagPartCount
}

// decodeHex is the inverse of encodeHex. invalidBits is 0 if all digits are lowercase hexadecimal.
func decodeHex(digits uint64) (value, invalidBits uint64) {
	const ones = 0x0101010101010101
	value = (digits&(0x0f*ones) + 9*(digits>>6&ones)) & (0x0f * ones)
	invalidBits = formatNibbles(value) ^ digits
	value = (value | value>>4) & 0x00ff00ff00ff00ff
	value = (value | value>>8) & 0x0000ffff0000ffff
	return (value | value>>16) & 0xffffffff, invalidBits
}

// IsZero reports whether e is no ETag.
func (e ETag) IsZero() bool { return e.Form == 0 && e.Opaque == "" }

// IsSinglePart reports whether e has the form of an object that was not uploaded in parts.
func (e ETag) IsSinglePart() bool { return e.Form == 1 }

// AppendUnquoted appends the text that ParseETag received, without quotes.
func (e *ETag) AppendUnquoted(buffer []byte) []byte {
	if e.Form == 0 {
		return append(buffer, e.Opaque...)
	}
	// hex.AppendEncode takes four times as long, which is a tenth of the cost of a listing as XML.
	buffer = slices.Grow(buffer, 2*len(e.Digest))[:len(buffer)+2*len(e.Digest)]
	digits, high, low := buffer[len(buffer)-2*len(e.Digest):], binary.BigEndian.Uint64(e.Digest[:]), binary.BigEndian.Uint64(e.Digest[8:])
	binary.BigEndian.PutUint64(digits[24:], encodeHex(uint32(low)))
	binary.BigEndian.PutUint64(digits[16:], encodeHex(uint32(low>>32)))
	binary.BigEndian.PutUint64(digits[8:], encodeHex(uint32(high)))
	binary.BigEndian.PutUint64(digits, encodeHex(uint32(high>>32)))
	if partCount := e.Form - 1; partCount >= 10 {
		buffer = strconv.AppendUint(append(buffer, '-'), uint64(partCount), 10)
	} else if partCount > 0 {
		buffer = append(buffer, '-', '0'+byte(partCount))
	}
	return buffer
}

// encodeHex returns the eight lowercase hexadecimal digits of value, the first in the most significant byte.
func encodeHex(value uint32) uint64 {
	const ones = 0x0101010101010101
	nibbles := uint64(value)
	nibbles = (nibbles | nibbles<<16) & 0x0000ffff0000ffff
	nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
	return formatNibbles((nibbles | nibbles<<4) & (0x0f * ones))
}

// formatNibbles replaces each byte, which is below 16, by its lowercase hexadecimal digit.
func formatNibbles(nibbles uint64) uint64 {
	const ones = 0x0101010101010101
	isLetter := (nibbles + 6*ones) >> 4 & ones
	return nibbles + '0'*ones + isLetter*('a'-'0'-10)
}

// String returns the text without quotes.
func (e ETag) String() string { return string(e.AppendUnquoted(nil)) }

// Quoted returns the form used in HTTP headers.
func (e ETag) Quoted() string { return `"` + e.String() + `"` }

// HashVersion returns a hash of path and etag that is equal in every process.
func HashVersion(path Path, etag ETag) uint64 {
	if etag.Form == 0 {
		return path.Hash() + xxhash.Sum64String(etag.Opaque)
	}
	return path.Hash() + xxhash.Sum64(etag.Digest[:]) + uint64(etag.Form)
}

// Fingerprint identifies a version of a path. The zero value is the version "absent".
type Fingerprint struct {
	ETag ETag
	Size int64
	// LastModified is in Unix seconds, truncated.
	LastModified int64
}

// Exists reports whether f is not the version "absent".
func (f Fingerprint) Exists() bool { return !f.ETag.IsZero() }

// fingerprintHeaderSize covers the ETag form, the size and Last-Modified.
const fingerprintHeaderSize = 2 + 8 + 8

// AppendFingerprint appends the binary encoding of f. It is part of the native protocol's format.
func AppendFingerprint(buffer []byte, f Fingerprint) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, f.ETag.Form)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.Size))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.LastModified))
	if f.ETag.Form != 0 {
		return append(buffer, f.ETag.Digest[:]...)
	}
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(f.ETag.Opaque))), f.ETag.Opaque...)
}

// DecodeFingerprint decodes into f and returns the remaining bytes. ok is false if data is truncated.
func DecodeFingerprint(data []byte, f *Fingerprint) (rest []byte, ok bool) {
	if len(data) < fingerprintHeaderSize+2 {
		return nil, false
	}
	f.ETag.Form, f.ETag.Opaque = binary.LittleEndian.Uint16(data), ""
	f.Size, f.LastModified = int64(binary.LittleEndian.Uint64(data[2:])), int64(binary.LittleEndian.Uint64(data[10:]))
	data = data[fingerprintHeaderSize:]
	if f.ETag.Form != 0 {
		if len(data) < len(f.ETag.Digest) {
			return nil, false
		}
		f.ETag.Digest = [16]byte(data)
		return data[len(f.ETag.Digest):], true
	}
	end := 2 + int(binary.LittleEndian.Uint16(data))
	if len(data) < end {
		return nil, false
	}
	f.ETag.Digest, f.ETag.Opaque = [16]byte{}, string(data[2:end])
	return data[end:], true
}
