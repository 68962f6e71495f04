package writethrough

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// failLate makes the store answer the operation of mutate with status 500, and returns the function that applies it.
func (f *fixture) failLate(operation string, mutate func() error) (apply func()) {
	f.t.Helper()
	id, err := f.server.AddFault(f.t.Context(), emulator.Fault{Kind: emulator.FaultApplyLate, Operations: []string{operation}, Count: 1})
	f.check(err)
	if err := mutate(); !errors.Is(err, object.ErrInternal) {
		f.t.Fatalf("the late %s returned %v, expected an unknown outcome", operation, err)
	}
	return func() { f.check(f.server.RemoveFault(f.t.Context(), id)) }
}

func (f *fixture) deleteLate() (apply func()) {
	f.t.Helper()
	return f.failLate("DeleteObject", func() error { return f.delete("") })
}

func TestRewriteOfEqualBytesSurvivesALateRequest(t *testing.T) {
	large := strings.Repeat("a", minPartSize+2)
	for name, test := range map[string]struct {
		content string
		write   func(*fixture, string) error
	}{
		"empty put": {"", (*fixture).put}, "put": {"rows", (*fixture).put}, "stream": {large, (*fixture).put},
		"upload": {"rows", (*fixture).uploadInParts}, "large upload": {large, (*fixture).uploadInParts},
		"copy": {"copied", func(f *fixture, _ string) error { return f.copyFrom(object.CopySource{Path: "test/source"}) }},
	} {
		for _, operation := range []string{"DeleteObject", "PutObject"} {
			t.Run(name+" after "+operation, func(t *testing.T) {
				var apply func()
				f := newFixture(t, emulatortest.Start(t))
				f.check(test.write(f, test.content))
				if operation == "DeleteObject" {
					apply = f.deleteLate()
					f.check(f.delete(""))
				} else {
					apply = f.failLate(operation, func() error { return f.put("late") })
				}
				f.check(test.write(f, test.content))
				if apply(); f.readStored() != test.content {
					t.Errorf("the store has %.20q, expected the acknowledged write", f.readStored())
				}
			})
		}
	}
}

func TestChangeOfETagKeepsMetadata(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	defer f.deleteLate()()
	options := object.PutOptions{
		Attributes: "content-type: text/csv\r\nx-amz-meta-run: 2\r\n", Confirmer: object.LocalCaller,
		Properties: object.Properties{Tags: "team=a", StorageClass: "STANDARD_IA"},
	}
	etag, err := f.Put(t.Context(), testPath, newBody([]byte("rows")), options)
	info, headErr := f.config.Store.Head(t.Context(), testPath)
	tags, tagErr := f.server.Store.ListTags(t.Context(), testPath)
	f.check(errors.Join(err, headErr, tagErr))
	if etag.IsSinglePart() || info.ETag != etag || info.Attributes.WithoutStoreHeaders() != options.Attributes ||
		info.Attributes.GetProperties().StorageClass != "STANDARD_IA" || object.EncodeTags(tags) != "team=a" {
		t.Errorf("PUT returned %v, and the store has %+v with %v, expected that multipart ETag and %+v", etag, info, tags, options)
	}
}

func TestWriteSurvivesAnUnansweredDelete(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	id, deleted := f.addFault(emulator.FaultHoldRequest, 0), make(chan error)
	go func() { deleted <- f.delete(f.getStoredInfo().ETag.Quoted()) }()
	f.check(f.server.WaitForFault(t.Context(), id, 1))
	f.check(errors.Join(f.put("rows"), f.server.RemoveFault(t.Context(), id)))
	if err := <-deleted; !errors.Is(err, object.ErrPreconditionFailed) || f.readStored() != "rows" {
		t.Errorf("DELETE returned %v, and the store has %q, expected ErrPreconditionFailed and the later write", err, f.readStored())
	}
}

func (f *fixture) getStoredInfo() object.Info {
	info, _ := f.server.Store.Head(f.t.Context(), testPath)
	return info
}

// interleavingStore calls afterInspect once, after a HEAD.
type interleavingStore struct {
	Store
	afterInspect func()
}

func (s *interleavingStore) Inspect(ctx context.Context, path object.Path) (object.Details, error) {
	if afterInspect := s.afterInspect; afterInspect != nil {
		s.afterInspect = nil
		defer afterInspect()
	}
	return s.Store.Inspect(ctx, path)
}

