//go:build realclients && fuse

package monitoring

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// readDashboardQueries returns the expressions of the dashboard, with Grafana's variable replaced.
func readDashboardQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile("../../../deploy/grafana-dashboard.json")
	clustertest.RequireNoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	clustertest.RequireNoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no query")
	}
	return queries
}

// startPrometheus returns the address of a server that scrapes targets.
func startPrometheus(t *testing.T, cluster *localcluster.Cluster, targets ...string) string {
	address, err := cluster.ReserveAddress()
	clustertest.RequireNoError(t, err)
	// The timeout of a scrape cannot exceed its interval, and a busy machine can need a second.
	configuration := fmt.Sprintf(`{global: {scrape_interval: 1s}, scrape_configs: [{job_name: ringcache, static_configs: [{targets: ["%s"]}]}]}`,
		strings.Join(targets, `", "`))
	server := exec.Command("prometheus", "--config.file="+clustertest.WriteTemporaryFile(t, []byte(configuration)),
		"--storage.tsdb.path="+t.TempDir(), "--web.listen-address="+address, "--log.level=error")
	server.Stderr = os.Stderr
	clustertest.RequireNoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	return address
}

// hasValue reports whether query has a series whose value is a number.
func hasValue(t *testing.T, address, query string) bool {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false // Prometheus is starting.
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if _ = json.NewDecoder(response.Body).Decode(&answer); answer.Error != "" {
		t.Fatalf("Prometheus refuses %s: %s", query, answer.Error)
	}
	for _, series := range answer.Data.Result {
		if series.Value[1] != "NaN" {
			return true
		}
	}
	return false
}

func TestEveryDashboardQueryHasAValueInPrometheus(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	mountAddress, err := cluster.ReserveAddress()
	clustertest.RequireNoError(t, err)
	_, directory := clustertest.StartMount(t, cluster, "s3://sample/", "--admin-listen="+mountAddress)
	address := startPrometheus(t, cluster, strings.TrimPrefix(cluster.Workers[0].AdminEndpoint, "http://"), mountAddress)
	endpoint, fileCount := clustertest.NewS3Client(t, cluster.Workers[0].S3Endpoint, cluster.AccessKeyID, cluster.Secret), 0
	sendRequests := func() {
		fileCount++
		name := fmt.Sprint("données/", fileCount)
		clustertest.RequireNoError(t, clustertest.PutObject(t, endpoint, object.NewPath("sample", name), "content"))
		_, err := os.ReadFile(filepath.Join(directory, name))
		clustertest.RequireNoError(t, err)
		if _, err := os.Stat(filepath.Join(directory, "\xff", "absent")); err == nil || errors.Is(err, fs.ErrPermission) {
			t.Fatalf("the stat of a name that is not UTF-8 returned %v", err)
		}
	}
	for _, query := range append(readDashboardQueries(t), "ringcache_mount_read_bytes_total > 0", `ringcache_prefix_sent_bytes_total{prefix="sample/données/"}`) {
		storetest.WaitUntil(t, query+" has a value", func() bool {
			if hasValue(t, address, query) {
				return true
			}
			sendRequests()
			return false
		})
	}
}
