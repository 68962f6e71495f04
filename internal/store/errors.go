package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
)

// ErrInvalidResponse accompanies an *object.Error when a complete response to a read contradicted its request.
var ErrInvalidResponse = errors.New("invalid response")

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
}

// describeInvalidResponse returns the error of a read whose every attempt got a response like the one that cause describes.
func describeInvalidResponse(path object.Path, cause error) error {
	failure := object.ErrUnavailable.Withf("store: %v", cause)
	if errors.Is(cause, errListOrder) {
		failure = object.ErrNotImplemented.Withf("the listings of bucket %q are unordered, which is not supported, "+
			"because they cannot prove that a key is absent: %v", path.Bucket(), cause)
		logUnsupportedBucket(failure)
	}
	return describedError{failure, cause}
}

// describedError has the text of failure, and also matches cause.
type describedError struct {
	failure *object.Error
	cause   error
}

func (e describedError) Error() string   { return e.failure.Error() }
func (e describedError) Unwrap() []error { return []error{e.failure, e.cause} }

var unsupportedBucketLog = rate.Sometimes{Interval: time.Minute}

func logUnsupportedBucket(err error) {
	unsupportedBucketLog.Do(func() { slog.Warn("refused a request for an unsupported bucket", "error", err) })
}

const checksumMismatchMessage = "the upload was damaged on its way to the store"

func isChecksumMismatch(err error) bool {
	return err != nil && strings.HasPrefix(object.ToError(err).Message, checksumMismatchMessage)
}

// embeddedErrorStatuses holds the rejections that S3 can send in the body of a 200 response, once a copy or the
// completion of an upload has taken long. The SDK reports every such response with status 500.
var embeddedErrorStatuses = map[string]int{
	object.ErrPreconditionFailed.Code: http.StatusPreconditionFailed,
	object.ErrConflict.Code:           http.StatusConflict,
	object.ErrNotFound.Code:           http.StatusNotFound,
	object.ErrNoSuchUpload.Code:       http.StatusNotFound,
	object.ErrThrottled.Code:          http.StatusServiceUnavailable,
	"EntityTooSmall":                  http.StatusBadRequest,
	"InvalidPart":                     http.StatusBadRequest,
	"InvalidPartOrder":                http.StatusBadRequest,
}

// getResponse returns the HTTP response behind an SDK error, or nil.
func getResponse(err error) *http.Response {
	var carrier interface{ HTTPResponse() *smithyhttp.Response }
	if errors.As(err, &carrier) && carrier.HTTPResponse() != nil {
		return carrier.HTTPResponse().Response
	}
	return nil
}

// describeResponse prefers the headers in which the cache's own endpoint and MinIO name the cause of a failed HEAD.
// S3 sends none, so they affect only the message of an error.
func describeResponse(response *http.Response, apiError smithy.APIError) string {
	header := response.Header
	return fmt.Sprintf("store answered %d %s: %s", response.StatusCode,
		cmp.Or(header.Get("X-Amz-Error-Code"), header.Get("X-Minio-Error-Code"), apiError.ErrorCode()),
		cmp.Or(header.Get("X-Amz-Error-Message"), header.Get("X-Minio-Error-Desc"), apiError.ErrorMessage()))
}

// convertError maps an SDK error to the store's definite answer to the request. It returns object.ErrInternal if there is
// none: after a transport error, a malformed response, an unregistered status, or a server error other than throttling.
func convertError(err error) *object.Error {
	if typed, ok := errors.AsType[*object.Error](err); ok {
		return typed
	}
	response := getResponse(err)
	apiError, ok := errors.AsType[smithy.APIError](err)
	if response == nil || !ok {
		return object.ErrInternal.Withf("store: %v", err)
	}
	status, code, cause := response.StatusCode, apiError.ErrorCode(), describeResponse(response, apiError)
	// A HEAD response has no body, so the SDK derives the code from the status.
	isHead := response.Request != nil && response.Request.Method == http.MethodHead
	if status == http.StatusInternalServerError {
		status = cmp.Or(embeddedErrorStatuses[code], status)
	}
	_, isThrottleCode := retry.DefaultThrottleErrorCodes[code] // such as that of KMS, which arrives with status 400
	switch {
	case status == http.StatusBadRequest && isThrottleCode:
		return object.ErrThrottled.Withf("%s", cause)
	case status == http.StatusBadRequest && (code == "BadDigest" || code == "XAmzContentChecksumMismatch"): // The second is MinIO's.
		return object.ErrUnavailable.Withf("%s: %s", checksumMismatchMessage, cause)
	case status == http.StatusBadRequest && (isExpiredTokenCode(code) || code == "RequestTimeout"),
		status == http.StatusForbidden && code == skewErrorCode:
		// These concern this process's request. A client of the cache would take them for a fault of its own.
		return object.ErrUnavailable.Withf("%s", cause)
	case status == http.StatusTemporaryRedirect:
		return object.ErrUnavailable.Withf("store redirected the request, as S3 does for a new bucket")
	case status == http.StatusMovedPermanently:
		return object.ErrInvalidArgument.Withf("the store endpoint does not serve this bucket, whose region is %q",
			response.Header.Get(bucketRegionHeader))
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable &&
		(isHead || code == object.ErrThrottled.Code):
		return object.ErrThrottled.Withf("%s", cause)
	case status == http.StatusNotModified:
		return object.ErrNotModified
	case status == http.StatusPreconditionFailed:
		return object.ErrPreconditionFailed
	case status == http.StatusRequestedRangeNotSatisfiable:
		return object.ErrInvalidRange
	case status == http.StatusNotFound && (isHead || code == object.ErrNotFound.Code):
		return object.ErrNotFound
	case status == http.StatusForbidden && isHead:
		return object.ErrAccessDenied.Withf("%s", cause)
	case status == http.StatusNotImplemented:
		return object.ErrNotImplemented.Withf("store: %s", apiError.ErrorMessage())
	case status < 300 || status >= 500, http.StatusText(status) == "":
		// A status that HTTP does not define proves nothing. MinIO answers 499 when it stops, even to a write that it has applied.
		return object.ErrInternal.Withf("%s", cause)
	case isHead:
		return &object.Error{Code: code, Status: status, Message: cause}
	}
	return &object.Error{Code: code, Status: status, Message: apiError.ErrorMessage()}
}
