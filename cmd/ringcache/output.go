package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// isJSONOutput reports whether --json is set.
func isJSONOutput(command *cobra.Command) bool { return command.Flag("json").Value.String() == "true" }

// printJSON writes value as one line of standard output.
func printJSON(command *cobra.Command, value any) error {
	return json.NewEncoder(command.OutOrStdout()).Encode(value)
}

// printResult writes value under --json, and otherwise the formatted line.
func printResult(command *cobra.Command, value any, format string, arguments ...any) error {
	if isJSONOutput(command) {
		return printJSON(command, value)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

// printError writes err, whose text may contain keys, without control characters other than line breaks.
func printError(output io.Writer, err error) {
	for line := range strings.SplitSeq(err.Error(), "\n") {
		if hasUnprintableText(line) {
			line = strconv.Quote(line)
		}
		_, _ = fmt.Fprintln(output, "ringcache:", line)
	}
}

// isPlainText reports whether text is printable ASCII without quotes or backslashes.
func isPlainText(text string) bool {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

func hasUnprintableText(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return r == utf8.RuneError || !strconv.IsPrint(r) })
}

// quoteIfUnsafe returns text as a Go string literal if it could control a terminal, span lines or pass for a literal.
func quoteIfUnsafe(text string) string {
	if isPlainText(text) {
		return text
	}
	if strings.HasPrefix(text, `"`) || hasUnprintableText(text) {
		return strconv.Quote(text)
	}
	return text
}
