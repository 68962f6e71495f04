package config

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
)

// keysCheckInterval is how long a keys file must be unchanged before it applies. A change takes at most twice as long.
const keysCheckInterval = 500 * time.Millisecond

// KeysFile has the access keys of the last valid content of a file.
type KeysFile struct {
	*auth.KeySet
	path     string
	issuers  issuerCache
	isBroken atomic.Bool
	// seen is the result of the previous check, and applied that of the last one that was parsed.
	seen, applied fileState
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
func OpenKeysFile(ctx context.Context, path string) (*KeysFile, error) {
	issuers := issuerCache{}
	keys, err := loadKeyring(ctx, path, issuers)
	if err != nil {
		return nil, err
	}
	return &KeysFile{KeySet: auth.NewKeySet(keys), path: path, issuers: issuers, applied: fileState{failure: "not checked"}}, nil
}

// IsBroken reports whether the file's content is not in use, because it is invalid or unreadable.
func (f *KeysFile) IsBroken() bool { return f.isBroken.Load() }

// Watch applies the changes of the file until ctx ends. It returns at once for a pipe, which can be read only once.
func (f *KeysFile) Watch(ctx context.Context, logger *slog.Logger) {
	if info, err := os.Stat(f.path); err == nil && !info.Mode().IsRegular() {
		return
	}
	for clock.Sleep(ctx, keysCheckInterval) == nil {
		f.reloadIfChanged(ctx, logger)
	}
}

// reloadIfChanged applies only content that two checks have seen. The start of a file that is being written can be valid.
func (f *KeysFile) reloadIfChanged(ctx context.Context, logger *slog.Logger) {
	previous := f.seen
	if f.seen = readFileState(f.path); f.seen != previous || f.seen == f.applied {
		return
	}
	keys, err := loadKeyring(ctx, f.path, f.issuers)
	if readFileState(f.path) != f.seen {
		return
	}
	f.applied = f.seen
	wasBroken := f.isBroken.Swap(err != nil)
	if err != nil {
		logger.Error("--keys-file is not valid, so the previous keys stay in use", "error", err)
	} else if f.Replace(keys) || wasBroken {
		logger.Info("reloaded --keys-file", "path", f.path, "key_count", len(keys))
	}
}
