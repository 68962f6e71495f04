package compare

import (
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"text/template"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// The servers that can be compared.
const (
	ServerNative  = "native"
	ServerS3      = "s3"
	ServerNginx   = "nginx"
	ServerVarnish = "varnish"
	ServerStore   = "store"
)

const (
	stalenessBound = 30 * time.Second
	// allHitsBound keeps a peer from revalidating during a scenario that times hits.
	allHitsBound = time.Hour
	stopTimeout  = 10 * time.Second
)

//go:embed *.template
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "*.template"))

// server is a running server with an emulator of its own, so that no other server's requests are counted.
type server struct {
	environment bench.Environment
	// cleanups run in reverse order.
	cleanups []func()
}

func (s *server) stop() {
	for _, cleanUp := range slices.Backward(s.cleanups) {
		cleanUp()
	}
}

func (s *server) makeDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "ringcache-compare-")
	if err != nil {
		return "", err
	}
	s.cleanups = append(s.cleanups, func() { os.RemoveAll(directory) })
	return filepath.Abs(directory)
}

func (s *server) startProcess(ctx context.Context, process *localcluster.Process) error {
	s.cleanups = append(s.cleanups, func() {
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		_ = process.Stop(ctx) // The measurements do not depend on the exit status.
	})
	return process.Restart(ctx)
}

func (c *comparison) startServer(ctx context.Context, name string) (*server, error) {
	s := &server{
		environment: bench.Environment{
			Region: localcluster.Region, Bucket: localcluster.DefaultBucket, StalenessBound: stalenessBound,
		},
	}
	directory, err := s.makeDirectory(c.DataDirectory)
	switch {
	case err != nil:
	case name == ServerNative || name == ServerS3:
		err = c.startCluster(ctx, s, directory)
	default:
		if err = c.startEmulator(ctx, s, directory); err == nil && name != ServerStore {
			err = c.startPeer(ctx, s, name, directory)
		}
	}
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	return s, nil
}

func (c *comparison) startCluster(ctx context.Context, s *server, directory string) error {
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: c.Binary, WorkerCount: c.WorkerCount, DataDirectory: directory,
		WorkerArguments: append([]string{fmt.Sprintf("--memory-limit=%d", c.CacheSize/int64(c.WorkerCount))},
			c.WorkerArguments...),
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			worker.PinToCores(formatCores(c.ServerCores))
		},
	})
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, cluster.Kill)
	e := &s.environment
	e.NativeEndpoints, e.S3Endpoints, e.StoreEndpoint = cluster.NativeAddresses(), cluster.S3Endpoints(), cluster.StoreEndpoint
	e.AccessKeyID, e.SecretAccessKey = cluster.AccessKeyID, cluster.Secret
	for _, worker := range cluster.Workers {
		e.WorkerPIDs, e.AdminEndpoints = append(e.WorkerPIDs, worker.PID()), append(e.AdminEndpoints, worker.AdminEndpoint)
	}
	return nil
}

func (s *server) reserveAddress() (string, error) {
	address, lock, err := localcluster.ReserveAddress()
	if err == nil {
		s.cleanups = append(s.cleanups, func() { _ = lock.Close() })
	}
	return address, err
}

// readyPath is answered by the emulator, and so by a peer in front of it.
const readyPath = "/_emulator/stats"

func (c *comparison) startEmulator(ctx context.Context, s *server, directory string) error {
	address, err := s.reserveAddress()
	if err != nil {
		return err
	}
	e := &s.environment
	e.StoreEndpoint, e.AccessKeyID, e.SecretAccessKey = "http://"+address, rand.Text(), rand.Text()
	process := &localcluster.Process{
		Name: "emulator", Binary: c.Binary, LogPath: filepath.Join(directory, "emulator.log"),
		ReadyURL: e.StoreEndpoint + readyPath,
		Arguments: []string{
			"emulator", "--listen", address, "--data-dir", filepath.Join(directory, "store"), "--bucket", e.Bucket,
			"--anonymous-reads",
		},
		Environment: []string{
			"AWS_ACCESS_KEY_ID=" + e.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + e.SecretAccessKey,
			"AWS_EC2_METADATA_DISABLED=true",
		},
	}
	err = s.startProcess(ctx, process)
	e.S3Endpoints, e.WorkerPIDs = []string{e.StoreEndpoint}, []int{process.PID()}
	return err
}

