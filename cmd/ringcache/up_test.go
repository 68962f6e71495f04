package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUpDefaultsYieldToTablesOfItsProcesses(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "ringcache.toml")
	requireNoError(t, os.WriteFile(path, []byte("[worker]\nstaleness-bound = '1s'\nmemory-limit = '1GiB'\n[emulator]\nstore-latency = '1ms'\n"), 0o600))
	up, _, err := newRootCommand().Find([]string{"up"})
	requireNoError(t, err)
	requireNoError(t, up.ParseFlags([]string{"--config", path, "--memory-limit=256MiB", "--data-dir", t.TempDir()}))
	flags := &upFlags{}
	flags.options.DataDirectory = t.TempDir()
	requireNoError(t, flags.completeOptions(up))
	arguments := strings.Join(append(flags.options.WorkerArguments, flags.options.EmulatorArguments...), " ")
	requireContains(t, arguments, "--memory-limit=", "--disk-limit=", "--store-list-latency=")
	if strings.Contains(arguments, "--staleness-bound=") || strings.Contains(arguments, "--store-latency=") {
		t.Errorf("the arguments %s override the file, expected no --staleness-bound and no --store-latency", arguments)
	}
}
