package s3server

import (
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// The store answers the HEAD of each read by versionId, so a deleted version is gone at once. The cache holds one version of
// each block, so the bytes come from it only if that is the one, and are otherwise passed through and not cached.

// selectVersion returns the versionId of a read, or "" if that names the current version.
func (c *call) selectVersion() (string, error) {
	versionID, hasVersionID := c.request.Query.Lookup("versionId")
	if hasVersionID && versionID == "" {
		return "", object.ErrInvalidArgument.Withf("versionId is empty")
	}
	if versionID == object.NullVersionID {
		if versioning, err := c.backend.GetVersioning(c.ctx, c.request.Path.Bucket()); err != nil || versioning.Status == "" {
			return "", err
		}
	}
	return versionID, native.AuthorizeVersion(c.identity.Key, c.request.Path, versionID, func(query object.StoreQuery) (object.StoreAnswer, error) {
		return c.queryStore("versionId", query)
	})
}

// sendVersion answers a HEAD or GET of versionID. partNumber is 0 if the request has none.
func (c *call) sendVersion(path object.Path, versionID string, partNumber int, options object.GetOptions) error {
	query := object.StoreQuery{
		Kind: object.QueryHead, Path: path, VersionID: versionID, PartNumber: partNumber,
		NeedsChecksum: c.isStrict && partNumber == 0 && !options.Range.IsSet && c.hasChecksumMode(),
	}
	answer, err := c.queryStore("versionId", query)
	if err != nil {
		return err
	}
	result := object.GetResult{Info: answer.Info}
	if err := options.Conditions.Check(result.Fingerprint); err != nil {
		return c.sendReadError(&result.Info, err)
	}
	if partNumber != 0 {
		options.Range = getRange(&answer.Part)
	} else if c.isRangeStale(&result.Fingerprint) {
		options.Range = object.Range{}
	}
	if partNumber == 0 || answer.Part.Length > 0 {
		if result.Offset, result.Length, err = options.Range.Resolve(result.Size); err != nil {
			return c.sendReadError(&result.Info, err)
		}
	}
	result.Attributes = result.Attributes.With(object.HeaderVersionID, versionID)
	extras := readExtras{partCount: answer.Part.PartCount, stored: object.VersionChecksum{Version: result.Fingerprint, Checksum: answer.Checksum}}
	if c.operation == HeadObject || result.Length == 0 {
		return c.writeObjectHeader(&result, options.Range.IsSet, &extras)
	}
	if err := c.writeObjectHeader(&result, options.Range.IsSet, &extras); err != nil {
		return err
	}
	if opener, ok := c.backend.(object.VersionOpener); ok && answer.IsCurrent {
		body := opener.OpenVersion(c.ctx, path, result.Fingerprint, result.Offset, result.Length)
		c.sentSize, err = io.Copy(c.exchange, body)
		body.Close()
	}
	// The store keeps a version that an overwrite has taken from the cache during the read.
	query = object.StoreQuery{Kind: object.QueryBytes, Path: path, VersionID: versionID, ETag: result.ETag}
	for c.sentSize < result.Length && (err == nil || errors.Is(err, object.ErrVersionChanged)) {
		query.Offset, query.Length = result.Offset+c.sentSize, min(result.Length-c.sentSize, object.MaxQueryLength)
		if err = c.sendStoreBytes(query); err != nil {
			break
		}
	}
	return c.finishBody(result.Length, err)
}

func (c *call) sendStoreBytes(query object.StoreQuery) error {
	release, err := c.server.versionBudget.acquire(c.ctx, c.identity.Key.ID, query.Length)
	if err != nil {
		return err
	}
	defer release()
	answer, err := c.queryStore("versionId", query)
	if err != nil {
		return err
	}
	if int64(len(answer.Data)) != query.Length {
		return object.ErrInternal.Withf("the store returned %d bytes at offset %d, expected %d", len(answer.Data), query.Offset, query.Length)
	}
	count, err := c.exchange.Write(answer.Data)
	c.sentSize += int64(count)
	return err
}
