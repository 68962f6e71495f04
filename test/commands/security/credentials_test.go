package security

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestRevokedStoreCredentialsAreNotTheClientsFault(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments})
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	cache := clustertest.Dial(t, cluster)
	for _, test := range []struct {
		fault    emulator.Fault
		expected error
	}{
		{emulator.Fault{Status: 403, Prefix: "sample/"}, object.ErrAccessDenied},
		{emulator.Fault{Status: 403}, object.ErrUnavailable},
		{emulator.Fault{Status: 400, Code: "ExpiredToken"}, object.ErrUnavailable},
	} {
		test.fault.Kind = emulator.FaultError
		injected := control.Inject(test.fault)
		_, statErr := cache.Stat(t.Context(), "sample/file")
		_, copyErr := cache.Copy(t.Context(), "sample/copy", "sample/file")
		if !errors.Is(statErr, test.expected) || !errors.Is(copyErr, test.expected) {
			t.Errorf("with %+v, Stat returned %v and Copy %v, expected %v", test.fault, statErr, copyErr, test.expected)
		}
		injected.Remove()
	}
}

func TestClientKeyFollowsStoreKey(t *testing.T) {
	t.Parallel()
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	writeCredentials := func(keyID, secret, token string) {
		clustertest.RequireNoError(t, os.WriteFile(credentialsPath+".new",
			fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\naws_session_token=%s\n", keyID, secret, token), 0o600))
		clustertest.RequireNoError(t, os.Rename(credentialsPath+".new", credentialsPath))
	}
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments,
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			writeCredentials(cluster.AccessKeyID, cluster.Secret, "")
			worker.Environment = append(worker.Environment, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_PROFILE=",
				"AWS_SHARED_CREDENTIALS_FILE="+credentialsPath)
		},
	})
	worker := cluster.Workers[0]
	oldWriters := []object.Writer{
		clustertest.DialWorker(t, worker, cluster.AccessKeyID, cluster.Secret), clustertest.NewS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret),
	}
	for _, writer := range oldWriters {
		clustertest.RequireNoError(t, clustertest.PutObject(t, writer, "sample/file", "content"))
	}

	cluster.Emulator.Kill()
	cluster.Emulator.Environment = append(cluster.Emulator.Environment, "AWS_SECRET_ACCESS_KEY=new-secret")
	writeCredentials(cluster.AccessKeyID, "new-secret", "")
	clustertest.RequireNoError(t, cluster.Emulator.Restart(t.Context()))
	current := clustertest.NewS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, "new-secret")
	clustertest.WaitForLog(t, worker.Process, "is now the only client key")
	clustertest.RequireNoError(t, worker.WaitUntilReady(t.Context()))
	storetest.WaitUntil(t, "the new key writes", func() bool { return clustertest.PutObject(t, current, "sample/new file", "new") == nil })
	for _, writer := range oldWriters { // Their connections are still open.
		if err := clustertest.PutObject(t, writer, "sample/file", "revoked"); err == nil || object.ToError(err).Status != http.StatusForbidden {
			t.Errorf("a write of %T with the revoked key returned %v, expected status 403", writer, err)
		}
	}

	worker.Kill()
	writeCredentials(cluster.AccessKeyID, "new-secret", "token")
	clustertest.RequireNoError(t, worker.Start())
	clustertest.WaitForLog(t, worker.Process, "a temporary key cannot be a client key")
}
