package history

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

const stalenessBound = 30 * time.Second

func parseVersion(text string) Version {
	if text == "*" {
		return Present
	}
	version, _ := strconv.ParseUint(text, 10, 64)
	return Version(version)
}

// runScript runs commands separated by semicolons. Keys are in the bucket b, version 0 is absent, and * is Present.
//
//	put|direct|read|firstread|strictread|store KEY VERSION, sync KEY, syncprefix PREFIX, wait SECONDS: one whole request
//	rule|beginrule PREFIX SECONDS|immutable|none; endrule: a change of the freshness rules
//	begin|beginstrict; end KEY VERSION: a read that overlaps other requests
//	beginput KEY VERSION; ack|reject VERSION: a write-through that overlaps other requests
//	list|firstlist|strictlist PREFIX DELIMITER START_AFTER ("-" is empty); next; page|last NAME[=VERSION]...: a listing
func runScript(script string) *Checker {
	var now time.Duration
	markers, _ := object.ParseMarkers("default")
	checker := NewChecker(Config{StalenessBound: stalenessBound, Markers: markers, Now: func() time.Duration { return now }})
	var request Request
	var listing *Listing
	var policy *freshness.Policy
	writes := map[string]Write{}
	for command := range strings.SplitSeq(script, ";") {
		now += time.Millisecond
		fields := strings.Fields(command)
		arguments := append(fields[1:len(fields):len(fields)], "", "")
		path, version := object.NewPath("b", strings.Trim(arguments[0], "-")), parseVersion(arguments[1])
		switch fields[0] {
		case "put", "direct":
			checker.BeginWrite("writer", path, version, fields[0] == "direct").End(Acknowledged)
		case "read":
			checker.Begin("reader").EndRead(path, version)
		case "firstread":
			checker.Begin("reader").EndFirstRead(path, version)
		case "strictread":
			checker.Begin("reader").MarkStrict().EndRead(path, version)
		case "beginstrict":
			request = checker.Begin("slow").MarkStrict()
		case "rule", "beginrule":
			policy = changeRule(policy, path, arguments[1])
			if checker.BeginPolicy(policy); fields[0] == "rule" {
				checker.EndPolicy(policy)
			}
		case "endrule":
			checker.EndPolicy(policy)
		case "store":
			checker.Begin("auditor").EndStoreRead(path, version)
		case "sync":
			checker.Begin("writer").EndSync(path)
		case "syncprefix":
			checker.Begin("writer").EndPrefixSync(path)
		case "wait":
			now += time.Duration(parseVersion(arguments[0])) * time.Second
		case "begin":
			request = checker.Begin("slow")
		case "end":
			request.EndRead(path, version)
		case "endsync":
			request.EndSync(path)
		case "beginput":
			writes[arguments[1]] = checker.BeginWrite("writer", path, version, false)
		case "ack":
			writes[arguments[0]].End(Acknowledged)
		case "reject":
			writes[arguments[0]].End(Rejected)
		case "list", "firstlist", "strictlist":
			listing = checker.BeginListing("lister", path, strings.Trim(arguments[1], "-"), strings.Trim(arguments[2], "-"))
			switch fields[0] {
			case "firstlist":
				listing.MarkFirst()
			case "strictlist":
				listing.MarkStrict()
			}
		case "next":
			listing.BeginPage()
		case "page", "last":
			var entries []Entry
			for _, field := range fields[1:] {
				name, version, _ := strings.Cut(field, "=")
				entries = append(entries, Entry{name, parseVersion(version)})
			}
			listing.EndPage(entries, fields[0] == "last")
		default:
			panic("unknown command " + command)
		}
	}
	return checker
}

