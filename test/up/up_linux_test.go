package up

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"al.essio.dev/pkg/shellescape"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// hasExited also accepts a zombie, since a container's first process may never reap one.
func hasExited(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return syscall.Kill(pid, 0) != nil || strings.Contains(string(status), ") Z ")
}

func TestUp(t *testing.T) {
	t.Parallel()
	clustertest.AcquireSlot(t)
	binary, directory := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "data directory")
	environmentPath := filepath.Join(directory, "cluster.env")
	arguments := append([]string{"up", "--workers=2", "--base-port=0", "--restart-delay=10ms", "--memory-limit=256MiB", "--data-dir", directory}, clustertest.FastStoreArguments...)
	startUp := func(extraArguments ...string) *exec.Cmd {
		up := exec.CommandContext(t.Context(), binary, append(arguments, extraArguments...)...)
		up.Stderr = t.Output()
		output, err := up.StdoutPipe()
		clustertest.RequireNoError(t, err)
		clustertest.RequireNoError(t, up.Start())
		t.Cleanup(func() { _ = up.Wait() })
		_, err = output.Read(make([]byte, 4096)) // up prints once cluster.env is written.
		clustertest.RequireNoError(t, err)
		return up
	}
	runShell := func(script string) string {
		output, err := exec.Command("sh", "-ec", `. "$1"; ringcache=$2; `+script, "sh", environmentPath, binary).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", script, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	getPIDs := func() (pids []int) {
		for text := range strings.SplitSeq(runShell(`echo $RINGCACHE_WORKER_PIDS,$RINGCACHE_STORE_PID`), ",") {
			pid, err := strconv.Atoi(text)
			clustertest.RequireNoError(t, err)
			pids = append(pids, pid)
		}
		return pids
	}

	up := startUp("--dataset=prefix=few/,count=7,size=1KiB")
	runShell(`echo kept | "$ringcache" cp - s3://$RINGCACHE_BUCKET/file`)
	output, _ := exec.Command(binary, arguments...).CombinedOutput()
	clustertest.RequireContains(t, string(output), "in use by another cluster")

	killed := getPIDs()[0]
	clustertest.RequireNoError(t, syscall.Kill(killed, syscall.SIGKILL))
	storetest.WaitUntil(t, "cluster.env names the restarted worker", func() bool { return getPIDs()[0] != killed })

	pids := getPIDs()
	clustertest.RequireNoError(t, up.Process.Signal(syscall.SIGTERM))
	clustertest.RequireNoError(t, up.Wait())
	for _, pid := range pids {
		if !hasExited(pid) {
			t.Errorf("process %d outlived up", pid)
		}
	}

	configPath := filepath.Join(t.TempDir(), "ringcache.toml")
	clustertest.RequireNoError(t, os.WriteFile(configPath, []byte("[worker]\nlog-format = \"json\"\n"), 0o600))
	up = startUp("--config", configPath)
	log, err := os.ReadFile(filepath.Join(directory, "logs", "worker-0.log"))
	clustertest.RequireNoError(t, err)
	clustertest.RequireContains(t, string(log), `"msg":"worker started"`)
	clustertest.RequireContains(t, runShell(`"$ringcache" cat s3://$RINGCACHE_BUCKET/file; "$ringcache" ls s3://$RINGCACHE_BUCKET/few/ | wc -l`), "kept\n7")
	pids = getPIDs()
	clustertest.RequireNoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
	clustertest.RequireNoError(t, up.Process.Kill())
	for _, pid := range pids {
		storetest.WaitUntil(t, fmt.Sprint("process ", pid, " has exited with up"), func() bool { return hasExited(pid) })
	}
}

