package transfer_test

import (
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// A producer that fails gives the same EOF as one that has finished.
func TestUploadFromAPipeKeepsThePreviousVersion(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	f := newFixture(t, cluster)
	path, previous := f.prefix+"backup.sql", ""
	for _, content := range []string{"first", strings.Repeat("second", 2<<20), "thi"} {
		upload := clustertest.NewCommand(t, cluster, "cp", "-", config.FormatRemotePath(path))
		upload.Stdin = strings.NewReader(content)
		f.expectError(upload.Run(), nil)
		if previous != "" {
			clustertest.RequireRetained(t, cluster, path, []byte(previous))
		}
		previous = content
	}
}
