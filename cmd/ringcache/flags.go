package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/usage"
)

// clientFlags holds the flags of every subcommand that talks to workers over the native protocol.
type clientFlags struct {
	endpoints           []string
	usesTLS, isStrict   bool
	authorityPath, zone string
}

// clientSettings is what a native connection needs.
type clientSettings struct {
	endpoints           []string
	accessKeyID, secret string
	// role is empty unless the client has a token in place of an access key.
	role     string
	getToken func() (string, error)
	tls      *tls.Config // nil for plain TCP
	isStrict bool
	zone     string
}

func addClientFlags(command *cobra.Command) *clientFlags {
	f := &clientFlags{}
	flags := command.Flags()
	flags.Var(config.NewStringList(&f.endpoints), "endpoints", "native `host:port` addresses of one or more workers")
	flags.BoolVar(&f.usesTLS, "tls", false, "connect to workers with TLS (implied by --tls-ca)")
	flags.StringVar(&f.authorityPath, "tls-ca", "", "PEM `file` of the authorities that signed the workers' certificates")
	flags.StringVar(&f.zone, "zone", "", "`name` of this client's zone, from whose workers it reads objects over 64 KiB")
	return f
}

// addReaderFlags is addClientFlags for a subcommand that stats, reads or lists objects.
func addReaderFlags(command *cobra.Command) *clientFlags {
	f := addClientFlags(command)
	// client.Config.Strict has the trade-off.
	command.Flags().BoolVar(&f.isStrict, "strict", false,
		"ask the store on every stat, read and listing, so that direct writes are seen at once; bytes still come from the cache")
	return f
}

func (f *clientFlags) loadSettings(ctx context.Context) (clientSettings, error) {
	settings, err := f.loadClusterSettings()
	if settings.role, settings.getToken = auth.LookupWebIdentity(); err == nil && settings.role == "" {
		settings.accessKeyID, settings.secret, err = config.LoadCredentials(ctx)
	}
	return settings, err
}

// loadClusterSettings is loadSettings without the credentials.
func (f *clientFlags) loadClusterSettings() (settings clientSettings, err error) {
	settings.isStrict, settings.zone = f.isStrict, strings.TrimSpace(f.zone)
	settings.endpoints = strings.Fields(strings.Join(f.endpoints, " "))
	if len(settings.endpoints) == 0 {
		return settings, errors.New("--endpoints is not set: name a worker in it or in RINGCACHE_ENDPOINTS, " +
			"or source the cluster.env that `ringcache up` wrote")
	}
	settings.tls, err = f.loadTLS()
	return settings, err
}

// loadTLS returns nil for plain TCP.
func (f *clientFlags) loadTLS() (*tls.Config, error) {
	if !f.usesTLS && f.authorityPath == "" {
		return nil, nil
	}
	return config.LoadClientTLS(f.authorityPath)
}

// serverFlags holds the flags of every subcommand that authenticates clients.
type serverFlags struct {
	keysPath, certificatePath, privateKeyPath string
	accessLogPath                             string
	domains                                   []string
}

func addServerFlags(command *cobra.Command) *serverFlags {
	f := &serverFlags{}
	flags := command.Flags()
	flags.StringVar(&f.keysPath, "keys-file", "",
		"TOML `file` of client access keys (default: the AWS_ACCESS_KEY_ID pair, with full access)")
	flags.Var(config.NewStringList(&f.domains), "s3-domain",
		"host `name` whose subdomains are buckets, for virtual-hosted URLs; repeatable")
	// --access-log attributes single requests, which the metrics sum. It is off because its file grows without a bound. Turn it on to
	// trace a client, or together with log rotation. See journal/usage.md.
	flags.StringVar(&f.accessLogPath, "access-log", "", "`file` that gets one line of JSON for each client request, or - for standard output")
	// TLS protects the traffic, and the tokens of roles. It is off because it needs a certificate and takes CPU time for every byte.
	// Turn it on, here and with --tls at the clients, on an untrusted network. See journal/huge-page-arena.md.
	flags.StringVar(&f.certificatePath, "tls-cert", "", "PEM `file` of the certificate chain; turns on TLS")
	flags.StringVar(&f.privateKeyPath, "tls-key", "", "PEM `file` of the certificate's private key")
	return f
}

func (f *serverFlags) load(ctx context.Context) (auth.KeySource, *tls.Config, error) {
	keys, err := f.loadKeys(ctx)
	if err != nil {
		return nil, nil, err
	}
	serverTLS, err := config.LoadServerTLS(f.certificatePath, f.privateKeyPath)
	return keys, serverTLS, err
}

// openAccessLog returns nil without --access-log.
func (f *serverFlags) openAccessLog() (*usage.Log, error) {
	log, err := usage.OpenLog(f.accessLogPath, slog.Default())
	if err != nil {
		return nil, fmt.Errorf("--access-log: %w", err)
	}
	return log, nil
}

// loadKeys follows --keys-file until the process exits, since it still serves requests after ctx has ended.
func (f *serverFlags) loadKeys(ctx context.Context) (auth.KeySource, error) {
	if f.keysPath == "" {
		own, err := config.LoadKeyring(ctx, "")
		return auth.NewKeySet(own), err
	}
	file, err := config.OpenKeysFile(f.keysPath, slog.Default())
	if err == nil {
		go file.Watch(context.WithoutCancel(ctx))
	}
	return file, err
}

// isWildcardAddress reports whether the host:port listens on every interface.
func isWildcardAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}
