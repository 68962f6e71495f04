package store

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/usage"
)

// maxAttributesDocumentSize holds 10,000 parts with their checksums.
const maxAttributesDocumentSize = 4 << 20

// QueryStore implements object.StoreQuerier.
func (c *Client) QueryStore(ctx context.Context, query object.StoreQuery) (answer object.StoreAnswer, err error) {
	if err := query.Validate(); err != nil {
		return answer, err
	}
	if query.Kind == object.QueryOwner {
		return answer, c.checkOwner(ctx, query.Path.Bucket(), query.Owner)
	}
	if err := c.validatePath(query.Path); err != nil {
		return answer, err
	}
	switch query.Kind {
	case object.QueryHead:
		answer, err = c.queryHead(ctx, &query)
	case object.QueryBytes:
		answer, err = c.queryBytes(ctx, &query)
	default:
		answer, err = c.queryAttributes(ctx, &query)
	}
	if errors.Is(err, object.ErrNotFound) && query.VersionID != "" { // The response to a HEAD has no code.
		err = object.ErrNoSuchVersion
	}
	return answer, err
}

func (c *Client) checkOwner(ctx context.Context, bucket, owner string) error {
	root := object.NewPath(bucket, "")
	if err := validatePrefix(root); err != nil {
		return err
	}
	_, err := c.sendRead(ctx, operationHeadBucket, root, func(current *attempt) error {
		request := newRequest(http.MethodHead, object.WriteConditions{})
		request.Header.Set("X-Amz-Expected-Bucket-Owner", owner)
		_, err := c.direct.send(current.ctx, root, request)
		return err
	})
	switch {
	case errors.Is(err, object.ErrNotFound):
		return object.ErrNoSuchBucket
	case errors.Is(err, object.ErrAccessDenied):
		return object.ErrAccessDenied.Withf("the store denies HeadBucket of %q with the expected owner %q", bucket, owner)
	}
	return err
}

// formatQuery returns the parameters of query, with those of more.
func formatQuery(query *object.StoreQuery, more url.Values) string {
	if query.VersionID != "" {
		more.Set("versionId", query.VersionID)
	}
	if query.PartNumber != 0 {
		more.Set("partNumber", strconv.Itoa(query.PartNumber))
	}
	return more.Encode()
}

// checkVersionID returns the version of a response. A store without versioning can ignore the parameter, and return the current object.
func checkVersionID(query *object.StoreQuery, header http.Header) (string, error) {
	found := header.Get(object.HeaderVersionID)
	if query.VersionID != "" && cmp.Or(found, object.NullVersionID) != query.VersionID {
		return "", object.ErrNoSuchVersion.Withf("the store answered versionId %q with the version %q", query.VersionID, found)
	}
	return found, nil
}

func (c *Client) queryHead(ctx context.Context, query *object.StoreQuery) (answer object.StoreAnswer, err error) {
	details, header, _, err := c.sendHeadWith(ctx, query.Path, func(request *http.Request) {
		request.URL.RawQuery = formatQuery(query, url.Values{})
		if query.NeedsChecksum {
			request.Header.Set(object.HeaderChecksumMode, "ENABLED")
		}
	})
	if errors.Is(err, object.ErrInvalidRange) {
		return answer, object.ErrInvalidPartNumber
	} else if err != nil {
		return answer, err
	}
	answer.Info = details.Info
	if checksum := object.ParseChecksum(header.Get); checksum.Value != "" {
		answer.Checksum = checksum
	}
	if answer.VersionID, err = checkVersionID(query, header); err == nil && query.PartNumber != 0 {
		err = parsePartExtent(&answer, query.PartNumber, header)
	}
	return answer, err
}

// parsePartExtent replaces the size in answer, which is that of the part, by that of the object.
func parsePartExtent(answer *object.StoreAnswer, partNumber int, header http.Header) error {
	part, contentRange := &answer.Part, header.Get("Content-Range")
	part.PartCount, _ = strconv.Atoi(header.Get("X-Amz-Mp-Parts-Count"))
	if part.Length = answer.Info.Size; partNumber > max(part.PartCount, int(answer.Info.ETag.Form)-1, 1) {
		return object.ErrInvalidPartNumber
	}
	isOnlyPart := max(part.PartCount, int(answer.Info.ETag.Form)-1) <= 1
	if isOnlyPart {
		return nil
	}
	var last int64
	if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &part.Offset, &last, &answer.Info.Size); err != nil ||
		part.Offset < 0 || last-part.Offset+1 != part.Length || last >= answer.Info.Size {
		return object.ErrNotImplemented.Withf("the store does not locate parts: its answer to partNumber has %d bytes and the Content-Range %q", part.Length, contentRange)
	}
	return nil
}

