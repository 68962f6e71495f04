package main

import (
	"errors"
	"strings"
	"testing"
)

func TestErrorsAreQuotedOnlyIfUnprintable(t *testing.T) {
	var output strings.Builder
	printError(&output, errors.New(`"s3://b/k": NoSuchKey`+"\n\x1b[2J"))
	if expected := `ringcache: "s3://b/k": NoSuchKey` + "\n" + `ringcache: "\x1b[2J"` + "\n"; output.String() != expected {
		t.Errorf("output is %q, expected %q", output.String(), expected)
	}
}
