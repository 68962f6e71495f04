//go:build fuse

package kubernetes

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/go-jose/go-jose/v4/jwt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const operatorSecret = "the-secret-of-the-operator"

// fixture is a cluster with TLS, the key "operator" and the role "team".
type fixture struct {
	cluster        *localcluster.Cluster
	flags          []string
	issuer         *oidctest.Issuer
	keys, keysPath string
}

func TestCSI(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("namespaces and bind mounts need root")
	}
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := &fixture{issuer: oidctest.Start(t)}
	f.keys = fmt.Sprintf("[[key]]\nid = 'operator'\nsecret = %q\nread-write = ['*']\n%sread-write = ['s3://sample/team/']\n",
		operatorSecret, f.issuer.FormatRole("team"))
	f.keysPath = clustertest.WriteTemporaryFile(t, []byte(f.keys))
	authorityPath, arguments := clustertest.WriteCertificates(t)
	f.cluster = clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: append(arguments, "--keys-file="+f.keysPath),
	})
	f.flags = []string{"--endpoints=" + f.cluster.Workers[0].NativeAddress, "--tls-ca=" + authorityPath}
	t.Run("Sanity", f.testSanity)
	t.Run("MountOutlastsThePlugin", f.testMountOutlastsThePlugin)
	t.Run("KilledWriterKeepsThePreviousVersion", f.testKilledWriterKeepsThePreviousVersion)
	t.Run("WritesNeedTheHostsPIDNamespace", f.testWritesNeedTheHostsPIDNamespace)
	t.Run("DeadMountStaysUntilItIsReplaced", f.testDeadMountStaysUntilItIsReplaced)
	t.Run("NewMountKeepsEachContainersReadOnly", f.testNewMountKeepsEachContainersReadOnly)
	t.Run("NewMountHidesNoInnerMount", f.testNewMountHidesNoInnerMount)
	t.Run("KnownIssueSubPathStaysDead", f.testKnownIssueSubPathStaysDead)
	t.Run("VolumeUsesTheLatestKey", f.testVolumeUsesTheLatestKey)
	t.Run("RefusedVolumeLeavesNothing", f.testRefusedVolumeLeavesNothing)
	t.Run("RoleUsesTheLatestToken", f.testRoleUsesTheLatestToken)
}

func (f *fixture) dialStore(t *testing.T) storetest.Session {
	return storetest.Session{T: t, Backend: storetest.Dial(t, f.cluster.StoreEndpoint, f.cluster.AccessKeyID, f.cluster.Secret), Bucket: f.cluster.Bucket}
}

func (f *fixture) testMountOutlastsThePlugin(t *testing.T) {
	n := startNode(t, f.flags, hostPIDFlags)
	request := n.newRequest("restart", map[string]string{"path": "s3://sample/restart"})
	n.publish(request)
	p := n.startPod(request)
	p.expectOutput(`cd "$DATA" && exec 3>log && echo before >&3 && echo ok`, "ok")
	killContainer(n.plugin)
	p.expectOutput(`echo during >&3 && setpriv --reuid=1000 sh -c 'echo unprivileged >other && cat other'`, "unprivileged")
	n.startPlugin()
	n.publish(request)
	p.expectOutput(`echo after >&3 && exec 3>&- && echo ok`, "ok")
	f.dialStore(t).ExpectContent("restart/log", "before\nduring\nafter\n")
	if count := strings.Count(n.readLog(), "msg=mounted"); count != 1 {
		t.Errorf("the volume was mounted %d times, expected once", count)
	}
	request.Readonly = true
	if _, err := n.NodePublishVolume(t.Context(), request); status.Code(err) != codes.AlreadyExists {
		t.Errorf("other settings for the target got %v, expected AlreadyExists", err)
	}
	killContainer(p.shell)
	n.unpublish(request)
}

