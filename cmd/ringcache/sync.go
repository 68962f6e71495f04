package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
)

func newSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync s3://BUCKET/KEY...",
		Short: "Make direct writes to the store visible at once",
		Long:  "Make direct writes to the store visible at once. It copies nothing. A path that ends in a slash is a prefix.",
		Args:  cobra.MinimumNArgs(1),
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "treat each path as a prefix")
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := parseRemotePaths(arguments)
		if err != nil {
			return err
		}
		return flags.runWithRouter(command.Context(), func(cluster *router.Router) error { return syncPaths(command, cluster, paths, *isRecursive) })
	}
	return command
}

func syncPaths(command *cobra.Command, cluster *router.Router, paths []object.Path, isRecursive bool) error {
	ctx := command.Context()
	var errs []error
	bucketErrors := map[string]error{}
	for _, path := range paths {
		sync, kind := cluster.Sync, "path"
		if isRecursive || strings.HasSuffix(string(path), "/") {
			sync, kind = cluster.SyncPrefix, "prefix"
		}
		err := sync(ctx, path)
		if _, isChecked := bucketErrors[path.Bucket()]; err == nil && !isChecked {
			bucketErrors[path.Bucket()] = rejectMissingBucket(ctx, cluster, path.Bucket())
		}
		if err = cmp.Or(err, bucketErrors[path.Bucket()]); err == nil {
			err = printResult(command, map[string]string{kind: config.FormatRemotePath(path)}, "synced %s %s",
				kind, formatPath(path))
		}
		errs = append(errs, wrapPathError(path, err))
	}
	return errors.Join(errs...)
}

// rejectMissingBucket fails only if the store says that bucket does not exist, because a sync itself needs no store.
func rejectMissingBucket(ctx context.Context, cluster *router.Router, bucket string) error {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The response to a HEAD has no code, so an invalid name is a bare 400.
	err := cluster.HeadBucket(ctx, bucket)
	if errors.Is(err, object.ErrNoSuchBucket) || (err != nil && object.ToError(err).Status == http.StatusBadRequest) {
		return fmt.Errorf("bucket %q: %w", bucket, err)
	}
	return nil
}
