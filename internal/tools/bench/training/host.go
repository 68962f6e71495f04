package training

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

//go:embed rank.py
var pythonRank string

const stopTimeout = 10 * time.Second

// host is the client processes of one phase: the ranks, and the gateway or the mount that they share.
type host struct {
	*Config
	cluster   *localcluster.Cluster
	directory string
	// service is the gateway or the mount, or nil.
	service *localcluster.Process
	ranks   []*localcluster.Process
	// connections is indexed by rank and reader.
	connections [][]net.Conn
}

// configureProcess gives a client process its cores, its zone and the workers' addresses.
func (h *host) configureProcess(process *localcluster.Process) {
	process.Environment = append(h.cluster.Environment(), "RINGCACHE_ZONE="+localcluster.GetZoneName(0), "TMPDIR="+h.directory)
	if h.PythonPath != "" {
		process.Environment = append(process.Environment, "PYTHONPATH="+h.PythonPath)
	}
	process.PinToCores(h.ClientCores)
}

func (h *host) configureService(process *localcluster.Process) {
	h.service, process.Binary = process, h.Binary
	h.configureProcess(process)
}

// startService returns the rank.Config.Location of the interface.
func (h *host) startService(ctx context.Context, interfaceName string) (string, error) {
	switch interfaceName {
	case rank.InterfaceStore:
		return h.cluster.StoreEndpoint, nil
	case rank.InterfaceS3:
		gateway, endpoint, err := h.cluster.NewGateway("gateway")
		if err != nil {
			return "", err
		}
		h.configureService(gateway)
		return endpoint, gateway.Restart(ctx)
	case rank.InterfaceMount:
		mountPoint := filepath.Join(h.directory, "mount")
		if err := os.Mkdir(mountPoint, 0o700); err != nil {
			return "", err
		}
		h.configureService(h.cluster.NewProcess("mount", "mount", "s3://"+h.cluster.Bucket+"/", mountPoint))
		if err := h.service.Start(); err != nil {
			return "", err
		}
		return mountPoint, h.service.WaitUntilMounted(ctx, mountPoint)
	}
	return "", nil
}

// start returns when every reader is ready. The caller calls stop, also after an error.
func (h *host) start(ctx context.Context, interfaceName string, p *phase) error {
	location, err := h.startService(ctx, interfaceName)
	if err != nil {
		return err
	}
	h.ranks, h.connections = make([]*localcluster.Process, p.rankCount), make([][]net.Conn, p.rankCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range p.rankCount {
		config := rank.Config{
			Interface: interfaceName, Location: location, Bucket: h.cluster.Bucket,
			SocketPath:  filepath.Join(h.directory, fmt.Sprintf("%d.sock", index)),
			ReaderCount: p.readerCount, BufferSize: p.getBufferSize(), IsWriter: p.name == phaseSave,
		}
		h.ranks[index] = h.newRankProcess(index, config)
		group.Go(func() (err error) {
			h.connections[index], err = startRank(ctx, h.ranks[index], config)
			return err
		})
	}
	return group.Wait()
}

func (h *host) newRankProcess(index int, config rank.Config) *localcluster.Process {
	argument, _ := json.Marshal(config) // The type has no value that cannot be encoded.
	process := h.cluster.NewProcess(fmt.Sprintf("rank-%d", index), "bench", "training", "rank", string(argument))
	switch {
	case config.Interface == rank.InterfacePython:
		process.Binary, process.Arguments = h.Python, []string{"-P", "-c", pythonRank, string(argument)}
	case config.Interface == rank.InterfaceNative && h.RankBinary != "":
		process.Binary = h.RankBinary
	}
	h.configureProcess(process)
	return process
}

func startRank(ctx context.Context, process *localcluster.Process, config rank.Config) (connections []net.Conn, err error) {
	listener, err := net.Listen("unix", config.SocketPath)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	if err := process.Start(); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	go func() {
		<-process.Exited()
		listener.Close()
	}()
	for range config.ReaderCount {
		connection, err := listener.Accept()
		if err != nil {
			return connections, fmt.Errorf("%s did not start; its output ends with:\n%s", process.Name, process.ReadLogTail(2048))
		}
		connections = append(connections, connection)
	}
	return connections, nil
}

func (h *host) listProcesses() []*localcluster.Process {
	if h.service == nil {
		return h.ranks
	}
	return append(slices.Clone(h.ranks), h.service)
}

// stop lets the ranks exit, which they do when they are disconnected, and then stops the service.
func (h *host) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, connection := range slices.Concat(h.connections...) {
		connection.Close()
	}
	for _, process := range h.ranks {
		_ = waitForClose(ctx, process.Exited()) // Kill follows.
		process.Kill()
	}
	if h.service != nil {
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		_ = h.service.Stop(ctx) // The measurements do not depend on the exit status.
	}
}
