package store

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/object"
)

// isAttribute reports whether a lowercase header name is stored with an object.
func isAttribute(name string) bool {
	switch name {
	case "cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires",
		redirectAttribute:
		return true
	}
	return strings.HasPrefix(name, "x-amz-meta-") || object.IsSetByStore(name)
}

// validateAttributes keeps a client from sending headers such as x-amz-copy-source under the worker's credentials.
func validateAttributes(attributes object.Attributes) error {
	for name := range attributes.All() {
		if !isAttribute(name) {
			return object.ErrInvalidArgument.Withf("header %q is not an object attribute", name)
		}
	}
	return nil
}

// withObjectHeaders sends attributes byte for byte, which the SDK's typed fields do not, and no default Content-Type.
func withObjectHeaders(options *object.PutOptions) func(*s3.Options) {
	return withRequestChange("SetObjectHeaders", func(request *smithyhttp.Request) {
		request.Header.Del("Content-Type")
		setObjectHeaders(request.Header, options)
	})
}

func setObjectHeaders(header http.Header, options *object.PutOptions) {
	for name, value := range options.Attributes.All() {
		if !object.IsSetByStore(name) {
			header.Set(name, value)
		}
	}
	for name, value := range options.Properties.Headers() {
		header.Set(name, value)
	}
}

// withRequestChange changes a request before the SDK signs it. The changes of one request need distinct names.
func withRequestChange(name string, change func(*smithyhttp.Request)) func(*s3.Options) {
	step := middleware.BuildMiddlewareFunc(name, func(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
		change(in.Request.(*smithyhttp.Request))
		return next.HandleBuild(ctx, in)
	})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Build.Add(step, middleware.After) })
}

// parseInfo reads the metadata of a HEAD or GET response for an object of the given size.
func parseInfo(header http.Header, size int64) (object.Info, error) {
	version := object.Fingerprint{ETag: object.ParseETag(header.Get("Etag")), Size: size}
	lastModified, err := http.ParseTime(header.Get("Last-Modified"))
	if err != nil || !version.Exists() || size < 0 {
		return object.Info{}, fmt.Errorf("response has ETag %q, Last-Modified %q and size %d, expected all three",
			header.Get("Etag"), header.Get("Last-Modified"), size)
	}
	version.LastModified = lastModified.Unix()
	attributes, err := collectHeaders(header, isAttribute)
	return object.Info{Fingerprint: version, Attributes: attributes}, err
}

// collectHeaders returns the headers whose lowercase names are selected.
func collectHeaders(header http.Header, isSelected func(name string) bool) (object.Attributes, error) {
	values := make(map[string]string, 2)
	for name, value := range header {
		name = strings.ToLower(name)
		if isSelected(name) {
			values[name] = strings.Join(value, ",")
		}
	}
	return object.NewAttributes(values)
}

type responseDateKey struct{}

// WithResponseDate returns a context for one PUT, copy or completion of an upload. After a success, date holds the store's
// time of the response in Unix seconds, or 0.
func WithResponseDate(ctx context.Context) (_ context.Context, date *atomic.Int64) {
	date = new(atomic.Int64)
	return context.WithValue(ctx, responseDateKey{}, date), date
}

// reportResponse passes on the encryption headers, the version ID and the date of the response to a mutation of path.
func reportResponse(ctx context.Context, path object.Path, response *http.Response) {
	headers, _ := collectHeaders(response.Header, object.IsEncryptionHeader) // An invalid header must not fail an applied write.
	object.ReportEncryption(ctx, headers)
	object.ReportVersionID(ctx, path, response.Header.Get(object.HeaderVersionID))
	if date, ok := ctx.Value(responseDateKey{}).(*atomic.Int64); ok {
		date.Store(parseDate(response.Header))
	}
}

// parseDate returns the Date header in Unix seconds, or 0.
func parseDate(header http.Header) int64 {
	date, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		return 0
	}
	return date.Unix()
}

// formatRange returns the Range header for r, or nil for the whole object.
func formatRange(r object.Range) *string {
	switch {
	case !r.IsSet:
		return nil
	case r.IsSuffix:
		return new(fmt.Sprintf("bytes=-%d", r.Length))
	case r.Length < 0 || r.Offset+r.Length < 0:
		return new(fmt.Sprintf("bytes=%d-", r.Offset))
	}
	return new(fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+max(r.Length, 1)-1))
}
