package s3server

import (
	"encoding/base64"
	"math"
	"net/http"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

// ownerElement is the same for every object and bucket: the endpoint has no accounts.
const ownerElement = "<Owner><ID>ringcache</ID><DisplayName>ringcache</DisplayName></Owner>"

func (c *call) parsePageSize(name string) (int, error) {
	size, err := c.request.ParseInteger(name, object.StorePageSize, 0, math.MaxInt32)
	return min(size, object.StorePageSize), err
}

func (c *call) parseListRequest(prefix object.Path, markerName, pageSizeName string) (request object.ListRequest, err error) {
	query := c.request.Query
	request = object.ListRequest{
		Prefix: prefix, Delimiter: query.Get("delimiter"), StartAfter: query.Get(markerName), NeedsStorageClasses: true,
	}
	if encoding := query.Get("encoding-type"); encoding != "" && encoding != "url" {
		return request, object.ErrInvalidArgument.Withf("encoding-type is %q, expected url", encoding)
	}
	if max(len(request.Delimiter), len(request.StartAfter)) > object.MaxKeyLength {
		return request, object.ErrKeyTooLong.Withf("delimiter or %s exceeds %d bytes", markerName, object.MaxKeyLength)
	}
	request.MaxKeys, err = c.parsePageSize(pageSizeName)
	return request, err
}

func (c *call) listPage(request object.ListRequest) (object.ListPage, error) {
	if request.MaxKeys == 0 {
		return object.ListPage{}, c.backend.HeadBucket(c.ctx, request.Prefix.Bucket())
	}
	page, err := c.backend.List(c.ctx, request)
	if err == nil {
		err = c.checkRestoreStatus(&page)
	}
	if err == nil {
		c.recordListing(&request, &page)
	}
	return page, err
}

// listPageByMarker serves the listings that continue from the last key, which an empty truncated page does not have.
func (c *call) listPageByMarker(request object.ListRequest) (page object.ListPage, nextMarker string, err error) {
	for {
		if page, err = c.listPage(request); err != nil || page.NextToken == "" {
			return page, "", err
		}
		for entry := range page.Entries.All() {
			nextMarker = entry.Key
		}
		if nextMarker != "" {
			return page, nextMarker, nil
		}
		request.Token = page.NextToken
	}
}

func (c *call) startListDocument(root string, request *object.ListRequest, isTruncated bool) *s3api.Document {
	document := c.startDocument(http.StatusOK, root)
	document.EncodesKeys = c.request.Query.Get("encoding-type") == "url"
	if document.EncodesKeys {
		document.AddText("EncodingType", "url")
	}
	if c.operation != ListMultipartUploads {
		document.AddText("Name", request.Prefix.Bucket())
		document.AddInteger("MaxKeys", int64(request.MaxKeys))
	}
	document.AddKey("Prefix", request.Prefix.Key())
	if request.Delimiter != "" {
		document.AddKey("Delimiter", request.Delimiter)
	}
	document.AddBoolean("IsTruncated", isTruncated)
	return document
}

// endListDocument sends the objects in entries, each between startText and endText, and then the common prefixes.
func (c *call) endListDocument(root string, entries object.Entries, startText, endText string) {
	format := pageFormat{root, startText, endText, c.document.EncodesKeys}
	text := c.server.pages.getText(format, entries, func() []byte {
		document := s3api.Document{EncodesKeys: format.encodesKeys, Bytes: make([]byte, 0, textExpansion*len(entries))}
		addEntries(&document, format, entries, func() bool { return true })
		document.Close(root)
		return document.Bytes
	})
	if text != nil && !c.exchange.HasSent() { // A response that has started in chunks takes no Content-Length.
		size := int64(len(c.document.Bytes) + len(text))
		c.sentSize += size
		c.exchange.EndHeader(size)
		_, _ = c.exchange.Write(c.document.Bytes) // The connection sees an error.
		_, _ = c.exchange.Write(text)
	} else if addEntries(&c.document, format, entries, c.flushDocument) {
		c.endDocument(root)
	}
}

// addEntries calls flush while document is long, and reports whether every call returned true.
func addEntries(document *s3api.Document, format pageFormat, entries object.Entries, flush func() bool) bool {
	startText, endText, hasPrefixes := format.startText+"<Key>", s3api.EntryEndText+format.endText, false
	var entry object.Entry
	for rest, ok := entries.DecodeFirst(&entry); ok; rest, ok = rest.DecodeFirst(&entry) {
		if entry.IsPrefix() {
			hasPrefixes = true
		} else if document.AddEntry(&entry, startText, endText); len(document.Bytes) >= documentPartSize && !flush() {
			return false
		}
	}
	for rest, ok := entries.DecodeFirst(&entry); ok && hasPrefixes; rest, ok = rest.DecodeFirst(&entry) {
		if entry.IsPrefix() {
			document.Open("CommonPrefixes")
			document.AddKey("Prefix", entry.Key)
			document.Close("CommonPrefixes")
			if len(document.Bytes) >= documentPartSize && !flush() {
				return false
			}
		}
	}
	return true
}

func (c *call) listObjectsV2(prefix object.Path) error {
	request, err := c.parseListRequest(prefix, "start-after", "max-keys")
	if err != nil {
		return err
	}
	query := c.request.Query
	tokenText, hasToken := query.Lookup("continuation-token")
	token, err := base64.RawURLEncoding.DecodeString(tokenText)
	if err != nil {
		return object.ErrInvalidArgument.Withf("continuation-token %q is not one that this endpoint issued", tokenText)
	}
	request.Token = string(token)
	page, err := c.listPage(request)
	if err != nil {
		return err
	}
	document := c.startListDocument("ListBucketResult", &request, page.NextToken != "")
	document.AddInteger("KeyCount", int64(page.Count))
	if hasToken {
		document.AddText("ContinuationToken", tokenText)
	}
	if page.NextToken != "" {
		document.AddText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(page.NextToken)))
	}
	if request.StartAfter != "" {
		document.AddKey("StartAfter", request.StartAfter)
	}
	endText := "</Contents>"
	if query.Get("fetch-owner") == "true" {
		endText = ownerElement + "</Contents>"
	}
	c.endListDocument("ListBucketResult", page.Entries, "<Contents>", endText)
	return nil
}

