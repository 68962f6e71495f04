package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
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
	arguments := append([]string{"up", "--workers=2", "--base-port=0", "--restart-delay=10ms", "--memory-limit=256MiB", "--data-dir", directory}, fastStoreArguments...)
	startUp := func(extraArguments ...string) *exec.Cmd {
		up := exec.CommandContext(t.Context(), binary, append(arguments, extraArguments...)...)
		up.Stderr = t.Output()
		output, err := up.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, up.Start())
		t.Cleanup(func() { _ = up.Wait() })
		_, err = output.Read(make([]byte, 4096)) // up prints once cluster.env is written.
		requireNoError(t, err)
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
			requireNoError(t, err)
			pids = append(pids, pid)
		}
		return pids
	}

	up := startUp("--dataset=prefix=few/,count=7,size=1KiB")
	runShell(`echo kept | "$ringcache" cp - s3://$RINGCACHE_BUCKET/file`)
	output, _ := exec.Command(binary, arguments...).CombinedOutput()
	requireContains(t, string(output), "in use by another cluster")

	killed := getPIDs()[0]
	requireNoError(t, syscall.Kill(killed, syscall.SIGKILL))
	storetest.WaitUntil(t, "cluster.env names the restarted worker", func() bool { return getPIDs()[0] != killed })

	pids := getPIDs()
	requireNoError(t, up.Process.Signal(syscall.SIGTERM))
	requireNoError(t, up.Wait())
	for _, pid := range pids {
		if !hasExited(pid) {
			t.Errorf("process %d outlived up", pid)
		}
	}

	configPath := filepath.Join(t.TempDir(), "ringcache.toml")
	requireNoError(t, os.WriteFile(configPath, []byte("[worker]\nlog-format = \"json\"\n"), 0o600))
	up = startUp("--config", configPath)
	log, err := os.ReadFile(filepath.Join(directory, "logs", "worker-0.log"))
	requireNoError(t, err)
	requireContains(t, string(log), `"msg":"worker started"`)
	requireContains(t, runShell(`"$ringcache" cat s3://$RINGCACHE_BUCKET/file; "$ringcache" ls s3://$RINGCACHE_BUCKET/few/ | wc -l`), "kept\n7")
	pids = getPIDs()
	requireNoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
	requireNoError(t, up.Process.Kill())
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
	}, fastStoreArguments...)
	for _, argument := range append(tlsArguments, "--tls-ca="+authorityPath) {
		arguments = append(arguments, "--worker-flag="+argument)
	}
	up := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	up.Cancel = func() error { return up.Process.Signal(os.Interrupt) }
	output, err := up.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	_, err = output.Read(make([]byte, 4096)) // up prints once cluster.env is written.
	requireNoError(t, err)
	environment, err := os.ReadFile(filepath.Join(directory, "cluster.env"))
	requireNoError(t, err)
	requireContains(t, string(environment), "AWS_ENDPOINT_URL=https://", "RINGCACHE_S3_ENDPOINTS=https://", "RINGCACHE_ADMIN_ENDPOINTS=http://",
		"AWS_CA_BUNDLE=")
	listing, _ := exec.Command("sh", "-ec", `. "$1/cluster.env"; "$2" ls s3://sample/`, "sh", directory, up.Path).CombinedOutput()
	requireContains(t, string(listing), "few/")
}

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

func TestUpWithoutTLSIgnoresExportedAuthority(t *testing.T) {
	t.Parallel()
	clustertest.AcquireSlot(t)
	authorityPath, _ := clustertest.WriteCertificates(t)
	up := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{
		"up", "--workers=1", "--base-port=0", "--memory-limit=256MiB", "--dataset=prefix=few/,count=1,size=1", "--data-dir", t.TempDir(),
	}, fastStoreArguments...)...)
	up.Env, up.Stderr = append(os.Environ(), "RINGCACHE_TLS_CA="+authorityPath), t.Output()
	up.Cancel = func() error { return up.Process.Signal(os.Interrupt) }
	output, err := up.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	_, err = output.Read(make([]byte, 4096)) // up prints once its workers are ready.
	requireNoError(t, err)
}
