//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestRenamesOfTwoMounts(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("one-destination", testRenamesToOneDestination)
	f.runInDirectory("one-source", testRenamesOfOneDirectory)
	f.runInDirectory("one-file", testRenamesOfOneFile)
	f.runInDirectory("lost-delete-response", testOwnDeleteIsNoOtherRename)
	f.runInDirectory("lost-copy-response", testRenameSurvivesLostCopyResponse)
	f.runInDirectory("direct-write", testDirectWriteOfDestination)
	f.runInDirectory("failed-copy", testRenameAfterFailedCopy)
	f.runInDirectory("failed-claim", testRenameSurvivesFailedClaimRequest)
	f.runInDirectory("seeded", testSeededConcurrentRenames)
}

// The store ignores the conditions of copies and deletes, as MinIO does.
func TestRenamesOnStoreWithoutConditions(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			fault := emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{"DeleteObject", "CopyObject"}}
			if _, err := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret).AddFault(t.Context(), fault); err != nil {
				t.Fatal(err)
			}
			worker.Arguments = append(worker.Arguments, "--allow-unconditional-writes")
		},
	})
	f := connectFixture(t, cluster).startMount()
	f.runInDirectory("one-destination", testRenamesToOneDestination)
	f.runInDirectory("one-file", testRenamesOfOneFile)
}

// startRename returns once the store holds up the rename's first request of operation for key. finish ends that, and returns
// the result of the rename.
func (f fixture) startRename(source, destination, operation, key string) (finish func() error) {
	f.Helper()
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Prefix: f.getObjectPath(key), Operations: []string{operation}, Count: 1,
	})
	f.check(err)
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath(source), f.getPath(destination)) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	return func() error {
		f.check(f.control.RemoveFault(f.Context(), id))
		return <-result
	}
}

func testRenamesToOneDestination(f fixture) {
	other := f.startOwnMount("--timeout=1s")
	f.put("first/a", []byte("1"))
	f.put("second/b", []byte("2"))
	finish := f.startRename("first", "out", "CopyObject", "out/a")
	err := syscall.Rename(other.getPath("second"), other.getPath("out"))
	f.check(finish())
	f.checkError(err, syscall.EBUSY)
	f.checkError(syscall.Rename(other.getPath("second"), other.getPath("out")), syscall.ENOTEMPTY)
	f.checkNames("out", "a")
	f.checkContent("second/b", "2")
}

func testRenamesOfOneDirectory(f fixture) {
	other := f.startOwnMount("--timeout=1s")
	f.put("job/a", []byte("1"))
	finish := f.startRename("job", "first", "CopyObject", "first/a")
	err := syscall.Rename(other.getPath("job"), other.getPath("second"))
	f.check(finish())
	f.checkError(err, syscall.EBUSY)
	f.checkNames("", "first/")
}

// renameFileTwice returns the result of the rename to "first", which another mount overtakes.
func (f fixture) renameFileTwice() error {
	other := f.startOwnMount()
	f.put("job", []byte("x"))
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Prefix: f.getObjectPath("first"), Operations: []string{"CopyObject"}, Count: 1,
	})
	f.check(err)
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath("job"), f.getPath("first")) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	err = syscall.Rename(other.getPath("job"), other.getPath("second"))
	f.check(errors.Join(err, f.control.RemoveFault(f.Context(), id)))
	return <-result
}

func testRenamesOfOneFile(f fixture) {
	f.checkError(f.renameFileTwice(), syscall.ENOENT)
	f.checkContent("second", "x")
}

func testOwnDeleteIsNoOtherRename(f fixture) {
	f.put("a", []byte("x"))
	f.addFault(emulator.FaultLoseResponse, 1, "DeleteObject")
	f.check(syscall.Rename(f.getPath("a"), f.getPath("b")))
	f.checkNames("", "b")
}

func testRenameSurvivesLostCopyResponse(f fixture) {
	f.put("tmp/a", []byte("x"))
	f.addFault(emulator.FaultLoseResponse, 1, "CopyObject")
	f.check(syscall.Rename(f.getPath("tmp"), f.getPath("out")))
	f.checkContent("out/a", "x")
	f.checkAbsent("tmp")
}

func testDirectWriteOfDestination(f fixture) {
	f.put("tmp/a", []byte("renamed"))
	finish := f.startRename("tmp", "out", "CopyObject", "out/a")
	f.putDirectly("out/a", "direct")
	f.checkError(finish(), syscall.EBUSY)
	f.checkStored("out/a", "direct")
	f.checkStored("tmp/a", "renamed")
}

func testRenameAfterFailedCopy(f fixture) {
	f.runShell("mkdir -p tmp/d out; echo > tmp/d/a; echo > tmp/b; echo > tmp/_SUCCESS")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.getObjectPath("out/_SUCCESS"), Operations: []string{"CopyObject"},
	})
	f.check(err)
	f.checkError(syscall.Rename(f.getPath("tmp"), f.getPath("out")), syscall.EACCES)
	f.checkNames("out")
	f.checkStored("out/", "")
	f.clearFaults()
	f.check(syscall.Rename(f.getPath("tmp"), f.getPath("out")))
	f.checkNames("out", "_SUCCESS", "b", "d/")
	f.checkAbsent("tmp")
}

