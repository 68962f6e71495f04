package verify

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// maxPageCount bounds the pages that one listing operation reads.
const maxPageCount = 8

func (c *client) beginRead() history.Request {
	request := c.checker.Begin(c.name)
	if c.target.isStrict {
		return request.MarkStrict()
	}
	return request
}

// endRead records the answer to a stat or read, and returns the content that it names.
func (c *client) endRead(request history.Request, k key, fingerprint object.Fingerprint, err error) (content, error) {
	if errors.Is(err, object.ErrNotFound) {
		fingerprint = object.Fingerprint{}
	} else if err != nil {
		request.Abandon()
		return content{}, err
	}
	served := c.contents.identify(fingerprint)
	switch {
	case c.target.isStore:
		request.EndStoreRead(k.path, served.version)
	case c.isFirst:
		request.EndFirstRead(k.path, served.version)
	default:
		request.EndRead(k.path, served.version)
	}
	if served.version == unknownVersion {
		c.checker.ReportViolation(history.P4, k.path, "%s got the ETag %s with size %d, which no write has",
			c.name, fingerprint.ETag, fingerprint.Size)
	}
	return served, nil
}

func (c *client) checkAttributes(k key, served content, attributes object.Attributes) {
	if actual := attributes.Get(versionAttribute); served.size > 0 && actual != served.getAttributeValue() &&
		c.target.mount == nil {
		c.checker.ReportViolation(history.P4, k.path, "%s got %v with the attributes of version %q",
			c.name, served.version, actual)
	}
}

func (c *client) checkBytes(k key, served content, data []byte, offset int64) {
	if err := dataset.Verify(data, uint64(served.version), offset); err != nil {
		c.checker.ReportViolation(history.P4, k.path, "%s got other bytes than those of %v: %v", c.name, served.version, err)
	}
}

// stat uses the target's cheapest way to learn a version.
func (c *client) stat(ctx context.Context, k key) error {
	if c.target.router == nil {
		return c.head(ctx, k)
	}
	request := c.beginRead()
	fingerprint, err := c.target.router.Stat(ctx, k.path)
	_, err = c.endRead(request, k, fingerprint, err)
	return err
}

func (c *client) head(ctx context.Context, k key) error {
	request := c.beginRead()
	info, err := c.target.Reader.Head(ctx, k.path)
	served, err := c.endRead(request, k, info.Fingerprint, err)
	c.checkAttributes(k, served, info.Attributes)
	return err
}

// pickRange returns a range that every version of k satisfies.
func pickRange(k key) object.Range {
	minSize, maxSize := int64(minSmallSize), int64(maxSmallSize)
	if k.class == ClassLarge {
		minSize, maxSize = minLargeSize, maxLargeSize
	}
	length := 1 + rand.Int64N(maxSize/2)
	return pickElement(object.Range{}, object.Range{IsSet: true, IsSuffix: true, Length: length}, object.Range{
		IsSet: true, Offset: rand.Int64N(minSize), Length: length,
	})
}

func (c *client) get(ctx context.Context, k key) error {
	options, request := object.GetOptions{Range: pickRange(k)}, c.beginRead()
	if options.Range.IsSet {
		options.Conditions.IfMatch = "*" // The range is no part of a longer read, so any version will do.
	}
	result, err := c.target.Reader.Get(ctx, k.path, options)
	if err == nil {
		defer result.Body.Close()
	}
	served, err := c.endRead(request, k, result.Fingerprint, err)
	if served.size == 0 {
		return err
	}
	c.checkAttributes(k, served, result.Attributes)
	offset, length, _ := options.Range.Resolve(served.size)
	data, count := make([]byte, length+1), 0
	for err == nil && count < len(data) {
		var readCount int
		readCount, err = result.Body.Read(data[count:])
		count += readCount
	}
	c.checkBytes(k, served, data[:count], offset)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return c.ignoreIfReplaced(ctx, k, result.Fingerprint, err)
	case int64(count) != length:
		c.checker.ReportViolation(history.P4, k.path, "%s got %d bytes of %v and no error, expected %d",
			c.name, count, served.version, length)
	}
	return nil
}

// ignoreIfReplaced returns nil if the store no longer has version: a read of it may then fail halfway.
func (c *client) ignoreIfReplaced(ctx context.Context, k key, version object.Fingerprint, err error) error {
	info, headErr := c.config.Store.Head(ctx, k.path)
	if errors.Is(headErr, object.ErrNotFound) || (headErr == nil && info.ETag != version.ETag) {
		return nil
	}
	return err
}

// readPinned reads as an open file does: first the version, then bytes of that version.
func (c *client) readPinned(ctx context.Context, k key) error {
	request := c.beginRead()
	fingerprint, err := c.target.router.Stat(ctx, k.path)
	served, err := c.endRead(request, k, fingerprint, err)
	if served.size == 0 {
		return err
	}
	offset := rand.Int64N(served.size)
	data := make([]byte, 1+rand.Int64N(served.size-offset))
	count, err := c.target.router.ReadAt(ctx, k.path, fingerprint, data, offset)
	c.checkBytes(k, served, data[:count], offset)
	if count == len(data) {
		return nil
	} else if err == nil || errors.Is(err, io.EOF) {
		c.checker.ReportViolation(history.P4, k.path, "%s got %d bytes of %v at offset %d, expected %d",
			c.name, count, served.version, offset, len(data))
	}
	return c.ignoreIfReplaced(ctx, k, fingerprint, err)
}

// list reads the first pages of a listing that includes k, and returns the duration of the slowest page.
func (c *client) list(ctx context.Context, k key) (slowest time.Duration, err error) {
	directory := c.keys.getDirectory(k.class)
	request := object.ListRequest{
		Prefix:    pickElement(directory, directory, directory, k.path[:len(directory)+1], c.keys.root),
		Delimiter: pickElement("", "/"), MaxKeys: pickElement(1, 3, 7, 100, object.StorePageSize),
	}
	if (k.class != ClassWide && rand.IntN(4) == 0) || rand.IntN(50) == 0 {
		request.StartAfter = k.path.Key()
	}
	return c.readPages(ctx, request)
}

func (c *client) beginListing(request object.ListRequest) *history.Listing {
	listing := c.checker.BeginListing(c.name, request.Prefix, request.Delimiter, request.StartAfter)
	if c.isFirst {
		listing.MarkFirst()
	}
	if c.target.isStrict {
		listing.MarkStrict()
	}
	return listing
}

// readPages reads up to maxPageCount pages, and returns the duration of the slowest.
func (c *client) readPages(ctx context.Context, request object.ListRequest) (slowest time.Duration, err error) {
	listing := c.beginListing(request)
	defer listing.Close()
	for range maxPageCount {
		start := time.Now()
		page, err := c.target.Reader.List(ctx, request)
		slowest = max(slowest, time.Since(start))
		if err != nil {
			return slowest, err
		}
		entries := make([]history.Entry, 0, page.Count)
		for entry := range page.Entries.All() {
			entries = append(entries, history.Entry{Name: entry.Key, Version: c.contents.identify(entry.Fingerprint).version})
		}
		listing.EndPage(entries, page.NextToken == "")
		if page.NextToken == "" {
			break
		}
		request.Token = page.NextToken
		listing.BeginPage()
	}
	return slowest, nil
}
