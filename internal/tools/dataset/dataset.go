// Package dataset defines procedural datasets, whose keys, metadata and bytes are pure functions of an object's index.
// A dataset takes no memory or disk, and any process can verify its bytes from the ETag alone.
package dataset

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// MaxCount is the limit on the objects in one dataset.
	MaxCount = 2_000_000_000
	// MaxObjectSize is S3's limit on the size of an object.
	MaxObjectSize = 5 << 40
	// LastModified is the Last-Modified of every procedural object, in Unix seconds: 2024-01-01.
	LastModified = 1704067200
)

// Dataset is a validated Spec. Indexes run from 0 to Count-1, in byte order of the keys. It is immutable.
type Dataset struct {
	Spec
	contentSeed, nameSeed uint64
	// directoryDivisors has, for each directory level from the top, the number of objects under one directory.
	directoryDivisors []int64
	// groupSize and directorySize count objects, and fanOut subdirectories.
	groupSize, directorySize, fanOut       int64
	groupWidth, directoryWidth, indexWidth int
	clusterCount                           uint64
	padding                                string
}

// New validates spec and fills in its defaults.
func New(spec Spec) (*Dataset, error) {
	spec.MaxSize, spec.Naming = cmp.Or(spec.MaxSize, spec.MinSize), cmp.Or(spec.Naming, Sequential)
	if err := spec.validate(); err != nil {
		return nil, fmt.Errorf("dataset with prefix %q: %w", spec.Prefix, err)
	}
	nameSeed := xxhash.Sum64String(spec.Prefix)
	d := &Dataset{
		Spec:         spec,
		nameSeed:     nameSeed,
		contentSeed:  mixBits(nameSeed + mixBits(uint64(spec.Seed))),
		groupSize:    spec.Count / max(spec.GroupCount, 1),
		groupWidth:   computeWidth(spec.GroupCount),
		indexWidth:   computeWidth(spec.Count),
		clusterCount: computeCluster(spec.Count-1) + 1,
	}
	d.directorySize = cmp.Or(spec.FilesPerDirectory, spec.FanOut, d.groupSize)
	d.fanOut = cmp.Or(spec.FanOut, d.countGroupDirectories())
	d.directoryWidth = computeWidth(d.fanOut)
	for divisor := d.directorySize; divisor < d.groupSize; divisor *= d.fanOut {
		d.directoryDivisors = append([]int64{divisor}, d.directoryDivisors...)
	}
	unpaddedLength := int64(len(d.Key(0)))
	keyLength := cmp.Or(spec.KeyLength, unpaddedLength)
	if keyLength < unpaddedLength || keyLength > object.MaxKeyLength {
		return nil, fmt.Errorf("dataset with prefix %q: key-length is %d, expected at least %d (the unpadded length) and at most %d",
			spec.Prefix, keyLength, unpaddedLength, object.MaxKeyLength)
	}
	d.padding = ("-" + strings.Repeat("x", object.MaxKeyLength))[:keyLength-unpaddedLength]
	return d, nil
}

// computeWidth returns the number of decimal digits of the highest of count indexes.
func computeWidth(count int64) int { return len(strconv.FormatInt(count-1, 10)) }

func (s Spec) validate() error {
	switch {
	case s.Count < 1 || s.Count > MaxCount:
		return fmt.Errorf("count is %d, expected 1 to %d", s.Count, MaxCount)
	case s.MinSize < 0 || s.MaxSize < s.MinSize || s.MaxSize > MaxObjectSize:
		return fmt.Errorf("size is %d-%d, expected an ascending range between 0 and 5TiB", s.MinSize, s.MaxSize)
	case s.FanOut != 0 && (s.FanOut < 2 || s.FanOut > MaxCount):
		return fmt.Errorf("fanout is %d, expected 2 to %d", s.FanOut, MaxCount)
	case s.FilesPerDirectory < 0 || s.FilesPerDirectory > MaxCount:
		return fmt.Errorf("files is %d, expected 1 to %d", s.FilesPerDirectory, MaxCount)
	case s.GroupCount < 0 || (s.GroupCount > 0 && s.Count%s.GroupCount != 0):
		return fmt.Errorf("groups is %d, expected a divisor of the count %d", s.GroupCount, s.Count)
	case s.Naming != Sequential && s.Naming != Hashed && s.Naming != Clustered:
		return fmt.Errorf("naming is %q, expected %s, %s or %s", s.Naming, Sequential, Hashed, Clustered)
	case strings.ContainsAny(s.Bucket, "/,"):
		return fmt.Errorf("bucket %q contains a slash or a comma", s.Bucket)
	case strings.Contains(s.Prefix, ",") || !utf8.ValidString(s.Prefix):
		return fmt.Errorf("prefix %q contains a comma or is not UTF-8", s.Prefix)
	}
	return nil
}

func (d *Dataset) countGroupDirectories() int64 {
	return (d.groupSize + d.directorySize - 1) / d.directorySize
}

// CountDirectories returns the number of directories that hold objects.
func (d *Dataset) CountDirectories() int64 { return d.Count / d.groupSize * d.countGroupDirectories() }

// GetDirectory returns the key prefix of one of the directories that hold objects, and the indexes of its objects.
func (d *Dataset) GetDirectory(directoryIndex int64) (prefix string, firstIndex, objectCount int64) {
	groupIndex, offset := directoryIndex/d.countGroupDirectories(), directoryIndex%d.countGroupDirectories()*d.directorySize
	firstIndex = groupIndex*d.groupSize + offset
	return string(d.appendDirectory(nil, firstIndex)), firstIndex, min(d.directorySize, d.groupSize-offset)
}

