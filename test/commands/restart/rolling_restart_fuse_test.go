//go:build fuse

package restart

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func init() { accessMethods["mount"] = newMountMethod }

func newMountMethod(t *testing.T, cluster *localcluster.Cluster) accessMethod {
	_, root := clustertest.StartMount(t, cluster, "s3://"+cluster.Bucket)
	clustertest.RequireNoError(t, os.MkdirAll(filepath.Join(root, "checkpoints"), 0o777))
	return accessMethod{
		read: func(path object.Path) ([]byte, error) { return os.ReadFile(filepath.Join(root, path.Key())) },
		write: func(path object.Path, content []byte) error {
			name := filepath.Join(root, path.Key())
			if err := os.WriteFile(name+".tmp", content, 0o666); err != nil {
				return err
			}
			return os.Rename(name+".tmp", name)
		},
		countEntries: func(directory object.Path) (int, error) {
			entries, err := os.ReadDir(filepath.Join(root, directory.Key()))
			return len(entries), err
		},
	}
}
