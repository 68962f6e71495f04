package main

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryListFlagKeepsAllLinesOrFails(t *testing.T) {
	expected := []string{"1", "2", "3"}
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = append(commands, command.Commands()...)
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			list, isList := flag.Value.(pflag.SliceValue)
			if !isList || flag.Value.Type() == "stringArray" { // An array takes each value as one element.
				return
			}
			err := flag.Value.Set("1,\r\n  2\n3\n")
			if isRefused := err != nil && flag.Value.Type() == "intSlice"; !isRefused && !slices.Equal(list.GetSlice(), expected) {
				t.Errorf("%s --%s is %q (%v), expected %q", command.CommandPath(), flag.Name, list.GetSlice(), err, expected)
			}
		})
	}
}
