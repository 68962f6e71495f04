package readguard

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

const testPath object.Path = "bucket/file"

// fakeCluster caches one path.
type fakeCluster struct {
	Reads
	stored, cached, written object.Info
	parts                   []object.Part
	replacedAt              map[uint64]time.Time
	ignoresConditions       bool
	writtenAt               time.Time
	clockLagSeconds         int64
	headCount               int
	// retention is that of the last delete.
	retention object.Retention
}

func (c *fakeCluster) TryStat(native.StatRequest, clock.Time) (object.Info, bool) {
	return c.cached, true
}

func (c *fakeCluster) Stat(context.Context, native.StatRequest) (object.Info, error) {
	return c.cached, nil
}

func (c *fakeCluster) CallOwner(_ context.Context, _ object.Path, call func(*native.Remote) error) error {
	return call(nil)
}

func (c *fakeCluster) GetSuccessor(object.Path) *native.Remote { return nil }

func (c *fakeCluster) HeadInStore(context.Context, object.Path) (object.Details, error) {
	c.headCount++
	return object.Details{Info: c.stored, Date: time.Now().Unix() - c.clockLagSeconds}, nil
}

func (c *fakeCluster) ListParts(context.Context, object.Upload) ([]object.Part, error) {
	return c.parts, nil
}

func (c *fakeCluster) WasWrittenSince(_ context.Context, _ object.Path, version object.Fingerprint, since time.Time) bool {
	return version == c.written.Fingerprint && c.writtenAt.After(since)
}

func (c *fakeCluster) Sync(context.Context, object.Path) error {
	c.cached = c.stored
	return nil
}

func (c *fakeCluster) Delete(_ context.Context, _ object.Path, options object.MutationOptions) error {
	switch {
	case options.Conditions.IfMatch != "" && c.ignoresConditions:
		return object.ErrNotImplemented
	case options.Conditions.IfMatch != "" && !object.MatchETag(options.Conditions.IfMatch, c.stored.ETag):
		c.cached = c.stored
		return object.ErrPreconditionFailed
	}
	c.stored, c.cached, c.retention = object.Info{}, object.Info{}, options.Retention
	return nil
}

func (c *fakeCluster) WasReplaced(_ context.Context, _ object.Path, maxAge time.Duration, versionHashes ...uint64) bool {
	return slices.ContainsFunc(versionHashes, func(hash uint64) bool { return time.Since(c.replacedAt[hash]) <= maxAge })
}

// script runs steps that are separated by commas. Sizes and offsets are in MiB. A step that ends in "!" must be refused.
// A delete must ask for a copy in the trash if, and only if, it is "delete missed". A step that ends in "?" should be
// refused but is not, and one that ends in "!?" should not be but is.
type script struct {
	fakeCluster
	owner       *Owner
	guard       *Guard
	endpoints   map[string]*Guard
	request     Request
	connections map[string]time.Time
	unfinished  Response
}

