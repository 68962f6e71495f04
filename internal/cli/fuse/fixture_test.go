//go:build fuse

package fuse_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// absent stands for the content of a file that does not exist.
const absent = "(absent)"

// fixture is a mount of prefix on root, a second client of the same cluster, and clients of the store.
type fixture struct {
	*testing.T
	cluster *localcluster.Cluster
	client  *client.Client
	direct  *store.Client
	control *emulator.Client
	mount   *localcluster.Process
	root    string
	prefix  object.Path
	// isSidecar is true if the mount is in its own PID namespace.
	isSidecar bool
	// secondRoot is another mount, of the whole bucket.
	secondRoot string
}

func (f fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) checkError(err, expected error) {
	f.Helper()
	if !errors.Is(err, expected) {
		f.Fatalf("got the error %v, expected %v", err, expected)
	}
}

func (f fixture) getPath(key string) string { return filepath.Join(f.root, key) }

func (f fixture) put(key string, content []byte) {
	f.Helper()
	_, err := f.client.Put(f.Context(), f.getObjectPath(key), content, client.PutOptions{})
	f.check(err)
}

func (f fixture) open(key string, flags int) *os.File {
	f.Helper()
	file, err := os.OpenFile(f.getPath(key), flags, 0o644)
	f.check(err)
	f.Cleanup(func() { _ = file.Close() })
	return file
}

func (f fixture) write(file *os.File, text string) {
	f.Helper()
	_, err := file.WriteString(text)
	f.check(err)
}

// checkContent reads the key through the second client and through the mount.
func (f fixture) checkContent(key, expected string) {
	f.Helper()
	stored, err := f.client.ReadFile(f.Context(), f.getObjectPath(key))
	f.check(err)
	mounted, err := os.ReadFile(f.getPath(key))
	f.check(err)
	if string(stored) != expected || string(mounted) != expected {
		f.Fatalf("%s: the client read %.40q and the mount %.40q, expected %.40q", key, stored, mounted, expected)
	}
}

func (f fixture) checkAbsent(key string) {
	f.Helper()
	_, err := f.client.Stat(f.Context(), f.getObjectPath(key))
	f.checkError(err, object.ErrNotFound)
	_, err = os.Stat(f.getPath(key))
	f.checkError(err, fs.ErrNotExist)
}

func (f fixture) checkNames(key string, expected ...string) {
	f.Helper()
	entries, err := os.ReadDir(f.getPath(key))
	f.check(err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
		if entry.IsDir() {
			names[len(names)-1] += "/"
		}
	}
	if !slices.Equal(names, expected) {
		f.Fatalf("%s lists %q, expected %q", key, names, expected)
	}
}

