package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/admin"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func printPrefixStatus(command *cobra.Command, cluster *router.Router, prefix object.Path) error {
	usage, err := preload.GetUsage(command.Context(), cluster, prefix)
	if err != nil {
		return err
	}
	rule, err := preload.FindFreshness(command.Context(), cluster, prefix)
	if err != nil {
		return err
	}
	var copies string
	if usage.CopyBytes > 0 {
		copies = "; zone copies " + humanize.IBytes(uint64(usage.CopyBytes))
	}
	record := struct {
		Prefix string `json:"prefix"`
		preload.Usage
		Rule *ruleRecord `json:"rule,omitempty"`
	}{config.FormatRemotePath(prefix), usage, newRuleRecord(rule)}
	return printResult(command, record, "%s: %s cached; in memory %s, on disk %s, pinned %s%s\n  rule: %s",
		formatPath(prefix), formatAmount(usage.ObjectCount, usage.Bytes),
		humanize.IBytes(uint64(usage.MemoryBytes)), humanize.IBytes(uint64(usage.DiskBytes)),
		humanize.IBytes(uint64(usage.PinnedBytes)), copies, describeRule(rule))
}

func printPathStatus(command *cobra.Command, cluster *router.Router, path object.Path) error {
	ctx, cancel := context.WithTimeout(command.Context(), statusTimeout)
	defer cancel()
	owner := cluster.Ring().GetOwner(path.Hash())
	status, err := admin.GetPathStatus(ctx, cluster.GetRemote(owner.Address), path)
	if err != nil {
		return err
	}
	var version object.Fingerprint
	object.DecodeFingerprint(status.Version, &version)
	record := map[string]any{
		"path": config.FormatRemotePath(path), "owner": owner.ID, "owner_address": owner.Address, "state": "unknown",
	}
	fingerprint, age := "unknown (the next request asks the store)", "-"
	if status.IsKnown {
		record["state"], record["sync_age_seconds"] = "absent", status.Age.Seconds()
		fingerprint, age = "absent", status.Age.Round(time.Millisecond).String()
	}
	if status.Rule != nil {
		record["rule"] = newRuleRecord(status.Rule)
	}
	if version.Exists() {
		record["state"], record["etag"], record["size"], record["last_modified"] = "present", version.ETag.String(), version.Size, formatTime(version.LastModified)
		fingerprint = fmt.Sprintf("etag %s, %d bytes, modified %s",
			quoteIfUnsafe(version.ETag.String()), version.Size, formatTime(version.LastModified))
	}
	return printResult(command, record, "%s\n  owner: %s (%s)\n  fingerprint: %s\n  sync age: %s\n  rule: %s",
		formatPath(path), quoteIfUnsafe(owner.ID), owner.Address, fingerprint, age, describeRule(status.Rule))
}