func TestDeleteOfOneWriteSparesARewrite(t *testing.T) {
	for _, followsHead := range []bool{false, true} {
		f := newFixture(t, emulatortest.Start(t))
		f.check(f.put("rows"))
		info, err := f.config.Store.Head(t.Context(), testPath)
		f.check(err)
		rewrite := func() {
			_, err := f.Put(t.Context(), testPath, newBody([]byte("rows")), object.PutOptions{Attributes: "x-amz-meta-run: 2\r\n", Confirmer: object.LocalCaller})
			f.check(err)
		}
		if followsHead {
			f.config.Store = &interleavingStore{f.config.Store, rewrite}
		} else {
			rewrite()
		}
		err = f.Delete(t.Context(), testPath, object.MutationOptions{
			Conditions: object.WriteConditions{IfMatch: info.ETag.Quoted()}, WriteHash: info.HashWrite(), Confirmer: object.LocalCaller,
		})
		if !errors.Is(err, object.ErrPreconditionFailed) || f.readStored() != "rows" {
			t.Errorf("with followsHead %t, DELETE returned %v and left %q, expected ErrPreconditionFailed and the rewrite", followsHead, err, f.readStored())
		}
	}
}

func TestRepeatedPutOfUnchangedBytesKeepsItsETag(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put(""))
	for range 3 {
		defer f.failLate("PutObject", func() error { return f.put("") })()
		if f.check(f.put("")); !f.getStoredInfo().ETag.IsSinglePart() {
			t.Fatalf("the ETag is %v, expected that of a PUT", f.getStoredInfo().ETag)
		}
	}
}

// A small object has only two layouts.
func TestWriteIsNotAcknowledgedWhileEveryLayoutIsAtRisk(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	for range 2 {
		f.check(f.put(""))
		defer f.deleteLate()()
		f.check(f.delete(""))
	}
	if err := f.put(""); !errors.Is(err, object.ErrUnavailable) || f.getStoredInfo().Exists() {
		t.Errorf("PUT returned %v and left %+v, expected a refusal and no object", err, f.getStoredInfo())
	}
	if uploads, _ := f.server.Store.ListUploads(t.Context(), testPath); len(uploads) > 0 {
		t.Errorf("the uploads %v remain", uploads)
	}
	for _, request := range f.requests.byPath[testPath] {
		request.expiresAt = clock.Now() - 1
	}
	if f.check(f.put("")); len(f.requests.byPath) > 0 {
		t.Errorf("the requests %v remain after their expiry", f.requests.byPath)
	}
}

func TestNewOwnerSparesAWriteFromAnAbandonedRequest(t *testing.T) {
	server := emulatortest.Start(t)
	previous, next := newFixture(t, server), newFixture(t, server)
	previous.check(previous.put(""))
	abandoned, apply := native.AbandonedRequest{Path: testPath, ETag: previous.getStoredInfo().ETag}, previous.deleteLate()
	next.check(errors.Join(next.recordAbandonedRequest(abandoned), next.delete(""), next.put("")))
	if apply(); next.readStored() != "" {
		t.Errorf("the store has %q, expected the acknowledged write", next.readStored())
	}
}

func TestClientsCannotFillTheRequestTable(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	for index := range maxUnknownOutcomeCount {
		_ = f.recordAbandonedRequest(native.AbandonedRequest{Path: testPath + object.Path(strconv.Itoa(index)), ETag: object.ParseETag("a")})
	}
	if f.check(errors.Join(f.put("a"), f.put("b"))); f.requests.unknown.Len() != maxUnknownOutcomeCount/2 {
		t.Errorf("the table has %d requests, expected %d", f.requests.unknown.Len(), maxUnknownOutcomeCount/2)
	}
}

// Only the worker that has sent a request knows its condition.
func TestKnownIssueLateDeleteCrossesATakeover(t *testing.T) {
	server := emulatortest.Start(t)
	previous, next := newFixture(t, server), newFixture(t, server)
	previous.check(previous.put(""))
	apply := previous.deleteLate()
	next.check(errors.Join(next.delete(""), next.put("")))
	apply()
	knownissue.Check(t, next.readStored() == "", "an acknowledged write survives a late request of its path's previous owner")
}

// An absence has no layout, so nothing fences If-None-Match: * after a delete.
func TestKnownIssueLateCreationUndoesADelete(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	apply := f.failLate("PutObject", func() error { return f.put("rows") })
	f.check(errors.Join(f.put("rows"), f.delete("")))
	apply()
	knownissue.Check(t, f.readStored() == object.ErrNotFound.Code, "an acknowledged delete survives a late request")
}

// The worker cannot tell these requests from ones that the store will still apply.
func TestKnownIssueTwoFailedDeletesBlockEqualBytes(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	for range 2 {
		f.check(f.put(""))
		f.deleteLate()()
	}
	knownissue.Check(t, f.put("") == nil, "a write succeeds once the store has recovered")
}
