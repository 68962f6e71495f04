//go:build fuse

package fuse_test

import (
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func (f fixture) setRule(key, rule string) {
	clustertest.RunCommand(f.T, f.cluster, "policy", "set", "s3://"+string(f.getObjectPath(key)), rule)
}

func TestFreshnessRules(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("immutable", testImmutablePrefix)
	f.startSidecar().runInDirectory("immutable in a sidecar", testImmutablePrefix)
	f.runInDirectory("unfinished-immutable-file", testUnfinishedImmutableFile)
	f.runInDirectory("strict", testStrictPrefix)
}

// Only the writers of an immutable file know when it is complete.
func testUnfinishedImmutableFile(f fixture) {
	for name, call := range map[string]func(f fixture) error{
		"rename":           func(f fixture) error { return os.Rename(f.getPath("run/data/f"), f.getPath("run/data/g")) },
		"directory-rename": func(f fixture) error { return os.Rename(f.getPath("run"), f.getPath("renamed")) },
		"fsync-of-reader":  func(f fixture) error { return f.open("run/data/f", os.O_RDONLY).Sync() },
		"fsync-of-idle":    func(f fixture) error { return f.open("run/data/f", os.O_RDWR).Sync() },
		"truncate":         func(f fixture) error { return os.Truncate(f.getPath("run/data/f"), 1) },
	} {
		for _, order := range []string{"rule-first", "open-first"} {
			f.runInDirectory(name+"-"+order, func(f fixture) {
				f.runShell("mkdir -p run/data")
				if order == "rule-first" {
					f.setRule("run/data/", "--immutable")
				}
				job := f.newAgent()
				descriptors := []int{f.openInAgent(job, "run/data/f", createFlags), f.openInAgent(job, "run/mutable", createFlags)}
				if order == "open-first" {
					f.setRule("run/data/", "--immutable")
				}
				for _, descriptor := range descriptors {
					f.writeInAgent(job, descriptor, "first;")
				}
				f.checkError(call(f), syscall.EACCES)
				f.checkStored("run/data/f", absent)
				f.checkStored("run/mutable", absent)
				f.writeInAgent(job, descriptors[0], "second")
				f.closeInAgent(job, descriptors[0], 0)
				f.checkStored("run/data/f", "first;second")
			})
		}
	}
}

func testImmutablePrefix(f fixture) {
	f.runShell("mkdir data; echo moved > outside")
	f.setRule("data/", "--immutable")
	f.runShell("cd data; echo builtin > a; /bin/echo command > b; sh -c 'exec /bin/echo child > c'; touch empty; mv ../outside d")
	for key, expected := range map[string]string{"a": "builtin\n", "b": "command\n", "c": "child\n", "d": "moved\n"} {
		f.checkStored("data/"+key, expected)
	}
	storetest.WaitUntil(f.T, "the empty file is stored", func() bool {
		_, err := f.client.Stat(f.Context(), f.getObjectPath("data/empty"))
		return err == nil
	})

	for _, flag := range []int{os.O_TRUNC, os.O_APPEND} {
		_, err := os.OpenFile(f.getPath("data/a"), os.O_WRONLY|flag, 0)
		f.checkError(err, syscall.EACCES)
	}
	f.checkError(os.Rename(f.getPath("data/a"), f.getPath("data/renamed")), syscall.EACCES)
	f.checkAbsent("data/renamed")
	f.runShell("echo 1 > data/latest; echo 2 > data/latest")
	f.checkStored("data/latest", "2\n")

	file := f.open("data/synced", os.O_WRONLY|os.O_CREATE)
	f.write(file, "first")
	f.check(file.Sync())
	_, err := file.WriteString("second")
	f.checkError(err, syscall.EACCES)
	f.check(file.Close())

	script := exec.Command("sh", "-c", "{ /bin/echo 1; /bin/echo 2; } > script")
	script.Dir = f.getPath("data")
	if err := script.Run(); f.isSidecar && err == nil {
		f.Error("the second command succeeded, although the first one's close had to store the file")
	} else if !f.isSidecar {
		f.checkStored("data/script", "1\n2\n")
		f.runShell(`sh -c 'exec > data/killed; printf partial; kill -9 $$' || true`)
		_, err = f.client.Stat(f.Context(), f.getObjectPath("data/killed"))
		f.checkError(err, object.ErrNotFound)
	}
}

func testStrictPrefix(f fixture) {
	f.setRule("", "--staleness=0")
	f.checkDirectWritesAreSeen()
	f.check(f.direct.Delete(f.Context(), f.getObjectPath("a/b/new"), object.MutationOptions{}))
	_, err := os.Stat(f.getPath("a/b"))
	f.checkError(err, fs.ErrNotExist)
}
