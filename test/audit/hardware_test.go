package main

import (
	"crypto/md5"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"
)

func TestSteadyReadIsCheckedAgainstTheStatedDelay(t *testing.T) {
	for name, c := range map[string]struct {
		isSteady             bool
		statedDelay, latency time.Duration
		err                  error
		expected             []string
	}{
		"within the margin":        {true, time.Second, time.Second, nil, nil},
		"late":                     {true, time.Second, 2*time.Second + delayMargin, nil, []string{"fault cost"}},
		"late without a statement": {true, 0, time.Minute, nil, nil},
		"late and being replaced":  {false, time.Second, time.Minute, nil, nil},
		"replaced":                 {false, time.Second, 0, errOpenFileReplaced, nil},
		"replaced though steady":   {true, time.Second, 0, errOpenFileReplaced, []string{"availability"}},
	} {
		var r recorder
		r.startPhase(fault{unaffected: []string{"native read"}})
		r.setStatedDelay(c.statedDelay)
		r.recordLatency(&group{isSteady: c.isSteady}, "mount read", getTime()-c.latency, c.err)
		if !slices.Equal(getPromises(r.violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, r.violations, c.expected)
		}
	}
}

func TestOnlyFaultedWorkersMayFailS3Reads(t *testing.T) {
	c := &cluster{recorder: &recorder{}}
	for index := range 3 {
		c.recorder.startPhase(fault{unaffected: []string{healthyS3Class + "read"}})
		c.markFaulted(index)
	}
	for index, expected := range [][]string{{"availability"}, nil, nil, {"availability"}} {
		c.recorder.violations = nil
		c.recorder.recordLatency(&group{}, c.recorder.getRequestClass(fmt.Sprint("s3 worker ", index))+"read", getTime(), io.EOF)
		if !slices.Equal(getPromises(c.recorder.violations), expected) {
			t.Errorf("worker %d: violations are %v, expected %v", index, c.recorder.violations, expected)
		}
	}
}

func TestStreamedCheckpointIsCheckedByItsContent(t *testing.T) {
	const size, blockSize = maxSinglePutSize + 100, 1 << 20
	data := generateContent(7, 0, size)
	streamedETag := computeStreamedETag(data)
	if streamedETag == fmt.Sprintf("%x", md5.Sum(data)) {
		t.Fatalf("the ETag of %d bytes is %s, expected that of a multipart upload", size, streamedETag)
	}
	for name, c := range map[string]struct {
		data     []byte
		err      error
		expected []string
	}{
		"committed":                {data, nil, nil},
		"aborted":                  {data, errAborted, []string{"P5"}},
		"last part lost":           {data[:maxSinglePutSize], nil, []string{"P5"}},
		"block of another version": {slices.Concat(generateContent(8, 0, blockSize), data[blockSize:]), nil, []string{"P5"}},
	} {
		var r recorder
		k := newKey("k")
		k.writes = append(k.writes, write{interval: interval{1, 2}, etag: streamedETag, size: size, seed: 7, outcome: classifyOutcome(c.err)})
		k.indexByETag[streamedETag] = 1
		r.recordAnswer(k, newObservation(3, 4, 0), new(newContentAnswer(c.data)))
		if violations := append(r.violations, k.findViolations(testBound)...); !slices.Equal(getPromises(violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, violations, c.expected)
		}
	}
}
