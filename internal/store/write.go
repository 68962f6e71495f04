package store

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// mutationTimeout is how long a mutation may make no progress.
	mutationTimeout = 30 * time.Second
	// maxServerSideDuration bounds a copy or the completion of an upload, which show no progress while they run.
	maxServerSideDuration = 15 * time.Minute
)

var (
	errMissingResult       = errors.New("the response has no result")
	errWrongObjectChecksum = &object.Error{
		Code: "BadDigest", Status: http.StatusBadRequest, Message: "the store has computed another checksum for the assembled object",
	}
)

func (c *Client) sendMutation(
	ctx context.Context, op operation, path object.Path, timeout time.Duration, send func(*attempt) error,
) error {
	return c.sendMutationCall(ctx, c.newCall(op, op.getKind(), path), timeout, send)
}

// sendMutationCall sends one attempt. An attempt that never had a connection was not applied.
func (c *Client) sendMutationCall(ctx context.Context, pending *call, timeout time.Duration, send func(*attempt) error) error {
	if err := validatePrefix(pending.Path); err != nil {
		return err
	}
	sent, failure := c.sendOnce(ctx, pending, timeout, send)
	switch op := pending.operation; {
	case failure == nil:
		return nil
	case failure.Is(object.ErrInternal) && (sent == nil || !sent.hasConnected.Load()):
		return object.ErrUnavailable.Withf("%s", failure.Message)
	case failure.Code == "OperationAborted" && (op == operationPut || op == operationCopy || op == operationDelete):
		return object.ErrConflict // S3's other 409 for concurrent writes, which may also be sent again
	}
	return failure
}

// parseResultETag fails for a 200 response without its result, which proves nothing.
func parseResultETag(text *string) (object.ETag, error) {
	etag := object.ParseETag(aws.ToString(text))
	if etag.IsZero() {
		return etag, errMissingResult
	}
	return etag, nil
}

// formatConditions removes the quotes of If-Match for a store that compares the header with the bare ETag.
func (c *Client) formatConditions(conditions object.WriteConditions) object.WriteConditions {
	if unquoted := strings.Trim(conditions.IfMatch, `"`); c.unquotesETags.Load() && unquoted != "" && unquoted != "*" {
		conditions.IfMatch = unquoted
	}
	return conditions
}

// rejectUnsafeWrite makes the checks of a write of path that the store omits.
func (c *Client) rejectUnsafeWrite(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	if err := c.rejectFileWithoutETag(ctx, path, conditions); err != nil {
		return err
	}
	return c.rejectHidingWrite(ctx, path, conditions)
}

// Put implements object.Writer.
func (c *Client) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	if _, err := c.resolveProperties(ctx, path, &options); err != nil {
		return object.ETag{}, err
	}
	if err := c.rejectUnsafeWrite(ctx, path, options.Conditions); err != nil {
		return object.ETag{}, err
	}
	request := newRequest(http.MethodPut, c.formatConditions(options.Conditions))
	setObjectHeaders(request.Header, &options)
	return c.sendBody(ctx, operationPut, path, request, body)
}

// UploadPart implements object.Writer.
func (c *Client) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	if err := c.validateUpload(upload); err != nil {
		return object.ETag{}, err
	}
	request := newRequest(http.MethodPut, object.WriteConditions{})
	request.URL.RawQuery = url.Values{"uploadId": {upload.ID}, "partNumber": {strconv.Itoa(partNumber)}}.Encode()
	return c.sendBody(ctx, operationUploadPart, upload.Path, request, body)
}

// validateUpload rejects an empty ID, with which a store could take the request for a plain PUT or DELETE.
func (c *Client) validateUpload(upload object.Upload) error {
	if upload.ID == "" {
		return object.ErrNoSuchUpload.Withf("the upload ID is empty")
	}
	return c.validatePath(upload.Path)
}

func formatCopySource(path object.Path) *string {
	return new(httpbinding.EscapePath(string(path), false))
}

func parseCopyResult(etagText *string, lastModified *time.Time) (object.Fingerprint, error) {
	etag, err := parseResultETag(etagText)
	return object.Fingerprint{ETag: etag, LastModified: max(aws.ToTime(lastModified).Unix(), 0)}, err
}