func (s *script) runStep(ctx context.Context, step string) error {
	time.Sleep(time.Millisecond)
	s.request = Request{ClientHash: s.request.ClientHash, Path: testPath, ConnectedAt: s.request.ConnectedAt, ReceivedAt: time.Now(), Now: time.Now()}
	verb, arguments, _ := strings.Cut(step, " ")
	var first, second int64
	_, _ = fmt.Sscan(arguments, &first, &second) // Most verbs have fewer numbers.
	response := Response{Kind: Ranged, Version: s.cached.Fingerprint, Attributes: s.cached.Attributes}
	response.Range = object.Range{IsSet: true, Offset: first << 20, Length: second << 20}
	switch verb {
	case "direct", "through":
		previous := s.stored
		s.stored.Fingerprint = object.Fingerprint{ETag: object.ETag{Digest: md5.Sum([]byte(time.Now().String())), Form: 1}, Size: first << 20, LastModified: time.Now().Unix()}
		if verb == "through" {
			s.cached, s.written, s.replacedAt[object.HashVersion(testPath, previous.ETag)] = s.stored, s.stored, time.Now()
			s.writtenAt = time.Now()
		}
		return nil
	case "attribute":
		s.stored.Attributes = object.Attributes(arguments + ": value\r\n")
		return nil
	case "copy":
		err := s.guard.AdmitCopy(ctx, &s.request, &object.CopyOptions{ReplaceAttributes: arguments == "replace"})
		if err == nil {
			s.guard.FinishCopy(ctx, &s.request)
		}
		return err
	case "part", "conditional-part", "foreign-part":
		s.parts = append(s.parts, object.Part{Number: len(s.parts) + 1, Fingerprint: object.Fingerprint{Size: second << 20}})
		part := PartCopy{Number: len(s.parts), Source: object.CopySource{Path: testPath, Range: response.Range}}
		if verb == "foreign-part" { // through another endpoint
			return nil
		}
		if verb == "conditional-part" {
			part.Source.Conditions.IfMatch = s.stored.ETag.Quoted()
		}
		return s.guard.AdmitPartCopy(ctx, &s.request, &part)
	case "list":
		s.listPage(arguments)
		return nil
	case "list-repeatedly":
		s.listRepeatedly()
		return nil
	case "list-directories":
		for index := range 1000 {
			s.guard.RecordListing(&s.request, &object.ListRequest{Prefix: object.Path(fmt.Sprint("bucket/", arguments, index, "/"))}, &object.ListPage{})
		}
		return nil
	case "undelete":
		s.stored = s.written
		return nil
	case "rewrite":
		s.stored.LastModified = time.Now().Unix()
		return nil
	case "multipart": // The upload has started that many seconds ago.
		s.stored.ETag.Form, s.stored.LastModified = 3, s.stored.LastModified-first
		return nil
	case "slow-put": // The PUT has started that many seconds ago.
		s.stored.LastModified -= first
		return nil
	case "lagging-clock": // The store's clock is that many seconds behind, and was at the last write.
		s.clockLagSeconds, s.stored.LastModified = first, s.stored.LastModified-first
		return nil
	case "remove":
		s.stored, s.cached = object.Info{}, object.Info{}
		return nil
	case "restore":
		s.stored.Fingerprint = object.Fingerprint{ETag: s.written.ETag, Size: s.written.Size, LastModified: time.Now().Unix()}
		return nil
	case "complete":
		_, err := s.guard.AdmitCompletion(ctx, object.Upload{}, s.parts)
		return err
	case "abort":
		s.guard.FinishUpload(ctx, object.Upload{}, 1)
		s.parts = nil
		return nil
	case "finish":
		s.guard.Finish(&s.request, &s.unfinished, true)
		return nil
	case "discover":
		return s.Sync(ctx, testPath)
	case "sleep":
		time.Sleep(time.Duration(first) * time.Second)
		return nil
	case "client":
		s.request.ClientHash = HashClient(0, "key", arguments)
		return nil
	case "endpoint":
		if s.endpoints[arguments] == nil {
			s.endpoints[arguments] = New(s, s.owner, 0)
		}
		s.guard = s.endpoints[arguments]
		return nil
	case "evict":
		clear(s.guard.table)
		return nil
	case "takeover":
		clear(s.owner.guard.table)
		return nil
	case "connection":
		if s.connections[arguments].IsZero() {
			s.connections[arguments] = time.Now()
		}
		s.request.ConnectedAt = s.connections[arguments]
		return nil
	case "delete":
		deletion, err := s.guard.AdmitDelete(ctx, &s.request)
		if err == nil {
			err = deletion.Run(ctx, object.LocalCaller)
		}
		if s.stored.Exists() == (err == nil) {
			return fmt.Errorf("the store has %+v after the result %q", s.stored, fmt.Sprint(err))
		}
		if err == nil && (s.retention == object.RetainMissed) != (arguments == "missed") {
			return fmt.Errorf("the delete had the retention %q", s.retention)
		}
		return err
	case "expect-heads":
		if int64(s.headCount) != first {
			return fmt.Errorf("the store has had %d HEADs", s.headCount)
		}
		return nil
	case "forget":
		s.guard.FinishWrite(ctx, &s.request, s.stored.ETag)
		return nil
	case "head":
		response.Kind = Head
		return s.admit(ctx, &response)
	case "get":
		response.Kind, response.Range = Independent, object.Range{}
	case "combined-get": // of a hot path, whose owner does not learn the reader
		response.Kind, response.Range = Independent, object.Range{}
		return s.guard.Admit(ctx, &s.request, &response)
	case "conditional":
		response.Kind = Independent
	case "range", "cut", "start":
	default:
		panic("unknown verb " + verb)
	}
	_, response.Length, _ = response.Range.Resolve(s.cached.Size)
	err := s.admit(ctx, &response)
	if s.unfinished = response; err == nil && verb != "start" {
		s.guard.Finish(&s.request, &response, verb != "cut")
	}
	return err
}

