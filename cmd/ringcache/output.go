package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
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

// quoteIfUnsafe returns text as a Go string literal if it could control a terminal, span lines or pass for a literal, or
// if a reader of lines would trim it.
func quoteIfUnsafe(text string) string {
	if text != strings.TrimSpace(text) {
		return strconv.Quote(text)
	}
	if isPlainText(text) {
		return text
	}
	if strings.HasPrefix(text, `"`) || hasUnprintableText(text) {
		return strconv.Quote(text)
	}
	return text
}

func formatPath(path object.Path) string { return quoteIfUnsafe(config.FormatRemotePath(path)) }

func wrapPathError(path object.Path, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", formatPath(path), err)
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}

func formatAmount(objectCount, byteCount int64) string {
	return english.Plural(int(objectCount), "object", "") + " (" + humanize.IBytes(uint64(byteCount)) + ")"
}
