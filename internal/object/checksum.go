package object

import (
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"hash/crc32"
	"iter"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
)

// The headers that describe a checksum. Its value is in the header that ChecksumAlgorithm.GetHeader names.
const (
	ChecksumHeaderPrefix    = "x-amz-checksum-"
	HeaderChecksumAlgorithm = ChecksumHeaderPrefix + "algorithm"
	HeaderChecksumType      = ChecksumHeaderPrefix + "type"
	HeaderChecksumMode      = ChecksumHeaderPrefix + "mode"
)

// ChecksumAlgorithm is one of S3's checksum algorithms. The zero value is none.
type ChecksumAlgorithm uint8

// The algorithms that the endpoint verifies. The numbers are part of the native protocol.
const (
	ChecksumCRC32 ChecksumAlgorithm = iota + 1
	ChecksumCRC32C
	ChecksumCRC64NVME
	ChecksumSHA1
	ChecksumSHA256
	ChecksumSHA512
	ChecksumMD5
	ChecksumXXHash64
)

var checksumAlgorithms = [...]struct {
	name    string
	newHash func() hash.Hash
}{
	ChecksumCRC32:     {"CRC32", func() hash.Hash { return crc32.NewIEEE() }},
	ChecksumCRC32C:    {"CRC32C", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }},
	ChecksumCRC64NVME: {"CRC64NVME", func() hash.Hash { return crc64nvme.New() }},
	ChecksumSHA1:      {"SHA1", sha1.New},
	ChecksumSHA256:    {"SHA256", sha256.New},
	ChecksumSHA512:    {"SHA512", sha512.New},
	ChecksumMD5:       {"MD5", md5.New},
	ChecksumXXHash64:  {"XXHASH64", func() hash.Hash { return xxhash.New() }},
}

// ChecksumAlgorithms iterates over the valid algorithms.
func ChecksumAlgorithms() iter.Seq[ChecksumAlgorithm] {
	return func(yield func(ChecksumAlgorithm) bool) {
		for algorithm := ChecksumCRC32; algorithm.IsValid(); algorithm++ {
			if !yield(algorithm) {
				return
			}
		}
	}
}

// ParseChecksumAlgorithm accepts a name in any letter case, and returns 0 for an unknown one.
func ParseChecksumAlgorithm(name string) ChecksumAlgorithm {
	for algorithm := range ChecksumAlgorithms() {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm
		}
	}
	return 0
}

// IsValid is false for the zero value.
func (a ChecksumAlgorithm) IsValid() bool { return a != 0 && int(a) < len(checksumAlgorithms) }

// String returns S3's name, or "" unless a is valid.
func (a ChecksumAlgorithm) String() string {
	if !a.IsValid() {
		return ""
	}
	return checksumAlgorithms[a].name
}

// GetHeader returns the lowercase name of the header or trailer that holds a value.
func (a ChecksumAlgorithm) GetHeader() string {
	return ChecksumHeaderPrefix + strings.ToLower(a.String())
}

// GetElement returns the name of the XML element that holds a value.
func (a ChecksumAlgorithm) GetElement() string { return "Checksum" + a.String() }

// NewHash needs a valid algorithm.
func (a ChecksumAlgorithm) NewHash() hash.Hash { return checksumAlgorithms[a].newHash() }

// Checksum is the checksum of an object or a part. That of a multipart upload in progress has no Value.
type Checksum struct {
	Algorithm ChecksumAlgorithm `cbor:",omitzero"`
	// Type is "FULL_OBJECT", "COMPOSITE" or empty. Value is in base64, with a suffix "-PART_COUNT" if it is composite.
	Type, Value string `cbor:",omitzero"`
}

// ParseChecksum calls getHeader with lowercase names. The result does not alias its values.
func ParseChecksum(getHeader func(name string) string) Checksum {
	checksum := Checksum{
		Algorithm: ParseChecksumAlgorithm(getHeader(HeaderChecksumAlgorithm)), Type: strings.Clone(getHeader(HeaderChecksumType)),
	}
	for algorithm := range ChecksumAlgorithms() {
		if value := getHeader(algorithm.GetHeader()); value != "" {
			checksum.Algorithm, checksum.Value = algorithm, strings.Clone(value)
		}
	}
	return checksum
}

// Headers is the inverse of ParseChecksum. It omits a text that no header can hold.
func (c Checksum) Headers() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		headers := [][2]string{{HeaderChecksumAlgorithm, c.Algorithm.String()}, {HeaderChecksumType, c.Type}}
		if c.Value != "" && c.Algorithm.IsValid() {
			headers[0] = [2]string{c.Algorithm.GetHeader(), c.Value}
		}
		for _, header := range headers {
			isValid := header[1] != "" && !strings.ContainsFunc(header[1], isInvalidInValue)
			if isValid && !yield(header[0], header[1]) {
				return
			}
		}
	}
}

// VersionChecksum is a checksum and the version or part that has it.
type VersionChecksum struct {
	Version  Fingerprint `cbor:",omitzero"`
	Checksum Checksum    `cbor:",omitzero"`
}

// ChecksumReader reads checksums from the store, with one request each. A cache implements it beside Backend.
type ChecksumReader interface {
	// ReadChecksum returns the current version of path, with the zero Checksum if it has none.
	ReadChecksum(ctx context.Context, path Path) (VersionChecksum, error)
}
