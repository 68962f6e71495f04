package object

// Caller is the client on whose behalf the cache serves a request. It grants nothing: each interface authorizes a request
// before it serves it. The zero value is the worker's own work.
type Caller struct {
	// KeyID is the access key that the request is charged to, in admission and in the store's scheduler.
	KeyID string
	// IsStrict means that only a store request which starts after a lookup or a listing has arrived may answer it.
	IsStrict bool
}