// Copy implements object.Writer.
func (c *Client) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (version object.Fingerprint, err error) {
	if err := cmp.Or(c.validatePath(source.Path), c.resolveCopyProperties(ctx, path, &options)); err != nil {
		return version, err
	}
	if err := c.rejectUnsafeWrite(ctx, path, options.Conditions); err != nil {
		return version, err
	}
	conditions := source.Conditions
	options.Conditions = c.formatConditions(options.Conditions)
	input := &s3.CopyObjectInput{
		CopySource:                  formatCopySource(source.Path),
		CopySourceIfMatch:           getOptionalString(conditions.IfMatch),
		CopySourceIfUnmodifiedSince: getOptionalTime(conditions.IfUnmodifiedSince),
		CopySourceIfNoneMatch:       getOptionalString(conditions.IfNoneMatch),
		CopySourceIfModifiedSince:   getOptionalTime(conditions.IfModifiedSince),
		IfMatch:                     getOptionalString(options.Conditions.IfMatch),
		IfNoneMatch:                 getOptionalString(options.Conditions.IfNoneMatch),
		AnnotationDirective:         types.AnnotationDirective(options.AnnotationDirective),
		ChecksumAlgorithm:           types.ChecksumAlgorithm(options.ChecksumAlgorithm),
	}
	input.Bucket, input.Key = splitPath(path)
	if options.ReplaceAttributes {
		input.MetadataDirective = types.MetadataDirectiveReplace
	} else {
		options.Attributes = ""
	}
	if options.ReplaceTags {
		input.TaggingDirective = types.TaggingDirectiveReplace
	}
	err = c.sendServerSide(ctx, operationCopy, path, c.newSourceSizeLookup(source), func(current *attempt, withWatch func(*s3.Options)) error {
		output, err := c.sdk.CopyObject(current.ctx, input, withObjectHeaders(&options.PutOptions), withWatch)
		if err != nil || output.CopyObjectResult == nil {
			return cmp.Or(err, errMissingResult)
		}
		reportResponse(ctx, path, getRawResponse(output.ResultMetadata))
		version, err = parseCopyResult(output.CopyObjectResult.ETag, output.CopyObjectResult.LastModified)
		object.ReportChecksum(ctx, version.ETag, findChecksum(output.CopyObjectResult, string(output.CopyObjectResult.ChecksumType)))
		return err
	})
	return version, err
}

// UploadPartCopy implements object.Writer.
func (c *Client) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (version object.Fingerprint, err error) {
	if err := cmp.Or(c.validateUpload(upload), c.validatePath(source.Path)); err != nil {
		return version, err
	}
	conditions := source.Conditions
	input := &s3.UploadPartCopyInput{
		UploadId: &upload.ID, PartNumber: aws.Int32(int32(partNumber)),
		CopySource: formatCopySource(source.Path), CopySourceRange: formatRange(source.Range),
		CopySourceIfMatch:           getOptionalString(conditions.IfMatch),
		CopySourceIfUnmodifiedSince: getOptionalTime(conditions.IfUnmodifiedSince),
		CopySourceIfNoneMatch:       getOptionalString(conditions.IfNoneMatch),
		CopySourceIfModifiedSince:   getOptionalTime(conditions.IfModifiedSince),
	}
	input.Bucket, input.Key = splitPath(upload.Path)
	err = c.sendServerSide(ctx, operationUploadPartCopy, upload.Path, c.newSourceSizeLookup(source), func(current *attempt, withWatch func(*s3.Options)) error {
		output, err := c.sdk.UploadPartCopy(current.ctx, input, withWatch)
		if err != nil || output.CopyPartResult == nil {
			return cmp.Or(err, errMissingResult)
		}
		reportResponse(ctx, upload.Path, getRawResponse(output.ResultMetadata))
		version, err = parseCopyResult(output.CopyPartResult.ETag, output.CopyPartResult.LastModified)
		object.ReportChecksum(ctx, version.ETag, findChecksum(output.CopyPartResult, ""))
		return err
	})
	return version, err
}

