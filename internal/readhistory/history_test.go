package readhistory

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const testPath object.Path = "b/d/new/file"

var oldETag, currentETag = object.ParseETag("old"), object.ParseETag("current")

// script is a client's History, and a cluster whose store has the version currentETag of testPath.
type script struct {
	*History
	lastModified int64
	clockLead    time.Duration
	// A HEAD takes requestDelay before the store sets its Date, and responseDelay after that.
	requestDelay, responseDelay time.Duration
	writtenThroughAt            time.Time
	headCount                   int
}

func (s *script) HeadInStore(context.Context, object.Path) (object.Details, error) {
	s.headCount++
	version := object.Fingerprint{ETag: currentETag, LastModified: s.lastModified}
	time.Sleep(s.requestDelay)
	defer time.Sleep(s.responseDelay)
	return object.Details{Info: object.Info{Fingerprint: version}, Date: time.Now().Add(s.clockLead).Unix()}, nil
}

func (s *script) Sync(context.Context, object.Path) error { return nil }

// WasReplaced answers as if a write through the cache had just replaced earlier versions with the old and the current bytes,
// which explains no outdated read.
func (s *script) WasReplaced(context.Context, object.Path, time.Duration, ...uint64) bool {
	return true
}

func (s *script) WasWrittenSince(_ context.Context, _ object.Path, _ object.Fingerprint, since time.Time) bool {
	return s.writtenThroughAt.After(since)
}

// runStep runs one step. A listing names its directory and its entries, of which "file" is current and "old-file" is not.
func (s *script) runStep(t *testing.T, step string) {
	time.Sleep(time.Millisecond)
	fields := strings.Fields(step)
	switch verb, arguments := fields[0], fields[1:]; verb {
	case "direct", "through":
		if s.lastModified = time.Now().Add(s.clockLead).Unix(); verb == "through" {
			s.writtenThroughAt = time.Now()
		}
	case "sleep":
		duration, err := time.ParseDuration(arguments[0])
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(duration)
	case "list", "list-for-an-hour":
		directory, requestedAt := object.Path(arguments[0]), Now()
		if verb != "list" {
			requestedAt = requestedAt.Add(-time.Hour)
		}
		var hashes []uint32
		for _, name := range arguments[1:] {
			etag := map[string]object.ETag{"file": currentETag, "old-file": oldETag}[name]
			hashes = append(hashes, HashEntry(directory+object.Path(strings.TrimPrefix(name, "old-")), etag))
		}
		s.RecordListing(directory, hashes, requestedAt)
	case "read":
		s.RecordRead(testPath, object.ParseETag(arguments[0]), Now())
	case "read-named":
		s.RecordRead(testPath, object.ParseETag(arguments[0]), 0)
	case "read-sibling":
		s.RecordRead("b/d/other", oldETag, Now())
	case "write":
		s.RecordWrite(testPath, object.ParseETag(arguments[0]))
	case "evict":
		for index := range 2 * historyPathCount {
			s.RecordRead(object.Path(fmt.Sprint("b/", index)), oldETag, Now())
		}
	default:
		t.Fatalf("the step %q is unknown", step)
	}
}

