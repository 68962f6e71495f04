package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// ByteSize is a byte count that is written like 4096, 4KiB or 1.5GB. It implements pflag.Value.
type ByteSize int64

// ParseByteSize parses a byte count. KiB, MiB, ... are powers of 1024, and kB, MB, ... are powers of 1000.
func ParseByteSize(text string) (int64, error) {
	// The library drops commas, which would read "1,5GiB" as 15 GiB.
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, fmt.Errorf("byte size %q is not valid: expected a form like 4096, 4KiB or 1.5GB", text)
	}
	return int64(size), nil
}

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	size, err := ParseByteSize(text)
	*s = ByteSize(size)
	return err
}

// Type implements pflag.Value.
func (s ByteSize) Type() string { return "size" }

// String returns an exact form that ParseByteSize accepts.
func (s ByteSize) String() string {
	suffix := ""
	for _, unit := range []string{"KiB", "MiB", "GiB", "TiB", "PiB"} {
		if s == 0 || s%1024 != 0 {
			break
		}
		s, suffix = s/1024, unit
	}
	return strconv.FormatInt(int64(s), 10) + suffix
}
