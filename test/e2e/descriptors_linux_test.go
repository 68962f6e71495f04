package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

const descriptorLimit = 400

func TestDescriptorLimit(t *testing.T) {
	longtest.Require(t)
	runInOrder(t, startCluster(t, 2),
		testCase{"ExcessConnections", checkExcessConnections}, testCase{"ExcessWrites", checkExcessWrites})
}

// limitDescriptors sets the soft limit of the first worker until the case ends.
func (f *fixture) limitDescriptors(count uint64) {
	var previous unix.Rlimit
	pid := f.cluster.Workers[0].PID()
	f.check(unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &previous))
	f.check(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: count, Max: previous.Max}, nil))
	f.T.Cleanup(func() { f.check(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &previous, nil)) })
}

func (f *fixture) newRemote() *native.Remote {
	remote := native.NewRemote(f.cluster.Workers[0].NativeAddress, rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret})
	f.T.Cleanup(remote.Close)
	return remote
}

func checkExcessConnections(f *fixture) {
	f.limitDescriptors(descriptorLimit)
	refusedCount := 0
	for range descriptorLimit {
		if _, err := f.newRemote().GetRing(f.ctx); errors.Is(err, rpc.ErrOverloaded) {
			refusedCount++
		} else {
			f.check(err)
		}
	}
	if refusedCount == 0 || refusedCount > descriptorLimit*3/4 {
		f.T.Errorf("%d of %d native connections were refused, expected some, and at most three quarters", refusedCount, descriptorLimit)
	}
	statusCounts := map[int]int{}
	for range descriptorLimit {
		connection, err := net.Dial("tcp", strings.TrimPrefix(f.cluster.Workers[0].S3Endpoint, "http://"))
		f.check(err)
		f.T.Cleanup(func() { connection.Close() })
		f.check(connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		f.check(err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		f.check(err)
		f.check(response.Body.Close())
		statusCounts[response.StatusCode]++
		// The worker closes its idle store connections. An unsigned request that gets such a descriptor frees it for the next one.
		for isAdmitted := response.StatusCode != http.StatusServiceUnavailable; isAdmitted; {
			_, err := f.newRemote().GetRing(f.ctx)
			isAdmitted = err == nil
		}
	}
	if statusCounts[http.StatusServiceUnavailable] < descriptorLimit/2 {
		f.T.Errorf("the S3 connections got %v by status, expected mostly 503", statusCounts)
	}
	// The first worker owns about half of these paths, and needs new connections from its peer and to the store.
	for index := range 20 {
		key := fmt.Sprint("key", index)
		f.workers[1].Put(key, key)
		f.workers[1].ExpectContent(key, key)
	}
}

func checkExcessWrites(f *fixture) {
	remote := f.newRemote()
	put := func() error {
		_, err := remote.Put(f.ctx, f.store.Path("native"), storetest.NewBody("content"), object.PutOptions{Confirmer: object.LocalCaller})
		return err
	}
	storetest.WaitUntil(f.T, "both interfaces have a connection", func() bool {
		_, err := f.workers[0].TryPut("s3", "content", unconditional)
		return err == nil && put() == nil
	})
	f.limitDescriptors(4)
	if err := put(); !errors.Is(err, rpc.ErrOverloaded) {
		f.T.Errorf("a native write without a free descriptor returned %v, expected ErrOverloaded", err)
	}
	err := f.workers[0].TryDelete("s3", unconditional)
	f.workers[0].ExpectError("an S3 write without a free descriptor", err, object.ErrThrottled)
}
