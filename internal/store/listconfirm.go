package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// MinIO answers a LIST by a walk of directories, which stops after about max-keys entries. The walk starts at each
// path segment of start-after, so for "train/7" it spends that limit on a sibling such as "train-labels/", and then
// skips keys or reports the end of the listing. It also lists directories whose last object has been deleted. If Probe
// has found such a store, this file composes each page from requests that it answers correctly.

const (
	// confirmedTokenPrefix precedes the last name in the token of a confirmed page.
	confirmedTokenPrefix = "confirmed:"
	// minConfirmationKeys is the least max-keys that is sent. MinIO counts a directory marker twice.
	minConfirmationKeys     = 4
	confirmationConcurrency = 16
)

// listConfirmed returns a page without a gap, which is the last only if no key follows, and whose common prefixes all
// have a key.
func (c *Client) listConfirmed(ctx context.Context, request object.ListRequest) (object.ListPage, Timing, error) {
	if request.Token != "" {
		request.StartAfter = strings.TrimPrefix(request.Token, confirmedTokenPrefix)
	}
	timing := Timing{StartedAt: clock.Now()}
	entries, found, err := c.findEntries(ctx, request)
	page := object.ListPage{Date: found.Date}
	if err != nil || len(entries) == 0 {
		return page, timing, err
	}
	hasMore := found.NextToken != "" || len(entries) > request.MaxKeys
	entries = entries[:min(len(entries), request.MaxKeys)]
	request.StartAfter, request.MaxKeys = entries[len(entries)-1].Key, 1
	if !hasMore {
		following, _, err := c.findEntries(ctx, request)
		if err != nil {
			return page, timing, err
		}
		hasMore = len(following) > 0
	}
	if entries, err = c.removeEmptyPrefixes(ctx, request.Prefix.Bucket(), entries); err != nil {
		return page, timing, err
	}
	if hasMore {
		page.NextToken = confirmedTokenPrefix + request.StartAfter
	}
	for _, entry := range entries {
		page.Entries = page.Entries.AppendWithClass(entry.Key, entry.Fingerprint, entry.StorageClass)
	}
	page.Count = len(entries)
	return page, timing, nil
}

// findCommonPrefix returns the common prefix that contains key in the listing of request.
func findCommonPrefix(request object.ListRequest, key string) (commonPrefix string, ok bool) {
	suffix, isUnderPrefix := strings.CutPrefix(key, request.Prefix.Key())
	_, rest, hasDelimiter := strings.Cut(suffix, request.Delimiter)
	return key[:len(key)-len(rest)], isUnderPrefix && hasDelimiter && request.Delimiter != ""
}

// findEntries returns the first entries of request and the store's page that has them, or none at the listing's end.
// It applies any other delimiter than a slash itself.
func (c *Client) findEntries(ctx context.Context, request object.ListRequest) (entries []object.Entry, page object.ListPage, err error) {
	lastName := request.StartAfter
	query := object.ListRequest{Prefix: request.Prefix, StartAfter: lastName, MaxKeys: max(request.MaxKeys, minConfirmationKeys)}
	if request.Delimiter == "/" {
		query.Delimiter = "/"
	}
	if commonPrefix, ok := findCommonPrefix(request, lastName); ok {
		query.StartAfter = commonPrefix + string(utf8.MaxRune)
	}
	for len(entries) == 0 {
		if page, err = c.listByDirectory(ctx, query); err != nil || page.Count == 0 {
			return nil, page, err
		}
		for listed := range page.Entries.All() {
			entry := *listed
			query.StartAfter = entry.Key
			if commonPrefix, ok := findCommonPrefix(request, entry.Key); ok {
				entry = object.Entry{Key: commonPrefix}
			}
			if entry.Key > lastName {
				entries, lastName = append(entries, entry), entry.Key
			}
		}
	}
	return entries, page, nil
}

// listByDirectory lists the rest of the directory of request.StartAfter and then the rest of each parent, so that no
// start-after has a slash beyond its request's prefix. It returns the first page that has an entry.
func (c *Client) listByDirectory(ctx context.Context, request object.ListRequest) (page object.ListPage, err error) {
	bucket, prefix, lastKey := request.Prefix.Bucket(), request.Prefix.Key(), request.StartAfter
	list := func(listedPrefix, startAfter string) (isDone bool) {
		request.Prefix, request.StartAfter = object.NewPath(bucket, listedPrefix), avoidDotSegment(startAfter)
		page, err = c.listFirstEntries(ctx, request)
		if isInvalidName(err) && listedPrefix != prefix {
			// A position between keys can be in a directory such as "a//". If the store rejects that name, it has no key there.
			request.StartAfter = ""
			if _, nameErr := c.listFirstEntries(ctx, request); isInvalidName(nameErr) {
				err = nil
			} else {
				err = cmp.Or(nameErr, err)
			}
		}
		return err != nil || page.Count > 0
	}
	if lastKey == "" || !strings.HasPrefix(lastKey, prefix) {
		if lastKey <= prefix {
			list(prefix, "")
		}
		return page, err
	}
	for {
		end := max(strings.LastIndexByte(lastKey, '/')+1, len(prefix))
		if end == len(prefix) {
			list(prefix, lastKey)
			return page, err
		}
		if request.Delimiter == "" && list(lastKey[:end], lastKey) {
			return page, err
		}
		// "d0" is the first key after all those under "d/", and start-after excludes it.
		lastKey = lastKey[:end-1] + "0"
		isInCommonPrefix := request.Delimiter != "" && strings.Contains(lastKey[len(prefix):], "/")
		if !isInCommonPrefix && list(lastKey, "") {
			return page, err
		}
	}
}

func isInvalidName(err error) bool {
	return err != nil && slices.Contains([]string{"XMinioInvalidObjectName", "XMinioInvalidResourceName"}, object.ToError(err).Code)
}

// avoidDotSegment returns a position just before startAfter if its last segment is "." or "..", which MinIO rejects even
// within white space. findEntries drops the keys between the two.
func avoidDotSegment(startAfter string) string {
	if segment := strings.TrimSpace(startAfter[strings.LastIndexByte(startAfter, '/')+1:]); segment != "." && segment != ".." {
		return startAfter
	}
	return startAfter[:strings.LastIndexByte(startAfter, '.')] + string('.'-1) + string(utf8.MaxRune)
}

// listFirstEntries skips the empty pages at the start of a listing.
func (c *Client) listFirstEntries(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	for {
		page, _, err := c.sendList(ctx, request)
		if err != nil || page.Count > 0 || page.NextToken == "" {
			return page, err
		}
		request.Token = page.NextToken
	}
}

func (c *Client) removeEmptyPrefixes(ctx context.Context, bucket string, entries []object.Entry) ([]object.Entry, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(confirmationConcurrency)
	for index := range entries {
		if entry := &entries[index]; entry.IsPrefix() {
			group.Go(func() error {
				page, err := c.listFirstEntries(ctx, object.ListRequest{Prefix: object.NewPath(bucket, entry.Key), MaxKeys: minConfirmationKeys})
				if page.Count == 0 {
					entry.Key = ""
				}
				return err
			})
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(entries, func(entry object.Entry) bool { return entry.Key == "" }), err
}