func (f *fixture) testKilledWriterKeepsThePreviousVersion(t *testing.T) {
	f.dialStore(t).Put("killed/checkpoint", "previous")
	n := startNode(t, f.flags, hostPIDFlags)
	request := n.newRequest("killed", map[string]string{"path": "s3://sample/killed/"})
	// The writer is a child of the pod's first process, and then that process. Its input comes from outside the pod, because it would
	// otherwise end before the kill, and tee would close the file by itself.
	for _, writer := range []string{"tee", "exec tee"} {
		n.publish(request)
		p := n.startPod(request)
		p.expectOutput(`printf '\0'; `+writer+` "$DATA/checkpoint"`, "")
		// tee has written one line to the file once it has printed the next.
		for _, line := range []string{"first\n", "second\n"} {
			must.Get(fmt.Fprint(p.input, line))
			if echoed, err := p.output.ReadString('\n'); echoed != line {
				t.Fatalf("%s printed %q (%v), expected %q", writer, echoed, err, line)
			}
		}
		killContainer(p.shell)
		n.unpublish(request)
		f.dialStore(t).ExpectContent("killed/checkpoint", "previous")
	}
}

func (f *fixture) testWritesNeedTheHostsPIDNamespace(t *testing.T) {
	f.dialStore(t).Put("isolated/file", "content")
	n := startNode(t, f.flags, containerFlags)
	request := n.newRequest("isolated", map[string]string{"path": "s3://sample/isolated/"})
	if _, err := n.NodePublishVolume(t.Context(), request); status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "hostPID") {
		t.Errorf("a writable volume got %v, expected FailedPrecondition and the remedy", err)
	}
	request.Readonly = true
	n.publish(request)
	p := n.startPod(request)
	p.expectOutput(`cat "$DATA/file"`, "content")
	p.expectOutput(`touch "$DATA/new"`, "Read-only file system")
	killContainer(p.shell)
	n.unpublish(request)
}

func (f *fixture) testDeadMountStaysUntilItIsReplaced(t *testing.T) {
	f.dialStore(t).Put("dead/file", "content")
	n := startNode(t, f.flags, hostPIDFlags)
	request := n.newRequest("dead", map[string]string{"path": "s3://sample/dead/"})
	n.publish(request)
	p := n.startPod(request)
	stopMounter := func() {
		clustertest.RequireNoError(t, n.mounter.Process.Signal(syscall.SIGTERM))
		clustertest.RequireNoError(t, n.mounter.Wait())
		n.startMounter(hostPIDFlags)
	}
	for _, endMount := range []func(){n.killMountProcesses, stopMounter} {
		endMount()
		denied := n.newRequest("dead", request.VolumeContext)
		denied.Secrets["AWS_SECRET_ACCESS_KEY"] = "wrong"
		if _, err := n.NodePublishVolume(t.Context(), denied); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a wrong secret got %v, expected PermissionDenied", err)
		}
		p.expectOutput(`touch "$DATA/lost"`, "not connected")
		p.expectOutput(`touch "$TARGET/lost"`, "not connected") // as a container that starts now would
		n.publish(request)
		p.expectOutput(`cat "$DATA/file"`, "content")
	}
	n.killMountProcesses()
	killContainer(p.shell)
	n.unpublish(request)
}

