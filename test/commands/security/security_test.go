package security

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const testKeys = `
[[key]]
id = "operator"
secret = "operator-secret"
read-write = ["*"]

[[key]]
id = "trainer"
secret = "trainer-secret"
read-only = ["s3://sample/data/"]
read-write = ["s3://sample/runs/"]
`

func TestTLSAndAccessKeys(t *testing.T) {
	authorityPath, serverArguments := clustertest.WriteCertificates(t)
	serverArguments = append(serverArguments, "--keys-file", clustertest.WriteTemporaryFile(t, []byte(testKeys)), "--log-level=debug")
	cluster := clustertest.Start(t, localcluster.Options{WorkerArguments: serverArguments, EmulatorArguments: clustertest.FastStoreArguments})
	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RequireNoError(t, errors.Join(clustertest.PutObject(t, direct, "sample/data/file", "data"), clustertest.PutObject(t, direct, "sample/private/file", "private")))

	storeSecret := cluster.Secret
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "ls", "--tls-ca", authorityPath), "ringcache:") // The store's key is no client key.
	cluster.AccessKeyID, cluster.Secret = "operator", "operator-secret"
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "ls"), "TLS")
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "ls", "--tls"), "certificate")
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "cat", "--tls-ca", authorityPath, "s3://sample/private/file"), "private")
	gatewayAddress := clustertest.StartGateway(t, cluster, serverArguments...)

	checkDenied := func(t *testing.T, operation string, err error) {
		t.Helper()
		if !errors.Is(err, object.ErrAccessDenied) {
			t.Errorf("%s: got %v, expected AccessDenied", operation, err)
		}
	}
	t.Setenv("AWS_CA_BUNDLE", authorityPath)
	for name, address := range map[string]string{"worker": strings.TrimPrefix(cluster.Workers[0].S3Endpoint, "http://"), "gateway": gatewayAddress} {
		t.Run("S3 on the "+name, func(t *testing.T) {
			c, ctx := clustertest.NewS3Client(t, "https://"+address, "trainer", "trainer-secret"), t.Context()
			for index := range 10 { // Paths of every owner.
				clustertest.RequireNoError(t, clustertest.PutObject(t, c, object.Path(fmt.Sprint("sample/runs/", index)), "x"))
			}
			_, err := c.Copy(ctx, "sample/runs/copy", object.CopySource{Path: "sample/data/file"}, object.CopyOptions{})
			clustertest.RequireNoError(t, err)
			_, err = c.Copy(ctx, "sample/runs/copy", object.CopySource{Path: "sample/private/file"}, object.CopyOptions{})
			checkDenied(t, "copy", err)
			_, err = c.Get(ctx, "sample/private/file", object.GetOptions{})
			checkDenied(t, "get", err)
			_, err = c.List(ctx, object.ListRequest{Prefix: "sample/private/", MaxKeys: 10})
			checkDenied(t, "list", err)
			checkDenied(t, "put", clustertest.PutObject(t, c, "sample/data/file", "x"))
			checkDenied(t, "delete", c.Delete(ctx, "sample/data/file", object.MutationOptions{}))
		})
	}

	t.Run("native", func(t *testing.T) {
		clientTLS, err := config.LoadClientTLS(authorityPath)
		clustertest.RequireNoError(t, err)
		c, err := client.Dial(t.Context(), client.Config{Endpoints: cluster.NativeAddresses(), AccessKeyID: "trainer", SecretAccessKey: "trainer-secret", TLS: clientTLS})
		clustertest.RequireNoError(t, err)
		defer c.Close()
		version, err := c.Stat(t.Context(), "sample/data/file")
		clustertest.RequireNoError(t, err)
		_, err = c.OpenVersion(t.Context(), "sample/private/file", version).ReadAt(make([]byte, 1), 0)
		checkDenied(t, "read", err)
		_, err = c.Copy(t.Context(), "sample/runs/copy", "sample/private/file")
		checkDenied(t, "copy", err)
		checkDenied(t, "delete", c.Delete(t.Context(), "sample/data/file"))

		cluster.AccessKeyID, cluster.Secret = "trainer", "trainer-secret"
		for _, arguments := range [][]string{{"drain", "worker-0"}, {"status", "s3://sample/private/file"}, {"status", "s3://sample/private/"}, {"ls", "s3://sample/private/"},
			{"preload", "s3://sample/private/file"}, {"preload", "s3://sample/private/"}, {"evict", "s3://sample/data/"}, {"pin", "s3://sample/data/"}, {"unpin", "s3://sample/data/"}} {
			clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, append(arguments, "--tls-ca", authorityPath)...), "AccessDenied")
		}
	})

	t.Run("no secret in arguments, logs or metrics", func(t *testing.T) {
		for _, worker := range cluster.Workers {
			response, err := http.Get(worker.AdminEndpoint + "/metrics")
			clustertest.RequireNoError(t, err)
			metrics, err := io.ReadAll(response.Body)
			clustertest.RequireNoError(t, errors.Join(err, response.Body.Close()))
			clustertest.RequireContains(t, string(metrics), "ringcache_")
			text := string(metrics) + worker.ReadLogTail(1<<30) + strings.Join(worker.Arguments, " ")
			for _, secret := range []string{storeSecret, "operator-secret", "trainer-secret"} {
				if strings.Contains(text, secret) {
					t.Errorf("%s shows the secret %q", worker.Name, secret)
				}
			}
		}
	})
}
