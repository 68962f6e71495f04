package store

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/cpulimit"
)

// maxListResponseSize is above a full page of the longest keys with every byte escaped.
const maxListResponseSize = 8 << 20

var listBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// List implements object.Reader.
func (c *Client) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, _, err := c.ObserveList(ctx, request)
	return page, err
}

// ObserveList is List with the timing of the response. The entries are in strictly increasing order, under the prefix,
// and after request.StartAfter. With a token, pass the last key returned so far as StartAfter to have the order
// checked across pages.
func (c *Client) ObserveList(ctx context.Context, request object.ListRequest) (object.ListPage, Timing, error) {
	if err := validatePrefix(request.Prefix); err != nil {
		return object.ListPage{}, Timing{}, err
	}
	if c.confirmsListings.Load() {
		return c.listConfirmed(ctx, request)
	}
	return c.sendList(ctx, request)
}

func (c *Client) sendList(ctx context.Context, request object.ListRequest) (page object.ListPage, timing Timing, err error) {
	query := encodeListQuery(request)
	timing.StartedAt, err = c.sendRead(ctx, operationList, request.Prefix, func(current *attempt) error {
		httpRequest := newRequest(http.MethodGet, object.WriteConditions{})
		httpRequest.URL.RawQuery = query
		response, err := c.direct.open(current.ctx, object.NewPath(request.Prefix.Bucket(), ""), httpRequest)
		if err != nil {
			return err
		}
		page, err = readListPage(response.Body, request, &current.response)
		page.Date = parseDate(response.Header)
		return err
	})
	return page, timing, err
}

func encodeListQuery(request object.ListRequest) string {
	query := url.Values{
		"list-type": {"2"}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(min(request.MaxKeys, object.StorePageSize))},
	}
	if request.Token != "" {
		request.StartAfter = ""
	}
	for name, value := range map[string]string{
		"prefix": request.Prefix.Key(), "delimiter": request.Delimiter, "continuation-token": request.Token,
		"start-after": request.StartAfter,
	} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return query.Encode()
}

// readListPage also describes the page in feedback.
func readListPage(
	body io.ReadCloser, request object.ListRequest, feedback *scheduler.Response,
) (page object.ListPage, err error) {
	defer body.Close()
	buffer := listBuffers.Get().(*bytes.Buffer)
	defer listBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(io.LimitReader(body, maxListResponseSize)); err != nil {
		return object.ListPage{}, err
	}
	receivedAt := time.Now()
	parse := func() { page, err = parseListPage(buffer.Bytes(), request) }
	if request.Known != nil && len(request.Known.Runs) > 0 {
		parse() // This probably takes less time than a turn at the limit.
	} else {
		cpulimit.Run(parse)
	}
	feedback.EntryCount, feedback.IsFullPage = page.Count, page.Count >= object.StorePageSize
	feedback.LocalDuration = time.Since(receivedAt)
	return page, markInvalid(err)
}

// ListAll iterates over every page of a listing. An error is the last element.
func ListAll(ctx context.Context, reader object.Reader, request object.ListRequest) iter.Seq2[object.Entry, error] {
	return func(yield func(object.Entry, error) bool) {
		for {
			page, err := reader.List(ctx, request)
			if err != nil {
				yield(object.Entry{}, err)
				return
			}
			for entry := range page.Entries.All() {
				request.StartAfter = entry.Key
				if !yield(*entry, nil) {
					return
				}
			}
			request.Token = page.NextToken
			if request.Token == "" {
				return
			}
		}
	}
}
