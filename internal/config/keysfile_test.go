package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
)

func TestKeysFileAppliesOnlyStableValidContent(t *testing.T) {
	const first = "[[key]]\nid = 'a'\nsecret = 's'\nread-only = ['*']\n"
	const second = "[[key]]\nid = 'b'\nsecret = 's'\nread-only = ['*']\n"
	path := filepath.Join(t.TempDir(), "keys.toml")
	if err := os.WriteFile(path, []byte(first+second), 0o600); err != nil {
		t.Fatal(err)
	}
	file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
	held := file.FindKey("b")
	for _, step := range []struct {
		name, content       string
		checkCount          int
		isAllowed, isBroken bool
	}{
		{"a partial write", first, 1, true, false},
		{"its end", first + second, 2, true, false},
		{"a syntax error for under 10 s", first + "[[", omissionCheckCount, true, false},
		{"a truncation", "", omissionCheckCount, true, false},
		{"a removed key", first, 2, false, false},
		{"a missing file", "absent", 1 + omissionCheckCount, false, true},
		{"a restored key", second, 2, true, false},
	} {
		err := os.WriteFile(path, []byte(step.content), 0o600)
		if step.content == "absent" {
			err = os.Remove(path)
		}
		if err != nil {
			t.Fatal(err)
		}
		for range step.checkCount {
			file.reloadIfChanged()
		}
		if isAllowed := held.Allows(auth.Read, "b/k"); isAllowed != step.isAllowed || (file.GetFailures() != nil) != step.isBroken {
			t.Errorf("after %s: Allows is %t and the failures are %q, expected %+v", step.name, isAllowed, file.GetFailures(), step)
		}
	}
}

func TestEveryRemovalRevokes(t *testing.T) {
	const other, key = "[[key]]\nid = 'other'\nsecret = 's'\nread-only = ['*']\n", "[[key]]\nid = 'a'\nsecret = 'x'\nread-write = ['s3://b']\n"
	issuer := oidctest.Start(t)
	role := issuer.FormatRole("a") + "read-write = ['s3://b']\n"
	for name, test := range map[string]struct {
		table, removed, replacement string
		// isOmission means that the result can be the start of a file that is being written.
		isOmission bool
	}{
		"the last grant":            {key, "'s3://b'", "", false},
		"the grants' field":         {key, "read-write", "# read-write", true},
		"the secret's value":        {key, "'x'", "''", true},
		"the secret's field":        {key, "secret = 'x'", "", true},
		"all content":               {key, other + key, "", true},
		"all but a comment":         {key, other + key, "# no keys\n", true},
		"all elements of the array": {key, other + key, "key = []\n", true},
		"a role's last grant":       {role, "'s3://b'", "", false},
		"a role's subjects field":   {role, "subjects", "# subjects", true},
		"a role's secret field":     {role, "secret = '0", "# '0", true},
	} {
		t.Run(name, func(t *testing.T) {
			var log strings.Builder
			path := writeFile(t, other+test.table)
			file := must.Get(OpenKeysFile(path, slog.New(slog.NewTextHandler(&log, nil))))
			held, heldOther := file.FindKey("a"), file.FindKey("other")
			if held.Role != nil {
				held = file.FindKey(must.Get(held.AssumeRole(t.Context(), issuer.SignToken(), 0)).ID)
			}
			edited := strings.Replace(other+test.table, test.removed, test.replacement, 1)
			writeKeysFile(t, path, edited)
			checkCount, expectedCount := 0, 2
			if test.isOmission {
				expectedCount = 1 + omissionCheckCount
			}
			for ; !held.IsRevoked() && checkCount <= expectedCount; checkCount++ {
				file.reloadIfChanged()
			}
			if checkCount != expectedCount || file.GetFailures() != nil || strings.Contains(log.String(), "WARN") != test.isOmission {
				t.Fatalf("IsRevoked is %t after %d checks, expected true after %d; the log:\n%s", held.IsRevoked(), checkCount, expectedCount, &log)
			}
			if !strings.Contains(edited, other) {
				return
			}
			if restarted, err := LoadKeyring(t.Context(), path); heldOther.IsRevoked() || restarted["other"] == nil {
				t.Fatalf("the other key is revoked, or a restart gets %v", err)
			}
			// An omission that is in use delays no later change.
			writeKeysFile(t, path, strings.Replace(edited, other, "", 1))
			file.reloadIfChanged()
			if file.reloadIfChanged(); !heldOther.IsRevoked() {
				t.Error("the next removal does not apply at the second check")
			}
		})
	}
}

