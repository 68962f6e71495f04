package main

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/cli/fuse"
	"github.com/loxbridge/ringcache/internal/cli/fusemetrics"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

func newMountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mount s3://BUCKET/PREFIX DIRECTORY",
		Short: "Mount a prefix as a file system, until SIGINT or SIGTERM",
		Args:  cobra.ExactArgs(2),
	}
	var mount fuse.Config
	var directReadSize config.ByteSize
	flags := command.Flags()
	flags.StringVar(&mount.SpoolDirectory, "spool-dir", os.TempDir(),
		"`directory` that holds files while they are open for writing")
	flags.DurationVar(&mount.Timeout, "timeout", 30*time.Second, "time after which a lookup, read or listing fails with EIO")
	flags.Var(&directReadSize, "direct-read-size", "file size from which reads bypass the page cache; 0 means never")
	flags.BoolVar(&mount.AllowsOtherUsers, "allow-other", false, "give every local user the access of the key")
	flags.BoolVar(&mount.IsReadOnly, "read-only", false, "mount read-only")
	// --admin-listen gives the mount's metrics. It is off because each request is then measured, and each mount needs a port. Turn it on
	// for a long-lived mount that is monitored. See journal/usage.md.
	adminAddress := flags.String("admin-listen", "", "`host:port` of /healthz, /readyz, /metrics and /debug/pprof (default: none)")
	clientFlags := addReaderFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefix, err := config.ParseRemotePath(arguments[0])
		if err != nil {
			return err
		}
		settings, err := clientFlags.loadSettings(command.Context())
		if err != nil {
			return err
		}
		clientConfig := settings.getClientConfig()
		clientConfig.RetryTimeout = max(mount.Timeout, 0) // Serve reports a negative one by the flag's name.
		c, err := client.Dial(command.Context(), clientConfig)
		if err != nil {
			return err
		}
		defer c.Close()
		mount.Client, mount.Prefix, mount.MountPoint, mount.Logger = c, config.ToDirectory(prefix), arguments[1], slog.Default()
		mount.DirectReadSize = int64(directReadSize)
		var isMounted atomic.Bool
		if *adminAddress != "" {
			listener, err := net.Listen("tcp", *adminAddress)
			if err != nil {
				return fmt.Errorf("--admin-listen: %w", err)
			}
			metrics := fusemetrics.New()
			mount.Wrap = metrics.Wrap
			server := admin.NewHTTPServer(isMounted.Load, metrics)
			defer server.Close()
			go func() { _ = server.Serve(listener) }() // The mount outlives a failure of its metrics.
		}
		return fuse.Serve(command.Context(), mount, func() {
			isMounted.Store(true)
			slog.Info("mounted", "prefix", config.FormatRemotePath(mount.Prefix), "directory", mount.MountPoint)
		})
	}
	return command
}

func newMountWriteBackCommand() *cobra.Command {
	return &cobra.Command{
		Use:    fuse.WriteBackCommand + " DEVICE",
		Short:  "Write back the mapped files that a mount is about to rename",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			device, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return err
			}
			return fuse.WriteBack(device, command.InOrStdin())
		},
	}
}
