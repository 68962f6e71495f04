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
		{"a syntax error", first + "[[", 2, true, true},
		{"a truncation", "", omissionCheckCount, true, true},
		{"a removed key", first, 2, false, false},
		{"a missing file", "absent", 2, false, true},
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
		if isAllowed := held.Allows(auth.Read, "b/k"); isAllowed != step.isAllowed || file.IsBroken() != step.isBroken {
			t.Errorf("after %s: Allows is %t and IsBroken %t, expected %+v", step.name, isAllowed, file.IsBroken(), step)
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
			if checkCount != expectedCount || file.IsBroken() || strings.Contains(log.String(), "WARN") != test.isOmission {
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
