package main

import (
	"io"
	"slices"
	"testing"
	"time"
)

const testBound = 30

func newWrite(start, end time.Duration, etag string, isDirect bool, result outcome) write {
	return write{interval: interval{start, end}, etag: etag, isDirect: isDirect, outcome: result}
}

func newObservation(start, end time.Duration, version int32) observation {
	return observation{interval: interval{start, end}, version: version, source: new("test")}
}

func getPromises(violations []violation) (promises []string) {
	for _, v := range violations {
		promises = append(promises, v.promise)
	}
	return promises
}

func TestFindViolations(t *testing.T) {
	put, directPut := newWrite(10, 20, "b", false, applied), newWrite(10, 20, "b", true, applied)
	remove, directRemove := newWrite(10, 20, "", false, applied), newWrite(10, 20, "", true, applied)
	fromStore := newObservation(21, 22, 1)
	fromStore.isFromStore = true
	type observations = []observation
	// Version 1 is acknowledged at time 2, and second is version 2.
	for name, c := range map[string]struct {
		second       write
		syncs        []interval
		observations observations
		expected     []string
	}{
		"old version during a write":        {put, nil, observations{newObservation(19, 25, 1), newObservation(12, 19, 2)}, nil},
		"old version after a write":         {put, nil, observations{newObservation(21, 22, 1)}, []string{"P2"}},
		"absent after a write":              {put, nil, observations{newObservation(21, 22, absent)}, []string{"P2"}},
		"present after a delete":            {remove, nil, observations{newObservation(21, 22, 1)}, []string{"P2"}},
		"write missing from the store":      {put, nil, observations{fromStore}, []string{"P1"}},
		"old version after the new":         {directPut, nil, observations{newObservation(21, 22, 2), newObservation(23, 24, 1)}, []string{"P2"}},
		"old version after absent":          {directRemove, nil, observations{newObservation(21, 22, absent), newObservation(23, 24, 1)}, []string{"P2"}},
		"stale within the bound":            {directPut, nil, observations{newObservation(50, 60, 1)}, nil},
		"stale past the bound":              {directPut, nil, observations{newObservation(51, 52, 1)}, []string{"P3"}},
		"stale after a sync":                {directPut, []interval{{21, 22}}, observations{newObservation(23, 24, 1)}, []string{"P3"}},
		"stale after an overlapping sync":   {directPut, []interval{{19, 22}}, observations{newObservation(23, 24, 1)}, nil},
		"version before its write":          {put, nil, observations{newObservation(5, 6, 2)}, []string{"P5"}},
		"rejected write served":             {newWrite(10, 20, "b", false, rejected), nil, observations{newObservation(21, 22, 2)}, []string{"P5"}},
		"unknown write applied late":        {newWrite(10, 20, "b", false, unknown), nil, observations{newObservation(90, 91, 1), newObservation(92, 93, 2)}, nil},
		"unknown write undone":              {newWrite(10, 20, "b", false, unknown), nil, observations{newObservation(90, 91, 2), newObservation(92, 93, 1)}, []string{"P2"}},
		"directory omitted":                 {put, nil, observations{newObservation(21, 22, directoryOmitted)}, []string{"P2"}},
		"directory after its last delete":   {remove, nil, observations{newObservation(21, 22, directoryListed)}, []string{"P2"}},
		"directory after a direct deletion": {directRemove, nil, observations{newObservation(21, 22, absent), newObservation(23, 24, directoryListed)}, nil},
	} {
		h := history{writes: []write{{outcome: applied}, newWrite(1, 2, "a", false, applied), c.second}, syncs: c.syncs, observations: c.observations}
		if violations := h.findViolations(testBound); !slices.Equal(getPromises(violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, violations, c.expected)
		}
	}
}

func newWrittenKey(name string) *key {
	k := newKey(name)
	k.writes, k.indexByETag["a"] = append(k.writes, write{interval: interval{1, 2}, etag: "a", size: 100, seed: 7, outcome: applied}), 1
	return k
}

func TestRecordAnswer(t *testing.T) {
	data := generateContent(7, 0, 100)
	for name, c := range map[string]struct {
		answer   answer
		expected []string
	}{
		"range":          {answer{etag: "a", size: 100, data: data[13:], offset: 13, requestedLength: 500, seedText: "7", hasAttributes: true}, nil},
		"cut short":      {answer{etag: "a", size: 100, data: data[:50], requestedLength: 100, readError: io.ErrUnexpectedEOF}, nil},
		"truncated":      {answer{etag: "a", size: 100, data: data[:50], requestedLength: 100}, []string{"P4"}},
		"spliced":        {answer{etag: "a", size: 100, data: slices.Concat(data[:50], generateContent(8, 50, 50)), requestedLength: 100}, []string{"P4"}},
		"wrong offset":   {answer{etag: "a", size: 100, data: data[8:16], requestedLength: 8}, []string{"P4"}},
		"wrong size":     {answer{etag: "a", size: 99}, []string{"P4"}},
		"wrong metadata": {answer{etag: "a", size: 100, seedText: "8", hasAttributes: true}, []string{"P4"}},
		"unknown ETag":   {answer{etag: "b", size: 100}, []string{"P5"}},
	} {
		var r recorder
		r.recordAnswer(newWrittenKey("k"), newObservation(3, 4, 0), &c.answer)
		if !slices.Equal(getPromises(r.violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, r.violations, c.expected)
		}
	}
}

