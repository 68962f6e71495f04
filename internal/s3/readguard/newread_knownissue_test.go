package readguard

import "testing"

// No read overlaps the write, so S3 serves each of them.
func TestKnownIssueNewReadAfterAnOverwriteIsRefused(t *testing.T) {
	const overwritten = "head, range 9 1, range 2 1, sleep 5, through 12, sleep 5, "
	runScripts(t, false, map[string]string{
		"a range on an old connection after a HEAD on a new one": overwritten + "connection 2, head, connection 1, range 11 1!?",
		"a range after a listing at another endpoint":            overwritten + "endpoint 2, list, range 11 1!?",
	})
}