// The plugin is not told the readOnly of a container's volumeMounts, which the runtime applies only to the mount that it finds.
func (f *fixture) testNewMountKeepsEachContainersReadOnly(t *testing.T) {
	f.dialStore(t).Put("writable/file", "content")
	n := startNode(t, f.flags, hostPIDFlags)
	request := n.newRequest("writable", map[string]string{"path": "s3://sample/writable/"})
	n.publish(request)
	reader, writers := n.startPod(request), []*pod{n.startPod(request)}
	reader.expectOutput(`mount -o remount,bind,ro "$DATA" && touch "$DATA/before"`, "Read-only file system")
	// This finds any interval in which the new mount is writable.
	reader.expectOutput(`while :; do true >"$DATA/during"; done 2>/dev/null & echo ok`, "ok")
	writers[0].expectOutput(`mkdir "$DATA 2" && mount --bind "$TARGET" "$DATA 2" && DATA="$DATA 2" && echo ok`, "ok")
	for round := range 3 {
		n.killMountProcesses()
		n.publish(request)
		reader.expectOutput(`cat "$DATA/file"`, "content")
		reader.expectOutput(`touch "$DATA/after"`, "Read-only file system")
		writers = append(writers, n.startPod(request))
		for index, writer := range writers {
			name := fmt.Sprint(round, "-", index)
			writer.expectOutput(`echo written >"$DATA/`+name+`" && echo ok`, "ok")
			f.dialStore(t).ExpectContent("writable/"+name, "written\n")
		}
		// This is the state after a process that has died between its bind and its remounts.
		writers[0].expectOutput(`mount -o remount,bind,ro "$DATA" && touch "$DATA/after"`, "Read-only file system")
	}
	for _, mount := range listMounts() {
		if _, hasFlag := mount.Options["nosuid"]; mount.MountPoint == request.TargetPath && !hasFlag {
			t.Errorf("a mount of the target has the options %v, expected nosuid", mount.Options)
		}
	}
	if output := reader.runScript(`ls "$DATA"`); strings.Contains(output, "during") || strings.Contains(n.readLog(), "stays read-only") {
		t.Errorf("the volume has %q, expected no file of the reader, and no failed remount in the log", output)
	}
	for _, p := range append(writers, reader) {
		killContainer(p.shell)
	}
	n.unpublish(request)
}

func (f *fixture) testNewMountHidesNoInnerMount(t *testing.T) {
	f.dialStore(t).Put("outer/inner/stored", "content")
	n := startNode(t, f.flags, hostPIDFlags)
	for _, isReadOnly := range []bool{false, true} {
		request := n.newRequest("outer", map[string]string{"path": "s3://sample/outer/"})
		request.Readonly = isReadOnly
		n.publish(request)
		p := n.startPod(request)
		p.expectOutput(`mount -t tmpfs scratch "$DATA/inner" && echo ok`, "ok")
		n.killMountProcesses()
		if _, err := n.NodePublishVolume(t.Context(), request); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("the replacement of a mount with an inner one got %v, expected FailedPrecondition", err)
		}
		p.expectOutput(`cat "$DATA/inner/stored"`, "not connected")
		killContainer(p.shell)
		n.publish(request)
		p = n.startPod(request)
		p.expectOutput(`cat "$DATA/inner/stored"`, "content")
		killContainer(p.shell)
		n.unpublish(request)
	}
}

func (f *fixture) testKnownIssueSubPathStaysDead(t *testing.T) {
	f.dialStore(t).Put("partial/directory/file", "content")
	n := startNode(t, f.flags, hostPIDFlags)
	request := n.newRequest("partial", map[string]string{"path": "s3://sample/partial/"})
	n.publish(request)
	p := n.startPod(request)
	p.expectOutput(`mkdir "$DATA-part" && mount --bind "$TARGET/directory" "$DATA-part" && cat "$DATA-part/file"`, "content")
	n.killMountProcesses()
	n.publish(request)
	output := p.runScript(`cat "$DATA-part/file"`)
	killContainer(p.shell)
	n.unpublish(request)
	knownissue.Check(t, !strings.Contains(output, "not connected"), "a new mount reaches the containers that have a subPath of the volume")
}