func TestHistory(t *testing.T) {
	const (
		omit, serve        = "list b/d/ other", "list b/d/ other new/"
		afterOwnWrite      = "through, write current, sleep 1m, "
		laterOmission      = "list b/d/new/ other"
		slowOmission       = "list-for-an-hour b/d/new/ other"
		laterHit           = "list b/d/new/ other file"
		omittedThenServed  = "direct, " + omit + ", sleep 1m, " + serve
		omittedAndCopiedBy = "direct, " + omit + ", read-sibling, sleep 1m, " + serve
	)
	for name, test := range map[string]struct {
		steps    string
		expected Verdict
	}{
		"nothing was served":                           {"direct", Admit},
		"read":                                         {"direct, read current", Admit},
		"read as another version":                      {"direct, read old, sleep 100h", Refuse},
		"read just before the write":                   {"read old, sleep 1s, direct", Refuse},
		"read well before the write":                   {"read old, sleep 5s, direct", Retain},
		"read before a write through the cache":        {"read old, through", Retain},
		"read after a restored write through":          {"through, sleep 1m, read old", Refuse},
		"named after a restored write through":         {"through, sleep 1m, read-named old", Retain},
		"looked up and then named":                     {"through, sleep 1m, read old, read-named old", Refuse},
		"read as another version, then written":        {"direct, read old, write other", Admit},
		"read as another version, then evicted":        {"direct, read old, evict", Admit},
		"listed in every listing":                      {"direct, list b/d/new/ file", Admit},
		"listed before the write":                      {"list b/d/new/ other, sleep 1m, direct", Admit},
		"listed as another version":                    {"direct, list b/d/new/ old-file", Refuse},
		"parent omitted":                               {"direct, " + omit, Refuse},
		"omitted, and served recently":                 {omittedThenServed + ", sleep 9m", Refuse},
		"omitted, and served long ago":                 {omittedThenServed + ", sleep 1h, " + serve, Retain},
		"omitted by the last listing, long ago":        {"direct, " + omit + ", sleep 1h", Refuse},
		"omitted long ago, and served by the removal":  {"direct, " + omit + ", sleep 1h, " + serve, Refuse},
		"empty listing long ago":                       {"direct, list b/d/, " + serve + ", sleep 1h", Refuse},
		"omitted by a copy days ago, and listed since": {omittedAndCopiedBy + ", sleep 1h, " + serve + ", sleep 100h", Refuse},
		"omitted, then opened":                         {"direct, " + omit + ", read current", Admit},
		"omitted after an open of equal bytes":         {"read current, sleep 1h, direct, " + omit, Refuse},
		"omitted after a write of another version":     {"write old, direct, " + omit, Refuse},
		"omitted, and written by the client":           {omit + ", direct, write current", Admit},
		"omitted before a write through the cache":     {"through, sleep 1m, list-for-an-hour b/", Admit},
		"omitted after a write through the cache":      {"through, sleep 1m, list b/", Refuse},
		"omitted by a listing before the own write":    {"list b/, direct, write current, sleep 1m, list-for-an-hour b/d/new/", Admit},
		"omitted by overlapping listings":              {"list b/ d/, " + afterOwnWrite + laterOmission + ", " + slowOmission, Refuse},
		"omitted by both, then served":                 {afterOwnWrite + laterOmission + ", " + slowOmission + ", " + laterHit, Refuse},
		"served between the omissions":                 {afterOwnWrite + laterOmission + ", " + laterHit + ", " + slowOmission, Refuse},
		"omitted by the slow one":                      {afterOwnWrite + laterHit + ", " + slowOmission, Admit},
		"omitted by two slow ones":                     {afterOwnWrite + laterHit + ", " + slowOmission + ", " + slowOmission + ", " + laterHit, Admit},
		"omitted again after the slow one":             {afterOwnWrite + laterHit + ", " + slowOmission + ", " + laterOmission, Refuse},
	} {
		for _, clockLead := range []time.Duration{0, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, ", with the store ahead by ", clockLead), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := &script{History: New(), clockLead: clockLead}
					for step := range strings.SplitSeq(test.steps, ", ") {
						s.runStep(t, step)
					}
					anyVersion, anyErr := s.CheckDelete(t.Context(), s, testPath)
					oneVersion, oneErr := s.CheckDeleteOfVersion(t.Context(), s, testPath, currentETag)
					if anyVersion != test.expected || oneVersion != test.expected || anyErr != nil || oneErr != nil {
						t.Errorf("the verdicts are %d (%v) and %d (%v), expected %d", anyVersion, anyErr, oneVersion, oneErr, test.expected)
					}
				})
			})
		}
	}
}

func TestSlowHeadChangesNoVerdict(t *testing.T) {
	for steps, expected := range map[string]Verdict{"direct, read old": Refuse, "read old, sleep 5s, direct": Retain} {
		for _, s := range []*script{{requestDelay: time.Minute}, {responseDelay: time.Minute}, {responseDelay: time.Minute, clockLead: time.Hour}} {
			synctest.Test(t, func(t *testing.T) {
				s.History = New()
				for step := range strings.SplitSeq(steps, ", ") {
					s.runStep(t, step)
				}
				if verdict, err := s.CheckDelete(t.Context(), s, testPath); verdict != expected || err != nil {
					t.Errorf("after %q, with delays of %v before the Date and %v after it, the verdict is %d (%v), expected %d",
						steps, s.requestDelay, s.responseDelay, verdict, err, expected)
				}
			})
		}
	}
}

func TestDeleteOfTheServedVersionTakesNoRequest(t *testing.T) {
	s := &script{History: New()}
	for _, step := range []string{"direct", "list b/d/ new/", "list b/d/new/ file", "read current"} {
		s.runStep(t, step)
		if verdict, err := s.CheckDeleteOfVersion(t.Context(), s, testPath, currentETag); verdict != Admit || err != nil || s.headCount > 0 {
			t.Fatalf("after %q the verdict is %d (%v) with %d HEADs, expected Admit without any", step, verdict, err, s.headCount)
		}
	}
}
