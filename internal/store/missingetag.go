package store

import (
	"context"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// versitygw keeps ETags in extended attributes. It serves a file that lacks them, but evaluates the conditions of a write as
// if that file were absent.

const versitygwServerHeader = "VERSITYGW"

// detectFilesWithoutETag recognizes the store by its Server header, because no S3 request can create such a file.
func (c *Client) detectFilesWithoutETag(p *prober) (bool, error) {
	path, _, err := p.put("object", object.WriteConditions{})
	if err != nil {
		return false, err
	}
	_, header, _, err := c.sendHead(p.ctx, path)
	return strings.EqualFold(header.Get("Server"), versitygwServerHeader), err
}

// rejectFileWithoutETag fails if a write with conditions would replace a file that it expects to be absent. The HEAD of a
// file without an ETag fails with object.ErrUnavailable. A name that the credentials cannot read counts as absent.
func (c *Client) rejectFileWithoutETag(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	isDirectory := strings.HasSuffix(string(path), "/") // The write of a directory's marker replaces no content.
	if limits := c.keyLimits.Load(); limits == nil || !limits.hasFilesWithoutETag || conditions.IfNoneMatch == "" || isDirectory {
		return nil
	}
	_, err := c.Head(ctx, path)
	return ignoreRefusal(ctx, err)
}
