package clustertest

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// Dial returns a native client that is closed when the test ends.
func Dial(t testing.TB, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	c, err := client.Dial(t.Context(), client.Config{
		Endpoints: cluster.NativeAddresses(), AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// NewS3Client returns a client that sends each request once.
func NewS3Client(t *testing.T, endpoint, accessKeyID, secret string) *store.Client {
	c, err := store.New(t.Context(), store.Config{
		Endpoint: endpoint, Region: localcluster.Region, AccessKeyID: accessKeyID, SecretAccessKey: secret, IsUnlimited: true, IsSingleAttempt: true,
	})
	RequireNoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// PutObject writes content to path.
func PutObject(t *testing.T, backend object.Writer, path object.Path, content string) error {
	_, err := backend.Put(t.Context(), path, object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}, object.PutOptions{Confirmer: object.LocalCaller})
	return err
}

// DialWorker returns a native connection to worker alone, which is closed when the test ends.
func DialWorker(t *testing.T, worker *localcluster.Worker, keyID, secret string) *native.Remote {
	remote := native.NewRemote(worker.NativeAddress, rpc.DialConfig{KeyID: keyID, Secret: secret})
	t.Cleanup(remote.Close)
	return remote
}

// StartGateway starts a gateway and returns its S3 host:port.
func StartGateway(t testing.TB, cluster *localcluster.Cluster, arguments ...string) string {
	t.Helper()
	address, err := cluster.ReserveAddress()
	adminAddress, adminErr := cluster.ReserveAddress()
	if err = errors.Join(err, adminErr); err != nil {
		t.Fatal(err)
	}
	gateway := NewProcess(t, cluster, "gateway-"+address,
		append([]string{"gateway", "--listen", address, "--admin-listen", adminAddress}, arguments...)...)
	gateway.ReadyURL = "http://" + adminAddress + "/readyz"
	if err := gateway.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	return address
}

// StartMount mounts the s3:// prefix on a temporary directory. It needs /dev/fuse, and root or fusermount3.
func StartMount(
	t testing.TB, cluster *localcluster.Cluster, prefix string, arguments ...string,
) (mount *localcluster.Process, directory string) {
	t.Helper()
	directory = t.TempDir()
	mount = NewProcess(t, cluster, "mount-"+filepath.Base(directory),
		append([]string{"mount", prefix, directory}, arguments...)...)
	t.Cleanup(func() { _ = mount.Stop(context.Background()) })
	if err := mount.Start(); err != nil {
		t.Fatal(err)
	}
	WaitForMount(t, mount, directory)
	return mount, directory
}

// WaitForMount waits until directory is on another device than its parent.
func WaitForMount(t testing.TB, mount *localcluster.Process, directory string) {
	t.Helper()
	if err := mount.WaitUntilMounted(t.Context(), directory); err != nil {
		t.Fatal(err)
	}
}
