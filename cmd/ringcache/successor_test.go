package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestLastWorkerWaitsForAWriteOutsideTheRing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: fastStoreArguments})
	first, last := cluster.Workers[0], cluster.Workers[1]
	writer := dialWorker(t, first, cluster.AccessKeyID, cluster.Secret)
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Put(t.Context(), "sample/file", object.Body{Reader: &slowBody{slowBodySize, started, release}, Size: slowBodySize}, object.PutOptions{})
		return err
	})
	<-started
	first.Signal(syscall.SIGTERM)
	waitForLog(t, first.Process, "msg=drained")
	time.AfterFunc(8*time.Second, func() { close(release) }) // It outlasts a hold that is not renewed.
	group.Go(func() error { return last.Stop(t.Context()) })
	requireNoError(t, group.Wait())
}

func TestStaggeredCertificateExpiriesFailNoAcceptedWrite(t *testing.T) {
	t.Parallel()
	const firstLifetime, interval, workerCount, writeCount = 25 * time.Second, 4 * time.Second, 4, 6
	authority := clustertest.NewAuthority(t)
	var firstExpiry time.Time
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: workerCount, EmulatorArguments: fastStoreArguments,
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			if worker.Index == 0 {
				firstExpiry = time.Now().Add(firstLifetime)
			}
			worker.Arguments = append(worker.Arguments, authority.WriteCertificate(time.Until(firstExpiry)+time.Duration(worker.Index)*interval)...)
		},
	})
	clientTLS, err := config.LoadClientTLS(authority.Path)
	requireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: clientTLS}
	defer transport.CloseIdleConnections()
	release := make(chan struct{})
	var group errgroup.Group
	for _, worker := range cluster.Workers {
		for index := range writeCount {
			url := fmt.Sprintf("%s/sample/d%d/%s", strings.Replace(worker.S3Endpoint, "http:", "https:", 1), index, worker.Name)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, &slowBody{slowBodySize, make(chan struct{}, 1), release})
			requireNoError(t, err)
			request.ContentLength = slowBodySize
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			credentials := aws.Credentials{AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret}
			requireNoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", localcluster.Region, time.Now()))
			group.Go(func() error {
				response, err := transport.RoundTrip(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
					return fmt.Errorf("PUT %s returned %s: %s", url, response.Status, body)
				}
				return nil
			})
		}
	}
	time.Sleep(time.Until(firstExpiry.Add(workerCount * interval)))
	close(release)
	requireNoError(t, group.Wait())
}