// listPage lists the path, by default in a page that covers the bucket.
func (s *script) listPage(form string) {
	listing, page := object.ListRequest{Prefix: "bucket/"}, object.ListPage{}
	entry := object.Entry{Key: testPath.Key(), Fingerprint: s.cached.Fingerprint}
	switch form {
	case "prefix":
		listing.Prefix = "bucket/fi"
	case "delimiter":
		listing.Delimiter, entry = "i", object.Entry{Key: "fi"}
	case "other":
		listing.Prefix, entry.Key = "bucket/fo", ""
	case "before":
		page.NextToken, entry.Key = object.Cursor{After: "e"}.EncodeToken(), ""
	case "nothing":
		page.NextToken, entry.Key = object.Cursor{}.EncodeToken(), ""
	case "after":
		listing.Token, entry.Key = object.Cursor{After: testPath.Key()}.EncodeToken(), ""
	}
	if s.cached.Exists() && entry.Key != "" {
		page.Entries = page.Entries.Append(entry.Key, entry.Fingerprint)
	}
	s.guard.RecordListing(&s.request, &listing, &page)
}

// admit makes the lookup at the owner, and then admits response at the endpoint.
func (s *script) admit(ctx context.Context, response *Response) error {
	lookup := native.StatRequest{Path: testPath, Reader: s.guard.NewReader(&s.request, response.Kind, response.Range)}
	if _, isHit := s.owner.TryStat(lookup, 0); !isHit {
		if _, err := s.owner.Stat(ctx, lookup); err != nil {
			s.guard.RecordOwnerRefusal(&s.request)
			return err
		}
	}
	return s.guard.Admit(ctx, &s.request, response)
}

func runScripts(t *testing.T, ignoresConditions bool, scripts map[string]string) {
	for name, steps := range scripts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &script{request: Request{Path: testPath}, connections: map[string]time.Time{}}
				s.endpoints = map[string]*Guard{}
				s.owner, s.ignoresConditions, s.replacedAt = NewOwner(s, s, 0), ignoresConditions, map[uint64]time.Time{}
				s.owner.Copies.Store = newMemoryStore()
				for index, step := range strings.Split("endpoint 1, client a, connection 1, through 10, sleep 60, "+steps, ", ") {
					var expected error
					if strings.HasSuffix(step, "!") {
						expected = ErrObjectChanged
					}
					err := s.runStep(t.Context(), strings.TrimRight(step, "!?"))
					if strings.HasSuffix(step, "!?") {
						knownissue.Check(t, err == nil, "the guard admits "+name)
					} else if strings.HasSuffix(step, "?") {
						knownissue.Check(t, errors.Is(err, ErrObjectChanged), "the guard refuses "+name)
					} else if !errors.Is(err, expected) {
						t.Fatalf("step %d, %q, returned %v, expected %v", index-4, step, err, expected)
					}
				}
			})
		})
	}
}

