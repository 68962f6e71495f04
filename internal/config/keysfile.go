package config

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
)

const (
	// keysCheckInterval is how long a keys file must be unchanged before it applies. A change takes at most twice as long.
	keysCheckInterval = 500 * time.Millisecond
	// omissionCheckCount is the number of intervals, 10 s, for content with a new omission. `COMMAND > FILE` leaves the file empty
	// until the command prints.
	omissionCheckCount = 20
)

// KeysFile has the access keys of the last valid content of a file.
type KeysFile struct {
	*auth.KeySet
	path     string
	logger   *slog.Logger
	issuers  issuerCache
	isBroken atomic.Bool
	// seen is the result of the previous check, and applied that of the last one that was parsed.
	seen, applied fileState
	// unchangedCount is the number of consecutive checks that have found seen again.
	unchangedCount int
	// omissions are those of the keys in use.
	omissions []string
}

// fileState has the content of a file, or the error of reading it. Times would miss a rewrite within their resolution.
type fileState struct{ content, failure string }

func readFileState(path string) fileState {
	content, err := os.ReadFile(path)
	if err != nil {
		return fileState{failure: err.Error()}
	}
	return fileState{content: string(content)}
}

// OpenKeysFile reads the keys at path, which is not empty.
func OpenKeysFile(path string, logger *slog.Logger) (*KeysFile, error) {
	unchecked := fileState{failure: "not checked"}
	f := &KeysFile{path: path, logger: logger, issuers: issuerCache{}, seen: unchecked, applied: unchecked}
	content, err := readInitialKeys(path, f.issuers)
	if err != nil {
		return nil, err
	}
	f.KeySet = auth.NewKeySet(content.keys)
	f.setOmissions(content.omissions)
	return f, nil
}

func (f *KeysFile) setOmissions(omissions []string) {
	if len(omissions) > 0 && !slices.Equal(omissions, f.omissions) {
		f.logger.Warn("--keys-file has omissions, which give no access", "path", f.path, "omissions", omissions)
	}
	f.omissions = omissions
}

// IsBroken reports whether the file's content is not in use, because it is invalid or unreadable.
func (f *KeysFile) IsBroken() bool { return f.isBroken.Load() }

// Watch applies the changes of the file until ctx ends. It returns at once for a pipe, which can be read only once.
func (f *KeysFile) Watch(ctx context.Context) {
	if info, err := os.Stat(f.path); err == nil && !info.Mode().IsRegular() {
		return
	}
	for clock.Sleep(ctx, keysCheckInterval) == nil {
		f.reloadIfChanged()
	}
}

// reloadIfChanged applies only content that two checks have seen. The start of a file that is being written can be valid.
func (f *KeysFile) reloadIfChanged() {
	if current := readFileState(f.path); current != f.seen {
		f.seen, f.unchangedCount = current, 0
		return
	}
	if f.unchangedCount++; f.seen == f.applied {
		return
	}
	content, err := readKeys(f.path, f.issuers)
	hasNewOmission := slices.ContainsFunc(content.omissions, func(omission string) bool { return !slices.Contains(f.omissions, omission) })
	if readFileState(f.path) != f.seen || (hasNewOmission && f.unchangedCount < omissionCheckCount) {
		return
	}
	f.applied = f.seen
	wasBroken := f.isBroken.Swap(err != nil)
	if err != nil {
		f.logger.Error("--keys-file is not valid, so the previous keys stay in use", "error", err)
		return
	}
	if f.Replace(content.keys) || wasBroken {
		f.logger.Info("reloaded --keys-file", "path", f.path, "key_count", len(content.keys))
	}
	f.setOmissions(content.omissions)
}
