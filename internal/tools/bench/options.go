// Package bench generates verified load against a cluster, another S3 cache or the bare store emulator.
package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// The values of Options.Protocol.
const (
	ProtocolNative = "native"
	ProtocolS3     = "s3"
	// ProtocolBoth gives half of the clients each protocol.
	ProtocolBoth = "both"
)

// Environment names the servers of a run.
type Environment struct {
	NativeEndpoints, S3Endpoints []string
	// StoreEndpoint is the emulator, which takes the datasets and the direct writes and counts requests.
	StoreEndpoint string
	Bucket        string

	AccessKeyID, SecretAccessKey, Region string
	TLS                                  *tls.Config
	// Zone is that of the native clients.
	Zone string

	// Worker usage comes from WorkerPIDs, children included, or else from the metrics at AdminEndpoints.
	WorkerPIDs     []int
	AdminEndpoints []string

	// StalenessBound is how long a direct write may stay invisible.
	StalenessBound time.Duration
	// IsTTLCache selects the rules for a cache that promises only the staleness bound: every write goes straight to
	// the store, and a path may go back to an older version within the bound.
	IsTTLCache bool
}

// Options are the parameters of a scenario. Each scenario has its own defaults.
type Options struct {
	Protocol string
	Seed     int64
	// RunID is part of every prefix. Runs that write need distinct values, and the shards of one run share theirs.
	RunID string

	// Files is the working set. DatasetFiles, if it is larger, is the size of the dataset that contains it.
	Files, DatasetFiles int64
	// FileSize is the size of each file. In the mix it is the largest size of a small file.
	FileSize int64
	FanOut   int64
	Naming   dataset.Naming
	// PrefixCount is the number of top-level prefixes of each dataset, in the scenarios where it is not 0.
	PrefixCount int64
	// Phases are the phases to run, of those in the scenario's defaults.
	Phases []string

	// Rate is the operations per second of all shards, or 0 for a closed loop. WriteRate is in addition.
	Rate, WriteRate float64
	// RateSteps lower Rate during a steady load, so that another population of clients can take it over.
	RateSteps []RateStep
	// Clients is the number of concurrent callers in all shards. Each has its own S3 connection, and
	// CallersPerConnection of them share a native client.
	Clients, CallersPerConnection int
	// Attempts is the most times that an S3 read is sent while the answer is 503 SlowDown.
	Attempts int

	// IsWarm loads the working set first, with the store's throttle lifted.
	IsWarm bool
	// Ramp is the time under load before the measured Duration.
	Ramp, Duration time.Duration
	// SearchStep, if it is not 0, is the length of each step of a search for the highest rate within the targets.
	SearchStep time.Duration

	// Each generator process runs one shard. Shard 0 also controls the emulator and measures the store.
	ShardIndex, ShardCount int
	// StartAt, if it is not zero, is when the ramp starts.
	StartAt time.Time
	// HasTimeline adds a report of the ramp, and the workers' CPU time and ring epoch to every second.
	HasTimeline bool
	// SeriesOutput, if it is not nil, receives a meter.SeriesLog from StartAt on.
	SeriesOutput io.Writer
}

func (o *Options) validate() error {
	switch {
	case o.Protocol != ProtocolNative && o.Protocol != ProtocolS3 && o.Protocol != ProtocolBoth:
		return fmt.Errorf("--protocol is %q, expected %s, %s or %s", o.Protocol, ProtocolNative, ProtocolS3, ProtocolBoth)
	case o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount:
		return fmt.Errorf("--shard-index is %d, expected at least 0 and less than --shard-count (%d)",
			o.ShardIndex, o.ShardCount)
	case o.ShardCount > 1 && (o.RunID == "" || o.StartAt.IsZero() || o.SearchStep != 0):
		return errors.New("--shard-count above 1 needs --run-id and --start-at, equal in every shard, and excludes --search-step")
	case o.Files < 1 || o.Clients < o.ShardCount:
		return fmt.Errorf("--files is %d and --clients is %d, expected at least 1 file and --shard-count (%d) clients",
			o.Files, o.Clients, o.ShardCount)
	case o.FileSize < 1 || o.CallersPerConnection < 1 || o.Attempts < 1:
		return fmt.Errorf("--file-size is %d, --callers-per-connection is %d and --attempts is %d, expected at least 1 for each",
			o.FileSize, o.CallersPerConnection, o.Attempts)
	case !(o.Rate >= 0 && o.Rate <= maxRate && o.WriteRate >= 0 && o.WriteRate <= maxRate):
		return fmt.Errorf("--rate is %v and --write-rate is %v, expected 0 to %v for each", o.Rate, o.WriteRate, maxRate)
	case o.SearchStep != 0 && (o.Rate == 0 || o.SearchStep < 0):
		return fmt.Errorf("--search-step is %v and --rate is %v, expected both above 0: the search starts at that rate", o.SearchStep, o.Rate)
	case (o.SeriesOutput != nil || len(o.RateSteps) > 0) && (o.StartAt.IsZero() || o.Rate == 0):
		return errors.New("--series-file and --rate-steps need --start-at and a --rate above 0")
	case o.PrefixCount < 0 || o.PrefixCount > dataset.MaxCount:
		return fmt.Errorf("--prefixes is %d, expected 0 to %d", o.PrefixCount, dataset.MaxCount)
	case o.Duration <= 0 || o.Ramp < 0:
		return fmt.Errorf("--duration is %v and --ramp is %v, expected a positive duration and no negative ramp",
			o.Duration, o.Ramp)
	}
	return nil
}

const maxRate = 1e9

// CheckNames returns an error unless each of names, the value of the flag flagName, is one of known.
func CheckNames(flagName string, names, known []string) error {
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has %q, expected some of %s", flagName, name, strings.Join(known, ","))
		}
	}
	return nil
}

func (e *Environment) validate(protocol string) error {
	const advice = "is not set: name it, or source the cluster.env that `ringcache up` wrote"
	switch {
	case e.StoreEndpoint == "":
		return errors.New("--store-endpoint " + advice)
	case e.Bucket == "":
		return errors.New("--bucket " + advice)
	case protocol != ProtocolS3 && len(e.NativeEndpoints) == 0:
		return errors.New("--endpoints " + advice)
	case protocol != ProtocolNative && len(e.S3Endpoints) == 0:
		return errors.New("--s3-endpoints " + advice)
	case e.StalenessBound <= 0:
		return fmt.Errorf("--staleness-bound is %v, expected a positive duration", e.StalenessBound)
	}
	return nil
}
