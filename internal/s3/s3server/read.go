package s3server

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

func (c *call) parseGetOptions() object.GetOptions {
	return object.GetOptions{
		Range:      s3api.ParseRange(c.request.Headers.Get("range")),
		Conditions: c.request.ParseReadConditions("", c.exchange.ReceivedAt),
	}
}

// isRangeStale reports whether an If-Range header names another version, in which case the Range header is void.
func (c *call) isRangeStale(version *object.Fingerprint) bool {
	validator := c.request.Headers.Get("if-range")
	return validator != "" && object.ParseETag(validator) != version.ETag && s3api.ParseDate(validator) != version.LastModified
}

func (c *call) headObject(path object.Path) error { return c.serveRead(path, (*call).sendHead) }

func (c *call) getObject(path object.Path) error { return c.serveRead(path, (*call).sendGet) }

// readExtras is what the header of a read has besides its result.
type readExtras struct {
	stored    object.VersionChecksum
	partCount int
}

func (c *call) sendHead(path object.Path, options object.GetOptions, part *locatedPart) error {
	stored, err := c.readChecksum(path, options.Range)
	if err != nil {
		return err
	}
	request := c.startRead(path, readguard.Head, object.Range{})
	var result object.GetResult
	if result.Info, err = c.headAndRecheck(path, &options.Conditions); part.hasChanged(result.Fingerprint, err) {
		return errPartChanged
	}
	if err == nil {
		if part == nil && c.isRangeStale(&result.Fingerprint) {
			options.Range = object.Range{}
		}
		result.Offset, result.Length, err = options.Range.Resolve(result.Size)
	}
	if err == nil || errors.Is(err, object.ErrNotModified) {
		served := readguard.Response{Kind: readguard.Head, Version: result.Fingerprint, Attributes: result.Attributes}
		request.Now = time.Now()
		err = cmp.Or(c.guard.Admit(c.ctx, &request, &served), err)
	}
	if err != nil {
		return c.sendReadError(&result.Info, err)
	}
	return c.writeObjectHeader(&result, options.Range.IsSet, &readExtras{stored, part.getPartCount()})
}

// headAndRecheck asks the store before a condition fails.
func (c *call) headAndRecheck(path object.Path, conditions *object.ReadConditions) (object.Info, error) {
	info, err := c.headWithConditions(path, conditions)
	if conditions.IsContradictedBy(err) && c.syncer != nil {
		// The client may have its ETag from a direct write that the cache has not seen yet.
		if err = c.syncer.Sync(c.ctx, path); err == nil {
			info, err = c.headWithConditions(path, conditions)
		}
	}
	return info, err
}

func (c *call) headWithConditions(path object.Path, conditions *object.ReadConditions) (object.Info, error) {
	info, err := c.backend.Head(c.ctx, path)
	if err != nil {
		return info, err
	}
	return info, conditions.Check(info.Fingerprint)
}

func (c *call) sendGet(path object.Path, options object.GetOptions, part *locatedPart) error {
	stored, err := c.readChecksum(path, options.Range)
	if err != nil {
		return err
	}
	guard, request := c.guard, c.startRead(path, c.classifyGet(&options), options.Range)
	result, err := c.backend.Get(c.ctx, path, options)
	if part == nil && options.Range.IsSet && (err == nil || errors.Is(err, object.ErrInvalidRange)) && c.isRangeStale(&result.Fingerprint) {
		if err == nil {
			result.Body.Close()
		}
		options.Range = object.Range{}
		result, err = c.backend.Get(c.ctx, path, options)
	}
	if err == nil {
		defer result.Body.Close()
	} else if errors.Is(err, readguard.ErrObjectChanged) {
		guard.RecordOwnerRefusal(&request)
	}
	if part.hasChanged(result.Fingerprint, err) {
		return errPartChanged
	}
	request.Now = time.Now()
	served := readguard.Response{
		Kind: c.classifyGet(&options), Version: result.Fingerprint, Attributes: result.Attributes,
		Range: options.Range, Length: result.Length,
	}
	isNotModified := errors.Is(err, object.ErrNotModified)
	if isNotModified {
		served.Kind = readguard.Independent
	}
	// A client can take a range past the end of a shorter version for the end of the one that it was reading.
	if err == nil || ((isNotModified || errors.Is(err, object.ErrInvalidRange)) && result.Exists()) {
		err = cmp.Or(guard.Admit(c.ctx, &request, &served), err)
	}
	if err != nil {
		return c.sendReadError(&result.Info, err)
	}
	if err := c.writeObjectHeader(&result, options.Range.IsSet, &readExtras{stored, part.getPartCount()}); err != nil {
		return err
	}
	c.sentSize, err = io.Copy(c.exchange, result.Body)
	guard.Finish(&request, &served, c.sentSize == result.Length)
	return c.finishBody(result.Length, err)
}

