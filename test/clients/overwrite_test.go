//go:build realclients || allclients

package clients

import (
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// These clients read a file in ranges and send no If-Match.
func TestDirectOverwriteDoesNotMixVersions(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: emulator.Settings{}.Arguments(), WorkerArguments: []string{"--staleness-bound=5m"}})
	readers := []string{"pyarrow", "pyarrow_directory", "s5cmd", "s5cmd_wildcard"}
	if slices.Contains(scripts, "polars_client.py") {
		readers = append(readers, "polars", "polars_directory")
	}
	for name, endpoint := range map[string]string{"worker": cluster.Workers[0].S3Endpoint, "gateway": "http://" + clustertest.StartGateway(t, cluster)} {
		for _, reader := range readers {
			t.Run(name+"/"+reader, func(t *testing.T) {
				t.Parallel()
				runScript(t, "overwrite.py", append(cluster.Environment(), "AWS_ENDPOINT_URL="+endpoint, "READER="+reader, "PREFIX="+name+"-"+reader))
			})
		}
	}
}
