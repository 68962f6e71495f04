package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/tools/top"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

type topFlags struct {
	client                *clientFlags
	interval              time.Duration
	reportCount, rowCount int
	prices                top.Prices
}

func newTopCommand() *cobra.Command {
	f := &topFlags{}
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest access keys and prefixes, the slowest workers and the store's cost, until SIGINT",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	f.client = addClientFlags(command)
	flags := command.Flags()
	flags.DurationVar(&f.interval, "interval", 2*time.Second, "time that each report covers")
	flags.IntVar(&f.reportCount, "count", 0, "`number` of reports; 0 means no limit")
	flags.IntVar(&f.rowCount, "rows", 8, "`number` of rows in each table; --json has all")
	flags.Float64Var(&f.prices.Read, "read-price", 0.4, "`dollars` for a million GET or HEAD requests")
	flags.Float64Var(&f.prices.Write, "write-price", 5, "`dollars` for a million LIST, PUT, COPY or POST requests")
	return command
}

func (f *topFlags) run(command *cobra.Command) error {
	switch {
	case f.interval <= 0:
		return fmt.Errorf("--interval is %s, expected a positive duration", f.interval)
	case f.reportCount < 0 || f.rowCount < 1:
		return fmt.Errorf("--count is %d and --rows is %d, expected at least 0 and 1", f.reportCount, f.rowCount)
	case !isValidPrice(f.prices.Read) || !isValidPrice(f.prices.Write):
		return fmt.Errorf("--read-price is %g and --write-price is %g, expected 0 to 1e9", f.prices.Read, f.prices.Write)
	}
	return f.client.runWithRouter(command.Context(), func(cluster *router.Router) error { return f.printReports(command, cluster) })
}

func (f *topFlags) printReports(command *cobra.Command, cluster *router.Router) error {
	ctx := command.Context()
	workers, err := readUsage(ctx, cluster, nil)
	for count := 0; err == nil && (f.reportCount == 0 || count < f.reportCount); count++ {
		if clock.Sleep(ctx, f.interval) != nil {
			return nil
		}
		// A live display outlasts an outage, and shows the workers as missing.
		if workers, _ = readUsage(ctx, cluster, workers); ctx.Err() == nil {
			err = f.printReport(command, top.NewReport(workers, f.prices))
		}
	}
	return err
}

func isValidPrice(price float64) bool { return price >= 0 && price <= 1e9 }

// readUsage adds a reading to the previous one of each member. Its error means that no member has answered.
func readUsage(ctx context.Context, cluster *router.Router, previous []top.Worker) ([]top.Worker, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	earlier := map[string]*admin.Usage{}
	for _, worker := range previous {
		earlier[worker.ID] = worker.Later
	}
	members := cluster.Ring().Members
	workers, failures := make([]top.Worker, len(members)), make([]error, len(members))
	var group sync.WaitGroup
	for i, member := range members {
		workers[i] = top.Worker{ID: member.ID, Address: member.Address, Zone: member.Zone, Earlier: earlier[member.ID]}
		group.Go(func() {
			reading, err := admin.GetUsage(ctx, cluster.GetRemote(member.Address))
			if failures[i] = err; err == nil {
				workers[i].Later = &reading
			}
		})
	}
	group.Wait()
	cluster.RequestRefresh()
	for _, err := range failures {
		if err == nil {
			return workers, nil
		}
	}
	return workers, errors.Join(failures...)
}

func (f *topFlags) printReport(command *cobra.Command, report top.Report) error {
	if isJSONOutput(command) {
		return printJSON(command, report)
	}
	var screen bytes.Buffer
	if file, isFile := command.OutOrStdout().(*os.File); isFile && f.reportCount != 1 && isTerminal(file) {
		screen.WriteString("\x1b[H\x1b[2J")
	}
	total := report.Total
	fmt.Fprintf(&screen, "%d workers: %.0f requests/s, %s/s read, %s/s written, hit rate %s\nstore: %.1f requests/s, $%.2f per day\n",
		len(report.Workers), total.Requests, humanize.IBytes(uint64(total.SentBytes)), humanize.IBytes(uint64(total.ReceivedBytes)),
		formatShare(total.HitRate), total.StoreRequests, total.CostPerDay)
	table := tabwriter.NewWriter(&screen, 0, 0, 2, ' ', 0)
	writeRates(table, "ACCESS KEY", report.Keys[:min(f.rowCount, len(report.Keys))])
	writeRates(table, "PREFIX", report.Prefixes[:min(f.rowCount, len(report.Prefixes))])
	fmt.Fprintln(table, "\nWORKER\tADDRESS\tZONE\tREQUESTS/S\tNATIVE P99\tS3 P99\tSTORE P99")
	for _, worker := range report.Workers[:min(f.rowCount, len(report.Workers))] {
		requests := fmt.Sprintf("%.0f", worker.Requests)
		if worker.IsMissing {
			requests = "no answer"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", quoteIfUnsafe(worker.ID), quoteIfUnsafe(worker.Address),
			quoteIfUnsafe(cmp.Or(worker.Zone, "-")), requests, formatLatency(worker.NativeP99), formatLatency(worker.S3P99), formatLatency(worker.StoreP99))
	}
	_ = table.Flush() // A bytes.Buffer does not fail.
	_, err := fmt.Fprintln(command.OutOrStdout(), screen.String())
	return err
}

func writeRates(table io.Writer, title string, rows []top.Rates) {
	fmt.Fprintf(table, "\n%s\tREQUESTS/S\tERRORS/S\tREAD/S\tWRITTEN/S\tHIT RATE\tSTORE REQUESTS/S\tCOST/DAY\n", title)
	for _, r := range rows {
		fmt.Fprintf(table, "%s\t%.0f\t%.1f\t%s\t%s\t%s\t%.1f\t$%.2f\n", quoteIfUnsafe(r.Name), r.Requests, r.Errors,
			humanize.IBytes(uint64(r.SentBytes)), humanize.IBytes(uint64(r.ReceivedBytes)), formatShare(r.HitRate), r.StoreRequests, r.CostPerDay)
	}
}

func formatShare(share *float64) string {
	if share == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100**share)
}

func formatLatency(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f ms", 1000*seconds)
}
