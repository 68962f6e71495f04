package object

import "errors"

// The ErrThrottled errors of a request that a worker has refused for a full queue, without sending it to the store.
var (
	ErrAdmissionRefused = ErrThrottled.Withf("the worker has more requests than it can serve")
	ErrStoreQueueFull   = ErrThrottled.Withf("too many requests wait for the store's capacity")
)

// IsRefusal reports whether err is ErrAdmissionRefused or ErrStoreQueueFull, also from another process. Such an error can come
// at once, and can be that of one step of a mutation.
func IsRefusal(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && (*failure == *ErrAdmissionRefused || *failure == *ErrStoreQueueFull)
}
