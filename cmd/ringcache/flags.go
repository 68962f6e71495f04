package main

import (
	"context"
	"crypto/tls"
	"errors"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
)

// clientFlags holds the flags of every subcommand that talks to workers over the native protocol.
type clientFlags struct {
	endpoints     []string
	usesTLS       bool
	authorityPath string
}

// clientSettings is what a native connection needs.
type clientSettings struct {
	endpoints           []string
	accessKeyID, secret string
	tls                 *tls.Config // nil for plain TCP
}

func addClientFlags(command *cobra.Command) *clientFlags {
	f := &clientFlags{}
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "endpoints", nil, "native `host:port` addresses of one or more workers")
	flags.BoolVar(&f.usesTLS, "tls", false, "connect to workers with TLS (implied by --tls-ca)")
	flags.StringVar(&f.authorityPath, "tls-ca", "", "PEM `file` of the authorities that signed the workers' certificates")
	return f
}

func (f *clientFlags) loadSettings(ctx context.Context) (settings clientSettings, err error) {
	if len(f.endpoints) == 0 {
		return settings, errors.New("--endpoints is not set: name a worker, or source the cluster.env that `ringcache up` wrote")
	}
	settings.endpoints = f.endpoints
	if settings.accessKeyID, settings.secret, err = config.LoadCredentials(ctx); err != nil {
		return settings, err
	}
	if f.usesTLS || f.authorityPath != "" {
		settings.tls, err = config.LoadClientTLS(f.authorityPath)
	}
	return settings, err
}
