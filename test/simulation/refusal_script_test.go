package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The sync after a refused write makes a name dirty, and the store refuses that name's HEAD or LIST too.
func TestScriptRefusedDirtyNameDoesNotFailListing(t *testing.T) {
	for _, refusal := range []error{object.ErrAccessDenied, object.ErrInvalidArgument} {
		for _, key := range []string{"d/refused", "d/refused/file"} {
			for viewServerIndex := range 3 {
				s := newScript(t, 3)
				s.addObjects("d/a", 3)
				refused, query := s.addKey(key), newQuery("d/", "/")
				s.store.refuseRead = func(path object.Path, _ bool) error {
					if path.HasPrefix(object.NewPath(bucket, "d/refused")) {
						return refusal
					}
					return nil
				}
				s.list(query)
				s.finish(s.startOpen(s.workers[viewServerIndex], newOpenRequest(newQuery("d/", ""))))
				s.finish(s.start(s.newSync(refused, true)))
				page := s.newFirstPage(query)
				s.finish(s.startAt(findOwner(page.hash, s.workers...), page))
				s.expectBranch("page_resolution_refused")
			}
		}
	}
}

// A store lists a key whose HEAD it refuses, such as one that is encrypted with a customer's key.
func TestScriptMarkerWithRefusedHeadIsListed(t *testing.T) {
	s := newMarkerScript(t, 1000)
	data := s.addObjects("d/sub/a", 1)[0]
	s.stat(data)
	s.putDirectly(data)
	s.addMarkers(1)
	s.store.refuseRead = func(path object.Path, _ bool) error {
		if path == s.store.getKeysUnder("d/m")[0].path {
			return object.ErrAccessDenied
		}
		return nil
	}
	page := s.newFirstPage(newQuery("d/", "/"))
	s.finish(s.startAt(findOwner(page.hash, s.workers...), page))
	s.stat(data)
}

// The store refuses the GET of an archived object, and answers its HEAD.
func TestScriptRefusedGetDoesNotFailStatsThatShareItsMiss(t *testing.T) {
	s := newScript(t, 3)
	k := s.addObjects("d/a", 1)[0]
	s.store.refuseRead = func(_ object.Path, isGet bool) error {
		if isGet {
			return &object.Error{Code: "InvalidObjectState", Status: 403}
		}
		return nil
	}
	owner := findOwner(k.path.Hash(), s.workers...)
	var stats []*call
	for range 3 {
		s.startAt(owner, s.newStat(k, true))
		s.wait(time.Millisecond)
		stats = append(stats, s.startAt(owner, s.newStat(k, false)))
	}
	s.finish(stats...)
}
