package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// startStore returns an environment in which the server under test is the bare store.
func startStore(t *testing.T) (*emulatortest.Server, Environment) {
	store := emulatortest.Start(t)
	return store, Environment{
		S3Endpoints: []string{store.Endpoint}, StoreEndpoint: store.Endpoint, Bucket: store.Bucket, StalenessBound: 100 * time.Millisecond,
		AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey, Region: emulatortest.Region,
	}
}

// getSmallOptions scales a scenario down to about a second.
func getSmallOptions(scenario *Scenario) Options {
	o := scenario.Defaults
	o.Protocol, o.Files, o.FileSize, o.Clients = ProtocolS3, min(o.Files, 200), min(o.FileSize, 2*mebibyte), min(o.Clients, 8)
	o.Rate, o.WriteRate, o.Ramp, o.Duration = min(o.Rate, 300), min(o.WriteRate*4, 40), 0, time.Second
	if o.FileSize >= mebibyte {
		o.Files = min(o.Files, 4)
	}
	return o
}

func runAndCollect(
	t *testing.T, scenario *Scenario, environment Environment, options Options,
) (reports []*meter.Report, err error) {
	err = Run(t.Context(), scenario, environment, options, func(report *meter.Report) { reports = append(reports, report) })
	return reports, err
}

func TestMixOnTheBareStoreIsRightAndRestoresTheThrottle(t *testing.T) {
	t.Parallel()
	store, environment := startStore(t)
	settings := emulator.Settings{RequestRate: 100_000}
	if err := store.SetSettings(t.Context(), settings); err != nil {
		t.Fatal(err)
	}
	runMix := func(options Options, operations ...meter.Operation) (report *meter.Report, excessRequestCount int64) {
		reports, err := runAndCollect(t, Scenarios[0], environment, options)
		if err != nil {
			t.Fatal(err)
		}
		report = reports[0]
		for _, operation := range operations {
			if report.GetCounts(operation).Count == 0 {
				t.Errorf("the report has no %v", operation)
			}
		}
		if report.Summary.Errors != 0 || report.StoreSettings != settings {
			t.Errorf("expected no error and the throttle restored:\n%s", report.FormatTable())
		}
		return report, emulator.Stats{Requests: report.StoreRequests}.SumRequests() - report.Summary.Operations
	}
	// Writes and probes continue while the store's counts are read, so only a run without them has an exact ratio.
	options := getSmallOptions(Scenarios[0])
	if report, excess := runMix(options, meter.Stat, meter.ReadSmall, meter.List, meter.Probe); excess < -(writerCount + proberCount) {
		t.Errorf("expected a store request for each operation that started in the interval:\n%s", report.FormatTable())
	}
	options.WriteRate = 0
	if report, _ := runMix(options, meter.Stat, meter.ReadSmall, meter.List); report.Summary.StorePerThousand != 1000 {
		t.Errorf("expected exactly one store request per operation:\n%s", report.FormatTable())
	}
}

func TestEachWriteAndProbeIsOneStoreRequest(t *testing.T) {
	t.Parallel()
	_, environment := startStore(t)
	scenario := *Scenarios[0]
	scenario.run = func(ctx context.Context, r *run) error {
		m := &mix{seed: r.shardSeed}
		if err := m.addDatasets(ctx, r); err != nil {
			return err
		}
		// Unlike those of the mix, these writes start and end inside the interval.
		report, err := r.measure(ctx, "", 0, func() {
			stopWrites, err := r.startWrites(ctx, m.getStreams(r))
			if err != nil {
				t.Fatal(err)
			}
			defer stopWrites()
			storetest.WaitUntil(t, "the store has had 200 requests", func() bool {
				stats, _ := r.emulator.GetStats(ctx)
				return stats.SumRequests() >= 200
			})
		})
		if err == nil {
			r.emit(report)
		}
		return err
	}
	reports, err := runAndCollect(t, &scenario, environment, getSmallOptions(&scenario))
	if err != nil {
		t.Fatal(err)
	}
	if r := reports[0]; r.Summary.Errors != 0 || r.Summary.StorePerThousand != 1000 || r.GetCounts(meter.WriteThrough).Count == 0 || r.GetCounts(meter.WriteDirect).Count == 0 {
		t.Errorf("expected both kinds of write, no error and exactly one store request per operation:\n%s", r.FormatTable())
	}
}

