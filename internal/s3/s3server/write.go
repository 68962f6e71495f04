package s3server

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

const (
	// maxUploadSize is S3's limit on one PUT or part.
	maxUploadSize = 5 << 30
	// maxDocumentSize is the limit on an XML request body. It holds 1,000 keys of 1,024 bytes, or 10,000 parts.
	maxDocumentSize = 4 << 20
	// maxUnbudgetedSize keeps small documents from queueing behind slow clients.
	maxUnbudgetedSize = 16 << 10
)

// sendOutcome sends an empty response if err is nil, and returns err.
func (c *call) sendOutcome(status int, err error) error {
	if err == nil {
		c.sendEmpty(status)
	}
	return err
}

func (c *call) openBody(maxSize int64) (*s3api.Body, error) {
	contentLength := c.exchange.ContentLength
	if contentLength < 0 && !c.exchange.IsChunked {
		contentLength = 0
	}
	body, err := s3api.NewBody(&c.request, &c.identity, c.exchange.Body(), contentLength)
	if err != nil {
		return nil, err
	}
	if body.Size > maxSize {
		return nil, s3api.ErrEntityTooLarge.Withf("the body has %d bytes, the limit is %d", body.Size, maxSize)
	}
	c.receivedSize = body.Size
	return body, nil
}

// withDocument calls use with an XML request body, once the memory to decode it is available.
func (c *call) withDocument(use func(body *s3api.Body) error) error {
	body, err := c.openBody(maxDocumentSize)
	if err != nil {
		return err
	}
	if body.Size > maxUnbudgetedSize {
		release, err := c.server.documentBudget.acquire(c.ctx, c.identity.Key.ID, body.Size)
		if err != nil {
			return err
		}
		defer release()
	}
	return use(body)
}

// receiveUpload passes the request body to store and sends the response of PutObject or UploadPart.
func (c *call) receiveUpload(store func(body object.Body) (object.ETag, error)) error {
	if c.exchange.ContentLength < 0 && !c.exchange.IsChunked {
		return s3api.ErrMissingContentLength
	}
	body, err := c.openBody(maxUploadSize)
	if err != nil {
		return err
	}
	etag, err := c.storeWithKeepAlive(object.Body{Reader: body, Size: body.Size, ChecksumAlgorithm: body.GetChecksum().Algorithm}, store)
	if err != nil {
		return cmp.Or(body.Err(), err) // A backend may have wrapped the body's error in a less exact one.
	}
	c.startResponse(http.StatusOK)
	c.addETagHeader(&etag)
	c.addChecksumHeaders(cmp.Or(body.GetChecksum(), c.report.GetChecksum(etag)))
	c.exchange.EndHeader(0)
	return nil
}

func (c *call) parsePutOptions() (object.PutOptions, error) {
	attributes, attributesErr := c.request.ParseAttributes()
	properties, err := c.request.ParseProperties()
	return object.PutOptions{
		Attributes: attributes, Properties: properties, Conditions: c.request.ParseWriteConditions(), Confirmer: c,
	}, cmp.Or(attributesErr, err)
}

func (c *call) putObject(path object.Path) error {
	options, err := c.parsePutOptions()
	if err != nil {
		return err
	}
	return c.receiveUpload(func(body object.Body) (object.ETag, error) {
		etag, err := c.backend.Put(c.ctx, path, body, options)
		return etag, c.finishWrite(path, etag, err)
	})
}

func (c *call) parseCopyOptions() (options object.CopyOptions, err error) {
	var attributesErr, tagsErr error
	options.PutOptions, err = c.parsePutOptions()
	options.ReplaceAttributes, attributesErr = c.request.ParseDirective("x-amz-metadata-directive")
	options.ReplaceTags, tagsErr = c.request.ParseDirective("x-amz-tagging-directive")
	options.AnnotationDirective = c.request.Headers.Get("x-amz-object-annotation-directive")
	options.ChecksumAlgorithm = c.request.Headers.Get(object.HeaderChecksumAlgorithm)
	if !options.ReplaceAttributes {
		options.Attributes = "" // S3 ignores them too.
	}
	return options, cmp.Or(err, attributesErr, tagsErr)
}

func (c *call) parseCopySource() (object.CopySource, error) {
	source, err := c.request.ParseCopySource(c.exchange.ReceivedAt)
	if err != nil {
		return source, err
	}
	if err = c.checkAccess(auth.Read, source.Path); err == nil && c.request.HasSourceVersionID() {
		err = c.checkUnversioned(source.Path.Bucket())
	}
	if err == nil {
		err = c.checkOwner(sourceOwnerHeader, source.Path.Bucket())
	}
	return source, err
}

func (c *call) copyObject(path object.Path) error {
	source, err := c.parseCopySource()
	if err != nil {
		return err
	}
	if source.Range.IsSet {
		return object.ErrInvalidArgument.Withf("x-amz-copy-source-range is valid only for UploadPartCopy")
	}
	options, err := c.parseCopyOptions()
	if err != nil {
		return err
	}
	guard, sourceRequest := c.guard, c.newGuardRequest(source.Path)
	if err := guard.AdmitCopy(c.ctx, &sourceRequest, &options); err != nil {
		return err
	}
	version, err := runWithKeepAlive(c, func() (object.Fingerprint, error) {
		return c.backend.Copy(c.ctx, path, source, options)
	})
	if err == nil {
		guard.FinishCopy(c.ctx, &sourceRequest)
	}
	return c.sendCopyResult("CopyObjectResult", version, c.finishWrite(path, version.ETag, err))
}

func (c *call) sendCopyResult(root string, version object.Fingerprint, err error) error {
	if errors.Is(err, object.ErrNotModified) {
		return object.ErrPreconditionFailed
	}
	if err != nil {
		return err
	}
	document := c.startDocument(http.StatusOK, root)
	document.AddVersion(version)
	document.AddChecksum(c.report.GetChecksum(version.ETag))
	c.endDocument(root)
	return nil
}