func (f fixture) countClaims() int {
	page, err := f.direct.List(f.Context(), object.ListRequest{Prefix: claimPrefix, MaxKeys: 10})
	f.check(err)
	return page.Count
}

const claimPrefix = localcluster.ControlBucket + "/" + object.ClaimPrefix

func testRenameSurvivesFailedClaimRequest(f fixture) {
	f.put("d-0/a", nil)
	index := 0
	for _, kind := range []emulator.FaultKind{emulator.FaultError, emulator.FaultLoseResponse} {
		for _, operation := range []string{"PutObject", "DeleteObject"} {
			id, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: kind, Prefix: claimPrefix, Operations: []string{operation}, Count: 1})
			f.check(err)
			f.check(syscall.Rename(f.getPath(fmt.Sprint("d-", index)), f.getPath(fmt.Sprint("d-", index+1))))
			index++
			fault, err := f.control.GetFault(f.Context(), id)
			f.check(err)
			f.checkEqual("the counts of faults and of remaining claims", fmt.Sprint(fault.TriggerCount, f.countClaims()), "1 0")
		}
	}
}

// A paused mount is like a crashed one until it resumes. Its rename must then neither go on nor remove its copies.
func TestClaimOfPausedMountExpires(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=1m")
	other := f.startMount()
	f.put("first/a", []byte("1"))
	f.put("second/b", []byte("2"))
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Prefix: f.getObjectPath("first/a"), Operations: []string{"HeadObject"}, Count: 1,
	})
	f.check(err)
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath("first"), f.getPath("out")) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.mount.Pause()
	f.clearFaults()
	err = syscall.Rename(other.getPath("second"), other.getPath("out"))
	f.mount.Resume()
	f.check(err)
	f.checkError(<-result, syscall.EIO)
	f.checkNames("out", "b")
	f.checkContent("first/a", "1")
}

func TestKnownIssuesOfRenames(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("overtaken-file", func(f fixture) {
		f.checkError(f.renameFileTwice(), syscall.ENOENT)
		knownissue.Check(f.T, f.readStored("first") == absent, "a rename that fails with ENOENT leaves its destination as it was")
	})
}

// describeTree returns the sorted files under root, each with its content.
func (f fixture) describeTree(root string) string {
	contentByName := map[string]string{}
	f.check(fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			contentByName[name] = "/"
		} else if err == nil {
			contentByName[name] = f.readFile(filepath.Join(root, name))
		}
		return err
	}))
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(contentByName)) {
		lines = append(lines, name+"="+contentByName[name])
	}
	return strings.Join(lines, " ")
}

// In each round two mounts run one operation each, at once. The results and the tree must be those of a local directory
// for one of the two orders.
func testSeededConcurrentRenames(f fixture) {
	roots := []string{f.root, f.startOwnMount().root}
	for seed := range uint64(60) {
		random, round := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("round-", seed)
		contentByName := map[string]string{}
		for _, directory := range []string{"a", "b"} {
			for range 1 + random.IntN(4) {
				contentByName[fmt.Sprint(directory, []string{"/", "/d/"}[random.IntN(2)], random.IntN(3))] = directory
			}
		}
		var operations [2]func(root string) error
		var descriptions [2]string
		for index := range operations {
			source, destination := []string{"a", "b"}[random.IntN(2)], []string{"out", "out", "other", "a"}[random.IntN(4)]
			descriptions[index] = "rename " + source + " " + destination
			operations[index] = func(root string) error {
				return syscall.Rename(filepath.Join(root, round, source), filepath.Join(root, round, destination))
			}
		}
		switch random.IntN(6) {
		case 0:
			descriptions[1] = "mkdir out"
			operations[1] = func(root string) error { return syscall.Mkdir(filepath.Join(root, round, "out"), 0o755) }
		case 1:
			descriptions[1] = "create out/new"
			operations[1] = func(root string) error {
				return errors.Unwrap(os.WriteFile(filepath.Join(root, round, "out/new"), []byte("new"), 0o644))
			}
		}
		expected := map[string]bool{}
		for firstIndex := range operations {
			local := f.TempDir()
			for name, content := range contentByName {
				path := filepath.Join(local, round, name)
				f.check(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)))
			}
			var results [2]error
			results[firstIndex] = operations[firstIndex](local)
			results[1-firstIndex] = operations[1-firstIndex](local)
			expected[fmt.Sprint(results, f.describeTree(filepath.Join(local, round)))] = true
		}
		for name, content := range contentByName {
			f.put(round+"/"+name, []byte(content))
		}
		var results [2]error
		var group sync.WaitGroup
		for index, operation := range operations {
			group.Go(func() { results[index] = operation(roots[index]) })
		}
		group.Wait()
		for _, root := range roots {
			if actual := fmt.Sprint(results, f.describeTree(filepath.Join(root, round))); !expected[actual] {
				f.Errorf("seed %d: %q gave %s, expected one of %q", seed, descriptions, actual, slices.Sorted(maps.Keys(expected)))
			}
		}
	}
	f.checkEqual("the count of remaining claims", fmt.Sprint(f.countClaims()), "0")
}
