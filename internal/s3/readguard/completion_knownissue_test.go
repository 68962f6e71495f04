package readguard

import "testing"

func TestKnownIssueMixedCopyOfDeletedSource(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a copy of two versions of a deleted source": "part 0 5, through 10, part 5 5, remove, complete?",
	})
}