// queryBytes reads the whole body before it returns, so that a slow client holds no store connection.
func (c *Client) queryBytes(ctx context.Context, query *object.StoreQuery) (answer object.StoreAnswer, err error) {
	options := object.GetOptions{
		Range: object.Range{IsSet: true, Offset: query.Offset, Length: query.Length}, Conditions: object.ReadConditions{IfMatch: query.ETag.Quoted()},
	}
	_, err = c.sendRead(ctx, operationGet, query.Path, func(current *attempt) error {
		request := newGetRequest(options)
		request.URL.RawQuery = formatQuery(query, url.Values{})
		response, err := c.direct.open(current.ctx, query.Path, request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		result, err := parseGetResponse(response, options)
		if err != nil {
			return markInvalid(err)
		}
		if answer.VersionID, err = checkVersionID(query, response.Header); err != nil {
			return err
		}
		current.response.BodySize, answer.Data = result.Length, make([]byte, result.Length)
		count, err := io.ReadFull(progressReader{response.Body, current}, answer.Data)
		c.counters.readBytes.Add(int64(count))
		c.config.Usage.RecordStore(current.call.keyID, query.Path, usage.StoreReadBytes, int64(count))
		return err
	})
	if errors.Is(err, object.ErrPreconditionFailed) { // Only the version "null" can change.
		err = object.ErrVersionChanged
	}
	return answer, err
}

// progressReader restarts the timeout of its attempt with each read.
type progressReader struct {
	source  io.Reader
	current *attempt
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.current.watchdog.Reset(r.current.timeout)
	return r.source.Read(buffer)
}

func (c *Client) queryAttributes(ctx context.Context, query *object.StoreQuery) (answer object.StoreAnswer, err error) {
	var header http.Header
	var body []byte
	if _, err = c.sendRead(ctx, operationGetAttributes, query.Path, func(current *attempt) error {
		request := newRequest(http.MethodGet, object.WriteConditions{})
		request.URL.RawQuery = formatQuery(query, url.Values{"attributes": {""}})
		for name, value := range map[string]string{"X-Amz-Object-Attributes": query.Names, "X-Amz-Max-Parts": query.MaxParts, "X-Amz-Part-Number-Marker": query.PartMarker} {
			if value != "" {
				request.Header.Set(name, value)
			}
		}
		response, err := c.direct.open(current.ctx, query.Path, request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		header = response.Header
		body, err = io.ReadAll(io.LimitReader(response.Body, maxAttributesDocumentSize))
		return err
	}); err != nil {
		return answer, err
	}
	var document struct {
		XMLName  xml.Name
		Elements []struct {
			XMLName xml.Name
			Text    string `xml:",chardata"`
			Content string `xml:",innerxml"`
		} `xml:",any"`
	}
	// A store that ignores the parameter returns the object. Stores spell the root's name in several ways.
	if err := xml.Unmarshal(body, &document); err != nil || !strings.HasPrefix(strings.ToLower(document.XMLName.Local), "getobjectattributes") {
		return answer, object.ErrNotImplemented.Withf("the store does not implement GetObjectAttributes")
	}
	for _, element := range document.Elements {
		if answer.Elements = append(answer.Elements, object.XMLElement{Name: element.XMLName.Local, Content: element.Content}); element.XMLName.Local == "ETag" {
			answer.Info.ETag = object.ParseETag(element.Text)
		}
	}
	if lastModified, err := http.ParseTime(header.Get("Last-Modified")); err == nil {
		answer.Info.LastModified = lastModified.Unix()
	}
	if answer.VersionID, err = checkVersionID(query, header); err != nil && header.Get(object.HeaderVersionID) == "" {
		answer.VersionID, err = query.VersionID, c.confirmVersion(ctx, query, answer.Info.Fingerprint)
	}
	return answer, err
}

// confirmVersion fails unless a HEAD of query.VersionID has the ETag and Last-Modified of found. MinIO does not name the
// version in its answer to GetObjectAttributes while the bucket's versioning is suspended.
func (c *Client) confirmVersion(ctx context.Context, query *object.StoreQuery, found object.Fingerprint) error {
	head, err := c.queryHead(ctx, &object.StoreQuery{Kind: object.QueryHead, Path: query.Path, VersionID: query.VersionID})
	if err == nil && (head.Info.ETag != found.ETag || head.Info.LastModified != found.LastModified) {
		return object.ErrNotImplemented.Withf("the store answered GetObjectAttributes of versionId %q with another version", query.VersionID)
	}
	return err
}
