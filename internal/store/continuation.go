package store

import (
	"context"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// The prefixes of the tokens of ListCurrent.
const (
	lastNameTokenPrefix = "after:"
	storeTokenPrefix    = "token:"
)

// FormatTokenAfter returns the token with which ListCurrent continues after name.
func FormatTokenAfter(name string) string { return lastNameTokenPrefix + name }

// ListFunc has the signature of object.Reader.List.
type ListFunc func(context.Context, object.ListRequest) (object.ListPage, error)

// ListCurrent calls list for a caller that takes each page as an observation from the time of its request. On MinIO a
// continuation token resumes a snapshot from the listing's first page, so a later page is requested with start-after.
// The store's token is used only after an empty page, which has no name to start after.
func ListCurrent(ctx context.Context, request object.ListRequest, list ListFunc) (object.ListPage, error) {
	if lastName, ok := strings.CutPrefix(request.Token, lastNameTokenPrefix); ok {
		request.StartAfter, request.Token = lastName, ""
	}
	request.Token = strings.TrimPrefix(request.Token, storeTokenPrefix)
	page, err := list(ctx, request)
	if err != nil || page.NextToken == "" {
		return page, err
	}
	prefix, position := storeTokenPrefix, page.NextToken
	tail := page.Entries
	if len(page.Runs) > 0 {
		tail = tail[page.Runs[len(page.Runs)-1].LastStart:]
	}
	for entry := range tail.All() {
		prefix, position = lastNameTokenPrefix, entry.Key
	}
	page.NextToken = prefix + position
	return page, nil
}
