package store

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/object"
)

// ErrInvalidResponse accompanies object.ErrUnavailable when a complete response to a read contradicted its request.
var ErrInvalidResponse = errors.New("invalid response")

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
}

// getResponse returns the HTTP response behind an SDK error, or nil.
func getResponse(err error) *http.Response {
	var carrier interface{ HTTPResponse() *smithyhttp.Response }
	if errors.As(err, &carrier) && carrier.HTTPResponse() != nil {
		return carrier.HTTPResponse().Response
	}
	return nil
}

// convertError maps an SDK error to the store's definite answer to the request. It returns object.ErrInternal if there is
// none: after a transport error, a malformed response, or a server error other than throttling.
func convertError(err error) *object.Error {
	if typed, ok := errors.AsType[*object.Error](err); ok {
		return typed
	}
	response := getResponse(err)
	apiError, ok := errors.AsType[smithy.APIError](err)
	if response == nil || !ok {
		return object.ErrInternal.Withf("store: %v", err)
	}
	status, code := response.StatusCode, apiError.ErrorCode()
	// A HEAD response has no body, so the SDK derives the code from the status.
	isHead := response.Request != nil && response.Request.Method == http.MethodHead
	switch {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable && (isHead || code == object.ErrThrottled.Code):
		return object.ErrThrottled
	case status == http.StatusNotModified:
		return object.ErrNotModified
	case status == http.StatusPreconditionFailed:
		return object.ErrPreconditionFailed
	case status == http.StatusRequestedRangeNotSatisfiable:
		return object.ErrInvalidRange
	case status == http.StatusNotFound && (isHead || code == object.ErrNotFound.Code):
		return object.ErrNotFound
	case status == http.StatusForbidden && isHead:
		return object.ErrAccessDenied.Withf("the store denied access")
	case status == http.StatusNotImplemented:
		return object.ErrNotImplemented.Withf("store: %s", apiError.ErrorMessage())
	case status < 300 || status >= 500:
		return object.ErrInternal.Withf("store answered %d %s: %s", status, code, apiError.ErrorMessage())
	}
	return &object.Error{Code: code, Status: status, Message: apiError.ErrorMessage()}
}