func TestReads(t *testing.T) {
	const outdated = "direct 10, sleep 5, head, range 9 1, discover, "
	runScripts(t, false, map[string]string{
		"a retried range is refused again":        outdated + "range 2 1!, connection 2, range 2 1!, range 3 1!",
		"a HEAD starts over":                      outdated + "range 2 1!, head, range 2 1",
		"on every connection":                     outdated + "range 2 1!, connection 2, head, connection 1, range 2 1",
		"a whole GET starts over":                 outdated + "get, range 2 1",
		"a range of all bytes starts over":        outdated + "range 0 50",
		"the first range starts over":             outdated + "range 2 1!, range 9 1, range 2 1",
		"a moved footer starts over":              "direct 12, range 9 1, discover, range 2 1!, range 11 1, range 2 1",
		"a repeated range is not refused":         "direct 12, range 0 1, discover, range 0 1",
		"parts after a HEAD have no order":        "range 0 1, direct 10, head, range 1 1, discover, range 0 1!",
		"refusals end":                            outdated + "range 2 1!, sleep 4, range 3 1!, sleep 1, range 3 1",
		"a condition selects the version":         outdated + "conditional 2 1",
		"another client is not refused":           outdated + "client b, range 2 1, client a feature/x, range 2 1!",
		"another process is not refused":          outdated + "connection 2, head, range 2 1, connection 1, range 2 1!, head, range 2 1",
		"the other process is guarded too":        outdated + "connection 2, head, " + outdated + "range 2 1!",
		"a range past the new end":                "direct 2, range 0 1, discover, range 5 1!",
		"an outdated size":                        "direct 12, head, discover, range 0 10!, head, range 0 12",
		"an unchanged size":                       "direct 10, head, discover, range 2 1",
		"the retry of a cut body":                 "direct 5, cut 0 50, discover, range 0 50!, range 0 50",
		"a finished read":                         "direct 12, head, get, discover, range 2 1",
		"ranges from before the write":            "range 9 1, sleep 5, direct 10, discover, range 2 1",
		"a write during the read":                 "range 9 1, direct 10, discover, range 2 1!",
		"a write through the cache":               "range 9 1, through 12, range 2 1",
		"a write through the cache during a body": "start 0 9, through 10, sleep 3, finish, range 9 1",
		"a longer range that ends with the file":  outdated + "range 4 6!, range 4 6!",
		"a tail after a shorter tail":             "direct 10, range 9 1, discover, range 4 6!",
		"a longer range at the same offset":       "direct 10, range 0 1, discover, range 0 5!",
		"a copy between two ranges":               "direct 10, range 0 1, copy, discover, range 1 1!",
		"a long pause":                            outdated + "sleep 800, range 2 1!",
		"a pause that exceeds the retention":      outdated + "sleep 901, range 2 1",
	})
}

func TestReadAfterAHeadOrAListingKeepsItsVersion(t *testing.T) {
	for _, write := range []string{"through 10", "sleep 5, direct 10, discover"} {
		for _, start := range []string{"head", "list"} {
			changed := start + ", range 9 1, " + write + ", "
			runScripts(t, false, map[string]string{
				start + " and " + write:        changed + "range 2 1!, range 2 1!, " + start + ", range 2 1",
				"a new read after a HEAD":      changed + "head, range 2 1, " + write + ", range 3 1!",
				"a new read after a listing":   changed + "list, range 2 1, " + write + ", range 3 1!",
				"a listing of the old version": start + ", range 9 1, list, " + write + ", range 2 1!",
				"a write before the ranges":    start + ", " + write + ", range 9 1, " + write + ", range 2 1!",
				"another process":              changed + "connection 2, head, range 2 1, connection 1, range 2 1!",
				"later independent ranges":     changed + "range 2 1!, sleep 5, range 2 1, " + write + ", range 3 1",
				"the client's own write":       start + ", range 9 1, through 12, forget, range 0 10",
			})
		}
		runScripts(t, false, map[string]string{
			"at another endpoint": "head, range 9 1, " + write + ", endpoint 2, range 2 1!, head, range 2 1",
			"after an eviction":   "head, range 9 1, " + write + ", sleep 2, evict, range 2 1!",
		})
	}
	runScripts(t, false, map[string]string{"another size": "head, through 12, range 0 10!, head, range 0 12"})
}

func TestNewerReadAtTheEndpointAdmitsADelete(t *testing.T) {
	runScripts(t, false, map[string]string{
		"of the store's version": "direct 12, get, discover, endpoint 2, combined-get, delete",
		"of an outdated version": "direct 12, get, discover, direct 14, endpoint 2, combined-get, delete!",
	})
}

