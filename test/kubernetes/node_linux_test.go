//go:build fuse

package kubernetes

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/prometheus/procfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// The namespaces of a container, and those of one with hostPID.
const (
	containerFlags = syscall.CLONE_NEWNS | syscall.CLONE_NEWPID
	hostPIDFlags   = syscall.CLONE_NEWNS
)

// node is a mount namespace with a plugin and a mounter. Its methods must run on the goroutine of startNode.
type node struct {
	spec.NodeClient
	t               *testing.T
	directory       string
	clusterFlags    []string
	plugin, mounter *exec.Cmd
}

func startNode(t *testing.T, clusterFlags []string, mounterFlags uintptr) *node {
	// The directory of t.TempDir has the test's name, which is too long for the path of a socket.
	n := &node{t: t, directory: must.Get(os.MkdirTemp("", "csi")), clusterFlags: clusterFlags}
	runtime.LockOSThread() // The thread ends with the test, and the namespace with it.
	clustertest.RequireNoError(t, syscall.Unshare(syscall.CLONE_NEWNS))
	clustertest.RequireNoError(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	// A copy of another test's mount would keep that alive after its unmount.
	for _, mount := range listMounts() {
		if strings.HasPrefix(mount.FSType, "fuse") {
			_ = syscall.Unmount(mount.MountPoint, syscall.MNT_DETACH) // That test can have removed the directory.
		}
	}
	clustertest.RequireNoError(t, os.Mkdir(n.getPath("pods"), 0o750))
	clustertest.RequireNoError(t, syscall.Mount(n.getPath("pods"), n.getPath("pods"), "", syscall.MS_BIND, ""))
	clustertest.RequireNoError(t, syscall.Mount("", n.getPath("pods"), "", syscall.MS_SHARED, ""))
	t.Cleanup(func() {
		if log := n.readLog(); t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic: ") {
			t.Errorf("the node's log:\n%s", log)
		}
		clustertest.RequireNoError(t, syscall.Unmount(n.getPath("pods"), syscall.MNT_DETACH))
		clustertest.RequireNoError(t, os.RemoveAll(n.directory))
	})
	n.startMounter(mounterFlags)
	n.startPlugin()
	return n
}

func listMounts() []*procfs.MountInfo { return must.Get(procfs.GetProcMounts(syscall.Gettid())) }

func (n *node) getPath(elements ...string) string {
	return filepath.Join(n.directory, filepath.Join(elements...))
}

func (n *node) readLog() string { return string(must.Get(os.ReadFile(n.getPath("log")))) }

// startContainer runs command until the test ends.
func (n *node) startContainer(command *exec.Cmd, namespaceFlags uintptr) {
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: namespaceFlags}
	clustertest.RequireNoError(n.t, command.Start())
	n.t.Cleanup(func() { killContainer(command) })
}

