package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

func (f *clientFlags) connect(ctx context.Context) (*client.Client, error) {
	settings, err := f.loadSettings(ctx)
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, settings.getClientConfig())
}

func (s clientSettings) getClientConfig() client.Config {
	return client.Config{
		Endpoints: s.endpoints, AccessKeyID: s.accessKeyID, SecretAccessKey: s.secret, Role: s.role, GetToken: s.getToken, TLS: s.tls,
		Strict: s.isStrict, Zone: s.zone,
	}
}

// runWithClient adds the client flags to command, and makes it call run with a connected client.
func runWithClient(command *cobra.Command, run func(c *client.Client, arguments []string) error) *cobra.Command {
	flags := addReaderFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := flags.connect(command.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		return run(c, arguments)
	}
	return command
}

// runWithRemotePaths is runWithClient for a command whose arguments are all remote paths.
func runWithRemotePaths(command *cobra.Command, run func(c *client.Client, paths []object.Path) error) *cobra.Command {
	var paths []object.Path
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		paths, err = parseRemotePaths(arguments)
		return err
	}
	return runWithClient(command, func(c *client.Client, _ []string) error { return run(c, paths) })
}

func parseRemotePaths(arguments []string) ([]object.Path, error) {
	paths := make([]object.Path, len(arguments))
	for index, argument := range arguments {
		var err error
		if paths[index], err = config.ParseRemotePath(argument); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

func (s clientSettings) getDialConfig() rpc.DialConfig {
	dial := rpc.DialConfig{KeyID: s.accessKeyID, Secret: s.secret, TLS: s.tls}
	if s.role != "" {
		dial.Session = rpc.NewSession(s.role, s.getToken)
	}
	return dial
}

func (f *clientFlags) runWithRouter(ctx context.Context, run func(*router.Router) error) error {
	settings, err := f.loadSettings(ctx)
	if err != nil {
		return err
	}
	cluster, err := settings.dialRouter(ctx, 0)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return run(cluster)
}

// dialRouter connects below the public client. A readAheadBytes of 0 selects the default.
func (s clientSettings) dialRouter(ctx context.Context, readAheadBytes int64) (*router.Router, error) {
	cluster, err := router.Dial(ctx, s.endpoints, router.Config{Dial: s.getDialConfig(), ReadAheadBytes: readAheadBytes, Zone: s.zone})
	if err != nil {
		return nil, err
	}
	return cluster.ForCaller(object.Caller{IsStrict: s.isStrict}), nil
}