func TestUpWithTLSExportsHTTPSEndpoints(t *testing.T) {
	t.Parallel()
	clustertest.AcquireSlot(t)
	directory := t.TempDir()
	authorityPath, tlsArguments := clustertest.WriteCertificates(t)
	arguments := append([]string{
		"up", "--workers=1", "--base-port=0", "--memory-limit=256MiB", "--dataset=prefix=few/,count=1,size=1", "--data-dir", directory,
	}, clustertest.FastStoreArguments...)
	for _, argument := range append(tlsArguments, "--tls-ca="+authorityPath) {
		arguments = append(arguments, "--worker-flag="+argument)
	}
	up := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	up.Cancel = func() error { return up.Process.Signal(os.Interrupt) }
	output, err := up.StdoutPipe()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	_, err = output.Read(make([]byte, 4096)) // up prints once cluster.env is written.
	clustertest.RequireNoError(t, err)
	environment, err := os.ReadFile(filepath.Join(directory, "cluster.env"))
	clustertest.RequireNoError(t, err)
	clustertest.RequireContains(t, string(environment), "AWS_ENDPOINT_URL=https://", "RINGCACHE_S3_ENDPOINTS=https://", "RINGCACHE_ADMIN_ENDPOINTS=http://",
		"AWS_CA_BUNDLE=")
	listing, _ := exec.Command("sh", "-ec", `. "$1/cluster.env"; "$2" ls s3://sample/`, "sh", directory, up.Path).CombinedOutput()
	clustertest.RequireContains(t, string(listing), "few/")
}

// startUpInShell runs script, and then up with one worker in the same shell. It returns when the cluster is ready.
func startUpInShell(t *testing.T, script, directory string, arguments ...string) *exec.Cmd {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	up := exec.CommandContext(ctx, "sh", slices.Concat([]string{
		"-ec", script + "\n" + `exec "$@"`, "sh", clustertest.BuildBinary(t),
		"up", "--workers=1", "--base-port=0", "--memory-limit=256MiB", "--restart-delay=10ms", "--data-dir", directory,
	}, clustertest.FastStoreArguments, arguments)...)
	up.Stderr, up.Cancel = t.Output(), func() error { return up.Process.Signal(os.Interrupt) }
	output, err := up.StdoutPipe()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	_, err = output.Read(make([]byte, 4096)) // up prints once cluster.env is written.
	clustertest.RequireNoError(t, err)
	return up
}

