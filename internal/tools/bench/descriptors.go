package bench

import (
	"context"
	"fmt"
	"syscall"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
)

// checkOpenFileLimit refuses a run whose native clients cannot each connect to every worker. A client takes a connection
// that it cannot open for an unreachable worker, so such a run would only retry.
func (r *run) checkOpenFileLimit(ctx context.Context, scenario *Scenario) error {
	_, callerCount := r.getShare(int64(r.Clients))
	switch r.Protocol {
	case ProtocolS3:
		return nil
	case ProtocolBoth:
		callerCount = (callerCount + 1) / 2
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	routes, err := router.Dial(ctx, r.NativeEndpoints, router.Config{
		Dial: rpc.DialConfig{KeyID: r.AccessKeyID, Secret: r.SecretAccessKey, TLS: r.TLS},
	})
	if err != nil {
		return err
	}
	defer routes.Close()
	clientCount, workerCount := (int(callerCount)-1)/r.CallersPerConnection+1, len(routes.Ring().Members)
	connectionCount := uint64(clientCount) * uint64(workerCount)
	if scenario.usesBothClasses {
		connectionCount *= 2
	}
	if connectionCount > limit.Cur {
		return fmt.Errorf("%d native clients of %d workers need %d connections, and the limit on open files is %d: raise --callers-per-connection (%d) or --shard-count (%d)",
			clientCount, workerCount, connectionCount, limit.Cur, r.CallersPerConnection, r.ShardCount)
	}
	return nil
}
