package main

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestOnlyADeleteOfADirectWriteIsGuarded(t *testing.T) {
	refusal := minio.ErrorResponse{Code: "ObjectChanged"}
	directPut := newWrite(10, 20, "b", true, applied)
	for name, c := range map[string]struct {
		operation string
		err       error
		second    write
		expected  int
	}{
		"direct overwrite":                       {"delete", refusal, directPut, 2},
		"write through the cache":                {"delete", refusal, newWrite(10, 20, "b", false, applied), -1},
		"direct delete":                          {"delete", refusal, newWrite(10, 20, "", true, applied), -1},
		"rejected direct write":                  {"delete", refusal, newWrite(10, 20, "b", true, rejected), 1},
		"Python after a direct overwrite":        {"delete", errPythonDeleteRefused, directPut, 2},
		"Python after a write through the cache": {"delete", errPythonDeleteRefused, newWrite(10, 20, "b", false, applied), -1},
		"another operation":                      {"put", refusal, directPut, -1},
		"another error":                          {"delete", minio.ErrorResponse{Code: "PreconditionFailed"}, directPut, -1},
	} {
		earlier := []write{{outcome: applied}, newWrite(1, 2, "a", true, applied), c.second}
		if actual := findKeptVersion(c.operation, c.err, earlier); actual != c.expected {
			t.Errorf("%s: findKeptVersion is %d, expected %d", name, actual, c.expected)
		}
	}
}

// Version 2 is written directly at 10 s, and its delete is refused at 20 s.
func TestRefusedDeleteNeedsAnOutdatedResponse(t *testing.T) {
	const endpointName = "s3 worker 0"
	during := func(second time.Duration) interval {
		return interval{second * time.Second, second*time.Second + time.Millisecond}
	}
	serve := func(source string, second time.Duration, version int32, hasContent bool) observation {
		return observation{interval: during(second), version: version, hasContent: hasContent, source: &source}
	}
	outdated := serve("gateway", 11, 1, true)
	for name, c := range map[string]struct {
		observations  []observation
		lostResponses []interval
		isNeedless    bool
	}{
		"no read":                    {nil, nil, true},
		"outdated read":              {[]observation{outdated}, nil, false},
		"read just before the write": {[]observation{serve("gateway", 8, 1, true)}, nil, false},
		"read long before the write": {[]observation{serve("gateway", 6, 1, true)}, nil, true},
		"read after the delete":      {[]observation{serve("gateway", 21, 1, true)}, nil, true},
		"read of a later version":    {[]observation{serve("gateway", 19, 3, true)}, nil, true},
		"read by another client":     {[]observation{serve("native", 11, 1, true)}, nil, true},
		"HEAD of an absent key":      {[]observation{serve("gateway", 11, absent, false)}, nil, true},
		"omission by a listing":      {[]observation{serve("gateway list", 11, absent, false)}, nil, false},
		"lost response":              {nil, []interval{during(11)}, false},
		"GET of the new version":     {[]observation{outdated, serve(endpointName, 12, 2, true)}, nil, true},
		"HEAD of the new version":    {[]observation{outdated, serve(endpointName, 12, 2, false)}, nil, false},
		"GET at another endpoint":    {[]observation{outdated, serve("s3 worker 1", 12, 2, true)}, nil, false},
	} {
		h := history{
			writes: []write{{}, {interval: during(1)}, {interval: during(10)}}, observations: c.observations, lostResponses: c.lostResponses,
			refusedDeletes: []refusedDelete{{during(20), endpointName, 2}},
		}
		if violations := h.findNeedlessRefusals(); len(violations) > 0 != c.isNeedless {
			t.Errorf("%s: violations are %v, expected isNeedless %t", name, violations, c.isNeedless)
		}
	}
}

func TestOnlyAnIncompleteResponseIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		err           error
		expectedCount int
	}{
		"success":            {nil, 0},
		"refused connection": {&net.OpError{Op: "dial"}, 0},
		"SlowDown":           {minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}, 0},
		"reset connection":   {&net.OpError{Op: "read"}, 1},
		"cut body":           {io.ErrUnexpectedEOF, 1},
	} {
		var k key
		if recordLostResponse("gateway", 0, c.err, &k); len(k.lostResponses) != c.expectedCount {
			t.Errorf("%s: lostResponses is %v, expected %d", name, k.lostResponses, c.expectedCount)
		}
	}
}
