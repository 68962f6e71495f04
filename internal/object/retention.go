package object

// Retention is what a mutation asks the cache to do with the version that it replaces or deletes. A store ignores it.
type Retention uint8

// The values from RetainMissed to RetainReplaced request a copy in the trash, and give the reason.
const (
	// RetainDefault leaves the decision to the worker.
	RetainDefault Retention = iota
	// RetainMissed is for a delete by a client that was served another version than the one that it deletes.
	RetainMissed
	// RetainClose is for a file that a close stores, without proof that its writer has finished.
	RetainClose
	// RetainTruncation is for a file that a mount stores after a truncation.
	RetainTruncation
	// RetainMisordered is for a delete on a mount that can follow from a wrong order of directory times.
	RetainMisordered
	// RetainReplaced is for a version that a restore from the trash replaces.
	RetainReplaced
	// RetainNothing makes the mutation permanent.
	RetainNothing
)

// retentionNames are part of the stored names of the copies in the trash, so they must not change.
var retentionNames = [...]string{"default", "missed", "close", "truncation", "misordered", "replaced", "permanent"}

// IsValid reports whether r is one of the constants.
func (r Retention) IsValid() bool { return int(r) < len(retentionNames) }

// IsRequested reports whether r asks for a copy even of a version that the worker would exempt.
func (r Retention) IsRequested() bool { return r != RetainDefault && r != RetainNothing }

// String returns a lowercase word, which for a requested copy is its reason.
func (r Retention) String() string {
	if !r.IsValid() {
		return "invalid"
	}
	return retentionNames[r]
}
