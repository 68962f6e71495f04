package main

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var (
	fastStoreArguments = clustertest.FastStoreArguments

	requireNoError     = clustertest.RequireNoError
	requireContains    = clustertest.RequireContains
	writeTemporaryFile = clustertest.WriteTemporaryFile
	newS3Client        = clustertest.NewS3Client
	putObject          = clustertest.PutObject
	runFailingCommand  = clustertest.RunFailingCommand
)

func readTree(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	requireNoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, readErr := os.ReadFile(filepath.Join(root, name))
			files[name], err = string(content), readErr
		}
		return err
	}))
	return files
}

func TestClientCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: fastStoreArguments})
	direct := newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	run := func(t *testing.T, arguments ...string) string {
		t.Helper()
		return clustertest.RunCommand(t, cluster, arguments...)
	}

	t.Run("tree round trip", func(t *testing.T) {
		source, output := t.TempDir(), t.TempDir()
		expected := map[string]string{"empty": "", "a b/ü%20+.json": "{}", "deep/er/large": string(dataset.Generate(1, 20<<20+7))}
		for name, content := range expected {
			requireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o777))
			requireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(content), 0o666))
		}
		requireContains(t, run(t, "cp", "-r", source, "s3://sample/tree"), "copied 3 objects")
		run(t, "cp", "-r", "s3://sample/tree", "s3://sample/tree-copy")
		requireContains(t, run(t, "cp", "-r", "--json", "s3://sample/tree-copy", output), `"objects":3`)
		if !maps.Equal(readTree(t, output), expected) {
			t.Error("the downloaded tree differs from the uploaded one")
		}
		requireContains(t, run(t, "ls", "s3://sample/tree/"), "DIR  deep/\n", " 0  empty\n")
		var record objectRecord
		requireNoError(t, json.Unmarshal([]byte(run(t, "stat", "--json", "s3://sample/tree/a b/ü%20+.json")), &record))
		if record.Size != 2 || record.Attributes["content-type"] != "application/json" {
			t.Errorf("stat printed %+v", record)
		}
		for line := range strings.Lines(run(t, "ls", "-r", "--json", "s3://sample/tree/")) {
			var listed, stated objectRecord
			requireNoError(t, json.Unmarshal([]byte(line), &listed))
			requireNoError(t, json.Unmarshal([]byte(run(t, "stat", "--json", listed.Path)), &stated))
			stated.Attributes = nil
			if !reflect.DeepEqual(listed, stated) {
				t.Errorf("ls printed %+v and stat %+v", listed, stated)
			}
		}
		requireContains(t, runFailingCommand(t, cluster, "rm", "s3://sample/tree"), "--recursive")
		requireContains(t, run(t, "rm", "-r", "s3://sample/tree"), "deleted 3 objects")
		if listing := run(t, "ls", "-r", "s3://sample/tree"); strings.Count(listing, "\n") != 3 || strings.Count(listing, " tree-copy/") != 3 {
			t.Errorf("expected only the 3 objects of tree-copy, got:\n%s", listing)
		}
	})

	t.Run("standard streams and sync", func(t *testing.T) {
		upload := clustertest.NewCommand(t, cluster, "cp", "-", "s3://sample/note")
		upload.Stdin = bytes.NewBufferString("first")
		requireNoError(t, upload.Run())
		requireContains(t, run(t, "cat", "s3://sample/note"), "first")
		requireNoError(t, putObject(t, direct, "sample/note", "second"))
		run(t, "sync", "s3://sample/note")
		run(t, "sync", "s3://sample/absent", "s3://sample/absent/")
		for _, bucket := range []string{"missing", "Sample"} {
			requireContains(t, runFailingCommand(t, cluster, "sync", "s3://"+bucket+"/note"), `bucket "`+bucket+`"`)
			requireContains(t, runFailingCommand(t, cluster, "sync", "s3://"+bucket+"/"), `bucket "`+bucket+`"`)
		}
		requireContains(t, run(t, "cp", "s3://sample/note", "-"), "second")
		requireContains(t, runFailingCommand(t, cluster, "cat", "s3://sample/absent"), "s3://sample/absent", "NoSuchKey")
	})

	t.Run("unsafe keys", func(t *testing.T) {
		for _, key := range []string{"../escaped", "/absolute", "a//b", "a/./b", "link/escaped", "ok", "line\nbreak\u009b"} {
			requireNoError(t, putObject(t, direct, object.Path("sample/unsafe/"+key), "x"))
		}
		parent := t.TempDir()
		output := filepath.Join(parent, "output")
		requireNoError(t, os.Mkdir(output, 0o777))
		requireNoError(t, os.Symlink(parent, filepath.Join(output, "link")))
		requireContains(t, runFailingCommand(t, cluster, "cp", "-r", "s3://sample/unsafe", output), "5 failed, 2 succeeded")
		if actual, expected := readTree(t, parent), map[string]string{"output/ok": "x", "output/line\nbreak\u009b": "x"}; !maps.Equal(actual, expected) {
			t.Errorf("the download wrote %q, expected %q", actual, expected)
		}
		requireContains(t, run(t, "ls", "s3://sample/unsafe/"), `"line\nbreak\u009b"`)
	})

	t.Run("cp covers what rm deletes", func(t *testing.T) {
		output, expected := t.TempDir(), map[string]string{}
		// writeDirectly changes every file and adds three, after the cache has read and listed the others.
		writeDirectly := func(content string) {
			run(t, "preload", "s3://sample/inbox/")
			for index := range len(expected) + 3 {
				expected[strconv.Itoa(index)] = content
				requireNoError(t, putObject(t, direct, object.Path("sample/inbox/"+strconv.Itoa(index)), content))
			}
		}
		checkOutput := func() {
			t.Helper()
			if actual := readTree(t, output); !maps.Equal(actual, expected) {
				t.Fatalf("the copy has %q, expected %q", actual, expected)
			}
		}
		requireNoError(t, putObject(t, direct, "sample/inbox/0", "first"))
		writeDirectly("to standard output")
		requireContains(t, run(t, "cp", "s3://sample/inbox/0", "-"), "to standard output")
		writeDirectly("one file")
		run(t, "cp", "s3://sample/inbox/0", output)
		requireContains(t, readTree(t, output)["0"], "one file")
		writeDirectly("downloaded")
		run(t, "cp", "-r", "s3://sample/inbox", output)
		checkOutput()
		writeDirectly("copied within the store")
		run(t, "cp", "-r", "s3://sample/inbox", "s3://sample/archive")
		requireContains(t, run(t, "rm", "-r", "s3://sample/inbox"), "deleted 12 objects")
		run(t, "cp", "-r", "--cached", "s3://sample/archive", output)
		checkOutput()
	})

	t.Run("rm covers a recent direct write", func(t *testing.T) {
		run(t, "ls", "-r", "s3://sample/recent/")
		requireNoError(t, putObject(t, direct, "sample/recent/file", "x"))
		requireContains(t, run(t, "rm", "-r", "s3://sample/recent"), "deleted 1 object")
	})
}
