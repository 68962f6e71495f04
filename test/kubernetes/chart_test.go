//go:build kubernetes

package kubernetes

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const manualPath = "../../docs/operations/kubernetes.md"

// apiServer is a kube-apiserver and its etcd on loopback, without controllers or nodes.
type apiServer struct {
	t                        *testing.T
	url, authorityPath, home string
}

func startAPIServer(t *testing.T, cluster *localcluster.Cluster) *apiServer {
	s := &apiServer{t: t, home: t.TempDir()}
	address, etcdURL, peerURL := must.Get(cluster.ReserveAddress()), "http://"+must.Get(cluster.ReserveAddress()), "http://"+must.Get(cluster.ReserveAddress())
	s.url, s.authorityPath = "https://"+address, filepath.Join(s.home, "apiserver.crt")
	signingKey := must.Get(x509.MarshalECPrivateKey(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	keyPath := clustertest.WriteTemporaryFile(t, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: signingKey}))
	startProgram := func(name string, arguments ...string) *localcluster.Process {
		process := &localcluster.Process{Name: name, Binary: must.Get(exec.LookPath(name)), Arguments: arguments, LogPath: filepath.Join(s.home, name+".log")}
		clustertest.RequireNoError(t, process.Start())
		t.Cleanup(process.Kill)
		return process
	}
	etcd := startProgram("etcd", "--data-dir="+filepath.Join(s.home, "etcd"), "--unsafe-no-fsync", "--listen-client-urls="+etcdURL,
		"--advertise-client-urls="+etcdURL, "--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
	etcd.ReadyURL = etcdURL + "/health"
	clustertest.RequireNoError(t, etcd.WaitUntilReady(t.Context()))
	server := startProgram("kube-apiserver", "--etcd-servers="+etcdURL, "--cert-dir="+s.home, "--bind-address=127.0.0.1",
		"--secure-port="+strings.TrimPrefix(address, "127.0.0.1:"), "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--service-cluster-ip-range=10.0.0.0/24", "--allow-privileged", "--authorization-mode=RBAC",
		"--token-auth-file="+clustertest.WriteTemporaryFile(t, []byte("test-token,admin,admin,system:masters\n")),
		"--service-account-issuer=https://kubernetes.default.svc.cluster.local",
		"--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath)
	clustertest.RequireNoError(t, os.WriteFile(filepath.Join(s.home, "config"), fmt.Appendf(nil, `{"current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": %q, "certificate-authority": %q}}], "users": [{"name": "test", "user": {"token": "test-token"}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`, s.url, s.authorityPath), 0o600))
	for deadline := time.Now().Add(3 * time.Minute); s.newCommand("kubectl", "get", "--raw=/readyz").Run() != nil; time.Sleep(200 * time.Millisecond) {
		if !server.IsRunning() || time.Now().After(deadline) {
			t.Fatalf("kube-apiserver is not ready:\n%s", server.ReadLogTail(4000))
		}
	}
	return s
}

// newCommand returns a command that knows no other cluster.
func (s *apiServer) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), name, arguments...)
	command.Env = []string{"HOME=" + s.home, "KUBECONFIG=" + filepath.Join(s.home, "config")}
	return command
}

func (s *apiServer) runCommand(input, name string, arguments ...string) string {
	s.t.Helper()
	var errorOutput bytes.Buffer
	command := s.newCommand(name, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		s.t.Fatalf("%s %q: %v\n%s", name, arguments, err, &errorOutput)
	}
	return string(output)
}

