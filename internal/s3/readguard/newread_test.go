package readguard

import "testing"

// No read overlaps the write, so S3 serves each read that starts after it.
const overwrittenAfterRead = "head, range 9 1, range 2 1, sleep 5, through 12, sleep 5, "

func TestNewReadAfterAnOverwriteIsAdmitted(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a range after a listing at another endpoint": overwrittenAfterRead + "endpoint 2, list, range 11 1, range 2 1, through 12, range 3 1!",
	})
}

func TestUnfinishedReadIsNotTakenForANewOne(t *testing.T) {
	const otherProcess = "through 10, connection 2, head, connection 1, "
	runScripts(t, false, map[string]string{
		"a late first part after a HEAD":     "head, range 0 1, head, range 1 1, " + otherProcess + "range 0 1!",
		"a late first part after a listing":  "head, range 0 1, list, range 1 1, " + otherProcess + "range 0 1!",
		"the retry of a cut first part":      "head, cut 0 1, range 1 1, " + otherProcess + "range 0 1!",
		"the second of two concurrent reads": "head, head, range 9 1, range 9 1, range 2 1, through 10, connection 2, head, range 9 1, connection 1, range 2 1!",
		"a range that the read lacks":        "head, range 9 1, range 2 1, through 10, connection 2, head, range 9 1, connection 1, range 3 1!",
		"a listing of the read version":      "head, range 9 1, endpoint 2, list, through 10, range 2 1!",
		"a listing before the read":          "endpoint 2, list, direct 10, discover, endpoint 1, head, range 9 1, restore, discover, endpoint 2, range 2 1!",
	})
}

// Connection 1 belongs to a process that still has the previous version's footer, and connection 2 to another process.
func TestSecondProcessKeepsTheCheckOfAnOpenRead(t *testing.T) {
	const reopened = "head, range 9 1, range 2 1, through 10, connection 2, head, range 9 1, connection 1, "
	runScripts(t, false, map[string]string{
		"a longer range at the last offset":  reopened + "range 2 3!",
		"a repetition of the last range":     reopened + "range 2 1!",
		"a range after the footer of a pool": "head, range 9 1, through 10, connection 2, head, connection 1, range 9 1!, range 2 1!",
	})
}

// The requests equal those of two processes, of which the first is in the middle of its read.
func TestKnownIssueNewReadAfterAnOverwriteIsRefused(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a range on an old connection after a HEAD on a new one": overwrittenAfterRead + "connection 2, head, connection 1, range 11 1!?",
		"the last range on an old connection":                    overwrittenAfterRead + "connection 2, head, range 11 1, connection 1, range 2 3!?",
		"a moved footer after a HEAD in the previous read":       "head, range 9 1, head, range 2 1, through 12, connection 2, head, connection 1, range 11 1!?",
		"a middle range on an old connection":                    overwrittenAfterRead + "connection 2, head, range 11 1, connection 1, range 1 1!?",
		"a range after two earlier reads":                        "head, range 9 1, range 2 1, " + overwrittenAfterRead + "connection 2, head, range 11 1, connection 1, range 2 1!?",
	})
}
