package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// runWorker runs a two-command program with the configuration text, and returns the worker's flag values.
func runWorker(t *testing.T, text string, arguments ...string) (result string, err error) {
	var size ByteSize
	worker, other := &cobra.Command{Use: "worker"}, &cobra.Command{Use: "other"}
	worker.Flags().Var(&size, "memory-limit", "")
	weight := worker.Flags().Int("weight", 1, "")
	domains := worker.Flags().StringSlice("domain", nil, "")
	other.Flags().Int("weight", 1, "")
	other.Flags().Int("parallel", 1, "")
	worker.RunE = func(command *cobra.Command, _ []string) error {
		err := Apply(command)
		result = fmt.Sprint(size, " ", *weight, " ", *domains)
		return err
	}
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().String(FileFlag, "", "")
	root.AddCommand(worker, other)
	root.SetArgs(append([]string{"worker", "--config", writeFile(t, text)}, arguments...))
	err = root.Execute()
	return result, err
}

func TestPrecedence(t *testing.T) {
	check := func(expected, text string, arguments ...string) {
		t.Helper()
		if actual, err := runWorker(t, text, arguments...); err != nil || actual != expected {
			t.Errorf("got %q, %v, expected %q", actual, err, expected)
		}
	}
	check("0 2 []", "weight = 2\nparallel = 9\n[other]\nweight = 7")
	check("0 3 []", "weight = 2\n[worker]\nweight = 3")
	t.Setenv("RINGCACHE_WEIGHT", "4")
	check("0 4 []", "[worker]\nweight = 3")
	check("0 5 [c]", "domain = ['a', 'b']", "--weight=5", "--domain=c")
}

func TestFileVariants(t *testing.T) {
	const clean = "[worker]\nmemory-limit = \"4GiB\"\ndomain = [\"a\", \"b\"]\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, text := range map[string]string{
		"clean": clean, "utf-16": utf16, "bom and crlf": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"letter case": "[Worker]\nMemory_Limit = '4 gib'\nDOMAIN = 'a,b'",
		"two tables":  "[Worker]\nmemory-limit = '4GiB'\n[worker]\ndomain = 'a,b'",
	} {
		if actual, err := runWorker(t, text); err != nil || actual != "4GiB 1 [a b]" {
			t.Errorf("%s: got %q, %v", name, actual, err)
		}
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"wieght = 2":                         `unknown key "wieght"`,
		"[other]\nmemory-limit = 1":          `[other]: unknown key "memory-limit"`,
		"[wroker]\nweight = 1":               "unknown table [wroker]",
		"weight = [1, 2]":                    "expected one value",
		"weight = 'many'":                    `key "weight"`,
		"memory-limit = '1,5GiB'":            `"1,5GiB" is not valid`,
		"memory-limit = -1":                  `"-1" is not valid`,
		"\nmemory-limit = 4GiB":              "line 2",
		"memory-limit = 1\nmemory_limit = 2": "a second time",

		"[worker]\nweight = 1\n[Worker]\nweight = 2": "a second time",
	} {
		if _, err := runWorker(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestKeyringGrants(t *testing.T) {
	keys, err := LoadKeyring(t.Context(), writeFile(t, `
[[key]]
id = "trainer"
secret = "s"
read-only = ["s3://data"]
read-write = ["s3://models/run-1/"]`))
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[object.Path][2]bool{
		"data/a": {true, false}, "data-private/a": {false, false}, "models/run-1/a": {true, true}, "models/run-10/a": {false, false},
	} {
		if actual := [2]bool{keys["trainer"].Allows(auth.Read, path), keys["trainer"].Allows(auth.Write, path)}; actual != expected {
			t.Errorf("%s: read and write access is %v, expected %v", path, actual, expected)
		}
	}
}

func TestKeysFileMayUseAnotherLetterCase(t *testing.T) {
	keys, err := LoadKeyring(t.Context(), writeFile(t, "[[Key]]\nID = 'a'\nSecret = 's'\nRead-Only = ['*']\n[[Key]]\nid = 'b'\nsecret = 's'\nread-only = ['*']"))
	if err != nil || len(keys) != 2 {
		t.Errorf("got %d keys and %v, expected 2", len(keys), err)
	}
}

func TestInvalidKeysFileNamesTheCauseAndNoSecret(t *testing.T) {
	const key = "[[key]]\nid = 'a'\nsecret = 'hunter2'\n"
	for text, expected := range map[string]string{
		"":                              "no [[key]]",
		key + "readonly = ['*']":        `line 4: unknown key "key.readonly"`,
		key + "read-only = ['']":        "expected s3://BUCKET/KEY",
		key + "read-only = ['s3://']":   "bucket name",
		key + "read-only = ['s3://b*']": "wildcard",
		strings.Repeat(key+"read-only=['*']\n", 2): "same id",
		"[[key]]\nsecret = hunter2":                "line 2",
		"[[key]]\nsecret = 1hunter2":               "line 2",

		key + "read-only = ['*']\n[[Key]]\nid = 'b'\nsecret = 'hunter2'\nread-only = ['*']": `"Key" and "key"`,
		key + "read-only = ['s3://data']\nRead-Only = ['s3://models']":                      `key 1: "Read-Only" and "read-only"`,
	} {
		_, err := LoadKeyring(t.Context(), writeFile(t, text))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got %v, expected an error with %q and without the secret", text, err, expected)
		}
	}
}

func TestTableAppliesToSubcommands(t *testing.T) {
	root, bench := &cobra.Command{SilenceErrors: true, SilenceUsage: true}, &cobra.Command{Use: "bench"}
	mix := &cobra.Command{Use: "mix", RunE: func(command *cobra.Command, _ []string) error { return Apply(command) }}
	root.PersistentFlags().String(FileFlag, "", "")
	fileCount, roundCount := bench.PersistentFlags().Int("files", 1, ""), mix.Flags().Int("rounds", 1, "")
	root.AddCommand(bench)
	bench.AddCommand(mix)
	root.SetArgs([]string{"bench", "mix", "--config", writeFile(t, "[bench]\nfiles = 2\nrounds = 3")})
	if err := root.Execute(); err != nil || *fileCount != 2 || *roundCount != 3 {
		t.Errorf("got %d files, %d rounds and %v, expected 2 and 3", *fileCount, *roundCount, err)
	}
}
