package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func dialWorker(t *testing.T, worker *localcluster.Worker, keyID, secret string) *native.Remote {
	remote := native.NewRemote(worker.NativeAddress, rpc.DialConfig{KeyID: keyID, Secret: secret})
	t.Cleanup(remote.Close)
	return remote
}

// slowBody is size zeros. It gives one KiB per 20 ms until release is closed.
type slowBody struct {
	size    int
	started chan struct{}
	release <-chan struct{}
}

const slowBodySize = 16 << 20

func (b *slowBody) Read(destination []byte) (int, error) {
	if b.size == 0 {
		return 0, io.EOF
	}
	select {
	case <-b.release:
	case <-time.After(20 * time.Millisecond):
		destination = destination[:min(len(destination), 1<<10)]
	}
	count := min(len(destination), b.size)
	clear(destination[:count])
	// After 64 KiB, an HTTP client has sent its header and had an answer to it.
	if threshold := slowBodySize - 64<<10; b.size > threshold && b.size-count <= threshold {
		b.started <- struct{}{}
	}
	b.size -= count
	return count, nil
}

func TestDrainAndSignalFinishLongWrites(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: fastStoreArguments})
	stopped, drained := cluster.Workers[0], cluster.Workers[1]
	writers := map[object.Path]object.Writer{}
	for _, worker := range []*localcluster.Worker{stopped, drained} {
		writers[object.Path("sample/native-"+worker.Name)] = dialWorker(t, worker, cluster.AccessKeyID, cluster.Secret)
		writers[object.Path("sample/s3-"+worker.Name)] = newS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret)
	}
	started, release, results := make(chan struct{}, len(writers)), make(chan struct{}), make(chan error, len(writers))
	for path, writer := range writers {
		go func() {
			_, err := writer.Put(t.Context(), path, object.Body{Reader: &slowBody{slowBodySize, started, release}, Size: slowBodySize}, object.PutOptions{})
			results <- wrapPathError(path, err)
		}()
	}
	for range writers {
		<-started
	}
	exits := make(chan error, 2)
	go func() { exits <- stopped.Stop(t.Context()) }()
	go func() { exits <- clustertest.NewCommand(t, cluster, "drain", drained.NativeAddress).Run() }()
	waitForLog(t, stopped.Process, "msg=drained")
	waitForLog(t, drained.Process, "msg=drained")
	select {
	case err := <-exits:
		t.Fatalf("the worker or the drain command has exited with %v while its writes run", err)
	case <-time.After(2 * time.Second):
	}
	close(release)
	for range writers {
		requireNoError(t, <-results)
	}
	requireNoError(t, errors.Join(<-exits, <-exits))
	c := clustertest.Dial(t, cluster)
	for path := range writers {
		if version, err := c.Stat(t.Context(), path); err != nil || version.Size != slowBodySize {
			t.Errorf("%s has %d bytes (%v), expected %d", path, version.Size, err, slowBodySize)
		}
	}
}

func TestLastWorkerFinishesLongWrite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: fastStoreArguments})
	writer := dialWorker(t, cluster.Workers[0], cluster.AccessKeyID, cluster.Secret)
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Put(t.Context(), "sample/file",
			object.Body{Reader: &slowBody{slowBodySize, started, release}, Size: slowBodySize}, object.PutOptions{})
		return err
	})
	<-started
	time.AfterFunc(23*time.Second, func() { close(release) }) // A worker that is not the last leaves the ring after 20 s.
	for _, worker := range cluster.Workers {
		group.Go(func() error { return worker.Stop(t.Context()) })
	}
	requireNoError(t, group.Wait())
}

func TestStoppingClusterFinishesLongWritesOfEveryWorker(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: fastStoreArguments})
	started, release := make(chan struct{}, 2*len(cluster.Workers)), make(chan struct{})
	var group errgroup.Group
	for _, worker := range cluster.Workers {
		for index, writer := range []object.Writer{
			dialWorker(t, worker, cluster.AccessKeyID, cluster.Secret), newS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret),
		} {
			path := object.Path(fmt.Sprint("sample/", worker.Name, "-", index))
			group.Go(func() error {
				_, err := writer.Put(t.Context(), path, object.Body{Reader: &slowBody{slowBodySize, started, release}, Size: slowBodySize}, object.PutOptions{})
				return wrapPathError(path, err)
			})
			<-started
		}
	}
	time.AfterFunc(25*time.Second, func() { close(release) }) // A worker can leave the ring after 20 s.
	for _, worker := range cluster.Workers {
		group.Go(func() error { return worker.Stop(t.Context()) })
	}
	requireNoError(t, group.Wait())
}

func TestWorkerExitsWhenItsAuthorityExpires(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: fastStoreArguments})
	worker := cluster.Workers[0]
	requireNoError(t, worker.Stop(t.Context()))
	worker.Arguments = append(worker.Arguments, clustertest.NewAuthorityWithLifetime(t, 5*time.Second).WriteCertificate(time.Hour)...)
	// A slow start can miss the authority's lifetime, and then gives the second message twice.
	for _, message := range []string{"expired at", `"CN=test authority" in the chain of --tls-cert and --tls-ca expired`} {
		requireNoError(t, worker.Start())
		waitForLog(t, worker.Process, message)
		if err := worker.Wait(); err == nil {
			t.Error("the worker has exited with status 0, expected a failure")
		}
	}
}

