package client

import (
	"cmp"
	"context"
	"iter"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// MaxPageSize is the most entries that one request returns.
const MaxPageSize = native.MaxListKeys

// ListOptions are the options of Client.List.
type ListOptions struct {
	// Delimiter, usually "/", groups the keys that contain it after the prefix into common prefixes.
	Delimiter string
	// StartAfter is a key. The listing has only later entries.
	StartAfter string
	// PageSize is the number of entries per request. By default it is 1,000 for the first and MaxPageSize after that.
	PageSize int
}

type pageResult struct {
	page object.ListPage
	err  error
}

// List iterates, in byte order, over the entries whose path starts with prefix, such as "bucket/" or "bucket/dir/".
// An error is the last value. The *Entry is reused by the next iteration. A copy of it stays valid, but its Key keeps
// the whole page in memory unless it is cloned.
//
// From the second page on, the next page is fetched while the caller reads the current one.
func (c *Client) List(ctx context.Context, prefix Path, options ListOptions) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		request := object.ListRequest{Prefix: prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter, MaxKeys: cmp.Or(options.PageSize, object.StorePageSize)}
		page, err := c.router.List(ctx, request)
		request.MaxKeys = cmp.Or(options.PageSize, MaxPageSize)
		var entry Entry
		for isFirst := true; err == nil; isFirst = false {
			var prefetched chan pageResult
			if request.Token = page.NextToken; !isFirst && request.Token != "" {
				prefetched = c.prefetchPage(ctx, request)
			}
			for rest := page.Entries; len(rest) > 0; {
				var ok bool
				if rest, ok = rest.DecodeFirst(&entry); !ok {
					yield(nil, object.ErrInternal.Withf("a page of the listing of %q is malformed", prefix))
					return
				}
				if !yield(&entry, nil) {
					return
				}
			}
			switch {
			case request.Token == "":
				return
			case isFirst:
				page, err = c.router.List(ctx, request)
			default:
				result := <-prefetched
				page, err = result.page, result.err
			}
		}
		yield(nil, err)
	}
}

func (c *Client) prefetchPage(ctx context.Context, request object.ListRequest) chan pageResult {
	results := make(chan pageResult, 1)
	go func() {
		page, err := c.router.List(ctx, request)
		results <- pageResult{page, err}
	}()
	return results
}
