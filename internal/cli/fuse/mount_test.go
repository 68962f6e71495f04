//go:build fuse

package fuse_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestMount(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t, "prefix=many/,count=5000,size=16").startMount("--timeout=5s", "--direct-read-size=48MiB")
	for _, test := range []struct {
		name string
		run  func(fixture)
	}{
		{"open and stat see acknowledged writes", testFreshness},
		{"an open file reads one version", testPinnedVersion},
		{"large files bypass the page cache", testDirectReads},
		{"concurrent writers and readers", testConcurrentAccess},
		{"close and fsync store the file", testDurability},
		{"close stores writes to a mapping", testMappedWrites},
		{"an inherited descriptor publishes nothing", testInheritedDescriptor},
		{"conflicting writers", testConflicts},
		{"temporary file and rename", testRename},
		{"directories", testDirectories},
		{"listings", testListings},
		{"directory offsets", testDirectoryOffsets},
		{"access", testAccess},
		{"synchronous writes", testSynchronousWrites},
		{"shell tools", testShellTools},
		{"errors instead of hangs", testFailures},
		{"remount and unmount", testRemount},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := f
			f.T = t
			test.run(f)
		})
	}
}

func testFreshness(f fixture) {
	f.checkAbsent("fresh/file")
	for version := range 50 {
		content := fmt.Sprintf("version %02d", version) // Equal in size, and mostly in modification time.
		f.put("fresh/file", []byte(content))
		f.checkContent("fresh/file", content)
	}
	f.check(f.client.Delete(f.Context(), "sample/fresh/file"))
	f.checkAbsent("fresh/file")
	f.checkAbsent("fresh")
	f.put("fresh/file", nil)
	f.checkContent("fresh/file", "")
	f.put("fresh", []byte("an object hides the directory"))
	f.checkContent("fresh", "an object hides the directory")
}

func testPinnedVersion(f fixture) {
	first, second := dataset.Generate(1, 40<<20), dataset.Generate(2, 40<<20)
	f.put("pinned", first)
	reader := f.open("pinned", os.O_RDONLY)
	mapping, err := syscall.Mmap(int(reader.Fd()), 0, len(first), syscall.PROT_READ, syscall.MAP_SHARED)
	f.check(err)
	defer func() { f.check(syscall.Munmap(mapping)) }()
	if !bytes.Equal(mapping[:4096], first[:4096]) {
		f.Fatal("the mapping differs from the object")
	}
	f.check(os.WriteFile(f.getPath("pinned"), second, 0o644))
	f.checkContent("pinned", string(second))
	if !bytes.Equal(mapping[:4096], first[:4096]) {
		f.Fatal("the overwrite changed the mapping")
	}
	clustertest.RunCommand(f, f.cluster, "evict", "s3://sample/pinned")
	content, err := io.ReadAll(reader)
	f.checkError(err, syscall.ESTALE)
	if len(content) == 0 || !bytes.HasPrefix(first, content) {
		f.Fatalf("the %d bytes read before ESTALE are not a prefix of the first version", len(content))
	}
}

func testDirectReads(f fixture) {
	expected := dataset.Generate(3, 100<<20+5)
	f.put("direct", expected)
	stale := f.open("direct", os.O_RDONLY)
	file, random := f.open("direct", os.O_RDONLY), rand.New(rand.NewPCG(1, 1))
	const readSize = 20 << 20
	mapping, err := syscall.Mmap(int(file.Fd()), 0, readSize, syscall.PROT_READ, syscall.MAP_SHARED)
	f.check(err)
	defer func() { f.check(syscall.Munmap(mapping)) }()
	if !bytes.Equal(mapping, expected[:readSize]) {
		f.Fatal("the mapping differs from the object")
	}
	buffer := make([]byte, 3<<20)
	for offset := 0; offset < len(expected); {
		count, err := file.ReadAt(buffer[:1+random.IntN(len(buffer)>>random.IntN(10))], int64(offset))
		if (err != nil && err != io.EOF) || count == 0 || !bytes.Equal(buffer[:count], expected[offset:offset+count]) {
			f.Fatalf("the %d bytes at offset %d differ from the object: %v", count, offset, err)
		}
		offset += count
		if random.IntN(20) == 0 {
			offset -= random.IntN(min(offset, 1<<20))
		}
	}
	f.put("direct", nil)
	clustertest.RunCommand(f, f.cluster, "evict", "s3://sample/direct")
	_, err = io.ReadAll(stale)
	f.checkError(err, syscall.ESTALE)
}