func TestDeletes(t *testing.T) {
	for _, ignoresConditions := range []bool{false, true} {
		runScripts(t, ignoresConditions, map[string]string{
			"of the version that was read":                     "get, delete",
			"without a read":                                   "direct 10, delete",
			"of an undiscovered version":                       "direct 10, get, delete!, delete!, get, delete",
			"that is repeated":                                 "direct 12, get, delete!, list, delete!, sleep 800, delete!, sleep 101, delete",
			"that is repeated after a HEAD of another size":    "direct 12, get, delete!, head, delete!, sleep 800, head, sleep 101, delete missed",
			"that is repeated after a copy and a HEAD":         "direct 10, get, delete!, copy, head, delete",
			"that is repeated after a copy":                    "direct 12, get, delete!, copy, delete",
			"that is repeated after a write through the cache": "direct 12, get, delete!, through 12, delete missed",
			"of a discovered version":                          "direct 10, conditional 0 10, discover, delete!, get, delete",
			"after a comparison by HEAD":                       "direct 10, head, delete!",
			"after a HEAD of equal size":                       "direct 10, discover, sleep 5, direct 10, get, delete!, head, delete!, get, delete",
			"by another client":                                "direct 10, get, client b, delete",
			"after a read before the write":                    "get, sleep 5, direct 10, delete missed",
			"after a write through the cache":                  "get, through 10, delete missed",
			"after a write that replaced a missed version":     "direct 10, get, through 10, delete!",
			"after a copy within the store":                    "direct 10, head, copy, delete",
			"after a read that follows a copy":                 "head, copy, direct 10, get, delete!",
			"after the client's own write":                     "direct 10, head, forget, delete",
			"after a direct change of metadata":                "attribute x-amz-meta-a, get, delete!",
			"after a change of storage class":                  "attribute x-amz-storage-class, get, delete",
			"after a write through the cache during a body":    "start 0 9, through 10, sleep 3, finish, delete missed",
		})
	}
}

func TestCopies(t *testing.T) {
	runScripts(t, false, map[string]string{
		"of the version that was served":       "head, part 0 5, part 5 5, complete, delete",
		"with an outdated size":                "direct 12, head, part 0 5!, part 5 5!, delete!",
		"with an outdated size, started over":  "direct 12, head, part 0 5!, head, part 0 12",
		"with outdated metadata":               "attribute x-amz-meta-a, head, conditional-part 0 5!, head, conditional-part 0 5",
		"with an outdated content type":        "attribute content-type, head, copy replace!, head, copy replace",
		"that keeps the store's attributes":    "attribute content-type, head, copy",
		"of a version that the client selects": "direct 12, head, conditional-part 0 5, complete",
		"after a write through the cache":      "head, through 12, part 0 5, complete!",
		"that omits the end of a new version":  "direct 12, part 0 5, part 5 5, complete!",
		"that omits the end, after a new HEAD": "direct 12, discover, head, part 0 5, foreign-part 5 5, complete!",
		"that ends at another endpoint":        "direct 12, part 0 5, foreign-part 5 7, complete",
		"after a refused delete":               "direct 10, get, delete!, head, part 0 10, complete, delete",
		"of a range in the middle":             "direct 12, part 5 5, complete",
		"of the start of an old version":       "direct 12, sleep 901, part 0 5, complete!",
		"of a long upload at another endpoint": "direct 12, sleep 901, list, endpoint 2, part 0 10, complete!",
		"that outlasts every other record":     "direct 12, part 0 5, part 5 5, takeover, endpoint 2, complete!",
		"of a source that changes meanwhile":   "part 0 5, through 10, foreign-part 5 5, complete!",
		"of a source that is then deleted":     "part 0 10, remove, complete",
	})
}

func TestListedSizes(t *testing.T) {
	const outdated = "direct 12, sleep 5, list, discover, "
	runScripts(t, false, map[string]string{
		"a range of the listed size":                    outdated + "range 0 10!, list, range 0 12",
		"the last of several ranges":                    outdated + "range 0 5, range 5 5!",
		"a shorter version":                             "direct 8, list, discover, range 0 10!, range 9 1!, list, range 0 8",
		"a repeated range":                              outdated + "range 9 1!, sleep 3600, connection 2, range 9 1!",
		"the first range of an earlier read":            "range 0 10, " + outdated + "range 0 10!",
		"a listing starts over":                         outdated + "range 5 5!, list, range 5 5",
		"a HEAD starts over":                            outdated + "range 5 5!, head, range 5 5",
		"a condition selects the version":               outdated + "conditional 5 5",
		"another client":                                outdated + "client b, range 0 10",
		"an unchanged size":                             "direct 10, list, discover, range 0 10",
		"a listing before the write":                    "list, sleep 5, direct 12, discover, range 0 10!",
		"a write through the cache":                     "list, through 12, range 0 10!, part 0 10!",
		"a copy of a version with an old Last-Modified": "direct 12, sleep 901, list, part 0 5, part 5 5!",
		"a copy of a restored version":                  "direct 8, discover, list, restore, part 0 4, part 4 4!, list, part 8 2",
		"a move that starts over":                       "get, direct 12, part 0 6!, abort, list, part 0 6, part 6 6, complete, delete",
		"a move that starts over at another endpoint":   "get, direct 12, discover, endpoint 2, list, part 0 12, complete, delete",
		"a copy after an outdated listing":              "head, direct 12, list, part 0 5!",
		"a copy with outdated metadata":                 "attribute x-amz-meta-a, head, list, part 0 10!",
		"a delete of a version that was only listed":    "get, direct 12, discover, list, delete!",
	})
}

