package clients

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/emulator"
	"github.com/loxbridge/ringcache/internal/localcluster"
	"github.com/loxbridge/ringcache/internal/localcluster/clustertest"
)

// scripts are files in testdata. Each runs in an empty directory, and writes through AWS_ENDPOINT_URL.
var scripts []string

// virtualHostDomain is never resolved: the test that uses it dials the worker's address.
const virtualHostDomain = "s3.ringcache.test"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Clients choose other body encodings and checksums over TLS than over HTTP.
func TestClients(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			authorityPath, tlsArguments := writeCertificates(t.TempDir())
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

func runScript(t *testing.T, name string, environment []string) {
	interpreter := map[string]string{".sh": "bash", ".py": "python"}[filepath.Ext(name)]
	command := exec.CommandContext(t.Context(), interpreter, must(filepath.Abs(filepath.Join("testdata", name))))
	command.Dir = t.TempDir()
	command.Env = append(environment, "PATH="+os.Getenv("PATH"), "HOME="+command.Dir, "LANG=C.UTF-8", "PYTHONDONTWRITEBYTECODE=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output[max(0, len(output)-4096):])
	}
}

// writeCertificates writes an authority and a server certificate, and returns the worker's flags for them.
func writeCertificates(directory string) (authorityPath string, arguments []string) {
	writePEM := func(name, blockType string, content []byte) string {
		path := filepath.Join(directory, name)
		return must(path, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
	}
	key, now := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), time.Now()
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test authority"}, NotBefore: now.Add(-time.Hour), NotAfter: now.Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	authority = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, authority, authority, key.Public(), key))))
	server := &x509.Certificate{
		Subject: pkix.Name{CommonName: "worker"}, NotBefore: authority.NotBefore, NotAfter: authority.NotAfter,
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, DNSNames: []string{virtualHostDomain, "*." + virtualHostDomain},
	}
	authorityPath = writePEM("authority.pem", "CERTIFICATE", authority.Raw)
	return authorityPath, []string{
		"--tls-ca=" + authorityPath,
		"--tls-cert=" + writePEM("server.pem", "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, server, authority, key.Public(), key))),
		"--tls-key=" + writePEM("server.key", "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key))),
	}
}
