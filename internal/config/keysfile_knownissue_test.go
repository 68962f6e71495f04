package config

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestKnownIssueChangingKeysFileDefersRevocation(t *testing.T) {
	const (
		kept       = "[[key]]\nid = 'kept'\nsecret = 's'\nread-only = ['*']\n"
		removed    = "[[key]]\nid = 'removed'\nsecret = 's'\nread-only = ['*']\n"
		misspelled = "[[key]]\nid = 'misspelled'\nsecret = 's'\nreadonly = ['*']\n"
	)
	path := writeFile(t, kept+removed)
	file := must.Get(OpenKeysFile(path, slog.New(slog.DiscardHandler)))
	held := file.FindKey("removed")
	for editIndex := range 12 { // One edit every 5 s, for a minute.
		writeKeysFile(t, path, kept+strings.Repeat("\n", editIndex)+misspelled)
		for range omissionCheckCount / 2 {
			file.reloadIfChanged()
		}
	}
	knownissue.Check(t, held.IsRevoked(), "a removed key is revoked while a keys file with an error keeps changing")
}
