package main

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestGatewayRestartRefusesNoConnection(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	address, adminAddress := clustertest.ReserveAddress(t), clustertest.ReserveAddress(t)
	arguments := []string{"gateway", "--listen", address, "--admin-listen", adminAddress}
	startGateway := func(name string) *localcluster.Process {
		gateway := clustertest.NewProcess(t, cluster, name, arguments...)
		gateway.ReadyURL = "http://" + adminAddress + "/readyz"
		requireNoError(t, gateway.Restart(t.Context()))
		return gateway
	}
	// sendRequest uses a new connection, and does not retry.
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	sendRequest := func() error {
		response, err := httpClient.Get("http://" + address)
		if err == nil {
			err = response.Body.Close()
		}
		return err
	}
	previous := startGateway("previous")
	if output := clustertest.RunFailingCommand(t, cluster, arguments...); !strings.Contains(output, "address already in use") {
		t.Errorf("a second gateway printed %q, expected that the address is in use", output)
	}
	store := clustertest.NewS3Client(t, "http://"+address, cluster.AccessKeyID, cluster.Secret)
	started, release, uploaded := make(chan struct{}, 1), make(chan struct{}), make(chan error, 1)
	go func() {
		body := object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}
		_, err := store.Put(t.Context(), object.NewPath(localcluster.DefaultBucket, "slow"), body, object.PutOptions{})
		uploaded <- err
	}()
	<-started

	previous.Signal(syscall.SIGTERM)
	storetest.WaitUntil(t, "the gateway is not ready", func() bool {
		response, err := httpClient.Get(previous.ReadyURL)
		return err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK
	})
	for range 20 {
		requireNoError(t, sendRequest())
	}
	last := previous
	if runtime.GOOS == "linux" {
		clustertest.WaitForLog(t, previous, "gateway stopping")
		last = startGateway("next")
		requireNoError(t, sendRequest())
	}
	close(release)
	requireNoError(t, <-uploaded)
	requireNoError(t, previous.Wait())

	// A steady load of short requests does not keep a gateway from stopping.
	var load sync.WaitGroup
	for range 16 {
		load.Go(func() {
			for last.IsRunning() {
				_ = sendRequest()
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := last.Stop(ctx)
	load.Wait()
	requireNoError(t, err)
}