func (f *fixture) testVolumeUsesTheLatestKey(t *testing.T) {
	f.dialStore(t).Put("rotated/file", "content")
	n := startNode(t, f.flags, hostPIDFlags)
	request := n.newRequest("rotated", map[string]string{"path": "s3://sample/rotated/"})
	setKey := func(id string) {
		request.Secrets = map[string]string{"AWS_ACCESS_KEY_ID": id, "AWS_SECRET_ACCESS_KEY": "the-secret-of-" + id}
	}
	formatKeys := func(ids ...string) (text string) {
		for _, id := range ids {
			text += fmt.Sprintf("[[key]]\nid = '%s'\nsecret = 'the-secret-of-%[1]s'\nread-write = ['*']\n", id)
		}
		return text
	}
	f.replaceKeys(t, f.keys+formatKeys("old", "new"))
	setKey("old")
	n.publish(request)
	p := n.startPod(request)
	setKey("new")
	n.publish(request)
	setKey("unknown")
	if _, err := n.NodePublishVolume(t.Context(), request); status.Code(err) != codes.PermissionDenied {
		t.Errorf("an unknown key got %v, expected PermissionDenied", err)
	}
	f.replaceKeys(t, f.keys+formatKeys("new"))
	p.expectOutput(`cat "$DATA/file"`, "content")
	killContainer(p.shell)
	n.unpublish(request)
}

// replaceKeys returns once the worker has loaded keys.
func (f *fixture) replaceKeys(t *testing.T, keys string) {
	countReloads := func() int {
		return strings.Count(string(must.Get(os.ReadFile(f.cluster.Workers[0].LogPath))), "reloaded --keys-file")
	}
	previousCount := countReloads()
	clustertest.RequireNoError(t, os.WriteFile(f.keysPath+".new", []byte(keys), 0o600))
	clustertest.RequireNoError(t, os.Rename(f.keysPath+".new", f.keysPath))
	storetest.WaitUntil(t, "the worker has reloaded its keys", func() bool { return countReloads() > previousCount })
}

func (f *fixture) testRefusedVolumeLeavesNothing(t *testing.T) {
	n := startNode(t, f.flags, hostPIDFlags)
	checkCode := func(name string, request *spec.NodePublishVolumeRequest, token string, expected codes.Code) {
		setToken(request, token)
		if _, err := n.NodePublishVolume(t.Context(), request); status.Code(err) != expected || strings.Contains(err.Error()+n.readLog(), token) {
			t.Errorf("%s: got %v, expected %s, and the token in no message", name, err, expected)
		}
		n.checkIsClean()
	}
	for name, refused := range f.issuer.SignRefusedTokens() {
		checkCode(name, n.newRequest("refused", map[string]string{"path": "s3://sample/team/", "role": "team"}), refused.Token, codes.PermissionDenied)
	}
	token := f.issuer.SignToken()
	checkCode("another prefix", n.newRequest("refused", map[string]string{"path": "s3://sample/", "role": "team"}), token, codes.PermissionDenied)
	checkCode("a flag", n.newRequest("refused", map[string]string{"path": "s3://sample/", "spool-dir": "/"}), token, codes.InvalidArgument)
}

func (f *fixture) testRoleUsesTheLatestToken(t *testing.T) {
	n := startNode(t, f.flags, hostPIDFlags)
	request, keyRequest := n.newRequest("role", map[string]string{"path": "s3://sample/team/", "role": "team"}), n.newRequest("key", map[string]string{"path": "s3://sample/"})
	tokens := []string{f.issuer.SignToken(), f.issuer.SignToken(func(c *jwt.Claims) { c.Subject = "system:serviceaccount:next:trainer" })}
	setToken(request, tokens[0])
	n.publish(request)
	n.publish(keyRequest)
	p := n.startPod(request)
	p.expectOutput(`echo first >"$DATA/file" && echo ok`, "ok")
	setToken(request, tokens[1])
	n.publish(request)
	// This revokes the mount's key, and only the second token gets another.
	f.replaceKeys(t, strings.Replace(f.keys, ":team:", ":next:", 1))
	p.expectOutput(`echo second >>"$DATA/file" && echo ok`, "ok")
	f.dialStore(t).ExpectContent("team/file", "first\nsecond\n")

	visible := n.readLog()
	for _, child := range listChildren(n.mounter) {
		visible += string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", child)))) + string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/environ", child))))
	}
	for _, secret := range append(tokens, operatorSecret) {
		if strings.Contains(visible, secret) || strings.Count(visible, "mount-process") != 2 {
			t.Errorf("expected two mount processes, and %q in no log, argument or variable:\n%s", secret, visible)
		}
	}
}
