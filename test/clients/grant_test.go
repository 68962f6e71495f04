//go:build realclients || allclients

package clients

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const directoryKeyFile = `
[[key]]
id = "trainer"
secret = "the secret of the trainer"
read-write = ["s3://sample/data/train/"]
`

func TestKeyWithAGrantOnOneDirectory(t *testing.T) {
	t.Parallel()
	const keyID, secret = "trainer", "the secret of the trainer"
	keysPath := filepath.Join(t.TempDir(), "keys.toml")
	must.Get(0, os.WriteFile(keysPath, []byte(directoryKeyFile), 0o600))
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: emulator.Settings{}.Arguments(), WorkerArguments: []string{"--keys-file=" + keysPath},
	})
	store := storetest.Session{T: t, Backend: storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret), Bucket: cluster.Bucket}
	store.Put("data/train", "outside the grant")
	nativeClient := must.Get(router.Dial(t.Context(), cluster.NativeAddresses(), router.Config{Dial: rpc.DialConfig{KeyID: keyID, Secret: secret}}))
	defer nativeClient.Close()
	for name, reader := range map[string]object.Reader{"S3": storetest.Dial(t, cluster.Workers[0].S3Endpoint, keyID, secret), "native": nativeClient} {
		for key, expected := range map[string]error{"data/train": object.ErrNotFound, "data": object.ErrAccessDenied, "data/trainer": object.ErrAccessDenied} {
			if _, err := reader.Head(t.Context(), store.Path(key)); !errors.Is(err, expected) {
				t.Errorf("%s HEAD %s returned %v, expected %v", name, key, err, expected)
			}
			if _, err := reader.Get(t.Context(), store.Path(key), object.GetOptions{}); !errors.Is(err, object.ErrAccessDenied) {
				t.Errorf("%s GET %s returned %v, expected AccessDenied", name, key, err)
			}
		}
	}
	for _, library := range []string{"pyarrow", "s3fs"} {
		if slices.Contains(scripts, fmt.Sprintf("%s_client.py", library)) {
			runScript(t, "directory_grant.py", append(cluster.Environment(), "AWS_ACCESS_KEY_ID="+keyID, "AWS_SECRET_ACCESS_KEY="+secret, "LIBRARY="+library))
		}
	}
}
