package training

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// runOnDirectory runs a phase of one rank in this process, with a local directory for its mount.
func runOnDirectory(t *testing.T, directory string, checker *verifier, p *phase) error {
	config := rank.Config{
		Interface: rank.InterfaceMount, Location: directory, SocketPath: filepath.Join(directory, "socket"),
		ReaderCount: 1, BufferSize: p.getBufferSize(), IsWriter: p.name == phaseSave,
	}
	listener := must.Get(net.Listen("unix", config.SocketPath))
	defer listener.Close()
	exited := make(chan error)
	go func() { exited <- rank.Run(t.Context(), string(must.Get(json.Marshal(config)))) }()
	connection := must.Get(listener.Accept())
	result, err := p.execute(t.Context(), [][]net.Conn{{connection}})
	connection.Close()
	if err := errors.Join(err, <-exited); err != nil {
		t.Fatal(err)
	}
	return checker.verifyPhase(p, result)
}

func TestOneWrongByteIsDetected(t *testing.T) {
	const size = 100_000
	data := must.Get(dataset.New(dataset.Spec{Count: 1, MinSize: size}))
	makePhase := func(name string, access rank.Access) *phase {
		request := rank.Request{Access: access, CallSize: 4096, Extents: []rank.Extent{{Key: data.Key(0), FileSize: size, Length: size}}}
		return &phase{shape{rankCount: 1, readerCount: 1, prefetchSteps: 1}, name, []task{{Request: request}}}
	}
	for _, isCheckpoint := range []bool{false, true} {
		directory, checker := t.TempDir(), newVerifier(data)
		path := filepath.Join(directory, data.Key(0))
		seed, _ := dataset.SeedFromETag(data.Fingerprint(0).ETag)
		content := dataset.Generate(seed, size)
		if isCheckpoint {
			clustertest.RequireNoError(t, runOnDirectory(t, directory, checker, makePhase(phaseSave, rank.AccessWrite)))
			content = must.Get(os.ReadFile(path))
		}
		for _, access := range []rank.Access{rank.AccessWhole, rank.AccessSequential, rank.AccessRandom} {
			for _, expected := range []error{nil, target.ErrWrongAnswer} {
				clustertest.RequireNoError(t, os.WriteFile(path, content, 0o600))
				if err := runOnDirectory(t, directory, checker, makePhase(phaseCold, access)); !errors.Is(err, expected) {
					t.Errorf("access %s, checkpoint %t: error is %v, expected %v", access, isCheckpoint, err, expected)
				}
				content[size-1] ^= 1
			}
		}
	}
}

// startDelayedReader returns a connection to a reader that takes delay for each request.
func startDelayedReader(delay time.Duration) net.Conn {
	local, remote := net.Pipe()
	go func() {
		for decoder := json.NewDecoder(remote); decoder.Decode(new(rank.Request)) == nil; {
			time.Sleep(delay)
			_ = json.NewEncoder(remote).Encode(rank.Response{})
		}
	}()
	return local
}

func TestAcceleratorsWaitForTheSlowestRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &phase{shape: shape{rankCount: 2, readerCount: 1, computeTime: time.Second, prefetchSteps: 1}}
		for index := range 8 {
			p.tasks = append(p.tasks, task{rankIndex: index % 2, stepIndex: index / 2})
		}
		connections := [][]net.Conn{{startDelayedReader(time.Millisecond)}, {startDelayedReader(3 * time.Second)}}
		report := newReport(p, must.Get(p.execute(context.Background(), connections)), counters{}, counters{})
		connections[0][0].Close()
		connections[1][0].Close()
		// The first step waits 3 s, and each later one 2 s.
		if report.FirstWait != 3 || report.Stall != 9 || report.Utilization != 0.4 || report.RankFinishTimes.Max != 12 {
			t.Errorf("report is %+v, expected a first wait of 3 s, a stall of 9 s, 40%% utilization and the last read at 12 s", report)
		}
	})
}

func TestWorkloadsRunOnAClusterWithTLS(t *testing.T) {
	longtest.Require(t)
	binary := clustertest.BuildBinary(t)
	config := Config{
		Workloads: []string{"retinanet", "checkpoint", "model-tensors"}, Scale: 0.01, UsesTLS: true, Binary: binary,
		Interfaces: []string{rank.InterfaceNative, rank.InterfaceS3},
		Cluster:    localcluster.Options{Binary: binary, WorkerCount: 1, WorkerArguments: []string{"--memory-limit=1GiB", "--disk-limit=0"}},
	}
	reportCount := 0
	clustertest.RequireNoError(t, Run(t.Context(), config, func(report *Report) {
		reportCount++
		isCached := report.StoreBytes == 0 && report.WorkerBytes > 0
		if report.Stall <= 0 || (report.Phase == phaseWarm && !isCached) || (report.Phase == phaseCold && report.StoreBytes == 0) {
			t.Errorf("report is %+v, expected a stall, and store bytes in the cold phase only", report)
		}
	}))
	if expected := 2 * len(config.Workloads) * len(config.Interfaces); reportCount != expected {
		t.Errorf("%d reports, expected %d", reportCount, expected)
	}
}
