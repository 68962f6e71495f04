package readguard

import "testing"

// Connection 1 belongs to a process that still has the previous version's footer, and connection 2 to another process.
func TestKnownIssueSecondProcessEndsTheCheckOfAnOpenRead(t *testing.T) {
	const reopened = "head, range 9 1, range 2 1, through 10, connection 2, head, range 9 1, connection 1, "
	runScripts(t, false, map[string]string{
		"a longer range at the last offset":  reopened + "range 2 3?",
		"a repetition of the last range":     reopened + "range 2 1?",
		"a range after the footer of a pool": "head, range 9 1, through 10, connection 2, head, connection 1, range 9 1, range 2 1?",
	})
}
