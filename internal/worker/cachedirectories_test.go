package worker

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestCacheDirectoryHasOneUser(t *testing.T) {
	lock := func(dataDirectory string, cacheDirectories ...string) ([]string, error) {
		w := &worker{config: Config{
			DataDirectory: dataDirectory, CacheDirectories: cacheDirectories, DiskLimit: 1, Logger: slog.New(slog.DiscardHandler),
		}}
		t.Cleanup(w.close)
		return w.lockCacheDirectories(t.Context())
	}
	data, first, second, failed := t.TempDir(), t.TempDir(), t.TempDir(), os.DevNull
	if actual, err := lock(data); err != nil || !slices.Equal(actual, []string{filepath.Join(data, "blocks")}) {
		t.Errorf("the default directories are %q (%v), expected that in the data directory", actual, err)
	}
	if actual, err := lock(data, first, failed); err != nil || !slices.Equal(actual, []string{first + "/blocks", failed + "/blocks"}) {
		t.Errorf("the directories are %q (%v), expected both cache directories", actual, err)
	}
	for _, directories := range [][]string{{first}, {data}, {second, second + "/."}} {
		if _, err := lock(t.TempDir(), directories...); !errors.Is(err, errDirectoryInUse) {
			t.Errorf("locking %q returned %v, expected %v", directories, err, errDirectoryInUse)
		}
	}
}

func TestDataDirectoryIsUnusedUnlessItIsACacheDirectory(t *testing.T) {
	data, alias, other := t.TempDir(), filepath.Join(t.TempDir(), "alias"), t.TempDir()
	if err := errors.Join(os.MkdirAll(data+"/blocks/segment", 0o700), os.Symlink(data, alias)); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		diskLimit                  int64
		cacheDirectories, expected []string
	}{
		{1, nil, nil},
		{1, []string{alias}, nil},
		{1, []string{other}, []string{data + "/blocks"}},
		{0, []string{other}, []string{other + "/blocks", data + "/blocks"}},
	} {
		w := &worker{config: Config{
			DataDirectory: data, CacheDirectories: test.cacheDirectories, DiskLimit: test.diskLimit, Logger: slog.New(slog.DiscardHandler),
		}}
		used, err := w.lockCacheDirectories(t.Context())
		if actual := w.listUnusedDirectories(t.Context(), used); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: the unused directories are %q (%v)", test, actual, err)
		}
		w.close()
	}
}