// readExamples returns the manual's code blocks in language.
func readExamples(language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(must.Get(os.ReadFile(manualPath))), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// checkPods creates a pod of each workload in namespace, as its controller would, and has ringcache parse its arguments. It returns
// those by the workloads' names.
func (s *apiServer) checkPods(namespace string) map[string][]string {
	var workloads struct {
		Items []struct {
			Metadata struct{ Name string }
			Spec     struct {
				Template             struct{ Spec map[string]any }
				VolumeClaimTemplates []struct{ Metadata struct{ Name string } }
			}
		}
	}
	listing := s.runCommand("", "kubectl", "get", "statefulsets,daemonsets", "--output=json", "--namespace="+namespace)
	clustertest.RequireNoError(s.t, json.Unmarshal([]byte(listing), &workloads))
	var pods bytes.Buffer
	argumentsByName := map[string][]string{}
	for _, workload := range workloads.Items {
		name, podSpec := workload.Metadata.Name, workload.Spec.Template.Spec
		for _, claim := range workload.Spec.VolumeClaimTemplates {
			podSpec["volumes"] = append(podSpec["volumes"].([]any),
				map[string]any{"name": claim.Metadata.Name, "persistentVolumeClaim": map[string]string{"claimName": claim.Metadata.Name}})
		}
		pods.Write(must.Get(json.Marshal(map[string]any{"apiVersion": "v1", "kind": "Pod", "metadata": map[string]string{"name": name}, "spec": podSpec})))
		for _, argument := range podSpec["containers"].([]any)[0].(map[string]any)["args"].([]any) {
			argumentsByName[name] = append(argumentsByName[name], argument.(string))
		}
		s.runCommand("", clustertest.BuildBinary(s.t), append(slices.Clone(argumentsByName[name]), "--help")...)
	}
	s.runCommand(pods.String(), "kubectl", "create", "--filename=-", "--namespace="+namespace)
	return argumentsByName
}

func TestAPIServerAcceptsTheChartAndItsTokensGetKeys(t *testing.T) {
	keysPath := clustertest.WriteTemporaryFile(t, []byte("[[key]]\nid = 'unused'\nsecret = 'unused'\nread-only = ['*']\n"))
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: []string{"--keys-file=" + keysPath},
	})
	s := startAPIServer(t, cluster)
	var objects string
	for namespace, level := range map[string]string{"ringcache": "privileged", "minimal": "restricted", "team-a": "baseline"} {
		objects += fmt.Sprintf("---\n{apiVersion: v1, kind: Namespace, metadata: {name: %s, labels: {pod-security.kubernetes.io/enforce: %s}}}\n", namespace, level)
		objects += fmt.Sprintf("---\n{apiVersion: v1, kind: ServiceAccount, metadata: {name: default, namespace: %s}}\n", namespace)
	}
	s.runCommand(objects, "kubectl", "create", "--filename=-")
	install := func(name, values string) map[string][]string {
		s.runCommand("", "helm", "install", name, "../../deploy/helm", "--namespace="+name, "--set=control=s3://control/1/,image.repository=ringcache", "--set="+values)
		return s.checkPods(name)
	}
	if arguments := install("minimal", "csi.enabled=false,tlsSecret=none,gateway.keysSecret=gateway-keys"); len(arguments) != 2 {
		t.Errorf("got the workloads %q, expected the workers and the gateways", arguments)
	}
	arguments := install("ringcache", "worker.zones={zone-a,Zone_B},worker.disks.count=2,worker.disks.storageClass=nvme,worker.extraArguments={--weight=2},"+
		"tlsSecret=tls,gateway.keysSecret=gateway-keys,adminPeers[0].podSelector.matchLabels.app=prometheus,gateway.role=gateway,storeEndpoint=https://store.invalid")
	clustertest.RequireContains(t, strings.Join(arguments["ringcache-zone-b"], " "),
		"--zone=Zone_B", "--cache-dir=/var/lib/ringcache --cache-dir=/var/lib/ringcache-disk-1", "--tls-cert=", "--weight=2")
	if len(arguments) != 5 {
		t.Errorf("got the workloads %q, expected two zones, the gateways, the plugin and the mounter", arguments)
	}
	for namespace, expected := range map[string]string{"minimal": "9390 9410 9411", "ringcache": "9390 9392 9410 9411 9412"} {
		if ports := s.runCommand("", "kubectl", "get", "networkpolicies", "--namespace="+namespace, "--output=jsonpath={..ports[*].port}"); ports != expected {
			t.Errorf("the network policies of %s open the ports %q, expected %q", namespace, ports, expected)
		}
	}
	s.runCommand(strings.Join(readExamples("yaml"), "---\n"), "kubectl", "create", "--filename=-", "--namespace=team-a")

	// The worker gets the manual's role, with the files that its pod would have.
	createToken := func(namespace, account string, flags ...string) string {
		return clustertest.WriteTemporaryFile(t, []byte(s.runCommand("", "kubectl", append(flags, "create", "token", account, "--namespace="+namespace)...)))
	}
	const accountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount/"
	clustertest.RequireNoError(t, os.WriteFile(keysPath, []byte(strings.NewReplacer("https://kubernetes.default.svc/", s.url+"/", "SECRET", rand.Text()+rand.Text(),
		accountDirectory+"ca.crt", s.authorityPath, accountDirectory+"token", createToken("ringcache", "ringcache")).Replace(readExamples("toml")[0])), 0o600))
	clustertest.WaitForLog(t, cluster.Workers[0].Process, "reloaded --keys-file")
	for tokenPath, expected := range map[string]string{
		createToken("team-a", "default", "--audience=ringcache"):  "",
		createToken("team-a", "default"):                          "the token's audience is",
		createToken("minimal", "default", "--audience=ringcache"): "may not assume",
	} {
		command := clustertest.NewCommand(t, cluster, "sync", "s3://sample/train/")
		command.Env = append(command.Env, "AWS_ACCESS_KEY_ID=", "AWS_ROLE_ARN=team-a", "AWS_WEB_IDENTITY_TOKEN_FILE="+tokenPath)
		if output, err := command.CombinedOutput(); (err == nil) != (expected == "") || !strings.Contains(string(output), expected) {
			t.Errorf("ringcache sync returned %v, expected %q:\n%s", err, expected, output)
		}
	}
}

func TestChartHasNoInsecureDefault(t *testing.T) {
	for values, expected := range map[string]string{
		"tlsSecret=tls": "gateway.keysSecret is not set", "gateway.keysSecret=keys": "tlsSecret is not set",
		"tlsSecret=none,gateway.enabled=false": "kind: NetworkPolicy",
	} {
		output, _ := exec.Command("helm", "template", "../../deploy/helm", "--set=control=s3://control/1/,image.repository=ringcache,"+values).CombinedOutput()
		if !strings.Contains(string(output), expected) || strings.Contains(string(output), "ringcache-tls") {
			t.Errorf("with %s, helm printed %.300q, expected %q and no certificate", values, output, expected)
		}
	}
}