func testConcurrentAccess(f fixture) {
	const size = 300 << 10
	f.put("contended", make([]byte, size))
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			for iteration := range 30 {
				if index < 3 {
					if err := os.WriteFile(f.getPath("contended"), bytes.Repeat([]byte{byte(index*30 + iteration)}, size), 0o644); err != nil {
						f.Error(err)
					}
				} else if content, err := os.ReadFile(f.getPath("contended")); err != nil && !errors.Is(err, syscall.ESTALE) {
					f.Error(err)
				} else if err == nil && (len(content) != size || bytes.Count(content, content[:1]) != size) {
					f.Errorf("read %d bytes that are not one version", len(content))
				}
			}
		})
	}
	group.Wait()
}

func testDurability(f fixture) {
	file := f.open("log", os.O_RDWR|os.O_CREATE)
	f.write(file, "one")
	if info, err := os.Stat(f.getPath("log")); err != nil || info.Size() != 3 {
		f.Fatalf("stat of the open file gave %v, %v", info, err)
	}
	f.checkMounted("log", "one")
	f.check(file.Sync())
	f.checkContent("log", "one")
	f.write(file, " two")
	_, err := file.WriteAt([]byte("O"), 0)
	f.check(err)
	f.checkStored("log", "one")
	f.checkMounted("log", "One two")
	f.check(file.Close())
	f.checkContent("log", "One two")
	f.check(os.Truncate(f.getPath("log"), 2))
	f.checkContent("log", "On")

	file = f.open("unlinked", os.O_WRONLY|os.O_CREATE)
	f.write(file, "x")
	f.check(os.Remove(f.getPath("unlinked")))
	f.check(file.Close())
	f.checkAbsent("unlinked")
}

func testMappedWrites(f fixture) {
	file := f.open("mapped", os.O_RDWR|os.O_CREATE)
	f.check(file.Truncate(5))
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 5, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if errors.Is(err, syscall.ENODEV) {
		f.Skip("the kernel is older than Linux 6.6")
	}
	f.check(err)
	defer func() { f.check(syscall.Munmap(mapping)) }()
	copy(mapping, "pages")
	f.check(file.Close())
	f.checkContent("mapped", "pages")
}

func testInheritedDescriptor(f fixture) {
	f.put("checkpoint", []byte("old"))
	file := f.open("checkpoint", os.O_WRONLY|os.O_TRUNC)
	for _, text := range []string{"", "half"} {
		f.write(file, text)
		f.runShell("true")
		f.checkStored("checkpoint", "old")
	}
	f.check(file.Close())
	f.checkContent("checkpoint", "half")
}