// finishBody follows the copy of a body of length bytes, which has returned err.
func (c *call) finishBody(length int64, err error) error {
	if c.sentSize > 0 && c.sentSize < length {
		c.status = 0
		return nil // The exchange sends what it has and closes the connection, which tells the client of the failure.
	}
	if err == nil && c.sentSize != length {
		return io.ErrUnexpectedEOF
	}
	return err
}

// sendReadError sends the responses that describe the version, and returns any other error.
func (c *call) sendReadError(info *object.Info, err error) error {
	switch {
	case errors.Is(err, object.ErrNotModified):
		c.startResponse(http.StatusNotModified)
		if info.Exists() {
			c.addVersionHeaders(&info.Fingerprint)
		}
		for name, value := range info.Attributes.All() {
			if name == "cache-control" || name == "expires" { // An HTTP cache takes its copy's new lifetime from these.
				c.exchange.AddHeader(name, value)
			}
		}
		c.exchange.EndHeaderWithoutBody()
		return nil
	case errors.Is(err, object.ErrInvalidRange) && info.Exists():
		document := c.startDocument(object.ErrInvalidRange.Status, "Error")
		c.exchange.AddHeader("Content-Range", "bytes */"+strconv.FormatInt(info.Size, 10))
		addErrorFields(document, object.ErrInvalidRange)
		document.AddInteger("ActualObjectSize", info.Size)
		c.endDocument("Error")
		return nil
	}
	return err
}

func (c *call) addETagHeader(etag *object.ETag) {
	c.exchange.Output = append(etag.AppendUnquoted(append(c.exchange.Output, `ETag: "`...)), "\"\r\n"...)
}

func (c *call) addVersionHeaders(version *object.Fingerprint) {
	c.addETagHeader(&version.ETag)
	c.addLastModifiedHeader(version.LastModified)
}

func (c *call) addLastModifiedHeader(unixSeconds int64) {
	if unixSeconds != 0 {
		c.exchange.Output = append(http1.AppendDate(append(c.exchange.Output, "Last-Modified: "...), unixSeconds), "\r\n"...)
	}
}

func (c *call) writeObjectHeader(result *object.GetResult, hasRange bool, extras *readExtras) error {
	overrides, err := c.request.ParseResponseOverrides()
	if err != nil {
		return err
	}
	exchange := c.exchange
	if hasRange && result.Length > 0 {
		c.startResponse(http.StatusPartialContent)
		output := strconv.AppendInt(append(exchange.Output, "Content-Range: bytes "...), result.Offset, 10)
		output = strconv.AppendInt(append(output, '-'), result.Offset+result.Length-1, 10)
		exchange.Output = append(strconv.AppendInt(append(output, '/'), result.Size, 10), "\r\n"...)
	} else {
		c.startResponse(http.StatusOK)
	}
	c.addVersionHeaders(&result.Fingerprint)
	if extras.partCount > 0 {
		exchange.AddHeader("x-amz-mp-parts-count", strconv.Itoa(extras.partCount))
	}
	if extras.stored.Version == result.Fingerprint { // Otherwise none was read, or the object has changed since.
		c.addChecksumHeaders(extras.stored.Checksum)
	}
	exchange.Output = append(exchange.Output, "Accept-Ranges: bytes\r\n"...)
	if overrides == "" {
		exchange.Output = append(exchange.Output, result.Attributes...)
	} else {
		for name, value := range result.Attributes.All() {
			if overrides.Get(name) == "" {
				exchange.AddHeader(name, value)
			}
		}
		exchange.Output = append(exchange.Output, overrides...)
	}
	exchange.EndHeader(result.Length)
	return nil
}

// getObjectTagging asks the store. A client that copies the tags to a multipart upload then fails, and keeps its source.
func (c *call) getObjectTagging(path object.Path) error {
	tags, err := c.backend.ListTags(c.ctx, path)
	if err != nil {
		return err
	}
	document := c.startDocument(http.StatusOK, "Tagging")
	document.Open("TagSet")
	for _, tag := range tags {
		document.Open("Tag")
		document.AddText("Key", tag.Key)
		document.AddText("Value", tag.Value)
		document.Close("Tag")
	}
	document.Close("TagSet")
	c.endDocument("Tagging")
	return nil
}

var errNoSyncer = object.ErrNotImplemented.Withf("sync is not implemented, because this endpoint has no cache")

func (c *call) syncPath(path object.Path) error {
	if c.syncer == nil {
		return errNoSyncer
	}
	return c.sendOutcome(http.StatusOK, c.syncer.Sync(c.ctx, path))
}

func (c *call) syncPrefix(prefix object.Path) error {
	if c.syncer == nil {
		return errNoSyncer
	}
	return c.sendOutcome(http.StatusOK, c.syncer.SyncPrefix(c.ctx, prefix))
}
