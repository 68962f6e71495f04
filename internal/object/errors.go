package object

import (
	"context"
	"errors"
	"fmt"
)

// Error is an S3-style error. It crosses every protocol unchanged, and errors.Is compares its Code.
type Error struct {
	Code    string
	Status  int // HTTP status
	Message string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target is an *Error with the same Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Withf returns a copy of e with another message.
func (e *Error) Withf(format string, arguments ...any) *Error {
	return &Error{Code: e.Code, Status: e.Status, Message: fmt.Sprintf(format, arguments...)}
}

// The errors that more than one layer produces or matches.
var (
	ErrNotFound           = &Error{"NoSuchKey", 404, "the specified key does not exist"}
	ErrNoSuchBucket       = &Error{"NoSuchBucket", 404, "the specified bucket does not exist"}
	ErrNoSuchUpload       = &Error{"NoSuchUpload", 404, "the specified multipart upload does not exist"}
	ErrNotModified        = &Error{"NotModified", 304, "the object has not been modified"}
	ErrPreconditionFailed = &Error{"PreconditionFailed", 412, "a precondition of the request does not hold"}
	ErrConflict           = &Error{"ConditionalRequestConflict", 409, "a conflicting operation is in progress on this key"}
	ErrInvalidRange       = &Error{"InvalidRange", 416, "the requested range is not satisfiable"}
	ErrInvalidArgument    = &Error{"InvalidArgument", 400, "invalid argument"}
	ErrInvalidBucketName  = &Error{"InvalidBucketName", 400, "the bucket name is not valid"}
	ErrKeyTooLong         = &Error{"KeyTooLongError", 400, "the key is too long"}
	ErrAccessDenied       = &Error{"AccessDenied", 403, "access denied"}
	ErrNotImplemented     = &Error{"NotImplemented", 501, "the requested functionality is not implemented"}
	// ErrThrottled and ErrUnavailable prove that a mutation was not applied.
	ErrThrottled   = &Error{"SlowDown", 503, "reduce the request rate"}
	ErrUnavailable = &Error{"ServiceUnavailable", 503, "the store or a worker is unreachable"}
	// ErrInternal is also the result of a mutation whose outcome is unknown: it may be applied later.
	ErrInternal = &Error{"InternalError", 500, "internal error"}
	// ErrVersionChanged means that the version a read is pinned to is no longer in the store.
	ErrVersionChanged = &Error{"VersionChanged", 503, "the object changed during the read"}
	// ErrNotOwner means that the worker did nothing, and the caller must refresh its ring and send the request again.
	ErrNotOwner = &Error{"NotOwner", 503, "the worker does not own the path in its ring"}
)

// ToError returns the *Error in err's chain, or wraps err in one. It returns nil for nil.
func ToError(err error) *Error {
	if err == nil {
		return nil
	}
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return ErrUnavailable.Withf("%v", err)
	}
	return ErrInternal.Withf("%v", err)
}