// startProxy puts a proxy in front of the store, which passes each response to a GET or HEAD through change.
func startProxy(t *testing.T, environment *Environment, change func(response *http.Response, body []byte) []byte) {
	storeURL, _ := url.Parse(environment.StoreEndpoint)
	proxy := httputil.NewSingleHostReverseProxy(storeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if method := response.Request.Method; method == http.MethodGet || method == http.MethodHead {
			body = change(response, body)
		}
		if response.Request.URL.Query().Has("list-type") {
			response.Header.Del("Content-Length")
			response.ContentLength = -1
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("sync") {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	environment.S3Endpoints = []string{server.URL}
}

// newEndlessCache returns a change that repeats the first response to each HEAD whose path contains part.
func newEndlessCache(part string) func(*http.Response, []byte) []byte {
	var firstResponses sync.Map
	return func(response *http.Response, body []byte) []byte {
		if path := response.Request.URL.Path; response.Request.Method == http.MethodHead && strings.Contains(path, part) {
			first, _ := firstResponses.LoadOrStore(path, &http.Response{StatusCode: response.StatusCode, Header: response.Header.Clone()})
			response.StatusCode, response.Header = first.(*http.Response).StatusCode, first.(*http.Response).Header.Clone()
		}
		return body
	}
}

// runMixOperations runs the mix until it has started operationCount operations. A fixed duration would leave a slow machine
// with too few to meet each wrong answer.
func runMixOperations(ctx context.Context, r *run, operationCount int64) error {
	m := &mix{seed: r.shardSeed}
	if err := m.addDatasets(ctx, r); err != nil {
		return err
	}
	l, stopWrites, err := r.startLoad(ctx, m.runOperation, m.getStreams(r))
	if err != nil {
		return err
	}
	defer stopWrites()
	report, err := r.measure(ctx, "", len(l.callers), func() {
		for l.sequence.Load() < operationCount && ctx.Err() == nil {
			l.runFor(ctx, r.Rate, 100*time.Millisecond)
		}
	})
	if err == nil {
		r.emit(report)
	}
	return err
}

func TestMixDetectsEachKindOfWrongAnswer(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	lastEntry := regexp.MustCompile(`<Contents><Key>[^<]*9</Key>.*?</Contents>`)
	for name, test := range map[string]struct {
		change   func(*http.Response, []byte) []byte
		expected string
	}{
		"none": {func(_ *http.Response, body []byte) []byte { return body }, ""},
		"last byte of a range": {func(response *http.Response, body []byte) []byte {
			if response.StatusCode == http.StatusPartialContent {
				body[len(body)-1]++
			}
			return body
		}, "byte at offset"},
		"modification time": {func(response *http.Response, body []byte) []byte {
			response.Header.Set("Last-Modified", "Mon, 01 Jan 2024 00:00:01 GMT")
			return body
		}, "modified 1704067201"},
		"omitted entry":       {func(_ *http.Response, body []byte) []byte { return lastEntry.ReplaceAll(body, nil) }, "listing of"},
		"repeated entry":      {func(_ *http.Response, body []byte) []byte { return lastEntry.ReplaceAll(body, []byte("$0$0")) }, "listing of"},
		"stale direct write":  {newEndlessCache("-small/"), "was required"},
		"stale write-through": {newEndlessCache("-checkpoints/"), "was required"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, environment := startStore(t)
			startProxy(t, &environment, test.change)
			options := getSmallOptions(Scenarios[0])
			scenario := *Scenarios[0]
			scenario.run = func(ctx context.Context, r *run) error { return runMixOperations(ctx, r, 900) }
			reports, err := runAndCollect(t, &scenario, environment, options)
			if test.expected == "" && err == nil && reports[0].Summary.Errors == 0 {
				return
			}
			if !errors.Is(err, target.ErrWrongAnswer) || !slices.ContainsFunc(reports[0].Messages, func(m string) bool { return strings.Contains(m, test.expected) }) {
				t.Fatalf("error is %v, expected a wrong answer that mentions %q; reports: %+v", err, test.expected, reports)
			}
		})
	}
}

// runShards runs scenario in two shards, and returns their reports as decoded from JSON.
func runShards(t *testing.T, scenario *Scenario, options Options) []meter.Report {
	_, environment := startStore(t)
	const setupTimeout = 15 * time.Second // A shard fails if its setup ends after the start time.
	options.IsWarm, options.ShardCount, options.RunID, options.StartAt = false, 2, "shared", time.Now().Add(setupTimeout)
	decoded := make([]meter.Report, options.ShardCount)
	var group errgroup.Group
	for index := range decoded {
		group.Go(func() error {
			shardOptions := options
			shardOptions.ShardIndex = index
			reports, err := runAndCollect(t, scenario, environment, shardOptions)
			if err != nil {
				return err
			}
			text, err := json.Marshal(reports[0])
			return errors.Join(err, json.Unmarshal(text, &decoded[index]))
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestShardsShareTheClientsOfAStampede(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	scenario := Scenarios[slices.IndexFunc(Scenarios, func(s *Scenario) bool { return s.Name == "stampede" })]
	options := getSmallOptions(scenario)
	options.WriteRate = 0
	for index, report := range runShards(t, scenario, options) {
		if expected := int64(options.Clients/2) * options.Files; report.GetCounts(meter.List).Entries != expected {
			t.Errorf("shard %d was expected to list %d entries:\n%s", index, expected, report.FormatTable())
		}
	}
}

func TestShardsShareTheClientsOfACheckpoint(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	scenario := Scenarios[slices.IndexFunc(Scenarios, func(s *Scenario) bool { return s.Name == "checkpoint" })]
	options := getSmallOptions(scenario)
	options.WriteRate = 0
	for index, report := range runShards(t, scenario, options) {
		if expected := int64(options.Clients/2) * options.FileSize; report.GetCounts(meter.ReadFirst).Bytes != expected {
			t.Errorf("shard %d was expected to read %d bytes:\n%s", index, expected, report.FormatTable())
		}
	}
}

func TestShardsVerifyEachOthersWritesAndMerge(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	options := getSmallOptions(Scenarios[0])
	options.Duration = 2 * time.Second
	var merged meter.Report
	var expectedCount, expectedFirstSecond int64
	var expectedMax float64
	for _, report := range runShards(t, Scenarios[0], options) {
		expectedCount, expectedFirstSecond = expectedCount+report.Summary.Operations, expectedFirstSecond+report.Series[0].Operations
		expectedMax = max(expectedMax, report.GetCounts(meter.Stat).Max)
		merged.Merge(&report)
	}
	if merged.Summary.Operations != expectedCount || merged.Series[0].Operations != expectedFirstSecond || merged.GetCounts(meter.Stat).Max != expectedMax ||
		merged.OfferedRate != options.Rate || merged.ClientCount != options.Clients || merged.Summary.StorePerThousand == 0 {
		t.Errorf("expected %d operations, %d in the first second and a slowest stat of %v ms:\n%s", expectedCount, expectedFirstSecond, expectedMax, merged.FormatTable())
	}
}

func TestRunNamesTheInvalidOption(t *testing.T) {
	_, environment := startStore(t)
	for flag, change := range map[string]func(*Options){
		"--protocol":    func(o *Options) { o.Protocol = "http" },
		"--endpoints":   func(o *Options) { o.Protocol = ProtocolNative },
		"--files":       func(o *Options) { o.Files = 0 },
		"--rate":        func(o *Options) { o.Rate = -1 },
		"--shard-index": func(o *Options) { o.ShardIndex = 1 },
		"--run-id":      func(o *Options) { o.ShardCount = 2 },
		"--start-at":    func(o *Options) { o.StartAt, o.IsWarm = time.Unix(1, 0), false },
	} {
		options := getSmallOptions(Scenarios[0])
		change(&options)
		if _, err := runAndCollect(t, Scenarios[0], environment, options); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("error is %v, expected it to name %s", err, flag)
		}
	}
}

func TestReusedRunIDIsRefused(t *testing.T) {
	t.Parallel()
	_, environment := startStore(t)
	options := getSmallOptions(Scenarios[0])
	options.IsWarm, options.RunID = false, "reused"
	if _, err := runAndCollect(t, Scenarios[0], environment, options); err != nil {
		t.Fatal(err)
	}
	if reports, err := runAndCollect(t, Scenarios[0], environment, options); len(reports) > 0 || err == nil || !strings.Contains(err.Error(), `--run-id "reused"`) {
		t.Errorf("the second run returned %d reports and %v, expected none and an error that names --run-id", len(reports), err)
	}
}
