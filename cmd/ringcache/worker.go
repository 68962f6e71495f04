package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker"
)

// minStalenessBound keeps every interval that derives from the bound above zero.
const minStalenessBound = time.Millisecond

type workerFlags struct {
	config                 worker.Config
	server                 *serverFlags
	control, authorityPath string
	memoryLimit, diskLimit config.ByteSize
	trash                  trashFlags
	markerPatterns         []string
}

func newWorkerCommand() *cobra.Command {
	f := &workerFlags{diskLimit: 10 << 30}
	command := &cobra.Command{
		Use:   "worker",
		Short: "Run one worker",
		Long:  "Run one worker. Credentials for the store come from the standard AWS chain. SIGTERM drains the worker.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := f.completeConfig(command.Context()); err != nil {
				return err
			}
			if f.config.AccessLog, err = f.server.openAccessLog(); err != nil {
				return err
			}
			defer f.config.AccessLog.Close()
			return worker.Run(command.Context(), f.config)
		},
	}
	f.server = addServerFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.control, "control", "",
		"s3://BUCKET/PREFIX `path` of the ring document, equal on every worker (required)")
	flags.StringVar(&f.config.StoreEndpoint, "store-endpoint", "",
		"`URL` of the store, equal on every worker (default: from the AWS configuration)")
	flags.StringVar(&f.config.StoreName, "store-name", "",
		"`name` that workers compare instead of the URL, if several URLs lead to one store; never give a replica the same name")
	flags.BoolVar(&f.config.AllowsUnconditionalWrites, "allow-unconditional-writes", false,
		"send the mutations whose conditions the store ignores, although one that arrives late can undo a later write")
	flags.StringVar(&f.config.DataDirectory, "data-dir", "", "`directory` of the disk tier and the worker's ID (required)")
	flags.Var(config.NewStringList(&f.config.CacheDirectories), "cache-dir",
		"`directory` on one disk of the disk tier; repeat it for each disk (default: --data-dir)")
	flags.StringVar(&f.config.ID, "id", "",
		"stable `name` that fixes the ring position (default: generated and kept in --data-dir)")
	flags.IntVar(&f.config.Weight, "weight", 1, fmt.Sprintf("relative share of the ring, 1 to %d", ring.MaxWeight))
	// datapath.Config has the trade-off of this flag, and membership/outage.go that of --outage-lease.
	flags.BoolVar(&f.config.FillsZoneFromStore, "zone-fill-from-store", false,
		"fetch the blocks that this zone lacks from the store, even if another zone has them, unless they are pinned")
	flags.BoolVar(&f.config.IgnoresSlowWorkers, "test-ignore-slow-workers", false, "keep reading from a slow worker; only for tests")
	flags.Lookup("test-ignore-slow-workers").Hidden = true
	flags.StringVar(&f.config.Zone, "zone", "", "`name` of the availability zone or rack whose workers can fail together")
	flags.StringVar(&f.config.S3Address, "s3-listen", "127.0.0.1:9410", "`host:port` of the S3 endpoint")
	flags.StringVar(&f.config.NativeAddress, "native-listen", "127.0.0.1:9411", "`host:port` of the native and peer protocols")
	flags.StringVar(&f.config.AdminAddress, "admin-listen", "127.0.0.1:9412",
		"`host:port` of /healthz, /readyz, /metrics and /debug/pprof")
	flags.StringVar(&f.config.AdvertiseHost, "advertise-host", "",
		"`host` at which peers and clients reach this worker (default: that of --native-listen)")
	flags.Var(&f.memoryLimit, "memory-limit",
		"memory for metadata, blocks and buffers (default: half the machine's or the cgroup's)")
	flags.Var(&f.diskLimit, "disk-limit", "size of the disk tier on each disk; 0 disables it")
	flags.DurationVar(&f.config.StalenessBound, "staleness-bound", defaultStalenessBound,
		"longest time that a direct write to the store stays invisible, equal on every worker")
	flags.DurationVar(&f.config.OutageLease, "outage-lease", 0,
		"how long a complete ring serves cached files without the store, and a new ring waits for it; equal on every worker")
	flags.Var(config.NewStringList(&f.markerPatterns, "default"), "commit-markers",
		"`patterns` of the file names that publish their directory, such as default,READY,*.ok; equal on every worker")
	f.trash.add(flags)
	flags.StringVar(&f.authorityPath, "tls-ca", "", "PEM `file` of the authorities that signed the workers' certificates")
	return command
}

