package native

import "github.com/loxbridge/ringcache/internal/object"

// RecordAbandonedRequestCall takes an AbandonedRequest. After it, the path's owner acknowledges no write that it can destroy.
// It returns whether the owner has seen the store apply another request with that condition since an equal one was sent.
const RecordAbandonedRequestCall = "record-abandoned-request"

// FindAbandonedRequestCall takes an AbandonedRequest, and returns whether the path's owner knows of a request like it.
const FindAbandonedRequestCall = "find-abandoned-request"

// WaitForWritesCall takes a prefix that has become immutable. It returns once the worker's earlier writes there have ended.
const WaitForWritesCall = "wait-for-writes"

// AbandonedRequest is a delete or an overwrite of the version ETag that the store can still apply.
type AbandonedRequest struct {
	Path object.Path
	ETag object.ETag
	// IsDelete is set by a client, which cannot tell whether the DELETE was sent with its condition.
	IsDelete bool
}