func TestDeletesAfterAnOutdatedListing(t *testing.T) {
	const created = "remove, direct 10, sleep 5, "
	const omitted = created + "list, discover, list, "
	runScripts(t, false, map[string]string{
		"of an omitted file":                                     omitted + "delete!, list, head, delete!, sleep 901, delete missed",
		"of an overwritten file":                                 "direct 12, list, discover, list, delete!",
		"under a partial prefix":                                 created + "list prefix, discover, list, delete!",
		"in an omitted subdirectory":                             created + "list delimiter, discover, list, delete!",
		"in a listed subdirectory":                               created + "discover, list delimiter, list, delete",
		"outside the other pages":                                created + "discover, list other, list before, list nothing, list after, list, delete",
		"after a read":                                           omitted + "get, head, delete",
		"after a read at another endpoint":                       omitted + "endpoint 2, get, endpoint 1, delete",
		"after a read that the owner has missed":                 omitted + "combined-get, delete",
		"after a copy":                                           omitted + "copy, head, delete",
		"after a copy at another endpoint":                       omitted + "endpoint 2, copy, endpoint 1, delete",
		"after a copy in parts":                                  omitted + "part 0 10, complete, delete",
		"after a copy of the previous version":                   "copy, sleep 5, direct 12, list, discover, list, delete!",
		"of a direct write just after a copy":                    "copy, direct 12, list, discover, list, delete!",
		"of a direct write just after a copy in parts":           "part 0 10, complete, direct 12, list, discover, list, delete!",
		"of a long upload that has ended after a copy":           "copy, direct 12, multipart 60, list, discover, list, delete!",
		"of an undeleted write through the cache":                "remove, undelete, list, discover, list, delete!",
		"after a refused part":                                   "direct 12, list, discover, part 0 10!, list, delete!",
		"by another client":                                      omitted + "client b, list, delete",
		"of a file that no listing has served":                   created + "list, list prefix, delete missed",
		"of an empty file":                                       "remove, direct 0, list, discover, list, delete",
		"of a file that was written after the listing":           "remove, list, sleep 5, direct 10, discover, list, delete",
		"of a file that was written through the cache":           "remove, list, through 10, list, delete",
		"of the client's own write that its owner has forgotten": "remove, list, direct 10, discover, forget, list, delete",
		"of a direct write just after the client's own":          "list, through 10, forget, direct 12, list, discover, list, delete!",
		"of a file that was written after the client's delete":   "list, delete, list, direct 10, list, discover, list, delete!",
	})
}

// A delete without a record is admitted, whatever was lost. The workers keep a copy of every recent direct write.
func TestDeletesAfterLostRecords(t *testing.T) {
	runScripts(t, false, map[string]string{
		"of every record":                      "direct 10, get, takeover, endpoint 2, delete",
		"of another endpoint's listing":        "remove, direct 10, list, discover, endpoint 2, list, delete",
		"of evicted pages":                     "remove, direct 1, list, list-directories, discover, list, delete",
		"of a recent file after many pages":    "direct 10, discover, list, list-directories, list, delete",
		"but not after another client's pages": "remove, direct 10, list, client b, list-directories, client a, discover, list, delete!",
	})
}

func TestRecordsAreDatedByTheStore(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a read after the write":       "direct 10, lagging-clock -60, get, delete!",
		"a read at another endpoint":   "direct 10, lagging-clock -60, get, endpoint 2, delete!",
		"a listing after the write":    "remove, direct 10, lagging-clock -60, list, discover, list, delete!",
		"a HEAD before a part copy":    "direct 12, lagging-clock -60, head, part 0 5!",
		"a read before the write":      "get, sleep 5, direct 10, lagging-clock 60, delete missed",
		"a listing before the write":   "list, sleep 5, direct 12, lagging-clock 60, discover, list, delete",
		"a later rewrite of the bytes": "direct 10, get, sleep 5, rewrite, delete missed",
		"a slow PUT":                   "remove, direct 1, slow-put 60, list, discover, list, delete!",
		"a long multipart upload":      "remove, direct 10, multipart 600, list, discover, list, delete!",
	})
}

