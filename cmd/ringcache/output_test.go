package main

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestErrorsAreQuotedOnlyIfUnprintable(t *testing.T) {
	var output strings.Builder
	printError(&output, errors.New(`"s3://b/k": NoSuchKey`+"\n\x1b[2J"))
	if expected := `ringcache: "s3://b/k": NoSuchKey` + "\n" + `ringcache: "\x1b[2J"` + "\n"; output.String() != expected {
		t.Errorf("output is %q, expected %q", output.String(), expected)
	}
}

func TestPrintedPathIsReadBackFromFile(t *testing.T) {
	for _, path := range []object.Path{"bucket/key ", "bucket/ü ", "bucket/a b", "bucket/key\t"} {
		paths, err := config.ReadPathList(writeTemporaryFile(t, []byte(formatPath(path)+"\n")))
		if err != nil || !slices.Equal(paths, []object.Path{path}) {
			t.Errorf("the printed path %q is read as %q (%v)", path, paths, err)
		}
	}
}
