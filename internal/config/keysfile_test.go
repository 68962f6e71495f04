package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestKeysFileAppliesOnlyStableValidContent(t *testing.T) {
	const first = "[[key]]\nid = 'a'\nsecret = 's'\nread-only = ['*']\n"
	const second = "[[key]]\nid = 'b'\nsecret = 's'\nread-only = ['*']\n"
	path := filepath.Join(t.TempDir(), "keys.toml")
	if err := os.WriteFile(path, []byte(first+second), 0o600); err != nil {
		t.Fatal(err)
	}
	file := must.Get(OpenKeysFile(t.Context(), path))
	held := file.FindKey("b")
	for _, step := range []struct {
		name, content       string
		checkCount          int
		isAllowed, isBroken bool
	}{
		{"a partial write", first, 1, true, false},
		{"its end", first + second, 2, true, false},
		{"a syntax error", first + "[[", 2, true, true},
		{"an empty file", "", 2, true, true},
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
			file.reloadIfChanged(t.Context(), slog.New(slog.DiscardHandler))
		}
		if isAllowed := held.Allows(auth.Read, "b/k"); isAllowed != step.isAllowed || file.IsBroken() != step.isBroken {
			t.Errorf("after %s: Allows is %t and IsBroken %t, expected %+v", step.name, isAllowed, file.IsBroken(), step)
		}
	}
}