func (d *Dataset) appendDirectory(buffer []byte, index int64) []byte {
	buffer = append(buffer, d.Prefix...)
	if d.GroupCount > 0 {
		buffer = append(appendDecimal(buffer, index/d.groupSize, d.groupWidth), '/')
		index %= d.groupSize
	}
	for _, divisor := range d.directoryDivisors {
		buffer = append(appendDecimal(buffer, index/divisor%d.fanOut, d.directoryWidth), '/')
	}
	return buffer
}

// AppendKey appends the key, without the bucket, of the object at index. All keys of a dataset have equal length.
func (d *Dataset) AppendKey(buffer []byte, index int64) []byte {
	return d.appendName(d.appendDirectory(buffer, index), index)
}

// AppendEntries appends the listing entries of count objects from firstIndex.
func (d *Dataset) AppendEntries(entries object.Entries, firstIndex, count int64) object.Entries {
	key := make([]byte, 0, object.MaxKeyLength)
	for index, end := firstIndex, firstIndex+count; index < end; {
		key = d.appendDirectory(key[:0], index)
		directoryLength, offset := len(key), index%d.groupSize
		directoryEnd := min(end, index+d.groupSize-offset, index+d.directorySize-offset%d.directorySize)
		for ; index < directoryEnd; index++ {
			if d.Naming == Sequential && len(key) > directoryLength {
				incrementDecimal(key[:directoryLength+d.indexWidth])
			} else {
				key = d.appendName(key[:directoryLength], index)
			}
			entries = entries.Append(unsafe.String(&key[0], len(key)), d.Fingerprint(index))
		}
	}
	return entries
}

// incrementDecimal adds 1 to the number at the end of text, which must not be all nines.
func incrementDecimal(text []byte) {
	position := len(text) - 1
	for ; text[position] == '9'; position-- {
		text[position] = '0'
	}
	text[position]++
}

func (d *Dataset) appendName(buffer []byte, index int64) []byte {
	switch d.Naming {
	case Hashed:
		buffer = d.appendSpreadName(buffer, uint64(index), uint64(d.Count))
	case Clustered:
		buffer = append(d.appendSpreadName(buffer, computeCluster(index), d.clusterCount), "-part-"...)
		fallthrough
	default:
		buffer = appendDecimal(buffer, index, d.indexWidth)
	}
	return append(buffer, d.padding...)
}

// computeCluster returns the cube root of index, rounded down. The offset keeps exact cubes clear of rounding error.
func computeCluster(index int64) uint64 { return uint64(math.Cbrt(float64(index) + 0.5)) }

// appendSpreadName appends a pseudorandom number from the index-th of count equal intervals of the 64-bit range.
func (d *Dataset) appendSpreadName(buffer []byte, index, count uint64) []byte {
	stride := math.MaxUint64 / count
	var value [8]byte
	binary.BigEndian.PutUint64(value[:], index*stride+mixBits(d.nameSeed+index)%stride)
	return hex.AppendEncode(buffer, value[:])
}

func appendDecimal(buffer []byte, value int64, width int) []byte {
	buffer = append(buffer, "0000000000"[:width]...)
	for position := len(buffer) - 1; value > 0; position, value = position-1, value/10 {
		buffer[position] = '0' + byte(value%10)
	}
	return buffer
}

// Key returns the key, without the bucket, of the object at index.
func (d *Dataset) Key(index int64) string { return string(d.AppendKey(make([]byte, 0, 128), index)) }

// Path returns the path of the object at index. Bucket must be set.
func (d *Dataset) Path(index int64) object.Path { return object.NewPath(d.Bucket, d.Key(index)) }

// Search returns the lowest index whose key is at least key, or Count, and whether that index has exactly this key.
func (d *Dataset) Search(key string) (index int64, found bool) {
	if !strings.HasPrefix(key, d.Prefix) {
		if key < d.Prefix {
			return 0, false
		}
		return d.Count, false
	}
	buffer := make([]byte, 0, 128)
	position := sort.Search(int(d.Count), func(candidate int) bool {
		candidateKey := d.AppendKey(buffer, int64(candidate))
		found = found || string(candidateKey) == key
		return string(candidateKey) >= key
	})
	return int64(position), found
}

// Fingerprint returns the version of the object at index. Its ETag has the multipart form, "digest-1", which tells
// clients that it is not the MD5 of the content.
func (d *Dataset) Fingerprint(index int64) object.Fingerprint {
	seed := mixBits(d.contentSeed + uint64(index))
	size := d.MinSize
	if d.MaxSize > d.MinSize {
		size += int64(mixBits(seed+1) % uint64(d.MaxSize-d.MinSize+1))
	}
	etag := object.ETag{Form: 2}
	binary.BigEndian.PutUint64(etag.Digest[:], seed)
	binary.BigEndian.PutUint64(etag.Digest[8:], mixBits(seed)+uint64(size))
	return object.Fingerprint{ETag: etag, Size: size, LastModified: LastModified}
}

// SeedFromETag returns the content seed and the size of a procedural object. For any other object, size is not its size.
func SeedFromETag(etag object.ETag) (seed uint64, size int64) {
	seed = binary.BigEndian.Uint64(etag.Digest[:])
	if etag.Form != 2 {
		return seed, -1
	}
	return seed, int64(binary.BigEndian.Uint64(etag.Digest[8:]) - mixBits(seed))
}

// mixBits is the output function of SplitMix64, a bijection.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