// The writer pauses for just under 10 s at each byte before the grant, which completes the table.
func TestUnfinishedTableRevokesNothing(t *testing.T) {
	const content = "# keys\n[[key]]\nid = 'a'\nsecret = 's'\nread-only = ['*']"
	path := writeFile(t, content)
	file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
	held := file.FindKey("a")
	for length := range len(content) + 1 {
		writeKeysFile(t, path, content[:length])
		for range omissionCheckCount {
			if file.reloadIfChanged(); held.IsRevoked() {
				t.Fatalf("%q has revoked the key", content[:length])
			}
		}
	}
}

func TestErrorRevokesOnlyItsOwnTable(t *testing.T) {
	formatKey := func(id string) string {
		return "[[key]]\nid = '" + id + "'\nsecret = 'hunter2'\nread-write = [\n  's3://b/',\n]\n"
	}
	before, table, after := formatKey("before"), formatKey("leaver"), formatKey("after")
	for name, test := range map[string]struct{ edited, expectedFailure string }{
		"an empty grant":                       {strings.Replace(table, "s3://b/", "", 1), `id "leaver"`},
		"a commented header":                   {"# " + table, `line 8: unknown key "id"`},
		"a misspelled header":                  {strings.Replace(table, "[[key]]", "[[kye]", 1), "line 7"},
		"a misspelled field":                   {table + "stritc = true\n", `line 13: unknown key "key.stritc"`},
		"a field in a nested table":            {table + "[key.options]\nstrict = true\n", "line 13"},
		"an unfinished array":                  {strings.TrimSuffix(table, "]\n"), "line 1"},
		"an unquoted secret":                   {strings.Replace(table, "'hunter2'", "hunter2", 1), "line 9"},
		"two tables with its id":               {table + table, "same id"},
		"a removal beside another key's error": {formatKey("other") + "readonly = []\n", "key.readonly"},
	} {
		for _, lineEnding := range []string{"\n", "\r\n"} {
			path := writeFile(t, before+table+after)
			file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
			held := []*auth.Key{file.FindKey("before"), file.FindKey("leaver"), file.FindKey("after")}
			writeKeysFile(t, path, "\ufeff"+strings.ReplaceAll(before+test.edited+after, "\n", lineEnding))
			for range 1 + omissionCheckCount {
				file.reloadIfChanged()
			}
			for _, key := range held {
				if key.IsRevoked() != (key.ID == "leaver") {
					t.Errorf("%s: IsRevoked of %s is %t, expected only the edited table to be revoked", name, key.ID, key.IsRevoked())
				}
			}
			if failures := file.GetFailures(); len(failures) != 1 || !strings.Contains(failures[0], test.expectedFailure) || strings.Contains(failures[0], "hunter2") {
				t.Errorf("%s: the failures are %q, expected one with %q and without the secret", name, failures, test.expectedFailure)
			}
		}
	}
}

func TestMissingKeysFileRevokesEveryKey(t *testing.T) {
	path := writeFile(t, "[[key]]\nid = 'a'\nsecret = 's'\nread-only = ['*']\n")
	file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
	held := file.FindKey("a")
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	for checkCount := 1; checkCount <= 1+omissionCheckCount; checkCount++ {
		if file.reloadIfChanged(); held.IsRevoked() != (checkCount > omissionCheckCount) {
			t.Fatalf("IsRevoked is %t after %d checks, expected true after %d", held.IsRevoked(), checkCount, 1+omissionCheckCount)
		}
	}
}

// A file under %d, the directory of credentials, is a copy that changes only at a restart.
func TestSystemdUnitReadsTheOriginalKeysFile(t *testing.T) {
	if unit := must.Get(os.ReadFile("../../deploy/systemd/ringcache.service")); !strings.Contains(string(unit), " --keys-file /etc/ringcache/keys.toml ") {
		t.Errorf("the unit does not pass /etc/ringcache/keys.toml as --keys-file:\n%s", unit)
	}
}

func TestChangingKeysFileDefersNoRevocation(t *testing.T) {
	const (
		kept       = "[[key]]\nid = 'kept'\nsecret = 's'\nread-only = ['*']\n"
		removed    = "[[key]]\nid = 'removed'\nsecret = 's'\nread-only = ['*']\n"
		misspelled = "[[key]]\nid = 'misspelled'\nsecret = 's'\nreadonly = ['*']\n"
	)
	for _, formatEdit := range []func(addition string) string{
		func(addition string) string { return kept + addition + misspelled }, func(addition string) string { return misspelled + kept + addition },
	} {
		path := writeFile(t, kept+removed)
		file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
		held := file.FindKey("removed")
		for editIndex := range 3 { // One edit every 5 s.
			writeKeysFile(t, path, formatEdit(strings.Repeat("\n", editIndex)))
			for range omissionCheckCount / 2 {
				file.reloadIfChanged()
			}
		}
		if !held.IsRevoked() {
			t.Errorf("the removed key has access after 15 s of edits such as %q", formatEdit("\n"))
		}
	}
}