// peerSettings are the values in a peer's configuration.
type peerSettings struct {
	Address, StoreAddress, User, Group string
	CoreCount                          int
	FileLimit                          uint64
	CacheSize                          int64
	HasOnlySmallFiles                  bool
	bound                              time.Duration
}

// GetBoundLess returns the staleness bound in seconds, less margin.
func (p peerSettings) GetBoundLess(margin int) int { return int(p.bound.Seconds()) - margin }

func (c *comparison) getPeerSettings(s *server) (settings peerSettings, err error) {
	settings = peerSettings{
		StoreAddress: strings.TrimPrefix(s.environment.StoreEndpoint, "http://"), CoreCount: len(c.ServerCores),
		CacheSize: c.CacheSize, bound: stalenessBound,
	}
	if c.Scenario.IsAllHits {
		settings.bound, settings.HasOnlySmallFiles = allHitsBound, c.Options.FileSize <= meter.SmallReadLimit &&
			!c.Scenario.IsListing
	}
	owner, err := user.Current()
	if err != nil {
		return settings, err
	}
	group, err := user.LookupGroupId(owner.Gid)
	if err != nil {
		return settings, err
	}
	var limit syscall.Rlimit
	settings.Address, err = s.reserveAddress()
	err = errors.Join(err, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	settings.User, settings.Group, settings.FileLimit = owner.Username, group.Name, limit.Max
	return settings, err
}

func (c *comparison) startPeer(ctx context.Context, s *server, name, logDirectory string) error {
	settings, err := c.getPeerSettings(s)
	if err != nil {
		return err
	}
	directory, err := s.makeDirectory(c.PeerDirectory)
	if err != nil {
		return err
	}
	configPath := filepath.Join(directory, "config")
	process := &localcluster.Process{
		Name: name, LogPath: filepath.Join(logDirectory, name+".log"), ReadyURL: "http://" + settings.Address + readyPath,
	}
	templateName := "nginx.conf.template"
	process.Binary, process.Arguments = "nginx", []string{"-p", directory, "-e", "stderr", "-c", configPath}
	if name == ServerVarnish {
		templateName = "varnish.vcl.template"
		process.Binary, process.Arguments = "varnishd", []string{
			"-F", "-j", "none", "-T", "none", "-n", filepath.Join(directory, "state"), "-f", configPath, "-a", settings.Address,
			"-s", "malloc," + strconv.FormatInt(c.CacheSize, 10),
			"-p", "thread_pools=2", "-p", "thread_pool_min=200", "-p", "thread_pool_max=4000", "-p",
			"listen_depth=4096", "-p", "http_gzip_support=off",
			"-p", "vsl_mask=-ReqHeader,-ReqUnset,-RespHeader,-RespUnset,-ReqMethod,-ReqURL,-ReqProtocol,-ReqStart,-ReqAcct," +
				"-RespProtocol,-RespStatus,-RespReason,-Timestamp,-VCL_call,-VCL_return,-Hit,-Filters",
		}
	}
	var config strings.Builder
	if err := templates.ExecuteTemplate(&config, templateName, settings); err != nil {
		return err
	}
	if err := os.WriteFile(configPath, []byte(config.String()), 0o600); err != nil {
		return err
	}
	process.PinToCores(formatCores(c.ServerCores))
	err = s.startProcess(ctx, process)
	e := &s.environment
	e.S3Endpoints, e.WorkerPIDs, e.IsTTLCache = []string{"http://" + settings.Address}, []int{process.PID()}, true
	return err
}
