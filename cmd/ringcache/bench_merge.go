package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Merge the --result-file or --json output of the shards of one run",
		Args:  cobra.MinimumNArgs(1),
	}
	plotPath := command.Flags().String("plot", "", "SVG `file` for a plot of the run by second")
	hasTimeline := command.Flags().Bool("timeline", false, "print a table of the run over time, on standard error")
	var phaseTexts []string
	command.Flags().Var(config.NewStringList(&phaseTexts), "phases",
		"`list` of NAME:DURATION from the start of the ramp; marks each in the plot, and prints its figures as bench faults does")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if *plotPath != "" && !strings.EqualFold(filepath.Ext(*plotPath), ".svg") {
			return fmt.Errorf("--plot is %q, expected a name that ends in .svg", *plotPath)
		}
		phases, err := meter.ParsePhases(phaseTexts)
		if err != nil {
			return err
		}
		merged, err := meter.MergeFiles(paths)
		if err != nil {
			return err
		}
		for _, report := range merged {
			if report.GeneratorCount < len(paths) {
				err = errors.Join(err, fmt.Errorf("report %s is in %d of the %d files",
					report.Name, report.GeneratorCount, len(paths)))
			}
			if report.WrongAnswers > 0 {
				err = errors.Join(err, fmt.Errorf("report %s has %d wrong answers", report.Name, report.WrongAnswers))
			}
			err = errors.Join(err, printReport(command, report))
		}
		timeline := meter.NewTimeline(merged)
		if len(phases) > 0 {
			slices.SortFunc(merged, func(a, b *meter.Report) int { return a.StartedAt.Compare(b.StartedAt) })
			err = errors.Join(err, printPhases(command, meter.SummarizePhases(merged, timeline.StartedAt, phases)))
		}
		if *hasTimeline {
			command.PrintErr(timeline.FormatTable())
		}
		if *plotPath != "" {
			err = errors.Join(err, os.WriteFile(*plotPath, timeline.FormatSVG(phases), 0o644))
		}
		return err
	}
	return command
}