func TestRecordPage(t *testing.T) {
	for name, c := range map[string]struct {
		names    []string
		isLast   bool
		expected []string
	}{
		"complete":          {[]string{"p/a", "p/b/", "p/c"}, true, nil},
		"truncated":         {[]string{"p/a"}, false, nil},
		"last key omitted":  {[]string{"p/a", "p/b/"}, true, []string{"P2"}},
		"directory omitted": {[]string{"p/a", "p/c"}, false, []string{"P2"}},
		"key repeated":      {[]string{"p/a", "p/b/", "p/c", "p/c"}, true, []string{"P5"}},
		"empty":             {nil, false, []string{"listing"}},
	} {
		var r recorder
		keys := []*key{newWrittenKey("p/a"), newWrittenKey("p/b/file"), newWrittenKey("p/c")}
		answers := slices.Repeat([]answer{{etag: "a", size: 100}}, len(c.names))
		r.recordPage("p/", keys, &page{interval: interval{3, 4}, previousStart: 3, delimiter: "/", names: c.names, answers: answers, isLast: c.isLast}, new("test"))
		for _, k := range keys {
			r.violations = append(r.violations, k.findViolations(testBound)...)
		}
		if !slices.Equal(getPromises(r.violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, r.violations, c.expected)
		}
	}
}

func TestRecordLatency(t *testing.T) {
	for name, c := range map[string]struct {
		hasStoreFaults bool
		class          string
		err            error
		expected       []string
	}{
		"success":                 {class: "native read"},
		"failure":                 {class: "native read", err: io.EOF, expected: []string{"availability"}},
		"failure of another kind": {class: "native write", err: io.EOF},
		"failure at the store":    {hasStoreFaults: true, class: "native read", err: io.EOF},
	} {
		var r recorder
		r.startPhase(fault{unaffected: []string{"native read"}})
		r.recordLatency(&group{hasStoreFaults: c.hasStoreFaults}, c.class, 0, c.err)
		if !slices.Equal(getPromises(r.violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, r.violations, c.expected)
		}
	}
}

func TestMarkerPublishesEarlierWrites(t *testing.T) {
	// The key is created directly from time 1 to 2, and served absent at time 10.
	for name, c := range map[string]struct {
		marker   write
		served   []observation
		expected []string
	}{
		"acknowledged":       {newWrite(3, 4, "m", false, applied), nil, []string{"P6"}},
		"served":             {newWrite(3, 4, "m", true, applied), []observation{newObservation(5, 6, 1)}, []string{"P6"}},
		"hidden":             {newWrite(3, 4, "m", true, applied), []observation{newObservation(5, 6, absent)}, nil},
		"served later":       {newWrite(3, 4, "m", true, applied), []observation{newObservation(5, 11, 1)}, nil},
		"written beforehand": {newWrite(1, 4, "m", false, applied), nil, nil},
	} {
		k := newKey("k")
		k.writes = append(k.writes, newWrite(1, 2, "a", true, applied))
		k.addObservation(newObservation(10, 12, absent))
		publishMarker(&history{writes: []write{{outcome: applied}, c.marker}, observations: c.served}, []*key{k})
		if violations := k.findViolations(testBound); !slices.Equal(getPromises(violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, violations, c.expected)
		}
	}
}

func TestStrictReadMustSeeADirectWrite(t *testing.T) {
	for start, expected := range map[time.Duration][]string{19: nil, 21: {"strict read"}} {
		stale := newObservation(start, 22, 1)
		stale.source = new(strictS3Name + " list")
		writes := []write{{outcome: applied}, newWrite(1, 2, "a", false, applied), newWrite(10, 20, "b", true, applied)}
		h := history{writes: writes, observations: []observation{stale}}
		if violations := h.findViolations(testBound); !slices.Equal(getPromises(violations), expected) {
			t.Errorf("a read from %v has the violations %v, expected %v", start, violations, expected)
		}
	}
}

func TestFindDestroyedVersions(t *testing.T) {
	absentInStore := newObservation(21, 22, absent)
	absentInStore.isFromStore = true
	for name, c := range map[string]struct {
		second       write
		observations []observation
		expected     []int
	}{
		"overwrite":              {newWrite(10, 20, "b", false, applied), nil, []int{1}},
		"direct overwrite":       {newWrite(10, 20, "b", true, applied), nil, nil},
		"rejected delete":        {newWrite(10, 20, "", false, rejected), nil, nil},
		"unknown delete":         {newWrite(10, 20, "", false, unknown), nil, nil},
		"applied unknown delete": {newWrite(10, 20, "", false, unknown), []observation{absentInStore}, []int{1}},
	} {
		h := history{writes: []write{{outcome: applied}, newWrite(1, 2, "a", true, applied), c.second}, observations: c.observations}
		if indexes := h.findDestroyedVersions(); !slices.Equal(indexes, c.expected) {
			t.Errorf("%s: the destroyed versions are %v, expected %v", name, indexes, c.expected)
		}
	}
}

func TestMountOverwriteNeedsACopyOfAnyVersion(t *testing.T) {
	for isUnfinished, expected := range map[bool][]int{false: nil, true: {1}} {
		second := newWrite(10, 20, "b", false, applied)
		second.isUnfinished = isUnfinished
		h := history{writes: []write{{outcome: applied}, newWrite(1, 2, "a", false, applied), second}}
		if indexes := h.findDestroyedVersions(); !slices.Equal(indexes, expected) {
			t.Errorf("with isUnfinished %v, the destroyed versions are %v, expected %v", isUnfinished, indexes, expected)
		}
	}
}
