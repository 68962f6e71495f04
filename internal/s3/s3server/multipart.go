package s3server

import (
	"cmp"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

// parseUpload refuses an empty uploadId, which a store could take for a plain PUT or DELETE.
func (c *call) parseUpload(path object.Path) (object.Upload, error) {
	upload := object.Upload{Path: path, ID: c.request.Query.Get("uploadId")}
	if upload.ID == "" {
		return upload, object.ErrNoSuchUpload
	}
	return upload, nil
}

func (c *call) parsePart(path object.Path) (upload object.Upload, partNumber int, err error) {
	if partNumber, err = c.request.ParseInteger("partNumber", 0, 1, s3api.MaxPartNumber); err == nil && partNumber == 0 {
		err = object.ErrInvalidArgument.Withf("partNumber is required")
	}
	upload, uploadError := c.parseUpload(path)
	return upload, partNumber, cmp.Or(err, uploadError)
}

func (c *call) startUploadDocument(root string, path object.Path) *s3api.Document {
	document := c.startDocument(http.StatusOK, root)
	document.AddText("Bucket", path.Bucket())
	document.AddText("Key", path.Key())
	return document
}

func (c *call) createUpload(path object.Path) error {
	options, err := c.parsePutOptions()
	if err != nil {
		return err
	}
	if options.Checksum, err = c.request.ParseUploadChecksum(); err != nil {
		return err
	}
	uploadID, err := c.backend.CreateUpload(c.ctx, path, options)
	if err != nil {
		return err
	}
	c.startUploadDocument("InitiateMultipartUploadResult", path).AddText("UploadId", uploadID)
	c.addChecksumHeaders(c.report.GetChecksum(object.ETag{}))
	c.endDocument("InitiateMultipartUploadResult")
	return nil
}

func (c *call) uploadPart(path object.Path) error {
	upload, partNumber, err := c.parsePart(path)
	if err != nil {
		return err
	}
	return c.receiveUpload(func(body object.Body) (object.ETag, error) {
		etag, err := c.backend.UploadPart(c.ctx, upload, partNumber, body)
		if err == nil {
			c.guard.FinishPart(upload, partNumber, etag)
		}
		return etag, err
	})
}

func (c *call) uploadPartCopy(path object.Path) error {
	upload, partNumber, err := c.parsePart(path)
	if err != nil {
		return err
	}
	source, err := c.parseCopySource()
	if err != nil {
		return err
	}
	part := readguard.PartCopy{Upload: upload, Number: partNumber, Source: source}
	if err := c.guard.AdmitPartCopy(c.ctx, new(c.newGuardRequest(source.Path)), &part); err != nil {
		return err
	}
	version, err := runWithKeepAlive(c, func() (object.Fingerprint, error) {
		return c.backend.UploadPartCopy(c.ctx, upload, partNumber, source)
	})
	return c.sendCopyResult("CopyPartResult", version, err)
}

func (c *call) completeUpload(path object.Path) error {
	upload, err := c.parseUpload(path)
	if err != nil {
		return err
	}
	var request s3api.CompleteRequest
	err = c.withDocument(func(body *s3api.Body) (err error) {
		request, err = s3api.ParseCompleteRequest(body)
		return err
	})
	if err != nil {
		return err
	}
	if err := request.Verify(c.request.Headers,
		func() ([]object.Part, error) { return c.backend.ListParts(c.ctx, upload) }); err != nil {
		return err
	}
	hasRecord, err := c.guard.AdmitCompletion(c.ctx, upload, request.Parts)
	if err != nil {
		return err
	}
	options := object.MutationOptions{Conditions: c.request.ParseWriteConditions(), Checksum: request.GetChecksum(c.request.Headers), Confirmer: c}
	etag, err := runWithKeepAlive(c, func() (object.ETag, error) {
		return c.backend.CompleteUpload(c.ctx, upload, request.Parts, options)
	})
	if c.finishWrite(path, etag, err) != nil {
		return err
	}
	if hasRecord {
		c.guard.FinishUpload(c.ctx, upload, request.Parts[0].Number)
	}
	document := c.startUploadDocument("CompleteMultipartUploadResult", path)
	document.AddText("Location", (&url.URL{Path: "/" + string(path)}).EscapedPath())
	document.AddText("ETag", etag.Quoted())
	document.AddChecksum(c.report.GetChecksum(etag))
	c.endDocument("CompleteMultipartUploadResult")
	return nil
}

func (c *call) abortUpload(path object.Path) error {
	upload, err := c.parseUpload(path)
	if err != nil {
		return err
	}
	if err = c.backend.AbortUpload(c.ctx, upload); err == nil {
		c.guard.FinishUpload(c.ctx, upload, 1)
	}
	return c.sendOutcome(http.StatusNoContent, err)
}

func (c *call) listParts(path object.Path) error {
	upload, uploadError := c.parseUpload(path)
	marker, markerError := c.request.ParseInteger("part-number-marker", 0, 0, math.MaxInt32)
	maxParts, err := c.parsePageSize("max-parts")
	if err = cmp.Or(uploadError, markerError, err); err != nil {
		return err
	}
	parts, err := c.backend.ListParts(c.ctx, upload)
	if err != nil {
		return err
	}
	parts = slices.DeleteFunc(parts, func(part object.Part) bool { return part.Number <= marker })
	page := parts[:min(len(parts), maxParts)]
	document := c.startUploadDocument("ListPartsResult", path)
	document.AddText("UploadId", upload.ID)
	document.AddInteger("PartNumberMarker", int64(marker))
	document.AddInteger("MaxParts", int64(maxParts))
	document.AddBoolean("IsTruncated", len(page) > 0 && len(page) < len(parts))
	if len(page) > 0 {
		document.AddInteger("NextPartNumberMarker", int64(page[len(page)-1].Number))
		if algorithm := page[0].Checksum.Algorithm; algorithm.IsValid() {
			document.AddText("ChecksumAlgorithm", algorithm.String())
		}
	}
	for _, part := range page {
		document.Open("Part")
		document.AddInteger("PartNumber", int64(part.Number))
		document.AddVersion(part.Fingerprint)
		document.AddInteger("Size", part.Size)
		document.AddChecksum(part.Checksum)
		document.Close("Part")
		if !c.flushDocument() {
			return nil
		}
	}
	c.endDocument("ListPartsResult")
	return nil
}

// selectUploads orders uploads by key and ID, replaces those under a common prefix with one row without an ID, and
// returns the rows after the markers.
func selectUploads(
	uploads []object.PendingUpload, prefix object.Path, delimiter, keyMarker, idMarker string,
) []object.PendingUpload {
	for i, upload := range uploads {
		rest := strings.TrimPrefix(string(upload.Path), string(prefix))
		if index := strings.Index(rest, delimiter); delimiter != "" && index >= 0 {
			uploads[i] = object.PendingUpload{Upload: object.Upload{Path: prefix + object.Path(rest[:index+len(delimiter)])}}
		}
	}
	slices.SortFunc(uploads, func(a, b object.PendingUpload) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.ID, b.ID))
	})
	return slices.DeleteFunc(slices.Compact(uploads), func(upload object.PendingUpload) bool {
		key := upload.Path.Key()
		return key < keyMarker || (key == keyMarker && (idMarker == "" || upload.ID <= idMarker))
	})
}

