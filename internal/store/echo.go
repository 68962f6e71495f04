package store

import (
	"bytes"
	"context"
	"io"
	"regexp"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// echoedKeyPattern matches the elements of a response that repeat the request's key.
var echoedKeyPattern = regexp.MustCompile(`<(Key|Location|Resource)>[^<]+<`)

// maxEchoingResponseSize holds a page of 1,000 parts.
const maxEchoingResponseSize = 4 << 20

// withoutEchoedKey replaces the key in the response before the SDK decodes it, because a key need not be valid XML text.
var withoutEchoedKey = s3.WithAPIOptions(func(stack *middleware.Stack) error {
	step := middleware.DeserializeMiddlewareFunc("RemoveEchoedKey", func(ctx context.Context, in middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
		out, metadata, err := next.HandleDeserialize(ctx, in)
		if response, ok := out.RawResponse.(*smithyhttp.Response); ok && err == nil {
			var document []byte
			document, err = io.ReadAll(io.LimitReader(response.Body, maxEchoingResponseSize))
			_ = response.Body.Close() // The read has reported any error.
			response.Body = io.NopCloser(bytes.NewReader(echoedKeyPattern.ReplaceAll(document, []byte("<$1>-<"))))
		}
		return out, metadata, err
	})
	return stack.Deserialize.Add(step, middleware.After)
})