func TestDeleteWithoutConflictingRecordsTakesNoHead(t *testing.T) {
	runScripts(t, false, map[string]string{
		"without a record":           "delete, expect-heads 0",
		"after equal listings":       "list, list, list prefix, delete, expect-heads 0",
		"of a file that is unlisted": "remove, list, through 10, delete, expect-heads 0",
	})
}

func TestRecordAtTheOwner(t *testing.T) {
	const outdated = "direct 10, sleep 5, range 9 1, discover, "
	runScripts(t, false, map[string]string{
		"a range at another endpoint":                              outdated + "endpoint 2, range 2 1!, endpoint 3, range 2 1!",
		"a refused range at another endpoint":                      outdated + "range 2 1!, endpoint 2, range 2 1!",
		"a range after an eviction":                                outdated + "sleep 2, evict, range 2 1!",
		"a range after a takeover":                                 outdated + "takeover, range 2 1!",
		"an outdated size at another endpoint":                     "direct 12, head, discover, endpoint 2, range 0 10!",
		"a cut body at another endpoint":                           "direct 10, cut 0 10, discover, endpoint 2, range 5 5!",
		"a HEAD starts over":                                       outdated + "endpoint 2, range 2 1!, endpoint 3, head, endpoint 2, range 2 1",
		"the first range starts over":                              "direct 10, range 9 1, endpoint 2, range 1 1, discover, range 2 1!, range 9 1, range 1 1",
		"refusals end":                                             outdated + "endpoint 2, range 2 1!, sleep 5, range 2 1",
		"another client":                                           outdated + "endpoint 2, client b, range 2 1, delete",
		"a write through the cache":                                "range 9 1, through 10, endpoint 2, range 2 1, through 10, endpoint 1, delete missed",
		"a read before the write":                                  "range 9 1, sleep 5, direct 10, discover, endpoint 2, range 2 1",
		"a delete at another endpoint":                             "direct 12, get, endpoint 2, delete!, delete!, get, delete",
		"one read ends the refusals of both":                       "direct 12, get, endpoint 2, get, delete!, get, delete",
		"a repeated delete at another endpoint":                    "direct 12, get, delete!, sleep 2, endpoint 2, delete!",
		"a repeated delete after a read at another endpoint":       "direct 12, get, delete!, endpoint 2, get, endpoint 1, delete",
		"a repeated delete after a read that the owner has missed": "direct 12, get, delete!, combined-get, delete",
		"a delete that only an outdated endpoint refuses":          "direct 12, get, discover, endpoint 2, get, endpoint 1, delete!, delete",
		"a delete after an eviction":                               "direct 12, get, sleep 2, evict, delete!",
		"a delete after a HEAD of equal size":                      "direct 10, get, endpoint 2, delete!, endpoint 3, head, delete!, get, delete",
		"a delete after a copy":                                    "direct 10, head, endpoint 2, copy, endpoint 3, delete",
		"a delete after the client's own write":                    "direct 10, head, discover, through 10, forget, sleep 2, delete",
		"a part copy at another endpoint":                          "direct 12, head, endpoint 2, part 0 5!, head, endpoint 3, part 0 12",
		"outdated metadata at another endpoint":                    "attribute x-amz-meta-a, head, endpoint 2, conditional-part 0 5!",
	})
}

// TestKnownIssues expects the wrong result: the last step of each script builds on an outdated version, and is admitted.
// A client that is in the right sends the same requests, and no worker has a record that tells the two apart.
// A step that ends with "?" should be refused.
func TestKnownIssues(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a range after the loss of every record":       "direct 10, range 9 1, discover, takeover, endpoint 2, range 2 1?",
		"a write between ranges without a HEAD":        "range 9 1, through 10, range 2 1?",
		"a refused range that is retried for 5 s":      "head, range 9 1, through 10, range 2 1!, sleep 5, range 2 1?",
		"a HEAD in the middle of a read":               "direct 10, range 9 1, discover, head, range 2 1?",
		"a listed size at another endpoint":            "direct 12, list, discover, endpoint 2, range 0 10?",
		"a round size after another process's listing": "direct 12, list, discover, connection 2, list, connection 1, range 0 10?",
	})
}