func testConflicts(f fixture) {
	exclusive := f.open("lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	f.put("lock", []byte("other"))
	f.checkError(exclusive.Close(), syscall.EEXIST)
	appender := f.open("lock", os.O_WRONLY|os.O_APPEND)
	f.write(appender, "+")
	f.put("lock", []byte("newer"))
	f.checkError(appender.Close(), syscall.ESTALE)
	f.checkContent("lock", "newer")
}

func testRename(f fixture) {
	f.put("run/model", []byte("old"))
	file := f.open("run/model.tmp", os.O_RDWR|os.O_CREATE|os.O_EXCL)
	f.write(file, "renamed while open")
	f.check(os.Chmod(f.getPath("run/model.tmp"), 0o600))
	f.checkNames("run", "model", "model.tmp")
	f.check(os.Rename(f.getPath("run/model.tmp"), f.getPath("run/model")))
	f.checkContent("run/model", "renamed while open")
	f.check(file.Close())
	f.checkAbsent("run/model.tmp")

	reservation := f.open("run/model.tmp", os.O_RDWR|os.O_CREATE|os.O_EXCL)
	f.check(os.WriteFile(f.getPath("run/model.tmp"), []byte("written by name"), 0o644))
	f.check(os.Rename(f.getPath("run/model.tmp"), f.getPath("run/model")))
	f.check(reservation.Close())
	f.checkContent("run/model", "written by name")
	f.checkNames("run", "model")
}

func testDirectories(f fixture) {
	f.check(os.MkdirAll(f.getPath("step.tmp/shard/empty"), 0o755))
	f.check(os.WriteFile(f.getPath("step.tmp/shard/0"), []byte("0"), 0o644))
	f.checkError(syscall.Rmdir(f.getPath("step.tmp")), syscall.ENOTEMPTY)
	f.check(os.Rename(f.getPath("step.tmp"), f.getPath("step")))
	f.checkContent("step/shard/0", "0")
	f.checkNames("step/shard", "0", "empty/")
	f.checkAbsent("step.tmp")
	f.put("step/implicit/a/b", nil)
	f.check(os.RemoveAll(f.getPath("step")))
	f.checkAbsent("step")
}

func testListings(f fixture) {
	for _, key := range []string{"", "a", "a-b", "a/hidden", "b/c", "/empty", "../parent", "."} {
		f.put("odd/"+key, nil)
	}
	f.checkNames("odd", "a", "a-b", "b/")

	// A small buffer makes the kernel ask again for most entries of each reply.
	directory, buffer := f.open("many", os.O_RDONLY), make([]byte, 200)
	for range 2 {
		var names []string
		for count := 1; count > 0; {
			var err error
			count, err = syscall.ReadDirent(int(directory.Fd()), buffer)
			f.check(err)
			_, _, names = syscall.ParseDirent(buffer[:count], -1, names)
		}
		if len(names) != 5000 || !slices.IsSorted(names) || len(slices.Compact(names)) != 5000 {
			f.Fatalf("listed %d names, expected 5000 distinct ones in order", len(names))
		}
		_, err := directory.Seek(0, io.SeekStart)
		f.check(err)
	}
}

// An offset must lead to the same entries although earlier ones have been removed.
func testDirectoryOffsets(f fixture) {
	for index := range 40 {
		f.put(fmt.Sprintf("offsets/%02d", index), nil)
	}
	directory := f.open("offsets", os.O_RDONLY)
	readNames := func(bufferSize int) []string {
		buffer := make([]byte, bufferSize)
		count, err := syscall.ReadDirent(int(directory.Fd()), buffer)
		f.check(err)
		_, _, names := syscall.ParseDirent(buffer[:count], -1, nil)
		return names
	}
	firstNames := readNames(200)
	offset, err := directory.Seek(0, io.SeekCurrent)
	f.check(err)
	expected := slices.Concat(readNames(4096), readNames(4096)) // The second call finds the end.
	for _, name := range firstNames {
		f.check(os.Remove(f.getPath("offsets/" + name)))
	}
	_, err = directory.Seek(offset, io.SeekStart)
	f.check(err)
	if names := readNames(4096); len(firstNames) == 0 || !slices.Equal(names, expected) {
		f.Fatalf("offset %d leads to %v after the removal of %v, expected %v", offset, names, firstNames, expected)
	}
}

func testAccess(f fixture) {
	f.put("access/file", nil)
	f.check(unix.Access(f.getPath("access"), unix.R_OK|unix.W_OK|unix.X_OK))
	f.check(unix.Access(f.getPath("access/file"), unix.R_OK|unix.W_OK))
	f.checkError(unix.Access(f.getPath("access/file"), unix.X_OK), syscall.EACCES)
}

func testSynchronousWrites(f fixture) {
	for key, flag := range map[string]int{"sync": unix.O_SYNC, "dsync": unix.O_DSYNC} {
		file := f.open(key, os.O_WRONLY|os.O_CREATE|flag)
		f.write(file, "a")
		f.checkStored(key, "a")
		f.write(file, "b")
		f.checkStored(key, "ab")
	}
}

func testShellTools(f fixture) {
	f.runShell(`mkdir shell; cd shell; echo a > f; echo b >> f; touch f empty; cp -p f g; sed -i s/a/c/ g; mv g h; tar cf t h; rm h; tar xf t; rm t`)
	f.checkNames("shell", "empty", "f", "h")
	f.checkContent("shell/f", "a\nb\n")
	f.checkContent("shell/h", "c\nb\n")
	f.put("shell/implicit/a/b", nil)
	f.runShell("rm -r shell")
	f.checkAbsent("shell")
}

func testFailures(f fixture) {
	control := emulator.NewClient(f.cluster.StoreEndpoint, f.cluster.AccessKeyID, f.cluster.Secret)
	f.put("failing/file", []byte("old"))
	_, err := control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Prefix: "sample/failing/", Operations: []string{"PutObject"}})
	f.check(err)
	f.checkError(os.WriteFile(f.getPath("failing/file"), []byte("new"), 0o644), syscall.EIO)
	_, err = control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultHoldRequest, Prefix: "sample/hanging"})
	f.check(err)
	_, err = os.Stat(f.getPath("hanging"))
	f.checkError(err, syscall.EIO)
	f.check(control.ClearFaults(f.Context()))
	f.checkContent("failing/file", "old")
}

func testRemount(f fixture) {
	f.put("kept", []byte("x"))
	f.mount.Kill()
	_, err := os.Stat(f.getPath("kept"))
	f.checkError(err, syscall.ENOTCONN)
	f.check(f.mount.Start())
	clustertest.WaitForMount(f.T, f.mount, f.root)
	f.checkContent("kept", "x")

	f.open("kept", os.O_RDONLY) // A busy mount is unmounted too.
	f.check(f.mount.Stop(f.Context()))
	f.checkNames("")
}