func (f fixture) runShell(script string) {
	f.Helper()
	if output, err := exec.Command("sh", "-ec", `cd "$1"; `+script, "sh", f.root).CombinedOutput(); err != nil {
		f.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// startCluster returns a fixture without a mount.
func startCluster(t *testing.T, datasets ...string) fixture {
	if !clustertest.HasOwnProcess(t) {
		t.Fatal("the test must start with clustertest.DelegateToOwnProcess, in place of t.Parallel")
	}
	return connectFixture(t, clustertest.Start(t, localcluster.Options{EmulatorArguments: emulator.Settings{}.Arguments(), Datasets: datasets}))
}

func connectFixture(t *testing.T, cluster *localcluster.Cluster) fixture {
	direct, err := store.New(t.Context(), store.Config{
		Endpoint: cluster.StoreEndpoint, Region: localcluster.Region,
		AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret, IsUnlimited: true,
	})
	f := fixture{
		T: t, cluster: cluster, client: clustertest.Dial(t, cluster), direct: direct,
		control: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret),
	}
	f.check(err)
	t.Cleanup(direct.Close)
	return f
}

func (f fixture) startMount(arguments ...string) fixture {
	f.prefix = object.NewPath(f.cluster.Bucket, "")
	f.mount, f.root = clustertest.StartMount(f.T, f.cluster, "s3://"+string(f.prefix), arguments...)
	return f
}

// startOwnMount mounts the fixture's prefix again, for a test that disturbs its mount.
func (f fixture) startOwnMount(arguments ...string) fixture {
	f.mount, f.root = clustertest.StartMount(f.T, f.cluster, "s3://"+string(f.prefix), arguments...)
	f.isSidecar = false
	return f
}

// checkRetained restores expected from the trash, where the mount must have asked for it.
func (f fixture) checkRetained(key, expected string) {
	f.Helper()
	entry := clustertest.RequireRetained(f, f.cluster, f.getObjectPath(key), []byte(expected))
	f.checkEqual("the reason for the copy of "+key, fmt.Sprint(entry.Reason), object.RetainTruncation.String())
}

func (f fixture) checkCopyCount(key string, expected int) {
	f.Helper()
	entries, err := f.client.ListTrash(f.Context(), f.getObjectPath(key))
	f.check(err)
	if len(entries) != expected {
		f.Fatalf("the trash has the copies %+v, expected %d", entries, expected)
	}
}

// checkProtected follows a close that was not meant to store key. A mount that sees the closer has kept previous. A sidecar
// has stored unfinished, as a local file system does, and previous is in the trash.
func (f fixture) checkProtected(key, previous, unfinished string) {
	f.Helper()
	if f.isSidecar {
		f.checkStored(key, unfinished)
		f.checkRetained(key, previous)
	} else {
		f.checkStored(key, previous)
	}
}

// startSidecar starts a mount in its own PID namespace, to which every caller has PID 0.
func (f fixture) startSidecar(arguments ...string) fixture {
	f.prefix, f.root = object.NewPath(f.cluster.Bucket, "sidecar/"), f.TempDir()
	f.isSidecar = true
	f.mount = clustertest.NewProcess(f.T, f.cluster, "sidecar", "mount", "s3://"+string(f.prefix), f.root)
	f.mount.Arguments = append([]string{"--pid", "--kill-child", f.mount.Binary}, append(f.mount.Arguments, arguments...)...)
	f.mount.Binary = "unshare"
	f.check(f.mount.Start())
	clustertest.WaitForMount(f.T, f.mount, f.root)
	f.Cleanup(func() { f.check(syscall.Unmount(f.root, syscall.MNT_DETACH)) })
	return f
}

// runInDirectory runs a subtest whose root is a new directory, and removes its faults afterwards.
func (f fixture) runInDirectory(name string, run func(fixture)) {
	f.Run(name, func(t *testing.T) {
		f.T, f.root, f.prefix = t, f.getPath(name), f.getObjectPath(name+"/")
		f.check(os.Mkdir(f.root, 0o755))
		t.Cleanup(f.clearFaults)
		run(f)
	})
}

func (f fixture) getObjectPath(key string) object.Path { return f.prefix + object.Path(key) }

func (f fixture) putDirectly(key, content string) {
	f.Helper()
	body := object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
	_, err := f.direct.Put(f.Context(), f.getObjectPath(key), body, object.PutOptions{})
	f.check(err)
}

// readStored bypasses the cache.
func (f fixture) readStored(key string) string {
	f.Helper()
	result, err := f.direct.Get(f.Context(), f.getObjectPath(key), object.GetOptions{})
	if errors.Is(err, object.ErrNotFound) {
		return absent
	}
	f.check(err)
	defer result.Body.Close()
	content, err := io.ReadAll(result.Body)
	f.check(err)
	return string(content)
}

func (f fixture) readFile(name string) string {
	f.Helper()
	content, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return absent
	}
	f.check(err)
	return string(content)
}

func (f fixture) checkEqual(subject, actual, expected string) {
	f.Helper()
	if actual != expected {
		f.Fatalf("%s is %.200q, expected %.200q", subject, actual, expected)
	}
}

func (f fixture) checkStored(key, expected string) {
	f.Helper()
	f.checkEqual(key+" in the store", f.readStored(key), expected)
}

func (f fixture) checkMounted(key, expected string) {
	f.Helper()
	f.checkEqual(key+" on the mount", f.readFile(f.getPath(key)), expected)
}

// addFault applies to the first count requests of the operations under the fixture's prefix, or to all if count is 0.
func (f fixture) addFault(kind emulator.FaultKind, count int64, operations ...string) {
	f.Helper()
	_, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: kind, Prefix: f.prefix, Operations: operations, Count: count})
	f.check(err)
}

func (f fixture) clearFaults() { f.check(f.control.ClearFaults(context.Background())) }

func (f fixture) waitUntil(description string, isTrue func() bool) {
	f.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", description)
		}
	}
}

// countLogLines returns how often the mount has logged message for a path under the fixture's prefix.
func (f fixture) countLogLines(message string) (count int) {
	for line := range strings.Lines(f.readFile(f.mount.LogPath)) {
		if strings.Contains(line, message) && strings.Contains(line, string(f.prefix)) {
			count++
		}
	}
	return count
}

func (f fixture) countDiscards() int { return f.countLogLines("discarded changes") }
