package main

import (
	"errors"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/csi"
)

func newCSICommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "csi",
		Short: "Serve a Kubernetes node's CSI plugin, which mounts prefixes in pods",
		Long: "Serve a Kubernetes node's CSI plugin, which mounts prefixes in pods.\n" +
			"It needs a `ringcache csi mounter` with the same --state-dir. The mounts run there, and so outlast the plugin.",
		Args: cobra.NoArgs,
	}
	plugin, cluster := &csi.Plugin{Version: releaseVersion}, addClientFlags(command)
	command.PersistentFlags().StringVar((*string)(&plugin.StateDirectory), "state-dir", "/var/lib/ringcache-csi",
		"`directory` for the mounter's sockets, and for files that are open for writing")
	flags := command.Flags()
	socket := flags.String("socket", "/csi/csi.sock", "`path` of the Unix socket for the kubelet")
	flags.StringVar(&plugin.Name, "driver-name", "csi.ringcache", "`name` of the CSIDriver object")
	flags.StringVar(&plugin.NodeID, "node-id", "", "`name` of this node (required)")
	plugin.LoadCluster = func() (csi.Cluster, error) { return loadCSICluster(cluster) }
	command.RunE = func(command *cobra.Command, _ []string) error {
		if plugin.NodeID == "" {
			return errors.New("--node-id is not set")
		}
		if _, err := plugin.LoadCluster(); err != nil {
			return err
		}
		plugin.Logger = slog.Default()
		return plugin.Serve(command.Context(), strings.TrimPrefix(*socket, "unix://"))
	}
	command.AddCommand(newCSIMounterCommands(&plugin.StateDirectory)...)
	return command
}

func loadCSICluster(f *clientFlags) (cluster csi.Cluster, err error) {
	settings, err := f.loadClusterSettings()
	if err == nil && f.authorityPath != "" {
		cluster.AuthorityPEM, err = config.ReadTextFile(f.authorityPath)
	}
	cluster.Endpoints, cluster.Zone, cluster.UsesTLS = settings.endpoints, settings.zone, settings.tls != nil
	return cluster, err
}

func newCSIMounterCommands(directory *csi.StateDirectory) []*cobra.Command {
	mount := &cobra.Command{
		Use:    "mount-process",
		Short:  "Serve the request on standard input, for the mounter",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			connection, err := openInputSocket()
			if err != nil {
				return err
			}
			return csi.ServeMount(command.Context(), *directory, connection, slog.Default())
		},
	}
	return []*cobra.Command{mount, {
		Use:   "mounter",
		Short: "Run the mounts of the CSI plugin, as root in the host's PID namespace",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			arguments := []string{"csi", mount.Name()}
			for _, name := range []string{"state-dir", "log-level", "log-format"} {
				arguments = append(arguments, "--"+name+"="+command.Flag(name).Value.String())
			}
			return csi.RunMounter(command.Context(), *directory, arguments, slog.Default())
		},
	}}
}