func (c *call) listObjectsV1(prefix object.Path) error {
	request, err := c.parseListRequest(prefix, "marker", "max-keys")
	if err != nil {
		return err
	}
	page, nextMarker, err := c.listPageByMarker(request)
	if err != nil {
		return err
	}
	document := c.startListDocument("ListBucketResult", &request, nextMarker != "")
	document.AddKey("Marker", request.StartAfter)
	if nextMarker != "" {
		document.AddKey("NextMarker", nextMarker)
	}
	c.endListDocument("ListBucketResult", page.Entries, "<Contents>", ownerElement+"</Contents>")
	return nil
}

// listObjectVersions lists each object as the only version of a bucket that checkVersionParameter has found unversioned.
func (c *call) listObjectVersions(prefix object.Path) error {
	request, err := c.parseListRequest(prefix, "key-marker", "max-keys")
	if err != nil {
		return err
	}
	page, nextMarker, err := c.listPageByMarker(request)
	if err != nil {
		return err
	}
	document := c.startListDocument("ListVersionsResult", &request, nextMarker != "")
	document.AddKey("KeyMarker", request.StartAfter)
	document.AddText("VersionIdMarker", c.request.Query.Get("version-id-marker"))
	if nextMarker != "" {
		document.AddKey("NextKeyMarker", nextMarker)
		document.AddText("NextVersionIdMarker", "null")
	}
	c.endListDocument("ListVersionsResult", page.Entries, "<Version>",
		"<VersionId>null</VersionId><IsLatest>true</IsLatest>"+ownerElement+"</Version>")
	return nil
}