// runInClusterShell returns the output of script in a shell that has sourced the cluster.env in directory.
func runInClusterShell(t *testing.T, directory, script string) string {
	t.Helper()
	output, err := exec.Command("sh", "-ec", `. "$1/cluster.env"; ringcache=$2; `+script, "sh", directory, clustertest.BuildBinary(t)).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestUpIgnoresVariablesOfEarlierCluster(t *testing.T) {
	t.Parallel()
	clustertest.AcquireSlot(t)
	const datasetFlag = "--dataset=prefix=few/,count=1,size=1"
	writeConfiguration := func() (authorityPath, argument string) {
		authorityPath, arguments := clustertest.WriteCertificates(t)
		text := "[worker]\n"
		for _, argument := range arguments {
			name, path, _ := strings.Cut(strings.TrimPrefix(argument, "--"), "=")
			text += fmt.Sprintf("%s = %q\n", name, path)
		}
		return authorityPath, "--config=" + clustertest.WriteTemporaryFile(t, []byte(text))
	}
	earlier := t.TempDir()
	earlierAuthority, argument := writeConfiguration()
	up := startUpInShell(t, "", earlier, datasetFlag, argument)
	clustertest.RequireNoError(t, errors.Join(up.Process.Signal(os.Interrupt), up.Wait(), os.Remove(earlierAuthority)))
	source := ". " + shellescape.Quote(filepath.Join(earlier, "cluster.env"))

	later := t.TempDir()
	laterAuthority, argument := writeConfiguration()
	startUpInShell(t, source, later, datasetFlag, argument)
	clustertest.RequireContains(t, runInClusterShell(t, later, `echo "$RINGCACHE_TLS_CA"; "$ringcache" ls s3://sample/`), laterAuthority, "few/")
}

func TestUpKeepsAuthorityThatUserExported(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	clustertest.AcquireSlot(t)
	authorityPath, arguments := clustertest.WriteCertificates(t)
	script := ""
	for _, argument := range arguments {
		name, path, _ := strings.Cut(strings.TrimPrefix(argument, "--"), "=")
		script += fmt.Sprintf("export RINGCACHE_%s=%s\n", strings.ToUpper(strings.ReplaceAll(name, "-", "_")), shellescape.Quote(path))
	}
	directory := t.TempDir()
	up := startUpInShell(t, script, directory, "--dataset=prefix=few/,count=1,size=1")
	clustertest.RequireNoError(t, errors.Join(up.Process.Signal(os.Interrupt), up.Wait()))
	startUpInShell(t, script+". "+shellescape.Quote(filepath.Join(directory, "cluster.env")), directory)
	clustertest.RequireContains(t, runInClusterShell(t, directory, `echo "$RINGCACHE_TLS_CA"; "$ringcache" ls s3://sample/`), authorityPath, "few/")
}

func TestUpLogsCauseOfUnreadyWorker(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	clustertest.AcquireSlot(t)
	_, arguments := clustertest.WriteCertificates(t)
	directory := t.TempDir()
	up := &localcluster.Process{Name: "up", Binary: clustertest.BuildBinary(t), LogPath: filepath.Join(directory, "up.log")}
	up.Arguments = slices.Concat([]string{
		"up", "--workers=2", "--base-port=0", "--memory-limit=256MiB", "--dataset=prefix=few/,count=1,size=1", "--data-dir", directory,
	}, clustertest.FastStoreArguments)
	for _, argument := range arguments {
		if !strings.HasPrefix(argument, "--tls-ca=") { // Without it, the workers reject each other's certificates.
			up.Arguments = append(up.Arguments, "--worker-flag="+argument)
		}
	}
	clustertest.RequireNoError(t, up.Start())
	defer up.Kill()
	clustertest.WaitForLog(t, up, "cannot join the ring")
}

func TestUpAddsConfiguredDatasetsOnlyAtItsStart(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const spec = "prefix=d/,count=3,size=100"
	for name, argument := range map[string]string{
		"top level":     "--config=" + clustertest.WriteTemporaryFile(t, []byte("dataset = ['"+spec+"']")),
		"table":         "--config=" + clustertest.WriteTemporaryFile(t, []byte("[emulator]\ndataset = ['"+spec+"']")),
		"emulator flag": "--emulator-flag=--dataset=" + spec,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.AcquireSlot(t)
			directory := t.TempDir()
			startUpInShell(t, "", directory, argument)
			getVariable := func(name string) string { return runInClusterShell(t, directory, "echo $"+name) }
			expectObjectCount := func(expected string) {
				t.Helper()
				actual := runInClusterShell(t, directory, `"$ringcache" sync s3://sample/ >/dev/null; "$ringcache" ls -r s3://sample/ | wc -l`)
				if actual != expected {
					t.Fatalf("the bucket has %s objects, expected %s", actual, expected)
				}
			}
			expectObjectCount("3")
			control := emulator.NewClient(getVariable("RINGCACHE_STORE_ENDPOINT"), getVariable("AWS_ACCESS_KEY_ID"), getVariable("AWS_SECRET_ACCESS_KEY"))
			clustertest.RequireNoError(t, control.AddDataset(t.Context(), dataset.Spec{Bucket: "sample", Prefix: "d/", Count: 5, MinSize: 200}))
			killed := getVariable("RINGCACHE_STORE_PID")
			runInClusterShell(t, directory, "kill -KILL "+killed)
			storetest.WaitUntil(t, "cluster.env names the restarted emulator", func() bool { return getVariable("RINGCACHE_STORE_PID") != killed })
			expectObjectCount("5")
		})
	}
}

func TestUpWithoutTLSIgnoresExportedAuthority(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	clustertest.AcquireSlot(t)
	authorityPath, _ := clustertest.WriteCertificates(t)
	up := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{
		"up", "--workers=1", "--base-port=0", "--memory-limit=256MiB", "--dataset=prefix=few/,count=1,size=1", "--data-dir", t.TempDir(),
	}, clustertest.FastStoreArguments...)...)
	up.Env, up.Stderr = append(os.Environ(), "RINGCACHE_TLS_CA="+authorityPath), t.Output()
	up.Cancel = func() error { return up.Process.Signal(os.Interrupt) }
	output, err := up.StdoutPipe()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	_, err = output.Read(make([]byte, 4096)) // up prints once its workers are ready.
	clustertest.RequireNoError(t, err)
}
