package config

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
)

func writeKeysFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestInvalidRolesAreNamed(t *testing.T) {
	valid := (&oidctest.Issuer{URL: "https://issuer.invalid"}).FormatRole("team") + "read-only = ['*']\n"
	for expected, content := range map[string]string{
		"id must have":         strings.Replace(valid, `"team"`, `"a/b"`, 1),
		"expected at least 32": strings.Replace(valid, "0123456789abcdef", "", 1),
		"expected https":       strings.Replace(valid, "https:", "http:", 1),
		"audience is empty":    strings.Replace(valid, oidctest.Audience, "", 1),
		"before its end":       strings.Replace(valid, "team:*", "*:job", 1),
		"duration is":          valid + "duration = '13h'\n",
		"has the same id":      valid + "[[key]]\nid = 'team'\nsecret = 's'\nread-only = ['*']\n",
	} {
		_, err := LoadKeyring(t.Context(), writeKeysFile(t, filepath.Join(t.TempDir(), "keys.toml"), content))
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "role 1") {
			t.Errorf("got %v, expected an error about role 1 with %q", err, expected)
		}
	}
}

func TestReloadKeepsTheKeysOfAFailingIssuer(t *testing.T) {
	issuer := oidctest.Start(t)
	content := issuer.FormatRole("first") + "read-only = ['*']\n"
	path := writeKeysFile(t, filepath.Join(t.TempDir(), "keys.toml"), content)
	file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
	must.Get(file.FindKey("first").AssumeRole(t.Context(), issuer.SignToken(), 0))
	issuer.IsFailing.Store(true)
	writeKeysFile(t, path, strings.Replace(content, "first", "second", 1))
	for range 2 {
		file.reloadIfChanged()
	}
	if _, err := file.FindKey("second").AssumeRole(t.Context(), issuer.SignToken(), 0); err != nil {
		t.Error(err)
	}
}

func TestRemovingTheLastSubjectRevokesItsKeys(t *testing.T) {
	issuer := oidctest.Start(t)
	content := issuer.FormatRole("team") + "read-only = ['*']\n"
	path := writeKeysFile(t, filepath.Join(t.TempDir(), "keys.toml"), content)
	file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
	credentials := must.Get(file.FindKey("team").AssumeRole(t.Context(), issuer.SignToken(), 0))
	writeKeysFile(t, path, strings.Replace(content, "'system:serviceaccount:team:*'", "", 1))
	for range 2 {
		file.reloadIfChanged()
	}
	if file.FindKey(credentials.ID) != nil {
		t.Error("the subject's key is still valid")
	}
	if _, err := file.FindKey("team").AssumeRole(t.Context(), issuer.SignToken(), 0); !errors.Is(err, object.ErrAccessDenied) {
		t.Errorf("the subject's token got %v, expected AccessDenied", err)
	}
}
