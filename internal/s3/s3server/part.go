package s3server

import (
	"errors"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

// A read by partNumber is a read of a range from the cache. Only the store knows where a part of a multipart object is.

// maxPartAttempts bounds the restarts of a read whose object is replaced between the lookup of the part and the read.
const maxPartAttempts = 8

var errPartChanged = object.ErrVersionChanged.Withf("the object keeps changing during the read of its part")

type partKey struct {
	path       object.Path
	version    object.Fingerprint
	partNumber int
}

// locatedPart is immutable.
type locatedPart struct {
	partKey
	object.PartExtent
}

// partTable has recent parts, by hash. A multipart ETag covers the digest of each part, so its parts never move.
type partTable [4096]atomic.Pointer[locatedPart]

// parsePartNumber returns 0 if a read has none.
func (c *call) parsePartNumber() (int, error) {
	partNumber, err := c.request.ParseInteger("partNumber", 0, 1, s3api.MaxPartNumber)
	if partNumber != 0 && c.request.Headers.Get("range") != "" {
		return 0, s3api.ErrInvalidRequest.Withf("the request has both partNumber and a Range header")
	}
	return partNumber, err
}

func getRange(part *object.PartExtent) object.Range {
	return object.Range{IsSet: true, Offset: part.Offset, Length: part.Length}
}

// serveRead calls send with the options of a HEAD or GET. part is nil unless the request has a partNumber. If send finds
// another version than that of part, it returns errPartChanged and sends nothing.
func (c *call) serveRead(path object.Path, send func(c *call, path object.Path, options object.GetOptions, part *locatedPart) error) error {
	options := c.parseGetOptions()
	if len(c.request.Query) == 0 {
		return send(c, path, options, nil)
	}
	partNumber, err := c.parsePartNumber()
	if err != nil {
		return err
	}
	versionID, err := c.selectVersion()
	switch {
	case err != nil:
		return err
	case versionID != "":
		return c.sendVersion(path, versionID, partNumber, options)
	case partNumber == 0:
		return send(c, path, options, nil)
	}
	for range maxPartAttempts {
		c.connectionInfo.reader = native.Reader{} // The client does not see this lookup.
		info, err := c.headAndRecheck(path, &options.Conditions)
		if err != nil {
			return c.sendReadError(&info, err)
		}
		part, err := c.locatePart(partKey{path, info.Fingerprint, partNumber})
		if err == nil {
			if options.Range = getRange(&part.PartExtent); part.Length == 0 {
				return c.sendEmptyPart(&info, &part.PartExtent)
			}
			err = send(c, path, options, part)
		}
		if err != errPartChanged { //nolint:errorlint // errors.Is would also match a version that changes during the body
			return err
		}
	}
	return errPartChanged
}

// sendEmptyPart has no Content-Range, which cannot describe an empty range.
func (c *call) sendEmptyPart(info *object.Info, part *object.PartExtent) error {
	return c.writeObjectHeader(&object.GetResult{Info: *info}, false, &readExtras{partCount: part.PartCount})
}

func (c *call) locatePart(key partKey) (*locatedPart, error) {
	if isSinglePart := key.version.ETag.Form == 1; isSinglePart {
		if key.partNumber > 1 {
			return nil, object.ErrInvalidPartNumber
		}
		return &locatedPart{key, object.PartExtent{Length: key.version.Size}}, nil
	}
	slot := &c.server.parts[(key.path.Hash()+uint64(key.partNumber))%uint64(len(c.server.parts))]
	if part := slot.Load(); part != nil && part.partKey == key {
		return part, nil
	}
	if partCount := int(key.version.ETag.Form) - 1; partCount > 0 && key.partNumber > partCount {
		return nil, object.ErrInvalidPartNumber
	}
	answer, err := c.queryStore("partNumber", object.StoreQuery{Kind: object.QueryHead, Path: key.path, PartNumber: key.partNumber})
	// Each of these shows that the cached version is outdated, unless its ETag has no part count.
	isOutdated := errors.Is(err, object.ErrNotFound) || (errors.Is(err, object.ErrInvalidPartNumber) && key.version.ETag.Form > 0) ||
		(err == nil && (answer.Info.ETag != key.version.ETag || answer.Info.Size != key.version.Size))
	if isOutdated {
		if err := c.syncIfCached(key.path); err != nil {
			return nil, err
		}
		return nil, errPartChanged
	}
	if err != nil {
		return nil, err
	}
	key.path = key.path.Clone()
	part := &locatedPart{key, answer.Part}
	slot.Store(part)
	return part, nil
}

func (c *call) syncIfCached(path object.Path) error {
	if c.syncer == nil {
		return nil
	}
	return c.syncer.Sync(c.ctx, path)
}

// hasChanged reports whether a read has found another version than that of p, which can be nil.
func (p *locatedPart) hasChanged(found object.Fingerprint, err error) bool {
	return p != nil && (found.Exists() || errors.Is(err, object.ErrInvalidRange)) && found != p.version
}

func (p *locatedPart) getPartCount() int {
	if p == nil {
		return 0
	}
	return p.PartCount
}
