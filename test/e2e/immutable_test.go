package e2e

import (
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

// An S3 client that has lost a response sends its request again.
func TestRepeatedWriteOfAnImmutableFileSucceeds(t *testing.T) {
	f := startPolicyFixture(t)
	f.run("policy", "set", f.formatURL("data/"), "--immutable")
	put := func(key, content string, attributes object.Attributes) error {
		body := object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
		_, err := f.cached.Backend.Put(t.Context(), f.cached.Path(key), body, object.PutOptions{Attributes: attributes})
		return err
	}
	copyFile := func(sourceKey string) error {
		_, err := f.cached.Backend.Copy(t.Context(), f.cached.Path("data/copy"), object.CopySource{Path: f.cached.Path(sourceKey)}, object.CopyOptions{})
		return err
	}
	large, upload := strings.Repeat("x", 3<<20), f.cached.UploadParts("data/parts", "parts")
	for range 2 {
		clustertest.RequireNoError(t, put("data/small", "small", "x-amz-meta-a: 1\r\n"))
		clustertest.RequireNoError(t, put("data/large", large, ""))
		clustertest.RequireNoError(t, copyFile("data/small"))
		_, err := f.cached.TryComplete(upload, object.WriteConditions{})
		clustertest.RequireNoError(t, err)
	}

	f.cached.ExpectError("other bytes", put("data/large", large[1:]+"y", ""), object.ErrAccessDenied)
	f.cached.ExpectError("other attributes", put("data/small", "small", "x-amz-meta-a: 2\r\n"), object.ErrAccessDenied)
	f.cached.ExpectError("another source", copyFile("data/large"), object.ErrAccessDenied)
	_, err := f.cached.TryComplete(f.cached.UploadParts("data/parts", "parts"), object.WriteConditions{})
	f.cached.ExpectError("another upload", err, object.ErrAccessDenied)
	_, err = f.cached.TryPut("data/large", large, object.WriteConditions{IfNoneMatch: "*"})
	f.cached.ExpectError("a creation", err, object.ErrPreconditionFailed)
	if copies := f.run("trash", "ls", f.formatURL("data/")); copies != "" {
		t.Errorf("the trash has %q, expected no copy", copies)
	}
}
