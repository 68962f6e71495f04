package config

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
)

const (
	// keysCheckInterval is how long a keys file must be unchanged before it applies. A change takes at most twice as long.
	keysCheckInterval = 500 * time.Millisecond
	// omissionCheckCount is the number of intervals, 10 s, for a new last table with an omission or an error. `COMMAND > FILE` leaves the file empty
	// until the command prints.
	omissionCheckCount = 20
)

// KeysFile has the access keys that a file states validly.
type KeysFile struct {
	*auth.KeySet
	path    string
	logger  *slog.Logger
	issuers issuerCache
	// failures are those of the content in use.
	failures atomic.Pointer[[]string]
	// seen is the result of the previous check, and applied that of the last one that was parsed.
	seen, applied fileState
	// seenLastTable is that of seen, and unchangedCount the number of consecutive checks that have found it again.
	seenLastTable, appliedLastTable string
	unchangedCount                  int
	// omissions are those of the keys in use.
	omissions []string
}

// fileState has the content of a file, or the error of reading it. Times would miss a rewrite within their resolution.
type fileState struct{ content, failure string }

// readFileState is not known while this process lacks the resources to read a file, which says nothing about the file.
func readFileState(path string) (state fileState, isKnown bool) {
	content, err := ReadTextFile(path)
	if err != nil {
		return fileState{failure: err.Error()}, !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) && !errors.Is(err, syscall.ENOMEM)
	}
	return fileState{content: string(content)}, true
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
	f.seenLastTable, f.appliedLastTable = content.lastTable, content.lastTable
	f.failures.Store(&content.failures)
	f.setOmissions(content.omissions)
	return f, nil
}

func (f *KeysFile) setOmissions(omissions []string) {
	if len(omissions) > 0 && !slices.Equal(omissions, f.omissions) {
		f.logger.Warn("--keys-file has omissions, which give no access", "path", f.path, "omissions", omissions)
	}
	f.omissions = omissions
}

// GetFailures returns the message of each error in the file, or that of reading it.
func (f *KeysFile) GetFailures() []string { return *f.failures.Load() }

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
	current, isKnown := readFileState(f.path)
	if !isKnown {
		return
	}
	if f.unchangedCount++; current != f.seen {
		if lastTable := findLastTable([]byte(current.content)); lastTable != f.seenLastTable {
			f.seenLastTable, f.unchangedCount = lastTable, 0
		}
		f.seen = current
		return
	}
	if f.seen == f.applied {
		return
	}
	if f.seenLastTable != f.appliedLastTable && f.unchangedCount < omissionCheckCount {
		if last := parseKeys(f.path, []byte(f.seenLastTable), f.issuers); len(last.omissions)+len(last.failures) > 0 {
			return
		}
	}
	content, previousFailures := parseKeys(f.path, []byte(current.content), f.issuers), f.GetFailures()
	if current.failure != "" {
		content.failures = []string{current.failure}
	}
	f.applied, f.appliedLastTable = f.seen, content.lastTable
	hasChanged := f.Replace(content.keys)
	f.failures.Store(&content.failures)
	for _, failure := range content.failures {
		f.logger.Error("--keys-file has an error, so the keys that it affects have no access", "error", failure)
	}
	if hasChanged || len(previousFailures) > 0 {
		f.logger.Info("reloaded --keys-file", "path", f.path, "key_count", len(content.keys))
	}
	f.setOmissions(content.omissions)
}
