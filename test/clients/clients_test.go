package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// scripts are files in testdata. Each runs in an empty directory, and writes through AWS_ENDPOINT_URL.
var scripts []string

// virtualHostDomain is never resolved: the test that uses it dials the worker's address.
const virtualHostDomain = "s3.ringcache.test"

// Clients choose other body encodings and checksums over TLS than over HTTP.
func TestClients(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			authorityPath, tlsArguments := clustertest.WriteCertificates(t, virtualHostDomain, "*."+virtualHostDomain)
			options := localcluster.Options{EmulatorArguments: emulator.Settings{}.Arguments(), WorkerArguments: []string{"--s3-domain=" + virtualHostDomain}}
			if scheme == "https" {
				options.WorkerArguments = append(options.WorkerArguments, tlsArguments...)
			}
			cluster := clustertest.Start(t, options)
			getEndpoint := func(index int) string {
				_, address, _ := strings.Cut(cluster.Workers[index].S3Endpoint, "://")
				return scheme + "://" + address
			}
			t.Run("minio-go", func(t *testing.T) { testMinioClient(t, cluster, getEndpoint(0), authorityPath) })
			for _, script := range scripts {
				t.Run(script, func(t *testing.T) {
					t.Parallel()
					runScript(t, script, append(cluster.Environment(), "AWS_ENDPOINT_URL="+getEndpoint(0), "SECOND_ENDPOINT_URL="+getEndpoint(1),
						"AWS_CA_BUNDLE="+authorityPath, "SSL_CERT_FILE="+authorityPath))
				})
			}
		})
	}
}

func runScript(t *testing.T, name string, environment []string) string {
	interpreter := map[string]string{".sh": "bash", ".py": "python"}[filepath.Ext(name)]
	command := exec.CommandContext(t.Context(), interpreter, must.Get(filepath.Abs(filepath.Join("testdata", name))))
	command.Dir = t.TempDir()
	command.Env = append(environment, "PATH="+os.Getenv("PATH"), "HOME="+command.Dir, "LANG=C.UTF-8", "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output[max(0, len(output)-4096):])
	}
	return string(output)
}