func TestHealthChecksAnswerWithoutStore(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: fastStoreArguments})
	worker := cluster.Workers[0]
	worker.Kill()
	cluster.Emulator.Kill()
	requireNoError(t, worker.Start())
	waitForLog(t, worker.Process, "the store is not ready")
	for path, expected := range map[string]string{"/healthz": "200 OK", "/readyz": "503", "/metrics": "\nringcache_serving 0\n"} {
		response, err := (&http.Client{Timeout: 10 * time.Second}).Get(worker.AdminEndpoint + path)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		requireContains(t, response.Status+string(body), expected)
	}
	requireNoError(t, cluster.Emulator.Restart(t.Context()))
	requireNoError(t, worker.WaitUntilReady(t.Context()))
}

func requireWritesAndReads(t *testing.T, method accessMethod) {
	t.Helper()
	for index := range 10 {
		path := object.Path(fmt.Sprint("sample/", index))
		requireNoError(t, method.write(path, []byte("content")))
		_, err := method.read(path)
		requireNoError(t, err)
	}
}

func TestClientFollowsRestartWithoutOneControlObject(t *testing.T) {
	for _, name := range []object.Path{"peer-secret", "ring.json"} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: fastStoreArguments})
			method, direct := newClientMethod(t, cluster), newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
			requireWritesAndReads(t, method)
			for _, worker := range cluster.Workers {
				worker.Kill()
			}
			requireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/"+name, object.WriteConditions{}))
			for _, worker := range cluster.Workers {
				requireNoError(t, worker.Start())
			}
			requireNoError(t, cluster.WaitUntilReady(t.Context()))
			requireWritesAndReads(t, method)
		})
	}
}

// The second deletion is that of all control objects, as for a separate cluster on a copy of the store.
func TestIdleClientFollowsNewRingDocumentAndLaterSecret(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: fastStoreArguments})
	worker, direct := cluster.Workers[0], newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	restartWithout := func(names ...object.Path) {
		requireNoError(t, worker.Stop(t.Context()))
		for _, name := range names {
			requireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/"+name, object.WriteConditions{}))
		}
		requireNoError(t, worker.Start())
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	idle, err := router.Dial(t.Context(), []string{worker.NativeAddress}, router.Config{
		Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret}, RetryTimeout: 5 * time.Second,
	})
	requireNoError(t, err)
	t.Cleanup(idle.Close)
	restartWithout("ring.json")
	restartWithout("peer-secret")
	requireNoError(t, putObject(t, idle, "sample/file", "content"))
	restartWithout("ring.json", "peer-secret")
	requireContains(t, fmt.Sprint(putObject(t, idle, "sample/file", "content")), "another ring document and peer secret: restart this client")
}

func TestWorkersFollowReplacedPeerSecret(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: fastStoreArguments})
	direct := newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	dialRouter := func() *router.Router {
		dialed, err := router.Dial(t.Context(), []string{cluster.Workers[0].NativeAddress}, router.Config{
			Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret}, RetryTimeout: 3 * time.Second,
		})
		requireNoError(t, err)
		t.Cleanup(func() { dialed.Close() })
		return dialed
	}
	earlier := dialRouter()
	originID := earlier.Ring().OriginID
	clustertest.RunCommand(t, cluster, "pin", "--no-preload", "s3://sample/pinned/")
	// This is the state after the control prefix was emptied, and a starting worker has generated a secret.
	requireNoError(t, cluster.Workers[0].Stop(t.Context()))
	requireNoError(t, putObject(t, direct, localcluster.ControlBucket+"/peer-secret", "another secret"))
	requireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/ring.json", object.WriteConditions{}))
	requireNoError(t, cluster.Workers[0].Start())
	for _, worker := range cluster.Workers[1:] {
		waitForLog(t, worker.Process, "peer-secret under the control prefix was replaced")
	}
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireWritesAndReads(t, newClientMethod(t, cluster))
	// A running worker that replaces the ring document keeps its origin. If the starting one does, it is another cluster for a client.
	if err := putObject(t, earlier, "sample/file", "content"); dialRouter().Ring().OriginID == originID {
		requireNoError(t, err)
	} else {
		requireContains(t, fmt.Sprint(err), "another ring document and peer secret: restart this client")
	}
	requireContains(t, clustertest.RunCommand(t, cluster, "pin"), "s3://sample/pinned/")
}

