package emulator

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// Settings are the emulated limits and bucket policies. A zero field disables one.
type Settings struct {
	// Latency is the median time to the first byte. About 1% of requests take 3 to 9 times as long.
	Latency time.Duration `json:"latency_ns"`
	// ListLatency is added for a listing page of 1,000 entries, and in proportion for a shorter one.
	ListLatency time.Duration `json:"list_latency_ns"`
	// Bandwidth is the bytes per second of one request's body, in either direction.
	Bandwidth int64 `json:"bandwidth"`
	// RequestRate is the requests per second on one first path segment, above which the answer is 503 SlowDown.
	// An idle prefix accepts a burst of one second's requests.
	RequestRate int `json:"request_rate"`
	// SharedPrefixes each have one RequestRate for everything under them, as a new bucket on S3 has.
	SharedPrefixes PrefixList `json:"shared_prefixes"`
	// MaxConcurrency is the number of requests that are served at once, each for its latency. The others wait, and get no 503.
	MaxConcurrency int `json:"max_concurrency"`
	// MaxConnections is the number of connections that are served. A further one gets no response until another closes.
	MaxConnections int `json:"max_connections"`
	// ListablePrefixes are the only prefixes, beside the control location, with the ListBucket permission. Elsewhere a
	// listing gets 403, and so does a read of an absent key. Empty means every prefix.
	ListablePrefixes PrefixList `json:"listable_prefixes"`
	// ArchivedPrefixes hold objects of the storage class GLACIER, whose bytes cannot be read.
	ArchivedPrefixes PrefixList `json:"archived_prefixes"`
	// VersionedPrefixes hold objects whose reads report a version ID. Their buckets report versioning as enabled,
	// but keep no earlier versions.
	VersionedPrefixes PrefixList `json:"versioned_prefixes"`
	// EncryptsWithKMS is the default encryption SSE-KMS: a new object has encryption headers and an ETag that is no MD5.
	EncryptsWithKMS bool `json:"kms"`
	// KeepsETagOnCopy gives a copy the ETag of its source, also if that is of a multipart upload.
	KeepsETagOnCopy bool `json:"keeps_etag_on_copy"`
	// ExpiredToken is a session token whose requests get 400 ExpiredToken.
	ExpiredToken string `json:"expired_token"`
}

// PrefixList is a comma-separated list of "bucket/prefix".
type PrefixList string

// findPrefix returns the first prefix in l that path starts with, or "".
func (l PrefixList) findPrefix(path object.Path) object.Path {
	for text := range strings.SplitSeq(string(l), ",") {
		if prefix := object.Path(strings.TrimSpace(text)); prefix != "" && path.HasPrefix(prefix) {
			return prefix
		}
	}
	return ""
}

// hasBucket reports whether a prefix in l is in bucket.
func (l PrefixList) hasBucket(bucket string) bool {
	return slices.ContainsFunc(strings.Split(string(l), ","), func(text string) bool {
		return object.Path(strings.TrimSpace(text)).HasPrefix(object.NewPath(bucket, ""))
	})
}

// DefaultSettings returns limits like those of Amazon S3.
func DefaultSettings() Settings {
	return Settings{Latency: 20 * time.Millisecond, ListLatency: 180 * time.Millisecond, Bandwidth: 90e6, RequestRate: 3500}
}

func (s Settings) validate(shard storage.Shard) error {
	if shard.Count > 0 && (s.SharedPrefixes != "" || s.MaxConnections != 0 || s.ExpiredToken != "") {
		return errors.New("a sharded store does not support shared prefixes, a connection limit or an expired token")
	}
	if s.Latency < 0 || s.ListLatency < 0 || s.Bandwidth < 0 || s.RequestRate < 0 || s.MaxConcurrency < 0 ||
		s.MaxConnections < 0 {
		return fmt.Errorf("settings %+v have a negative value", s)
	}
	return nil
}

// sampleRequestDelay returns the part of the latency before a request takes effect: 40% of the median.
func (s Settings) sampleRequestDelay() time.Duration {
	return time.Duration(float64(s.Latency) * (0.2 + 0.4*rand.Float64()))
}

// sampleResponseDelay returns the rest of the latency: log-normal, with a rare long tail.
func (s Settings) sampleResponseDelay() time.Duration {
	if s.Latency == 0 {
		return 0
	}
	factor := 0.58 * math.Exp(0.4*rand.NormFloat64())
	if rand.IntN(100) == 0 {
		factor = 2.6 + 6*rand.Float64()
	}
	return time.Duration(float64(s.Latency) * factor)
}

// AddFlags binds one flag to each field of s, whose current values are the defaults.
func (s *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&s.Latency, "store-latency", s.Latency, "median time to the emulator's first byte (0 disables)")
	flags.DurationVar(&s.ListLatency, "store-list-latency", s.ListLatency,
		"additional time for a listing page of 1,000 keys (0 disables)")
	flags.Var((*config.ByteSize)(&s.Bandwidth), "store-bandwidth", "bytes per second of one stream (0 disables)")
	flags.IntVar(&s.RequestRate, "store-request-rate", s.RequestRate,
		"requests per second per prefix before 503 SlowDown (0 disables)")
	flags.IntVar(&s.MaxConcurrency, "store-max-concurrency", s.MaxConcurrency,
		"requests served at once; the others wait (0 disables)")
	flags.IntVar(&s.MaxConnections, "store-max-connections", s.MaxConnections,
		"connections served at once; the others wait (0 disables)")
	addPrefixes := func(list *PrefixList, name, usage string) {
		flags.StringVar((*string)(list), name, string(*list), "comma-separated `list` of bucket/prefix, "+usage)
	}
	addPrefixes(&s.SharedPrefixes, "store-shared-prefixes", "each with one request rate for everything under it")
	addPrefixes(&s.ListablePrefixes, "store-listable-prefixes", "outside which listings are denied")
	addPrefixes(&s.ArchivedPrefixes, "store-archived-prefixes", "whose objects have the storage class GLACIER")
	addPrefixes(&s.VersionedPrefixes, "store-versioned-prefixes", "whose objects have a version ID")
	flags.BoolVar(&s.EncryptsWithKMS, "store-kms", s.EncryptsWithKMS, "give new objects the headers and ETags of SSE-KMS")
	flags.BoolVar(&s.KeepsETagOnCopy, "store-keeps-etag-on-copy", s.KeepsETagOnCopy, "give a copy the ETag of its source")
	flags.StringVar(&s.ExpiredToken, "store-expired-token", s.ExpiredToken, "session `token` that gets 400 ExpiredToken")
}

// Arguments returns the command-line flags that select s.
func (s Settings) Arguments() (arguments []string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	s.AddFlags(flags)
	flags.VisitAll(func(flag *pflag.Flag) { arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String()) })
	return arguments
}
