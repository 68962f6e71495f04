package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/loxbridge/ringcache/internal/transfer"
)

// progressLineInterval is how often progress is printed where standard error is not a terminal.
const progressLineInterval = 10 * time.Second

func isTerminal(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// startProgress shows a bar on a terminal, and otherwise a line from time to time. Under --json it shows nothing.
// Until stop is called, errors must be written to errorOutput.
func startProgress(command *cobra.Command, getTotals func() transfer.Totals) (errorOutput io.Writer, stop func()) {
	if isJSONOutput(command) {
		return command.ErrOrStderr(), func() {}
	}
	startedAt, stopped := time.Now(), make(chan struct{})
	describe := func() string {
		totals := getTotals()
		return fmt.Sprintf("%d/%d objects  %s/%s  %s/s",
			totals.DoneCount, totals.FoundCount, humanize.IBytes(uint64(totals.DoneBytes)),
			humanize.IBytes(uint64(totals.FoundBytes)),
			humanize.IBytes(uint64(float64(totals.DoneBytes)/time.Since(startedAt).Seconds())))
	}
	repeat := func(interval time.Duration, update func()) {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(interval):
				update()
			}
		}
	}
	if !isTerminal(os.Stderr) {
		go repeat(progressLineInterval, func() { _, _ = fmt.Fprintln(command.ErrOrStderr(), describe()) })
		return command.ErrOrStderr(), func() { close(stopped) }
	}
	progress := mpb.New(mpb.WithOutput(os.Stderr))
	bar := progress.AddBar(0, mpb.BarRemoveOnComplete(),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return describe() })))
	go repeat(100*time.Millisecond, func() {
		totals := getTotals()
		bar.SetTotal(totals.FoundBytes, false)
		bar.SetCurrent(totals.DoneBytes)
	})
	return progress, func() {
		close(stopped)
		bar.Abort(true)
		progress.Wait()
	}
}