// The deleted version is in the trash, but the move's destination has the previous one.
func TestKnownIssueMoveAfterLostRecordsDeletesUnreadVersion(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a delete after the loss of every record": "direct 10, get, takeover, endpoint 2, delete?",
		"a delete by another program":             "direct 10, get, client b, delete?",
	})
}

func TestKnownIssueDeleteAfterAnotherProgramsReadIsRefused(t *testing.T) {
	runScripts(t, false, map[string]string{
		"a delete after only HEADs":  "direct 12, head, delete!, head, delete!?",
		"a consumer of two programs": "remove, direct 10, list, discover, list, client b, get, client a, delete!?",
	})
}

func TestWholeReadsDoNotEvictAnUnfinishedRead(t *testing.T) {
	guard, now := New(&fakeCluster{}, nil, 64<<10), time.Now()
	admit := func(path object.Path, kind Kind, etag string, offset int64) error {
		version := object.Fingerprint{ETag: object.ParseETag(etag), Size: 100, LastModified: now.Unix()}
		response := Response{Kind: kind, Version: version, Range: object.Range{IsSet: true, Offset: offset, Length: 1}, Length: 1}
		return guard.Admit(t.Context(), &Request{Path: path, ConnectedAt: now, Now: time.Now()}, &response)
	}
	err := admit(testPath, Ranged, "old", 0)
	for index := range 50_000 {
		err = errors.Join(err, admit(object.Path(fmt.Sprint("bucket/", index)), Independent, "old", 0))
	}
	if refusal := admit(testPath, Ranged, "new", 1); err != nil || !errors.Is(refusal, ErrObjectChanged) {
		t.Errorf("the reads returned %v and then %v, expected nil and ErrObjectChanged", err, refusal)
	}
}

func BenchmarkRecordListing(b *testing.B) {
	guard, request := New(nil, nil, 32<<20), Request{Path: testPath, Now: time.Now()}
	var entries object.Entries
	for index := range object.StorePageSize {
		entries = entries.Append(fmt.Sprintf("directory/%04d", index), object.Fingerprint{ETag: object.ETag{Form: 1}})
	}
	for b.Loop() {
		guard.RecordListing(&request, &object.ListRequest{Prefix: "bucket/"}, &object.ListPage{Entries: entries, Count: object.StorePageSize})
	}
}

func BenchmarkAdmit(b *testing.B) {
	for _, clientCount := range []uint64{1000, 10_000_000} {
		b.Run(fmt.Sprint(clientCount), func(b *testing.B) {
			guard, request := New(nil, nil, 32<<20), Request{Path: testPath, ConnectedAt: time.Now()}
			response := Response{Kind: Independent, Version: object.Fingerprint{ETag: object.ETag{Form: 1}}}
			for index := uint64(0); b.Loop(); index++ {
				request.ClientHash, request.Now = HashClient(index%clientCount, "key", "Boto3/1.43 md/Botocore"), time.Now()
				if err := guard.Admit(b.Context(), &request, &response); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// failingCluster fails each HEAD with headErr.
type failingCluster struct {
	fakeCluster
	headErr error
}

func (c *failingCluster) HeadInStore(context.Context, object.Path) (object.Details, error) {
	return object.Details{}, c.headErr
}

func TestCopyOfARejectedSourceIsLeftToTheStore(t *testing.T) {
	for headErr, expected := range map[error]error{
		&object.Error{Code: "BadRequest", Status: 400}: nil, object.ErrAccessDenied: nil, object.ErrUnavailable: object.ErrUnavailable,
	} {
		cluster := &failingCluster{headErr: headErr}
		guard, request := New(cluster, NewOwner(cluster, cluster, 0), 0), Request{Path: testPath, Now: time.Now()}
		copyErr := guard.AdmitCopy(t.Context(), &request, &object.CopyOptions{ReplaceAttributes: true})
		partErr := guard.AdmitPartCopy(t.Context(), &request, &PartCopy{})
		rangeErr := guard.AdmitPartCopy(t.Context(), &request, &PartCopy{Source: object.CopySource{Range: object.Range{IsSet: true, Length: 1}}})
		if !errors.Is(copyErr, expected) || !errors.Is(partErr, expected) || !errors.Is(rangeErr, headErr) || request.copiedHash != 0 {
			t.Errorf("after the HEAD error %v, a copy got %v, a part %v and a range %v, with copiedHash=%d", headErr, copyErr, partErr, rangeErr, request.copiedHash)
		}
	}
}