func (c *call) listUploads(prefix object.Path) error {
	request, err := c.parseListRequest(prefix, "key-marker", "max-uploads")
	if err != nil {
		return err
	}
	uploads, err := c.backend.ListUploads(c.ctx, prefix)
	if err != nil {
		return err
	}
	idMarker := c.request.Query.Get("upload-id-marker")
	uploads = selectUploads(uploads, prefix, request.Delimiter, request.StartAfter, idMarker)
	page := uploads[:min(len(uploads), request.MaxKeys)]
	document := c.startListDocument("ListMultipartUploadsResult", &request, len(page) > 0 && len(page) < len(uploads))
	document.AddText("Bucket", prefix.Bucket())
	document.AddKey("KeyMarker", request.StartAfter)
	document.AddText("UploadIdMarker", idMarker)
	document.AddInteger("MaxUploads", int64(request.MaxKeys))
	if len(page) > 0 {
		document.AddKey("NextKeyMarker", page[len(page)-1].Path.Key())
		document.AddText("NextUploadIdMarker", page[len(page)-1].ID)
	}
	var commonPrefixes object.Entries
	for _, upload := range page {
		if upload.ID == "" {
			commonPrefixes = commonPrefixes.Append(upload.Path.Key(), object.Fingerprint{})
			continue
		}
		document.Open("Upload")
		document.AddKey("Key", upload.Path.Key())
		document.AddText("UploadId", upload.ID)
		document.AddTime("Initiated", upload.InitiatedAt.Unix())
		document.Close("Upload")
		if !c.flushDocument() {
			return nil
		}
	}
	c.endListDocument("ListMultipartUploadsResult", commonPrefixes, "", "")
	return nil
}
