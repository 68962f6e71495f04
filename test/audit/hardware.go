package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const (
	zoneCount      = 3
	disksPerWorker = 2
)

// startHardwareCluster gives each worker a zone, disks and a link to the store of its own, which `ringcache up` cannot.
// This process supervises the cluster.
func (c *cluster) startHardwareCluster(ctx context.Context) error {
	c.parentID = os.Getpid()
	for index := range *workerCount * disksPerWorker {
		d, err := mountDisk(filepath.Join(c.directory, "disks", fmt.Sprint(index)), func(name string) { c.recorder.countRequest(name, nil) })
		if err != nil {
			return errors.Join(err, c.unmountDisks())
		}
		c.disks = append(c.disks, d)
	}
	var proxyError error
	// The search for a restarted worker among this process's children would take most of its CPU time.
	workers := make([]atomic.Pointer[localcluster.Worker], *workerCount)
	c.network.GetWorkerPIDs = func() []int {
		processIDs := make([]int, len(workers))
		for index := range workers {
			if worker := workers[index].Load(); worker != nil {
				processIDs[index] = worker.PID()
			}
		}
		return processIDs
	}
	processes, err := localcluster.Start(ctx, localcluster.Options{
		Binary: c.binary, DataDirectory: c.directory, WorkerCount: *workerCount, ZoneCount: zoneCount, BasePort: *basePort,
		WorkerArguments: append(getWorkerFlags(), "--advertise-host="+proxyHost),
		ConfigureWorker: func(processes *localcluster.Cluster, worker *localcluster.Worker) {
			workers[worker.Index].Store(worker)
			proxyURL, err := c.startStoreProxy(worker.Index, processes.StoreEndpoint)
			proxyError = errors.Join(proxyError, err)
			worker.Environment = append(worker.Environment, "AWS_EC2_METADATA_DISABLED=true")
			worker.Arguments = append(worker.Arguments, "--store-name", processes.StoreEndpoint, "--store-endpoint", proxyURL)
			for _, d := range c.getDisks(worker.Index) {
				worker.Arguments = append(worker.Arguments, "--cache-dir", d.directory)
			}
		},
	})
	if err != nil {
		return errors.Join(proxyError, err, c.unmountDisks())
	}
	var supervisor sync.WaitGroup
	superviseContext, cancel := context.WithCancel(context.Background())
	supervisor.Go(func() { processes.Supervise(superviseContext, restartDelay, slog.Default()) })
	c.stopCluster = func() error {
		cancel()
		supervisor.Wait()
		setDiskMode(c.disks, healthyDisk)
		stopContext, cancelStop := context.WithTimeout(context.Background(), requestTimeout)
		defer cancelStop()
		processes.Stop(stopContext)
		return c.unmountDisks()
	}
	return nil
}

func (c *cluster) startStoreProxy(workerIndex int, storeURL string) (proxyURL string, err error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(proxyHost, fmt.Sprint(*basePort+10*(workerIndex+1))))
	if err != nil {
		return "", err
	}
	go c.network.ServeProxy(listener, netproxy.StoreNode, strings.TrimPrefix(storeURL, "http://"), func(net.Conn) int { return workerIndex })
	return "http://" + listener.Addr().String(), nil
}

func (c *cluster) getDisks(workerIndex int) []*disk {
	return c.disks[workerIndex*disksPerWorker:][:disksPerWorker]
}

func (c *cluster) unmountDisks() (err error) {
	for _, d := range c.disks {
		err = errors.Join(err, d.server.Unmount())
	}
	return err
}

func setDiskMode(disks []*disk, mode diskMode) {
	for _, d := range disks {
		d.setMode(mode)
	}
}
