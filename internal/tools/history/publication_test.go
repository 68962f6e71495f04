package history

import "testing"

func TestPublicationOrder(t *testing.T) {
	const changed = "put d/a 1; direct d/a 2; "
	for _, test := range []struct {
		name     string
		expected Promise
		script   string
	}{
		{"first lookup misses a new file", P6, "direct d/a 1; firstread d/a 0"},
		{"first lookup of a deleted file", "", "direct d/a 1; direct d/a 0; firstread d/a 0"},
		{"first lookup during the write", "", "beginput d/a 1; firstread d/a 0"},
		{"first lookup serves an old version", "", changed + "firstread d/a 1"},
		{"first listing omits a file", P6, "direct d/a 1; direct d/b 2; firstlist d/ / -; last d/a=1"},
		{"first listing omits a directory", P6, "direct d/e/a 1; firstlist d/ / -; last"},
		{"later listing omits a file", "", "direct d/a 1; list d/ / -; last"},

		{"stale after a marker was read", P6, changed + "direct d/_SUCCESS 3; read d/_SUCCESS 3; read d/a 1"},
		{"stale after a marker was acknowledged", P6, changed + "put d/_SUCCESS 3; read d/a 1"},
		{"stale after a marker was listed", P6, changed + "direct d/x.done 3; list d/x - -; last d/x.done=3; read d/a 1"},
		{"stale after a marker's name", P6, changed + "direct d/x.done 3; list d/x - -; last d/x.done=*; read d/a 1"},
		{"stale after a second version", P6, "put d/_SUCCESS 3; " + changed + "put d/_SUCCESS 4; read d/a 1"},
		{"deleted file after a marker", P6, "put d/e/a 1; direct d/e/a 0; put d/_SUCCESS 3; read d/e/a 1"},
		{"deleted directory after a marker", P6, "put d/e/a 1; direct d/e/a 0; put d/_SUCCESS 3; list d/e / -; last d/e/"},
		{"stale beside the marker", P6, changed + "direct d/_SUCCESS 3; list d/ / -; last d/_SUCCESS=3 d/a=1"},
		{"omitted beside the marker", P6, "direct d/a 1; direct d/x.done 3; list d/ / -; last d/x.done=3"},
		{"stale in an earlier page", "", changed + "direct d/x.done 3; list d/ / -; page d/a=1; next; last d/x.done=3"},
		{"stale while the marker is hidden", "", changed + "direct d/_SUCCESS 3; read d/_SUCCESS 0; read d/a 1"},
		{"stale after the store served the marker", "", changed + "direct d/_SUCCESS 3; store d/_SUCCESS 3; read d/a 1"},
		{"write after the marker", "", "put d/_SUCCESS 3; " + changed + "read d/_SUCCESS 3; read d/a 1"},
		{"read that overlaps the marker", "", changed + "begin; put d/_SUCCESS 3; end d/a 1"},
		{"marker of another directory", "", changed + "put d/e/_SUCCESS 3; put _SUCCESS 4; read d/a 1"},
	} {
		t.Run(test.name, func(t *testing.T) { checkScript(t, test.script, test.expected) })
	}
}