func (f *workerFlags) completeConfig(ctx context.Context) (err error) {
	c := &f.config
	if f.memoryLimit == 0 {
		total, err := getMachineMemory()
		if err != nil {
			return err
		}
		f.memoryLimit = min(total/2, maxMemoryLimit)
	}
	switch {
	case f.control == "":
		return errors.New("--control is not set: expected s3://BUCKET/PREFIX, the location of the ring document")
	case c.DataDirectory == "":
		return errors.New("--data-dir is not set")
	case c.Weight < 1 || c.Weight > ring.MaxWeight:
		return fmt.Errorf("--weight is %d, expected 1 to %d", c.Weight, ring.MaxWeight)
	case f.memoryLimit < minMemoryLimit:
		return fmt.Errorf("--memory-limit is %s, expected at least %s", f.memoryLimit, config.ByteSize(minMemoryLimit))
	case f.memoryLimit > maxMemoryLimit:
		return fmt.Errorf("--memory-limit is %s, expected at most %s", f.memoryLimit, config.ByteSize(maxMemoryLimit))
	case f.diskLimit > maxDiskLimit:
		return fmt.Errorf("--disk-limit is %s, expected at most %s", f.diskLimit, config.ByteSize(maxDiskLimit))
	case c.StalenessBound < minStalenessBound:
		return fmt.Errorf("--staleness-bound is %s, expected at least %s", c.StalenessBound, minStalenessBound)
	case c.OutageLease < 0 || c.OutageLease > freshness.MaxStaleness:
		return fmt.Errorf("--outage-lease is %s, expected 0 to %s", c.OutageLease, freshness.MaxStaleness)
	case strings.ContainsFunc(f.control, unicode.IsControl) || strings.TrimSpace(f.control) != f.control:
		return fmt.Errorf("--control is %q, expected no control character and no white space at its ends", f.control)
	case !utf8.ValidString(c.ID):
		return fmt.Errorf("--id is %q, expected UTF-8", c.ID)
	case !utf8.ValidString(c.Zone):
		return fmt.Errorf("--zone is %q, expected UTF-8", c.Zone)
	case c.AdvertiseHost == "" && isWildcardAddress(c.NativeAddress):
		return fmt.Errorf("--native-listen %s names no host that peers can dial: set --advertise-host", c.NativeAddress)
	case f.authorityPath != "" && f.server.certificatePath == "":
		return errors.New("--tls-ca is set without --tls-cert and --tls-key")
	}
	if c.Control, err = config.ParseRemotePath(f.control); err != nil {
		return fmt.Errorf("--control: %w", err)
	}
	c.Markers, err = object.ParseMarkers(f.markerPatterns...)
	if err != nil {
		return fmt.Errorf("--commit-markers: %w", err)
	}
	if c.Trash, err = f.trash.parsePolicy(); err != nil {
		return err
	}
	c.Control = config.ToDirectory(c.Control)
	c.MemoryLimit, c.DiskLimit, c.Logger = int64(f.memoryLimit), int64(f.diskLimit), slog.Default()
	c.S3Domains, c.Version = f.server.domains, releaseVersion
	if c.Keys, c.ServerTLS, err = f.server.load(ctx); err != nil {
		return err
	}
	if c.ServerTLS == nil {
		return nil
	}
	if c.ClientTLS, err = config.LoadClientTLS(f.authorityPath); err != nil {
		return err
	}
	c.CertificateExpiry, err = config.GetCertificateExpiry(c.ServerTLS, c.ClientTLS)
	return err
}
