package s3server

import (
	"net/http"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

// The cache has only the current version of each path. That is the version "null" as long as its bucket has never had
// versioning, which the store is asked before each request that lists versions or names that one.

func (c *call) checkUnversioned(bucket string) error {
	versioning, err := c.backend.GetVersioning(c.ctx, bucket)
	if err == nil && versioning.Status != "" {
		return object.ErrNotImplemented.Withf("ListObjectVersions, and versionId on other requests than reads, are not implemented for bucket %q, "+
			"whose versioning is %s; send this request to the store", bucket, versioning.Status)
	}
	return err
}

// checkVersionParameter leaves the versionId of a read to selectVersion.
func (c *call) checkVersionParameter() error {
	if len(c.request.Query) == 0 || c.operation == HeadObject || c.operation == GetObject || c.operation == GetObjectAttributes {
		return nil
	}
	hasVersionID := false
	for _, parameter := range c.request.Query {
		if parameter.Name == "versionId" {
			if err := s3api.CheckVersionID(parameter.Value); err != nil {
				return err
			}
			hasVersionID = true
		}
	}
	if hasVersionID || c.operation == ListObjectVersions {
		return c.checkUnversioned(c.request.Path.Bucket())
	}
	return nil
}

func (c *call) checkDeletedVersions(request *s3api.DeleteRequest) error {
	if slices.ContainsFunc(request.Objects, func(target s3api.DeleteTarget) bool { return target.VersionID != "" }) {
		return c.checkUnversioned(c.request.Path.Bucket())
	}
	return nil
}

func (c *call) getBucketVersioning(root object.Path) error {
	versioning, err := c.backend.GetVersioning(c.ctx, root.Bucket())
	if err != nil {
		return err
	}
	document := c.startDocument(http.StatusOK, "VersioningConfiguration")
	if versioning.Status != "" {
		document.AddText("Status", versioning.Status)
	}
	if versioning.MFADelete != "" {
		document.AddText("MfaDelete", versioning.MFADelete)
	}
	c.endDocument("VersioningConfiguration")
	return nil
}
