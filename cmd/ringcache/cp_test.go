package main

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestCpLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: fastStoreArguments})
	direct := newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	control := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	putTree := func(t *testing.T, prefix string, files map[string]string) {
		for name, content := range files {
			requireNoError(t, putObject(t, direct, object.Path("sample/"+prefix+"/"+name), content))
		}
	}
	downloadTree := func(t *testing.T, prefix string) string {
		output := t.TempDir()
		clustertest.RunCommand(t, cluster, "cp", "-r", "s3://sample/"+prefix, output)
		return output
	}
	requireTree := func(t *testing.T, directory string, expected map[string]string) {
		t.Helper()
		if actual := readTree(t, directory); !maps.Equal(actual, expected) {
			t.Errorf("the tree has %q, expected %q", actual, expected)
		}
	}
	denyRequests := func(t *testing.T, operation string, prefix object.Path) {
		_, err := control.AddFault(t.Context(), emulator.Fault{
			Kind: emulator.FaultError, Status: 403, Operations: []string{operation}, Prefix: prefix,
		})
		requireNoError(t, err)
	}

	t.Run("destination is a source", func(t *testing.T) {
		files := map[string]string{"data/part": "outer", "data/data/part": "inner"}
		putTree(t, "export", files)
		requireContains(t, runFailingCommand(t, cluster, "cp", "-r", "s3://sample/export/data", "s3://sample/export"), "also a source")
		requireTree(t, downloadTree(t, "export"), files)
	})

	t.Run("repeated destination", func(t *testing.T) {
		files := map[string]string{"a/part": "a", "b/part": "b"}
		putTree(t, "same", files)
		input, output := downloadTree(t, "same"), t.TempDir()
		for _, arguments := range [][]string{
			{"s3://sample/same/a/part", "s3://sample/same/b/part", output},
			{"s3://sample/same/a/part", "s3://sample/same/b/part", "s3://sample/same/out"},
			{"-r", "s3://sample/same/a", "s3://sample/same/b", "s3://sample/same/out"},
			{input + "/a/part", input + "/b/part", "s3://sample/same/out"},
		} {
			requireContains(t, runFailingCommand(t, cluster, append([]string{"cp"}, arguments...)...), "same destination")
		}
		requireTree(t, output, nil)
		requireTree(t, downloadTree(t, "same"), files)
	})

	t.Run("markers come last and go first", func(t *testing.T) {
		files := map[string]string{"_SUCCESS": "", "good": "1", "part": "2"}
		putTree(t, "job", files)
		input := downloadTree(t, "job")
		requireTree(t, input, files)
		for operation, source := range map[string]string{"PutObject": input, "CopyObject": "s3://sample/job"} {
			denyRequests(t, operation, object.Path("sample/job-"+operation+"/part"))
			requireContains(t, runFailingCommand(t, cluster, "cp", "-r", source, "s3://sample/job-"+operation), "2 failed, 1 succeeded")
			requireTree(t, downloadTree(t, "job-"+operation), map[string]string{"good": "1"})
		}
		denyRequests(t, "DeleteObject", "sample/job/_SUCCESS")
		runFailingCommand(t, cluster, "rm", "-r", "s3://sample/job")
		requireTree(t, downloadTree(t, "job"), files)
	})

	t.Run("download to a link", func(t *testing.T) {
		putTree(t, "link", map[string]string{"file": "payload"})
		directory := t.TempDir()
		link, target := filepath.Join(directory, "link"), filepath.Join(directory, "target")
		output, err := os.Create(target)
		requireNoError(t, err)
		defer output.Close()
		requireNoError(t, os.Symlink(target, link))
		requireContains(t, runFailingCommand(t, cluster, "cp", "s3://sample/link/file", link), "symbolic link")
		command := clustertest.NewCommand(t, cluster, "cp", "s3://sample/link/file", link)
		command.Stdout = output
		requireNoError(t, command.Run())
		requireTree(t, directory, map[string]string{"target": "payload"})

		requireNoError(t, os.Symlink("/dev/fd/1", link+"-to-pipe"))
		if piped := clustertest.RunCommand(t, cluster, "cp", "s3://sample/link/file", link+"-to-pipe"); piped != "payload" {
			t.Errorf("the pipe has %q, expected only the object", strings.TrimSpace(piped))
		}
	})
}
