package security

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestWriteOutsideTheRingOutlastsCertificateOfSuccessor(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const lifetime = 45 * time.Second
	authority := clustertest.NewAuthority(t)
	var expiry time.Time
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments,
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			worker.Arguments, expiry = append(worker.Arguments, authority.WriteCertificate(lifetime)...), time.Now().Add(lifetime)
		},
	})
	stopping := cluster.Workers[0]
	clientTLS, err := config.LoadClientTLS(authority.Path)
	clustertest.RequireNoError(t, err)
	writer := native.NewRemote(stopping.NativeAddress, rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret, TLS: clientTLS})
	defer writer.Close()
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		body := object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}
		_, err := writer.Put(t.Context(), "sample/file", body, object.PutOptions{Confirmer: object.LocalCaller})
		return err
	})
	<-started
	stopping.Signal(syscall.SIGTERM)
	time.Sleep(time.Until(expiry.Add(time.Second)))
	close(release)
	clustertest.RequireNoError(t, group.Wait())
}