func TestScripts(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Promise
		script   string
	}{
		{"lost write", P1, "put k 1; put k 2; store k 1"},
		{"served write missing from the store", P1, "beginput k 1; read k 1; store k 0"},
		{"store holds a write in progress", "", "put k 1; beginput k 2; store k 1; store k 2; read k 1"},
		{"stale after acknowledgment", P2, "put k 1; put k 2; read k 1"},
		{"stale after acknowledged delete", P2, "put k 1; put k 0; read k 1"},
		{"absent after acknowledgment", P2, "put k 1; read k 0"},
		{"read that overlaps the write", "", "put k 1; begin; put k 2; read k 2; end k 1"},
		{"strict read of a replaced version", P3, "direct k 1; direct k 2; strictread k 1"},
		{"strict read misses a new file", P3, "direct k 1; strictread k 0"},
		{"strict read that overlaps the write", "", "direct k 1; beginstrict; direct k 2; end k 1; strictread k 2"},
		{"going back after a strict read", P2, "direct k 1; direct k 2; strictread k 2; read k 1"},
		{"strict listing of a replaced version", P3, "direct k 1; direct k 2; strictlist - - -; last k=1"},
		{"strict listing omits a new file", P3, "direct a 1; direct b 2; strictlist - - -; page a=1; next; last"},
		{"strict listing of a removed directory", P3, "direct d/k 1; direct d/k 0; strictlist - / -; last d/"},
		{"strict listing that overlaps the writes", "", "direct d/k 1; strictlist - / -; direct d/k 0; direct k 2; last d/"},
		{"going back", P2, "direct k 1; direct k 2; read k 2; read k 1"},
		{"going back during a write", P2, "put k 1; beginput k 2; read k 2; read k 1"},
		{"repeated version", "", "direct k 1; direct k 2; direct k 1; read k 1; read k 2; read k 1"},
		{"going back across a repeated version", P2, "direct k 1; direct k 0; read k 1; read k 0; read k 1"},
		{"going back after one of two deletes", P2, "put k 1; direct k 0; direct k 2; direct k 0; read k 0; read k 1"},
		{"version between two deletes", "", "put k 1; direct k 0; direct k 2; direct k 0; read k 0; read k 2"},
		{"either concurrent write wins", "", "beginput k 1; beginput k 2; ack 1; ack 2; read k 1; read k 1"},
		{"both concurrent writes win", P2, "beginput k 1; beginput k 2; ack 1; ack 2; read k 1; read k 2"},
		{"unknown outcome lands late", "", "beginput k 1; put k 2; wait 100; read k 2; read k 1"},
		{"unknown outcome lands twice", P2, "beginput k 1; read k 1; put k 2; read k 1"},
		{"stale within the bound", "", "put k 1; direct k 2; wait 29; read k 1"},
		{"stale past the bound", P3, "put k 1; direct k 2; wait 30; read k 1"},
		{"stale after sync", P3, "put k 1; direct k 2; sync k; read k 1"},
		{"sync that began before the write", "", "put k 1; begin; direct k 2; endsync k; read k 1"},
		{"stale after prefix sync", P3, "direct d/k 1; syncprefix d/; read d/k 0"},
		{"sync of another prefix", "", "direct d/k 1; direct e/k 1; direct c 1; syncprefix d/; read e/k 0; read c 0"},
		{"invented version", P5, "put k 1; read k 7"},
		{"rejected write served later", P5, "beginput k 1; reject 1; read k 1"},
		{"rejected write served earlier", P5, "beginput k 1; read k 1; reject 1"},

		{"listing omits a file", P2, "put a 1; put b 2; put c 3; list - - -; last a=1 c=3"},
		{"listing ends early", P2, "put a 1; put b 2; list - - -; last a=1"},
		{"truncated page", "", "put a 1; put b 2; list - - -; page a=1; next; last b=2"},
		{"listing has an old version", P2, "put a 1; put a 2; list - - -; last a=1"},
		{"listing after stat served absent", P2, "put a 1; direct a 0; read a 0; list - - -; last a=1"},
		{"stat after listing served absent", P2, "put a 1; direct a 0; list - - -; last; read a 1"},
		{"name of a file", "", "put a 1; put a 2; direct a 0; beginput b 3; list - - -; last a=* b=*"},
		{"name of a deleted file", P2, "put a 1; put a 0; list - - -; last a=*"},
		{"name of a file deleted past the bound", P3, "put a 1; direct a 0; wait 30; list - - -; last a=*"},
		{"name of a file that was never written", P5, "list - - -; last a=*"},
		{"listing invents a key", P5, "list - - -; last a=1"},
		{"listing out of order", P5, "put a 1; put b 2; list - - -; last b=2 a=1"},
		{"entry repeated on the next page", P5, "put a 1; list - - -; page a=1; next; last a=1"},
		{"key outside the prefix", P5, "put a 1; list d/ - -; last a=1"},
		{"key not grouped", P5, "put d/a 1; list - / -; last d/a=1"},
		{"write into the gap between pages", "", "put a 1; put c 3; list - - -; page a=1; put b 2; next; last c=3"},
		{"file lost between pages", P2, "put a 1; put b 2; put c 3; list - - -; page a=1; next; last c=3"},
		{"write inside the second page", P2, "put a 1; put b 2; put d 4; list - - -; page a=1; put c 3; next; last b=2 d=4"},
		{"start-after", "", "put a 1; put d/z 2; put e 3; list - / d/m; last e=3"},
		{"directory omitted", P2, "put d/a 1; list - / -; last"},
		{"omitted directory serves its files absent", P2, "put d/a 1; direct d/a 0; list - / -; last; read d/a 1"},
		{"directory after its last delete", P2, "put d/a 1; put d/a 0; list - / -; last d/"},
		{"directory with another file", "", "put d/a 1; put d/b 2; put d/a 0; list - / -; last d/"},
		{"directory after a direct delete was served", "", "put d/a 1; direct d/a 0; read d/a 0; list - / -; last d/"},
		{"directory past the bound", P3, "put d/a 1; direct d/a 0; wait 30; list - / -; last d/"},
		{"directory after sync", P3, "put d/a 1; direct d/a 0; sync d/a; list - / -; last d/"},
		{"invented directory", P5, "list - / -; last d/"},
	} {
		t.Run(test.name, func(t *testing.T) { checkScript(t, test.script, test.expected) })
	}
}

