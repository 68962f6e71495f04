package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/tools/verify"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

// sessionBoundCount is the length of a session in staleness bounds. A long run takes new keys for each session,
// because a delete with an unknown outcome makes its key's absence valid from then on.
const sessionBoundCount = 4

// outageTimeout is the longest outage that a run with --allow-errors waits for before, between and after its sessions.
const outageTimeout = 10 * time.Minute

type verifyFlags struct {
	config                                              verify.Config
	client                                              *clientFlags
	bucket, storeEndpoint, storeProfile, mountDirectory string
	s3Endpoints                                         []string
	duration                                            time.Duration
	allowsErrors                                        bool
}

func newVerifyCommand() *cobra.Command {
	f := &verifyFlags{}
	command := &cobra.Command{
		Use:   "verify [s3://BUCKET/PREFIX]",
		Short: "Check the consistency promises on a running cluster",
		Long: "Read, list, sync and write through the cluster and straight to its store, and check every answer against the promises.\n" +
			"All objects go into a new directory under the prefix (default: ringcache-verify/ in --bucket), which is deleted afterwards.\n" +
			"The same credentials must be valid for the cluster and the store, unless --store-profile is set.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := f.completeConfig(command.Context(), arguments); err != nil {
				return err
			}
			report, err := f.runSessions(command.Context())
			if report.CheckedCount > 0 {
				err = errors.Join(err, printResult(command, report, "%v", report))
			}
			switch {
			case report.ViolationCount > 0:
				cause := f.checkStore(command.Context())
				return errors.Join(fmt.Errorf("%d answers violated a promise; %s", report.ViolationCount, cause), err)
			case report.ErrorCount() > 0 && !f.allowsErrors:
				return errors.Join(fmt.Errorf("%d operations failed; pass --allow-errors while you inject faults",
					report.ErrorCount()), err)
			}
			return err
		},
	}
	f.client = addClientFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.bucket, "bucket", "", "`bucket` of the default prefix")
	flags.StringVar(&f.storeEndpoint, "store-endpoint", "", "`URL` of the store, for direct writes (required)")
	flags.StringVar(&f.storeProfile, "store-profile", "", "AWS `profile` with the store's credentials")
	flags.Var(config.NewStringList(&f.s3Endpoints), "s3-endpoints", "`URLs` of workers' and gateways' S3 endpoints")
	flags.StringVar(&f.mountDirectory, "mount-dir", "", "`directory` at which the root of the bucket is mounted, to use it too")
	flags.DurationVar(&f.duration, "duration", 75*time.Second,
		"length of the run; it must exceed --staleness-bound to test that bound")
	flags.DurationVar(&f.config.StalenessBound, "staleness-bound", defaultStalenessBound,
		"age from which an invisible direct write is a violation, unless its path has a freshness rule")
	flags.StringVar(&f.config.MarkerName, "marker-name", verify.DefaultMarkerName,
		"file `name` that the workers' --commit-markers match, or none")
	flags.IntVar(&f.config.ReaderCount, "readers", 16,
		"concurrent readers of each S3 endpoint, of the native client and of the mount")
	flags.IntVar(&f.config.StrictReaderCount, "strict-readers", 2, "concurrent strict readers of each S3 endpoint and of the native client")
	flags.IntVar(&f.config.WriterCount, "writers", 2,
		"concurrent writers of each S3 endpoint, of the native client, of the mount and of the store")
	flags.BoolVar(&f.config.ChangesRules, "change-rules", false,
		"keep changing freshness rules in the run's directory; this needs a read-write grant for every bucket")
	flags.BoolVar(&f.allowsErrors, "allow-errors", false,
		"exit with 0 although requests failed, as they may under faults, and wait up to 10 minutes for an outage outside the workload")
	return command
}

func (f *verifyFlags) completeConfig(ctx context.Context, arguments []string) (err error) {
	c := &f.config
	switch {
	case f.storeEndpoint == "":
		return errors.New("--store-endpoint is not set: name the store's URL, or source the cluster.env that `ringcache up` wrote")
	case len(arguments) == 0 && f.bucket == "":
		return errors.New("name a prefix as s3://BUCKET/PREFIX, or set --bucket")
	case f.duration <= 0 || c.StalenessBound <= 0 || c.ReaderCount < 1 || c.WriterCount < 1:
		return errors.New("--duration, --staleness-bound, --readers and --writers must be positive")
	}
	c.Prefix = object.NewPath(f.bucket, "ringcache-verify/")
	if len(arguments) > 0 {
		if c.Prefix, err = config.ParseRemotePath(arguments[0]); err != nil {
			return err
		}
		c.Prefix = config.ToDirectory(c.Prefix)
	}
	if f.allowsErrors {
		c.OutageTimeout = outageTimeout
	}
	settings, err := f.client.loadSettings(ctx)
	if err != nil {
		return err
	}
	if c.Store, err = store.New(ctx, store.Config{Endpoint: f.storeEndpoint, Profile: f.storeProfile}); err != nil {
		return err
	}
	routes, err := settings.dialRouter(ctx, 0)
	if err != nil {
		return err
	}
	c.Targets, c.Rules = []verify.Target{verify.NewNativeTarget(routes)}, preload.RuleClient{Workers: routes}
	for _, endpoint := range f.s3Endpoints {
		target, err := verify.NewS3Target(ctx, store.Config{
			Endpoint: endpoint, AccessKeyID: settings.accessKeyID, SecretAccessKey: settings.secret, TLS: settings.tls,
		})
		if err != nil {
			return err
		}
		c.Targets = append(c.Targets, target)
	}
	if f.mountDirectory != "" {
		c.Targets = append(c.Targets, verify.NewMountTarget(f.mountDirectory, object.NewPath(c.Prefix.Bucket(), "")))
	}
	return nil
}

// checkStore tells whether the store violates a promise without the cache. It runs for at most one session.
func (f *verifyFlags) checkStore(ctx context.Context) string {
	duration := min(f.duration, f.getSessionLength())
	slog.Info("repeating the workload on the store without the cache", "duration", duration)
	return verify.DescribeStoreCheck(verify.CheckStore(ctx, f.config, duration))
}

func (f *verifyFlags) getSessionLength() time.Duration {
	return max(sessionBoundCount*f.config.StalenessBound, time.Minute)
}

// runSessions stops at the first session with a violation.
func (f *verifyFlags) runSessions(ctx context.Context) (total verify.Report, err error) {
	sessionCount := max(f.duration/f.getSessionLength(), 1)
	for index := time.Duration(0); index < sessionCount && err == nil && total.ViolationCount == 0; index++ {
		session, startErr := verify.Start(ctx, f.config)
		if startErr != nil {
			return total, startErr
		}
		slog.Info("verifying", "prefix", f.config.Prefix, "duration", f.duration/sessionCount, "checked", total.CheckedCount)
		_ = clock.Sleep(ctx, f.duration/sessionCount) // ctx.Err() is reported below
		report, stopErr := session.Stop(ctx)
		total.Add(report)
		err = errors.Join(stopErr, ctx.Err())
	}
	return total, err
}
