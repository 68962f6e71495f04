package store

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/loxbridge/ringcache/internal/object"
)

const redirectAttribute = "x-amz-website-redirect-location"

// ListTags implements object.Catalog.
func (c *Client) ListTags(ctx context.Context, path object.Path) (tags []object.Tag, err error) {
	if err := c.validatePath(path); err != nil {
		return nil, err
	}
	input := new(s3.GetObjectTaggingInput)
	input.Bucket, input.Key = splitPath(path)
	_, err = c.sendRead(ctx, operationListTags, path, func(current *attempt) error {
		output, err := c.sdk.GetObjectTagging(current.ctx, input)
		if err != nil {
			return err
		}
		for _, row := range output.TagSet {
			tags = append(tags, object.Tag{Key: aws.ToString(row.Key), Value: aws.ToString(row.Value)})
		}
		return nil
	})
	if errors.Is(err, object.ErrNotImplemented) { // The store has no tags.
		_, err = c.Head(ctx, path)
	}
	// A HEAD is no substitute after a denial: x-amz-tagging-count needs the same permission.
	return tags, explainDenial(err, "s3:GetObjectTagging", path)
}

// explainDenial names the permission that err, if it is a denial, asks for.
func explainDenial(err error, permission string, path object.Path) error {
	if errors.Is(err, object.ErrAccessDenied) {
		return object.ErrAccessDenied.Withf("the store denies the workers' credentials %s on %q: %s",
			permission, path, object.ToError(err).Message)
	}
	return err
}

// CheckChangeInPlace returns the error that a PUT of path with KeepsMetadata would get for its tags and annotations.
func (c *Client) CheckChangeInPlace(ctx context.Context, path object.Path) error {
	if err := c.validatePath(path); err != nil {
		return err
	}
	_, err := c.readKeptTags(ctx, path)
	return err
}

// readKeptTags returns the tags for an upload that stands in for path. It fails unless that upload can keep all that
// object.PropertyTags selects.
func (c *Client) readKeptTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	annotationErr := make(chan error, 1)
	go func() { annotationErr <- c.checkUnannotated(ctx, path) }()
	tags, err := c.ListTags(ctx, path)
	return tags, cmp.Or(err, <-annotationErr)
}

// checkUnannotated fails if path has annotations, which only S3's CopyObject keeps. A store without annotations rejects the
// request or takes it for a GET of the object. A denial fails, because nothing else shows whether there are any.
func (c *Client) checkUnannotated(ctx context.Context, path object.Path) error {
	var document struct {
		AnnotationCount int
		Annotations     struct {
			Entries []struct{} `xml:",any"`
		}
	}
	_, err := c.sendRead(ctx, operationListAnnotations, path, func(current *attempt) error {
		return c.readSubresource(current, path, "annotation=&max-annotation-results=1", &document)
	})
	switch {
	case isTransient(err), errors.Is(err, object.ErrAccessDenied):
		return explainDenial(err, "s3:ListObjectAnnotations", path)
	case document.AnnotationCount > 0, len(document.Annotations.Entries) > 0:
		return object.ErrNotImplemented.Withf("s3://%s has annotations, which an upload in its place would lose", path)
	}
	return nil
}

// readSubresource decodes the XML response to a GET of path with query. It leaves document unchanged if the store ignores
// query and returns the object.
func (c *Client) readSubresource(current *attempt, path object.Path, query string, document any) error {
	request := newRequest(http.MethodGet, object.WriteConditions{})
	request.URL.RawQuery = query
	request.Header.Set("Range", "bytes=0-0")
	response, err := c.direct.open(current.ctx, path, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxErrorBodySize)
	if response.Header.Get("Etag") != "" {
		_, err = io.Copy(io.Discard, body)
		return err
	}
	return xml.NewDecoder(body).Decode(document)
}

// readSource returns the attributes and the tags that inheritance selects for a write to bucket, or the error of its condition.
func (c *Client) readSource(
	ctx context.Context, inheritance object.Inheritance, bucket string,
) (_ object.Attributes, tags []object.Tag, _ error) {
	var requests sync.WaitGroup
	var tagErr error
	if inheritance.Properties&object.PropertyTags != 0 {
		requests.Go(func() { tags, tagErr = c.readKeptTags(ctx, inheritance.Path) })
	}
	info, header, _, err := c.sendHead(ctx, inheritance.Path)
	if err == nil && !object.MatchETag(inheritance.IfMatch, info.ETag) {
		err = object.ErrPreconditionFailed
	}
	if err == nil && inheritance.Properties&object.PropertyLock != 0 {
		err = c.checkLockIsKept(ctx, inheritance.Path, header, bucket)
	}
	requests.Wait()
	return info.Attributes, tags, cmp.Or(err, tagErr)
}

// resolveProperties validates options for a write to path, and adds the properties that it inherits to those that it names.
// It returns the attributes of the object from which it has read them.
func (c *Client) resolveProperties(ctx context.Context, path object.Path, options *object.PutOptions) (object.Attributes, error) {
	inheritance := options.Inheritance
	if options.KeepsMetadata {
		inheritance = object.Inheritance{Path: path, IfMatch: options.Conditions.IfMatch, Properties: object.AllProperties}
		// A lock protects one version, which stays under path. A mount would report the refusal at a close, which shells ignore.
		inheritance.Properties &^= object.PropertyLock
	}
	err := cmp.Or(c.validatePath(path), validateAttributes(options.Attributes), options.Properties.Validate())
	if err != nil || inheritance.Properties == 0 {
		return "", err
	}
	if err := c.validatePath(inheritance.Path); err != nil {
		return "", err
	}
	attributes, tags, err := c.readSource(ctx, inheritance, path.Bucket())
	// The caller would take these errors for those of its conditions on path.
	if !options.KeepsMetadata && (errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrPreconditionFailed)) {
		return "", object.ErrSourceChanged
	}
	source, properties := attributes.GetProperties(), &options.Properties
	properties.Tags = cmp.Or(properties.Tags, object.EncodeTags(tags))
	if inheritance.Properties&object.PropertyStorageClass != 0 {
		properties.StorageClass = cmp.Or(properties.StorageClass, source.StorageClass)
	}
	// Amazon S3 gives SSE-S3 to every object that has nothing stronger, so that is no choice to carry into another bucket.
	isAmazonBaseline := source.Encryption.Algorithm == object.EncryptionS3 && c.GetEndpoint() == ""
	if inheritance.Properties&object.PropertyEncryption != 0 && (!isAmazonBaseline || inheritance.Path.Bucket() == path.Bucket()) {
		properties.Encryption = cmp.Or(properties.Encryption, source.Encryption)
	}
	return attributes, err
}

// resolveCopyProperties is resolveProperties for CopyObject, which keeps tags and annotations itself, but not a redirect,
// nor Expires on MinIO.
func (c *Client) resolveCopyProperties(ctx context.Context, path object.Path, options *object.CopyOptions) error {
	if !options.ReplaceTags {
		options.Inheritance.Properties &^= object.PropertyTags
	}
	attributes, err := c.resolveProperties(ctx, path, &options.PutOptions)
	if !options.ReplaceAttributes && (attributes.Get(redirectAttribute) != "" || attributes.Get("expires") != "") {
		options.ReplaceAttributes, options.Attributes = true, attributes
	}
	return err
}
