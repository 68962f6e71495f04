package main

import (
	"strings"
	"testing"
)

// Timers derive from the staleness bound, and the ID and zone become JSON strings and labels of metrics.
func TestWorkerRejectsFlagValues(t *testing.T) {
	for flag, value := range map[string]string{
		"--staleness-bound": "1ns", "--id": "a\xff", "--zone": "a\xff", "--memory-limit": "7EiB", "--disk-limit": "7EiB",
	} {
		command := newWorkerCommand()
		command.SilenceUsage, command.SilenceErrors = true, true
		// The flag's check precedes that of the invalid control location, so no worker starts.
		command.SetArgs([]string{"--control=invalid://", "--data-dir", t.TempDir(), flag, value})
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.HasPrefix(err.Error(), flag+" is ") {
			t.Errorf("%s %q returned %v, expected an error that names the flag", flag, value, err)
		}
	}
}

func TestTrashFlagsAreValidated(t *testing.T) {
	for _, arguments := range [][]string{
		{"--trash-retention=0"}, {"--no-trash=bucket/prefix/"}, {"--trash=s3://trash/"}, {"--trash=data=trash/"},
		{"--trash=s3://data=s3://trash/"}, {"--trash=data=s3://a/", "--trash=data=s3://b/"},
	} {
		command := newWorkerCommand()
		command.SilenceUsage, command.SilenceErrors = true, true
		// These checks precede the reading of the keys file, so no worker starts.
		command.SetArgs(append(arguments, "--control=s3://control/", "--data-dir", t.TempDir(), "--keys-file", t.TempDir()))
		flag, _, _ := strings.Cut(arguments[0], "=")
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.HasPrefix(err.Error(), flag) {
			t.Errorf("%q returned %v, expected an error that names the flag", arguments, err)
		}
	}
}

// The last word of a script with CRLF line endings has a carriage return, and would name the prefix of a second ring.
func TestWorkerRejectsInvisibleCharactersInControl(t *testing.T) {
	for _, control := range []string{"s3://control/one/\r", "s3://control/one\r/", "s3://control/one/ ", "s3://control/one\u00a0"} {
		command := newWorkerCommand()
		command.SilenceUsage, command.SilenceErrors = true, true
		// The check precedes that of the invalid pattern, so no worker starts.
		command.SetArgs([]string{"--control", control, "--data-dir", t.TempDir(), "--commit-markers=["})
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "--control is ") {
			t.Errorf("--control %q returned %v, expected an error that names the flag", control, err)
		}
	}
}
