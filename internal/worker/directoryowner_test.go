package worker

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestDirectoryKeepsItsIDOnlyWithinOneCluster(t *testing.T) {
	original, logger := directoryOwner{Identity: "secret", Location: "store"}, slog.New(slog.DiscardHandler)
	for _, test := range []struct {
		name, identity, location, storedClusterID string
		isKept                                    bool
	}{
		{"restart", "secret", "store", "ring", true},
		{"deleted ring document", "secret", "store", "", true},
		{"new peer secret", "other", "store", "ring", true},
		{"emptied control prefix", "other", "store", "", false},
		{"another cluster at this location", "other", "store", "other", false},
		{"copy of the store", "secret", "copy", "ring", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			path, readClusterID := t.TempDir(), func() string { return test.storedClusterID }
			first := claimDirectory(path, original, readClusterID, logger)
			first.saveClusterID("ring")
			first.writes.Wait()
			current := directoryOwner{Identity: test.identity, Location: test.location}
			second := claimDirectory(path, current, readClusterID, logger).owner.DirectoryID
			if isKept := second == first.owner.DirectoryID; isKept != test.isKept {
				t.Errorf("the ID was kept: %t, expected %t", isKept, test.isKept)
			}
			if third := claimDirectory(path, current, readClusterID, logger).owner.DirectoryID; third != second {
				t.Errorf("the ID is %d after a restart, expected %d", third, second)
			}
		})
	}
}

func TestDirectoryOfPreviousReleaseGetsAnIDAndKeepsOnlyItsOwnPins(t *testing.T) {
	for identity, isOwnCluster := range map[string]bool{"secret": true, "other": false} {
		path := t.TempDir()
		for name, content := range map[string]string{"owner.json": `{"identity":"secret","location":"store"}`, "pins.json": "[]"} {
			if err := os.WriteFile(filepath.Join(path, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		directory := claimDirectory(path, directoryOwner{Identity: identity, Location: "renamed"}, nil, slog.New(slog.DiscardHandler))
		if _, err := os.Stat(directory.pinsPath); (err == nil) != isOwnCluster || directory.owner.DirectoryID == 0 {
			t.Errorf("with identity %q, the owner is %+v and the pins file gives %v", identity, directory.owner, err)
		}
	}
}