// startService returns once the process has logged readyText.
func (n *node) startService(namespaceFlags uintptr, readyText string, arguments ...string) *exec.Cmd {
	log := must.Get(os.OpenFile(n.getPath("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	command := exec.Command(clustertest.BuildBinary(n.t), append(arguments, "--state-dir="+n.getPath("state"), "--log-level=debug")...)
	command.Stderr = log
	previousCount := strings.Count(n.readLog(), readyText)
	n.startContainer(command, namespaceFlags)
	storetest.WaitUntil(n.t, readyText, func() bool { return strings.Count(n.readLog(), readyText) > previousCount })
	return command
}

func (n *node) startMounter(namespaceFlags uintptr) {
	n.mounter = n.startService(namespaceFlags, "CSI mounter started", "csi", "mounter")
}

func (n *node) startPlugin() {
	n.plugin = n.startService(containerFlags, "CSI plugin started",
		append([]string{"csi", "--node-id=node", "--socket=" + n.getPath("csi.sock")}, n.clusterFlags...)...)
	connection := must.Get(grpc.NewClient("unix://"+n.getPath("csi.sock"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	n.t.Cleanup(func() { _ = connection.Close() })
	n.NodeClient = spec.NewNodeClient(connection)
}

func listChildren(command *exec.Cmd) (children []int) {
	for _, process := range must.Get(procfs.AllProcs()) {
		if stat, err := process.Stat(); err == nil && stat.PPID == command.Process.Pid {
			children = append(children, process.PID)
		}
	}
	return children
}

func killChildren(command *exec.Cmd) {
	for _, child := range listChildren(command) {
		_ = syscall.Kill(child, syscall.SIGKILL) // That of a refused request can have exited.
	}
}

func (n *node) killMountProcesses() {
	killChildren(n.mounter)
	storetest.WaitUntil(n.t, "the process has ended", func() bool { return len(listChildren(n.mounter)) == 0 })
}

// killContainer ends every process of a container, as its runtime does. The end of a PID namespace is one step.
func killContainer(command *exec.Cmd) {
	if command.ProcessState != nil {
		return
	}
	if command.SysProcAttr.Cloneflags&syscall.CLONE_NEWPID == 0 {
		killChildren(command)
	}
	_ = command.Process.Kill()
	_ = command.Wait()
}

// newRequest returns the kubelet's request for an inline volume, with the key "operator" unless it has a role.
func (n *node) newRequest(name string, attributes map[string]string) *spec.NodePublishVolumeRequest {
	request := &spec.NodePublishVolumeRequest{
		VolumeId: name, TargetPath: n.getPath("pods", name),
		VolumeContext: map[string]string{"csi.storage.k8s.io/ephemeral": "true", "csi.storage.k8s.io/pod.name": name},
		VolumeCapability: &spec.VolumeCapability{
			AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{}},
			AccessMode: &spec.VolumeCapability_AccessMode{Mode: spec.VolumeCapability_AccessMode_SINGLE_NODE_WRITER},
		},
	}
	maps.Copy(request.VolumeContext, attributes)
	if attributes["role"] == "" {
		request.Secrets = map[string]string{"AWS_ACCESS_KEY_ID": "operator", "AWS_SECRET_ACCESS_KEY": operatorSecret + "\n"}
	}
	return request
}

func setToken(request *spec.NodePublishVolumeRequest, token string) {
	request.VolumeContext["csi.storage.k8s.io/serviceAccount.tokens"] = fmt.Sprintf(
		`{"ringcache": {"token": %q, "expirationTimestamp": "2100-01-01T00:00:00Z"}}`, token)
}

func (n *node) publish(request *spec.NodePublishVolumeRequest) {
	n.t.Helper()
	_, err := n.NodePublishVolume(n.t.Context(), request)
	clustertest.RequireNoError(n.t, err)
}

// unpublish also checks that nothing of the volume is left on the node.
func (n *node) unpublish(request *spec.NodePublishVolumeRequest) {
	n.t.Helper()
	_, err := n.NodeUnpublishVolume(n.t.Context(), &spec.NodeUnpublishVolumeRequest{VolumeId: request.VolumeId, TargetPath: request.TargetPath})
	clustertest.RequireNoError(n.t, err)
	n.checkIsClean()
}

func (n *node) checkIsClean() {
	n.t.Helper()
	storetest.WaitUntil(n.t, "no mount process runs", func() bool { return len(listChildren(n.mounter)) == 0 })
	if pods, state := must.Get(os.ReadDir(n.getPath("pods"))), must.Get(os.ReadDir(n.getPath("state"))); len(pods) > 0 || len(state) > 1 {
		n.t.Errorf("the node has the targets %v and the state %v, expected only the mounter's socket", pods, state)
	}
}

// pod is a shell in its own namespaces, with the volume at $DATA and HostToContainer propagation.
type pod struct {
	t      *testing.T
	shell  *exec.Cmd
	input  io.Writer
	output *bufio.Reader
}

func (n *node) startPod(request *spec.NodePublishVolumeRequest) *pod {
	p := &pod{t: n.t, shell: exec.Command("sh", "-c", "exec sh 2>&1")}
	p.shell.Env = append(os.Environ(), "LC_ALL=C", "TARGET="+request.TargetPath, "DATA="+must.Get(os.MkdirTemp(n.directory, "data")))
	p.input, p.output = must.Get(p.shell.StdinPipe()), bufio.NewReader(must.Get(p.shell.StdoutPipe()))
	n.startContainer(p.shell, containerFlags)
	p.expectOutput(`mount --make-rslave / && mount --bind "$TARGET" "$DATA" && echo $$`, "1")
	return p
}

// runScript returns the output of script.
func (p *pod) runScript(script string) string {
	p.t.Helper()
	fmt.Fprintf(p.input, "%s; printf '\\0'\n", script)
	output, err := p.output.ReadString(0)
	if err != nil {
		p.t.Fatalf("%s printed %q, and then: %v", script, output, err)
	}
	return output
}

// expectOutput runs script, and ends the test unless its output has expected.
func (p *pod) expectOutput(script, expected string) {
	p.t.Helper()
	if output := p.runScript(script); !strings.Contains(output, expected) {
		p.t.Fatalf("%s printed %q, expected %q", script, output, expected)
	}
}