// Delete implements object.Writer.
func (c *Client) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	if err := c.validatePath(path); err != nil {
		return err
	}
	if options.Conditions.IfNoneMatch != "" {
		return object.ErrNotImplemented.Withf("DELETE does not support If-None-Match")
	}
	return c.sendMutation(ctx, operationDelete, path, mutationTimeout, func(current *attempt) error {
		_, err := c.direct.send(current.ctx, path, newRequest(http.MethodDelete, c.formatConditions(options.Conditions)))
		return err
	})
}

// CreateUpload implements object.Writer.
func (c *Client) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (uploadID string, err error) {
	if _, err := c.resolveProperties(ctx, path, &options); err != nil {
		return "", err
	}
	input := new(s3.CreateMultipartUploadInput)
	input.Bucket, input.Key = splitPath(path)
	err = c.sendMutation(ctx, operationCreateUpload, path, mutationTimeout, func(current *attempt) error {
		output, err := c.sdk.CreateMultipartUpload(current.ctx, input, withObjectHeaders(&options), withChecksumHeaders(options.Checksum), withoutEchoedKey)
		if err != nil || aws.ToString(output.UploadId) == "" {
			return cmp.Or(err, errMissingResult)
		}
		reportResponse(ctx, path, getRawResponse(output.ResultMetadata))
		object.ReportChecksum(ctx, object.ETag{}, object.ParseChecksum(getRawResponse(output.ResultMetadata).Header.Get))
		uploadID = *output.UploadId
		return nil
	})
	return uploadID, err
}

// CompleteUpload implements object.Writer.
func (c *Client) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (etag object.ETag, err error) {
	if err := c.validateUpload(upload); err != nil {
		return etag, err
	}
	if err := c.rejectUnsafeWrite(ctx, upload.Path, options.Conditions); err != nil {
		return etag, err
	}
	completed := make([]types.CompletedPart, len(parts))
	for i, part := range parts {
		completed[i] = types.CompletedPart{PartNumber: aws.Int32(int32(part.Number)), ETag: aws.String(part.ETag.Quoted())}
		if part.Checksum.Algorithm.IsValid() {
			*getChecksumField(&completed[i], part.Checksum.Algorithm) = &part.Checksum.Value
		}
	}
	options.Conditions = c.formatConditions(options.Conditions)
	input := &s3.CompleteMultipartUploadInput{
		UploadId: &upload.ID, MultipartUpload: &types.CompletedMultipartUpload{Parts: completed},
		IfMatch: getOptionalString(options.Conditions.IfMatch), IfNoneMatch: getOptionalString(options.Conditions.IfNoneMatch),
	}
	input.Bucket, input.Key = splitPath(upload.Path)
	err = c.sendServerSide(ctx, operationCompleteUpload, upload.Path, c.newUploadSizeLookup(upload), func(current *attempt, withWatch func(*s3.Options)) error {
		output, err := c.sdk.CompleteMultipartUpload(current.ctx, input, withChecksumHeaders(options.Checksum), withoutEchoedKey, withWatch)
		if err == nil {
			reportResponse(ctx, upload.Path, getRawResponse(output.ResultMetadata))
			if output.ETag != nil && *output.ETag == "" && output.Key != nil { // Ceph 16 leaves the element empty.
				output.ETag = new(object.ComputeMultipartETag(parts).String())
			}
			etag, err = parseResultETag(output.ETag)
			object.ReportChecksum(ctx, etag, findChecksum(output, string(output.ChecksumType)))
		}
		return err
	})
	if options.Checksum.Value != "" && isChecksumMismatch(err) { // The client chose that value, so a repetition would fail too.
		err = errWrongObjectChecksum
	}
	return etag, err
}

// AbortUpload implements object.Writer.
func (c *Client) AbortUpload(ctx context.Context, upload object.Upload) error {
	if err := c.validateUpload(upload); err != nil {
		return err
	}
	input := &s3.AbortMultipartUploadInput{UploadId: &upload.ID}
	input.Bucket, input.Key = splitPath(upload.Path)
	return c.sendMutation(ctx, operationAbortUpload, upload.Path, mutationTimeout, func(current *attempt) error {
		_, err := c.sdk.AbortMultipartUpload(current.ctx, input)
		return err
	})
}
