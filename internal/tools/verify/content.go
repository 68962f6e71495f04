package verify

import (
	"context"
	"crypto/md5"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

const (
	// Half of the small objects have commonSize, so that an overwrite changes nothing but the ETag.
	minSmallSize, commonSize, maxSmallSize = 32, 1024, 16 << 10
	// A client with a zone reads an object from that zone's copy only above native.MaxUncopiedSize.
	copiedSizeOffset = native.MaxUncopiedSize
	// Large objects span several blocks, and some two block owners.
	minLargeSize, maxLargeSize = 1<<20 + 1, 10 << 20
	// unknownVersion stands for a fingerprint that no write of the session has.
	unknownVersion history.Version = 1 << 62
	// filePartSize is the size of the parts in which a mount uploads a larger file.
	filePartSize     = 8 << 20
	versionAttribute = "x-amz-meta-version"
)

// content is the bytes and attributes of a write. Its version is also the seed of its bytes. An odd version
// is written through a mount, and has no attributes.
type content struct {
	version history.Version
	size    int64
}

func (c content) getBody() object.Body {
	return object.Body{Reader: dataset.NewReader(uint64(c.version), c.size), Size: c.size}
}

func (c content) getAttributeValue() string {
	if c.version%2 == 1 {
		return ""
	}
	return strconv.FormatUint(uint64(c.version), 10)
}

// computeMultipartETag returns the ETag of an upload of c in parts of partSize.
func (c content) computeMultipartETag(partSize int64) object.ETag {
	var digests []byte
	body := c.getBody().Reader
	for offset := int64(0); offset < c.size; offset += partSize {
		digest := md5.New()
		_, _ = io.Copy(digest, io.LimitReader(body, partSize)) // Neither side can fail.
		digests = digest.Sum(digests)
	}
	return object.ETag{Digest: md5.Sum(digests), Form: uint16(1 + len(digests)/md5.Size)}
}

func (c content) getAttributes() object.Attributes {
	return object.Attributes(versionAttribute + ": " + c.getAttributeValue() + "\r\n")
}

// contentTable creates contents, and recognizes them by fingerprint even before their write is acknowledged.
type contentTable struct {
	// hasOpaqueETags is true if ETags are not MD5 digests, as under SSE-KMS. The size is then the version.
	hasOpaqueETags bool
	// hasZoneCopies adds copiedSizeOffset to the size of half of the small objects.
	hasZoneCopies bool
	lastVersion   atomic.Uint64
	// byETag maps an object.ETag to its content.
	byETag sync.Map
}

func (t *contentTable) detectETagScheme(ctx context.Context, writer object.Writer, path object.Path) error {
	sample := content{version: 1, size: commonSize}
	etag, err := writer.Put(ctx, path, sample.getBody(), object.PutOptions{Confirmer: object.LocalCaller})
	t.hasOpaqueETags = etag != dataset.ComputeETag(uint64(sample.version), sample.size)
	return err
}

func (t *contentTable) create(class KeyClass) content { return t.createWithParity(class, 0) }

// createFile is create for a write through a mount.
func (t *contentTable) createFile(class KeyClass) content { return t.createWithParity(class, 1) }

func (t *contentTable) createWithParity(class KeyClass, parity int64) content {
	created := content{size: minSmallSize + rand.Int64N(maxSmallSize-minSmallSize)}
	if class == ClassLarge {
		created.size = minLargeSize + rand.Int64N(maxLargeSize-minLargeSize)
	} else if !t.hasOpaqueETags && rand.IntN(2) == 0 {
		created.size = commonSize
	}
	if class != ClassLarge && t.hasZoneCopies && rand.IntN(2) == 0 {
		created.size += copiedSizeOffset
	}
	if t.hasOpaqueETags {
		created.size += (created.size + parity) % 2
		created.version = history.Version(created.size)
		return created
	}
	created.version = history.Version(t.lastVersion.Add(2)) + history.Version(parity)
	etag := dataset.ComputeETag(uint64(created.version), created.size)
	t.byETag.Store(etag, created)
	t.byETag.Store(object.ETag{Digest: md5.Sum(etag.Digest[:]), Form: 2}, created) // as an upload of one part
	if parity == 1 && created.size > filePartSize {
		t.byETag.Store(created.computeMultipartETag(filePartSize), created)
	}
	return created
}

// identify returns the content that has the fingerprint. Its version is Absent or unknownVersion if there is none.
func (t *contentTable) identify(fingerprint object.Fingerprint) content {
	if !fingerprint.Exists() {
		return content{}
	}
	if t.hasOpaqueETags {
		return content{history.Version(fingerprint.Size), fingerprint.Size}
	}
	if found, ok := t.byETag.Load(fingerprint.ETag); ok && found.(content).size == fingerprint.Size {
		return found.(content)
	}
	return content{version: unknownVersion}
}
