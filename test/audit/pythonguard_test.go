package main

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// Version 2 is written at 7 s, version 3 directly at 10 s, and Python's delete is refused at 20 s.
func TestRefusedPythonDeleteNeedsAnOutdatedRead(t *testing.T) {
	source, gateway := pythonEndpointName, "gateway"
	newInterval := func(second time.Duration) interval {
		return interval{second * time.Second, second*time.Second + time.Millisecond}
	}
	newRead := func(second time.Duration, version int32) observation {
		return observation{interval: newInterval(second), version: version, isPythonRead: true, source: &source}
	}
	newStat := func(second time.Duration, version int32) observation {
		return observation{interval: newInterval(second), version: version, source: &source}
	}
	outdated, pythonPut := newRead(11, 2), write{etag: "b", outcome: applied, isFromPython: true}
	for name, c := range map[string]struct {
		observations []observation
		lostReads    []interval
		secondWrite  write
		isNeedless   bool
	}{
		"no read":                       {isNeedless: true},
		"outdated read":                 {observations: []observation{outdated}},
		"read 5 s before the write":     {observations: []observation{newRead(5, 1)}},
		"read 6 s before the write":     {observations: []observation{newRead(4, 1)}, isNeedless: true},
		"read during the delete":        {observations: []observation{newRead(20, 2)}},
		"read after the delete":         {observations: []observation{newRead(21, 2)}, isNeedless: true},
		"read of an absent key":         {observations: []observation{newRead(11, absent)}, isNeedless: true},
		"read of a later version":       {observations: []observation{newRead(19, 4)}, isNeedless: true},
		"outdated stat":                 {observations: []observation{newStat(11, 2)}, isNeedless: true},
		"outdated read over S3":         {observations: []observation{{interval: newInterval(11), version: 2, source: &gateway}}, isNeedless: true},
		"lost read":                     {lostReads: []interval{newInterval(11)}},
		"lost read after the delete":    {lostReads: []interval{newInterval(21)}, isNeedless: true},
		"read of the new version":       {observations: []observation{outdated, newRead(12, 3)}, isNeedless: true},
		"stat of the new version":       {observations: []observation{outdated, newStat(12, 3)}},
		"new version during the delete": {observations: []observation{outdated, newRead(20, 3)}},
		"own write after the read":      {observations: []observation{newRead(6, 1)}, secondWrite: pythonPut, isNeedless: true},
		"own write before the read":     {observations: []observation{outdated}, secondWrite: pythonPut},
		"own rejected write":            {observations: []observation{newRead(6, 1)}, secondWrite: write{etag: "b", outcome: rejected, isFromPython: true}},
		"another client's write":        {observations: []observation{newRead(6, 1)}, secondWrite: write{etag: "b", outcome: applied}},
	} {
		c.secondWrite.interval = newInterval(7)
		h := history{
			writes:       []write{{}, {interval: newInterval(1)}, c.secondWrite, {interval: newInterval(10)}},
			observations: c.observations, lostPythonReads: c.lostReads, lostResponses: []interval{newInterval(11)},
			refusedDeletes: []refusedDelete{{newInterval(20), pythonEndpointName, 3}},
		}
		if violations := h.findNeedlessRefusals(); len(violations) > 0 != c.isNeedless {
			t.Errorf("%s: violations are %v, expected isNeedless %t", name, violations, c.isNeedless)
		}
	}
}

func TestRefusedPythonDeleteExcusesNoS3Refusal(t *testing.T) {
	h := history{
		writes:          []write{{}, {interval: interval{1, 2}}, {interval: interval{5, 6}}},
		lostPythonReads: []interval{{0, 1}},
		refusedDeletes:  []refusedDelete{{interval{3, 4}, pythonEndpointName, 1}, {interval{7, 8}, "gateway", 2}},
	}
	if violations := h.findNeedlessRefusals(); len(violations) != 1 {
		t.Errorf("violations are %v, expected one of the gateway", violations)
	}
}

func TestOnlyVersionChangedErrorIsARefusedPythonDelete(t *testing.T) {
	for exceptionType, expected := range map[string]outcome{"VersionChangedError": rejected, "UnavailableError": rejected, "InternalError": unknown} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(response).Encode(map[string]pythonException{"Error": {exceptionType, "message"}})
		}))
		defer server.Close()
		dial := func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", server.Listener.Addr().String())
		}
		python := pythonEndpoint{httpClient: &http.Client{Transport: &http.Transport{DialContext: dial}}}
		err := python.deleteObject(t.Context(), "file")
		if errors.Is(err, errPythonDeleteRefused) != (exceptionType == "VersionChangedError") || classifyOutcome(err) != expected {
			t.Errorf("%s gave %v with outcome %d, expected outcome %d", exceptionType, err, classifyOutcome(err), expected)
		}
		if mayHideVersion(err) == (exceptionType == "UnavailableError") {
			t.Errorf("mayHideVersion of %s is %t", exceptionType, mayHideVersion(err))
		}
	}
}
