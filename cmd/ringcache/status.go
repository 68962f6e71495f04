package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

const statusTimeout = 3 * time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [s3://BUCKET/KEY | s3://BUCKET/PREFIX/]",
		Short: "Show the workers, what the owner knows of a path, or the cached bytes of a prefix",
		Args:  cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command)
	isRecursive := command.Flags().BoolP("recursive", "r", false,
		"treat the path as a prefix even if it does not end in a slash")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := parseRemotePaths(arguments)
		if err != nil {
			return err
		}
		settings, err := flags.loadSettings(command.Context())
		if err != nil {
			return err
		}
		if len(paths) == 0 {
			return printClusterStatus(command, settings)
		}
		cluster, err := settings.dialRouter(command.Context(), 0)
		if err != nil {
			return err
		}
		defer cluster.Close()
		if *isRecursive || strings.HasSuffix(string(paths[0]), "/") {
			return wrapPathError(paths[0], printPrefixStatus(command, cluster, paths[0]))
		}
		return wrapPathError(paths[0], printPathStatus(command, cluster, paths[0]))
	}
	return command
}

// workerRecord has either Status or Error.
type workerRecord struct {
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
	*admin.Status
	// members are the addresses in the worker's ring.
	members []string
}

func collectWorkerRecords(ctx context.Context, settings clientSettings, addresses []string) []workerRecord {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	records := make([]workerRecord, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			record, worker := &records[index], native.NewRemote(address, settings.getDialConfig())
			defer worker.Close()
			status, err := admin.GetStatus(ctx, worker)
			record.Address = address
			if err != nil {
				record.Error = err.Error()
				return
			}
			record.Status = &status
			document, _ := worker.GetRing(ctx) // A worker outside the ring has no members.
			for _, member := range document.Members {
				record.members = append(record.members, member.Address)
				if member.ID == status.ID {
					record.Address = member.Address
				}
			}
		})
	}
	group.Wait()
	return records
}

// collectClusterRecords asks the endpoints and then the members that they name, so it works without a healthy ring.
func collectClusterRecords(ctx context.Context, settings clientSettings) []workerRecord {
	byAddress, members := map[string]workerRecord{}, map[string]bool{}
	for _, record := range collectWorkerRecords(ctx, settings, settings.endpoints) {
		byAddress[record.Address] = record
		for _, address := range record.members {
			members[address] = true
		}
	}
	maps.DeleteFunc(members, func(address string, _ bool) bool { return byAddress[address].Address != "" })
	for _, record := range collectWorkerRecords(ctx, settings, slices.Collect(maps.Keys(members))) {
		byAddress[record.Address] = record
	}
	return slices.SortedFunc(maps.Values(byAddress), func(a, b workerRecord) int { return cmp.Compare(a.Address, b.Address) })
}

// printClusterStatus fails only if no worker serves.
func printClusterStatus(command *cobra.Command, settings clientSettings) (err error) {
	records := collectClusterRecords(command.Context(), settings)
	servingCount := 0
	for _, record := range records {
		if record.Status != nil && record.State == admin.StateServing {
			servingCount++
		}
	}
	if isJSONOutput(command) {
		err = printJSON(command, map[string]any{"serving_count": servingCount, "workers": records})
	} else {
		err = writeWorkerTable(command.OutOrStdout(), records)
	}
	if servingCount == 0 {
		return fmt.Errorf("none of the %d workers is serving", len(records))
	}
	return err
}

func writeWorkerTable(output io.Writer, records []workerRecord) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "WORKER\tADDRESS\tZONE\tSTATE\tEPOCH\tLEASES (STORE/PEER)\tENTRIES\tMEMORY\tDISK\tHITS (READS/BYTES)\tSTORE REQUESTS\tTHROTTLED")
	var notes []string
	for _, r := range records {
		if r.Status == nil {
			fmt.Fprintf(table, "-\t%s\t-\tunreachable\t-\t-\t-\t-\t-\t-\t-\t-\n", quoteIfUnsafe(r.Address))
			notes = append(notes, r.Address+": "+r.Error)
			continue
		}
		var requestCount int64
		for _, count := range r.Store.Requests {
			requestCount += count
		}
		reads := &r.Reads
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%.1fs/%.1fs\t%d\t%s\t%s\t%s/%s\t%d\t%d\n",
			quoteIfUnsafe(r.ID), quoteIfUnsafe(r.Address), quoteIfUnsafe(cmp.Or(r.Zone, "-")), r.State, r.Epoch,
			r.StoreLeaseSeconds, r.PeerLeaseSeconds, r.EntryCount,
			humanize.IBytes(uint64(reads.Cache.Memory.UsedBytes)), humanize.IBytes(uint64(reads.Cache.Disk.UsedBytes)),
			formatHitRate(reads.FromMemory.ReadCount+reads.FromDisk.ReadCount+reads.FromPeer.ReadCount,
				reads.FromStore.ReadCount),
			formatHitRate(reads.FromMemory.ByteCount+reads.FromDisk.ByteCount+reads.FromPeer.ByteCount,
				reads.FromStore.ByteCount),
			requestCount, r.Store.Throttled)
		if r.RingError != "" {
			notes = append(notes, r.ID+" cannot use the ring document: "+r.RingError)
		}
		for _, message := range r.KeysErrors {
			notes = append(notes, r.ID+" has an error in its keys file: "+message)
		}
		if r.JoinError != "" {
			notes = append(notes, r.Address+" cannot join the ring: "+r.JoinError)
		}
		if len(r.Suspects) > 0 {
			notes = append(notes, r.ID+" gets no answer from "+strings.Join(r.Suspects, ", "))
		}
	}
	for _, note := range notes {
		fmt.Fprintln(table, quoteIfUnsafe(note))
	}
	return table.Flush()
}

func formatHitRate(hitCount, missCount int64) string {
	if hitCount+missCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(hitCount)/float64(hitCount+missCount))
}
