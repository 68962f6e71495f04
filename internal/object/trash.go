package object

// ErrTrashCopyPending means that a mutation was not applied, because the version that it destroys is still being copied
// to the trash. The copy continues, and a repeated request waits for it again. Only a router receives it.
var ErrTrashCopyPending = &Error{"TrashCopyPending", 503, "the current version is being copied to the trash"}

// ErrTrashCopyFailed means that the store has refused a copy to the trash, and would refuse it again. The mutation was not sent.
var ErrTrashCopyFailed = &Error{"TrashCopyFailed", 403, "the version cannot be copied to the trash"}

// TimeoutReporter is a Confirmer whose client can time out while it waits for a response.
type TimeoutReporter interface {
	// HasKeepAlive reports whether the client receives bytes while the mutation runs.
	HasKeepAlive() bool
}

// CanWaitWithoutLimit reports whether the client of confirmer waits for a mutation however long that takes.
func CanWaitWithoutLimit(confirmer Confirmer) bool {
	reporter, canTimeOut := confirmer.(TimeoutReporter)
	return !canTimeOut || reporter.HasKeepAlive()
}