// checkScript compares the promise of the first violation with expected, which is empty for none.
func checkScript(t *testing.T, script string, expected Promise) {
	t.Helper()
	violations, _ := runScript(script).Violations()
	var actual Promise
	if len(violations) > 0 {
		actual = violations[0].Promise
	}
	if actual != expected {
		t.Errorf("violations are %v, expected %q", violations, expected)
	}
}

func TestViolationPrintsTimeline(t *testing.T) {
	violations, _ := runScript("direct k 1; direct k 2; read k 2; read other 0; read k 1").Violations()
	expected := `P2 violated on "b/k": v1 was served after the newer v2 had been served
     0.001000 to    0.001000 s  writer               store write v1
     0.002000 to    0.002000 s  writer               store write v2
     0.003000 to    0.003000 s  reader               read v2
     0.005000 to    0.005000 s  reader               read v1`
	if len(violations) != 1 || violations[0].String() != expected {
		t.Errorf("violations are\n%v\nexpected\n%s", violations, expected)
	}
}

func TestPruningKeepsWhatAnOpenRequestMayServe(t *testing.T) {
	writes := strings.Repeat("put k 2; put k 3; ", 200)
	checker := runScript("put k 1; begin; " + writes + "end k 1; " + writes + "read k 3")
	if violations, count := checker.Violations(); count != 0 {
		t.Errorf("violations are %v, expected none", violations)
	}
	if count := len(checker.paths["b/k"].versions); count > 3*retainedVersionCount {
		t.Errorf("%d versions are kept, expected at most %d", count, 3*retainedVersionCount)
	}
}
