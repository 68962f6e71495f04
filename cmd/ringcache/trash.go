package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/trash"
)

func newTrashCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "trash", Short: "List, restore or erase the copies of deleted and overwritten objects",
		Long: "Unless a worker can prove that no client has missed a version, it copies that version to the trash before it deletes " +
			"or overwrites it. These commands need a read-write grant.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newTrashLsCommand(), newTrashRestoreCommand(), newTrashPurgeCommand())
	return command
}

// trashRecord is the JSON form of a client.TrashEntry.
type trashRecord struct {
	Path       string    `json:"path"`
	ID         string    `json:"id"`
	Size       int64     `json:"size"`
	Reason     string    `json:"reason"`
	RetainedAt time.Time `json:"retained_at"`
	ExpiresAt  time.Time `json:"expires_at"`
	// Destination is set by restore.
	Destination string `json:"destination,omitempty"`
}

func newTrashRecord(entry client.TrashEntry) trashRecord {
	return trashRecord{
		Path: config.FormatRemotePath(entry.Path), ID: entry.ID, Size: entry.Size, Reason: entry.Reason,
		RetainedAt: entry.RetainedAt, ExpiresAt: entry.ExpiresAt,
	}
}

func newTrashLsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "ls s3://BUCKET/PATH", Short: "List the copies of a key and of the directory of that name, oldest first for each path",
		Long: "Print each copy's time, size, reason, ID and path.", Args: cobra.ExactArgs(1),
	}
	return runWithRemotePaths(command, func(c *client.Client, paths []object.Path) error {
		entries, err := c.ListTrash(command.Context(), paths[0])
		if err != nil {
			return wrapPathError(paths[0], err)
		}
		output := bufio.NewWriter(command.OutOrStdout())
		command.SetOut(output)
		for _, entry := range entries {
			if err := printResult(command, newTrashRecord(entry), "%s %13d  %-11s  %s  %s",
				formatTime(entry.RetainedAt.Unix()), entry.Size, entry.Reason, entry.ID, formatPath(entry.Path)); err != nil {
				return err
			}
		}
		return output.Flush()
	})
}

func newTrashRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore s3://BUCKET/KEY", Short: "Write a copy back to its path; the copy stays in the trash", Args: cobra.ExactArgs(1),
	}
	var options client.RestoreOptions
	command.Flags().StringVar(&options.ID, "id", "", "`ID` of the copy (default: the newest)")
	config.RestrictToCommandLine(command.Flags().Lookup("id")) // RINGCACHE_ID is a worker's.
	destination := command.Flags().String("to", "", "s3://BUCKET/KEY `path` to write instead; a final slash makes it a directory")
	command.Flags().BoolVar(&options.Replace, "replace", false, "replace an existing object, which is first copied to the trash")
	return runWithRemotePaths(command, func(c *client.Client, paths []object.Path) (err error) {
		if options.Destination, err = config.ParseRemotePath(cmp.Or(*destination, config.FormatRemotePath(paths[0]))); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		if options.Destination == config.ToDirectory(options.Destination) { // As for cp, the file keeps its name.
			options.Destination += paths[0][strings.LastIndexByte(string(paths[0]), '/')+1:]
		}
		entry, err := c.RestoreFromTrash(command.Context(), paths[0], options)
		if errors.Is(err, client.ErrPreconditionFailed) && !options.Replace {
			err = fmt.Errorf("%w: pass --replace, or --to with another path", err)
		}
		if err != nil {
			return wrapPathError(paths[0], err)
		}
		record := newTrashRecord(entry)
		record.Destination = config.FormatRemotePath(options.Destination)
		return printResult(command, record, "restored %s to %s", entry.ID, formatPath(options.Destination))
	})
}

func newTrashPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "purge s3://BUCKET/PATH", Short: "Permanently delete the copies of a key and of the directory of that name", Args: cobra.ExactArgs(1),
	}
	return runWithRemotePaths(command, func(c *client.Client, paths []object.Path) error {
		copyCount, byteCount, err := c.PurgeTrash(command.Context(), paths[0])
		if err != nil {
			return wrapPathError(paths[0], err)
		}
		return printResult(command, map[string]int64{"objects": copyCount, "bytes": byteCount}, "purged %s", formatAmount(copyCount, byteCount))
	})
}

// trashFlags are the worker's flags that make a trash.Policy.
type trashFlags struct {
	retention                   time.Duration
	excludedPrefixes, locations []string
}

func (f *trashFlags) add(flags *pflag.FlagSet) {
	flags.DurationVar(&f.retention, "trash-retention", trash.DefaultRetention, "how long the trash keeps a copy of a deleted or overwritten version")
	// --no-trash saves the copies' storage, and the round trips before a delete or an overwrite. It is empty because a version that no
	// client has seen is then lost. Set it for data that can be recomputed, or that must not be kept. See journal/trash.md.
	flags.Var(config.NewStringList(&f.excludedPrefixes), "no-trash",
		"s3://BUCKET/PREFIX/ `paths` whose versions are destroyed without a copy, although a client can have missed them")
	flags.Var(config.NewStringList(&f.locations), "trash",
		"BUCKET=s3://BUCKET/PREFIX `pairs`: where the copies of a bucket go (default: --control); equal on every worker")
}

func (f *trashFlags) parsePolicy() (trash.Policy, error) {
	policy := trash.Policy{Retention: f.retention, Locations: map[string]object.Path{}}
	if f.retention < time.Second || f.retention > trash.MaxRetention {
		return policy, fmt.Errorf("--trash-retention is %s, expected 1s to %s; --no-trash turns the trash off for a prefix", f.retention, trash.MaxRetention)
	}
	for _, text := range f.excludedPrefixes {
		prefix, exactPath, err := config.ParseScope(text)
		if err != nil {
			return policy, fmt.Errorf("--no-trash: %w", err)
		}
		if policy.ExcludedPrefixes = append(policy.ExcludedPrefixes, prefix); exactPath != "" {
			policy.ExcludedPaths = append(policy.ExcludedPaths, exactPath)
		}
	}
	for _, pair := range f.locations {
		bucket, locationText, _ := strings.Cut(pair, "=")
		location, err := config.ParseRemotePath(locationText)
		if err != nil || bucket == "" || strings.ContainsAny(bucket, "/: ") {
			return policy, fmt.Errorf("--trash is %q, expected BUCKET=s3://BUCKET/PREFIX", pair)
		}
		if _, isRepeated := policy.Locations[bucket]; isRepeated {
			return policy, fmt.Errorf("--trash names bucket %q twice", bucket)
		}
		policy.Locations[bucket] = config.ToDirectory(location)
	}
	return policy, nil
}