func TestClientKeyFollowsStoreKey(t *testing.T) {
	t.Parallel()
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	writeCredentials := func(keyID, secret, token string) {
		requireNoError(t, os.WriteFile(credentialsPath+".new",
			fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\naws_session_token=%s\n", keyID, secret, token), 0o600))
		requireNoError(t, os.Rename(credentialsPath+".new", credentialsPath))
	}
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: fastStoreArguments,
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			writeCredentials(cluster.AccessKeyID, cluster.Secret, "")
			worker.Environment = append(worker.Environment, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_PROFILE=",
				"AWS_SHARED_CREDENTIALS_FILE="+credentialsPath)
		},
	})
	worker := cluster.Workers[0]
	oldWriters := []object.Writer{
		dialWorker(t, worker, cluster.AccessKeyID, cluster.Secret), newS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret),
	}
	for _, writer := range oldWriters {
		requireNoError(t, putObject(t, writer, "sample/file", "content"))
	}

	cluster.Emulator.Kill()
	cluster.Emulator.Environment = append(cluster.Emulator.Environment, "AWS_SECRET_ACCESS_KEY=new-secret")
	writeCredentials(cluster.AccessKeyID, "new-secret", "")
	requireNoError(t, cluster.Emulator.Restart(t.Context()))
	current := newS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, "new-secret")
	waitForLog(t, worker.Process, "is now the only client key")
	requireNoError(t, worker.WaitUntilReady(t.Context()))
	storetest.WaitUntil(t, "the new key writes", func() bool { return putObject(t, current, "sample/new file", "new") == nil })
	for _, writer := range oldWriters { // Their connections are still open.
		if err := putObject(t, writer, "sample/file", "revoked"); err == nil || object.ToError(err).Status != http.StatusForbidden {
			t.Errorf("a write of %T with the revoked key returned %v, expected status 403", writer, err)
		}
	}

	worker.Kill()
	writeCredentials(cluster.AccessKeyID, "new-secret", "token")
	requireNoError(t, worker.Start())
	waitForLog(t, worker.Process, "a temporary key cannot be a client key")
}

func TestWorkerLeavesWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	authority := clustertest.NewAuthority(t)
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, EmulatorArguments: fastStoreArguments, WorkerArguments: authority.WriteCertificate(time.Hour),
	})
	expiring := cluster.Workers[1]
	requireNoError(t, expiring.Stop(t.Context()))
	expiring.Arguments = append(expiring.Arguments, authority.WriteCertificate(15*time.Second)...)
	requireNoError(t, expiring.Start())
	waitForLog(t, expiring.Process, "ringcache: the certificate of --tls-cert expired")
	if err := expiring.Wait(); err == nil {
		t.Error("the worker has exited with status 0, expected a failure")
	}
	source := writeTemporaryFile(t, []byte("content"))
	for index := range 5 {
		clustertest.RunCommand(t, cluster, "cp", "--tls-ca", authority.Path, source, fmt.Sprint("s3://sample/", index))
	}
	requireNoError(t, expiring.Start())
	waitForLog(t, expiring.Process, ".pem expired at")
}

// startWriteAtExpiringWorker starts a slow write at one of two workers, whose certificate ends at expiry. The certificate of
// the other is valid for successorLifetime.
func startWriteAtExpiringWorker(t *testing.T, successorLifetime time.Duration) (_ *localcluster.Worker, expiry time.Time, finishWrite func()) {
	const lifetime = 25 * time.Second
	authority := clustertest.NewAuthority(t)
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: fastStoreArguments, WorkerArguments: authority.WriteCertificate(successorLifetime),
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			if worker.Index == 1 {
				worker.Arguments, expiry = append(worker.Arguments, authority.WriteCertificate(lifetime)...), time.Now().Add(lifetime)
			}
		},
	})
	expiring, err := cluster.AddWorker()
	requireNoError(t, err)
	requireNoError(t, expiring.WaitUntilReady(t.Context()))
	clientTLS, err := config.LoadClientTLS(authority.Path)
	requireNoError(t, err)
	writer := native.NewRemote(expiring.NativeAddress, rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret, TLS: clientTLS})
	t.Cleanup(writer.Close)
	release := make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		body := &slowBody{slowBodySize, make(chan struct{}, 1), release}
		_, err := writer.Put(t.Context(), "sample/file", object.Body{Reader: body, Size: slowBodySize}, object.PutOptions{})
		return err
	})
	return expiring, expiry, func() {
		close(release)
		requireNoError(t, group.Wait())
	}
}

func TestLongWriteDoesNotKeepExpiredWorkerInRing(t *testing.T) {
	t.Parallel()
	const drainTimeout = 20 * time.Second
	expiring, expiry, finishWrite := startWriteAtExpiringWorker(t, time.Hour)
	waitForLog(t, expiring.Process, "msg=drained")
	if delay := time.Since(expiry); delay > drainTimeout*3/4 {
		t.Errorf("the worker left the ring %v after the expiry, expected about 2 s", delay)
	}
	finishWrite()
}

func TestKnownIssueExpiredWorkerHasNoSuccessor(t *testing.T) {
	t.Parallel()
	expiring, expiry, finishWrite := startWriteAtExpiringWorker(t, 10*time.Minute)
	time.Sleep(time.Until(expiry.Add(10 * time.Second)))
	hasLeft := strings.Contains(expiring.ReadLogTail(1<<20), "msg=drained")
	finishWrite()
	knownissue.Check(t, hasLeft, "a worker leaves the ring at its certificate's expiry, also if the others expire within 15 minutes")
}
