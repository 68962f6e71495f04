package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestScriptInternalListingIsNotTheFirstListing(t *testing.T) {
	for _, delimiter := range []string{"", "/"} {
		s := newScript(t, 3)
		s.putDirectly(s.addKey("d/a"))
		internal := newQuery("d/", "")
		internal.IsInternal = true
		s.list(internal)
		s.list(internal)
		s.putDirectly(s.addKey("d/b"))
		s.wait(time.Millisecond)
		s.list(newQuery("d/", delimiter))
		if count := s.branchCounts["first_listing_checked"]; count != 1 {
			t.Errorf("the oracle checked %d first listings, expected 1", count)
		}
	}
}

// The internal listing waits for the home of the bucket's root, and its hedge reads the store as well.
func TestScriptHedgeOfInternalListingIsNotTheFirstListing(t *testing.T) {
	s := newScript(t, 4)
	home, directory := s.findHome("", s.workers...), "d/"
	for s.findHome(directory, s.workers...) == home {
		directory = "d" + directory
	}
	s.putDirectly(s.addKey(directory + "a"))
	internal := newQuery(directory, "/")
	internal.IsInternal = true
	s.crash(true, home)
	s.list(internal)
	s.expectBranch("page_hedged")
	s.putDirectly(s.addKey(directory + "b"))
	s.wait(time.Millisecond)
	s.list(newQuery(directory, "/"))
	s.expectBranch("first_listing_checked")
}

// startWithUnlistedDirectory writes fileCount files under prefix directly, after a listing of the root has found none.
func startWithUnlistedDirectory(t *testing.T, workerCount int, prefix string, fileCount int) *script {
	s := newScript(t, workerCount)
	s.putDirectly(s.addKey("a"))
	s.list(newQuery("", "/"))
	for index := range fileCount {
		s.putDirectly(s.addKey(fmt.Sprintf("%s%02d", prefix, index)))
	}
	s.wait(time.Millisecond)
	return s
}

func (s *script) expectFirstPage(request object.ListRequest, expectedCount int) {
	s.t.Helper()
	o := s.newFirstPage(request)
	s.finish(s.start(o))
	if count := o.reply.page.Count; count != expectedCount {
		s.t.Errorf("the first page with delimiter %q and max-keys %d has %d entries, expected %d", request.Delimiter, request.MaxKeys, count, expectedCount)
	}
}

// File system clients check with a short page that a directory exists, and then list it.
func TestScriptShortPageDoesNotEndTheNextListing(t *testing.T) {
	const fileCount = 50
	for _, workerCount := range []int{1, 3} {
		for _, delimiter := range []string{"", "/"} {
			s := startWithUnlistedDirectory(t, workerCount, "d/", fileCount)
			short := newQuery("d/", delimiter)
			short.MaxKeys = 1
			s.expectFirstPage(short, 1)
			s.expectFirstPage(short, 1)
			s.expectFirstPage(newQuery("d/", delimiter), fileCount)
		}
	}
}

func TestScriptRecursiveListingDoesNotRepeatOneWithDelimiter(t *testing.T) {
	const fileCount = 5
	s := startWithUnlistedDirectory(t, 1, "d/e/", fileCount)
	s.expectFirstPage(newQuery("d/", "/"), 1)
	s.expectFirstPage(newQuery("d/", ""), fileCount)
}

// The views of the directory and of the root have the same start, so a token cannot tell which one has answered.
func TestScriptLaterPageDoesNotContinueInAnOlderView(t *testing.T) {
	const fileCount = 30
	s := startWithUnlistedDirectory(t, 1, "d/", fileCount)
	s.putDirectly(s.addKey("d/e/f"))
	s.wait(time.Millisecond)
	s.list(newQuery("d/", "/"))
	request, listedCount := newQuery("d/", ""), 0
	request.MaxKeys = 7
	for position, isLast := newListingPosition(request), false; !isLast; isLast = position.request.Token == "" {
		o := s.newPageRead(position)
		s.finish(s.start(o))
		position, listedCount = o.reply.next, listedCount+o.reply.page.Count
	}
	if listedCount != fileCount+1 {
		t.Errorf("the recursive listing has %d files, expected %d", listedCount, fileCount+1)
	}
}

// ListObjects (version 1) has no token: each later page starts after the last name of the previous one.
func TestScriptPageWithStartAfterDoesNotEndInAnOlderView(t *testing.T) {
	const fileCount = 50
	for _, workerCount := range []int{1, 3} {
		for _, delimiter := range []string{"", "/"} {
			for _, maxKeys := range []int{7, 20} {
				s := startWithUnlistedDirectory(t, workerCount, "d/", fileCount)
				request := newQuery("d/", delimiter)
				request.MaxKeys = maxKeys
				for listedCount := 0; listedCount < fileCount; listedCount += maxKeys {
					s.expectFirstPage(request, min(maxKeys, fileCount-listedCount))
					request.StartAfter = fmt.Sprintf("d/%02d", listedCount+maxKeys-1)
				}
			}
		}
	}
}

// A job finds its input directory empty, and checks again after the upload. A wider view has taken the directory in between.
func TestScriptShortViewDoesNotEndARepeatedListing(t *testing.T) {
	const fileCount = 50
	for _, workerCount := range []int{1, 3} {
		for _, delimiter := range []string{"", "/"} {
			s := startWithUnlistedDirectory(t, workerCount, "d/", 0)
			short, root := newQuery("d/", delimiter), newQuery("", "")
			short.MaxKeys, root.Caller.IsStrict = 1, true
			s.expectFirstPage(short, 0)
			s.list(root)
			for index := range fileCount {
				s.putDirectly(s.addKey(fmt.Sprintf("d/%02d", index)))
			}
			s.wait(time.Millisecond)
			short.Caller.IsStrict = true
			s.expectFirstPage(short, 1)
			s.expectFirstPage(newQuery("d/", delimiter), fileCount)
		}
	}
}

// A view of the directory that no client has asked for precedes the upload. The oracle checks every page of the first listing.
func TestScriptLaterPageOfFirstListingIgnoresAnInternalView(t *testing.T) {
	listInternally := func(s *script, delimiter string, maxKeys int) {
		request := newQuery("d/", delimiter)
		request.MaxKeys, request.IsInternal = maxKeys, true
		s.list(request)
	}
	for name, openView := range map[string]func(s *script){
		"one page": func(s *script) { listInternally(s, "/", 1) },
		"several pages": func(s *script) {
			s.addFiles("d/x", 5*object.StorePageSize)
			listInternally(s, "", object.StorePageSize)
		},
		"dirty common prefix": func(s *script) {
			s.list(newQuery("", "/"))
			s.putThrough(s.addKey("d/b"))
			s.deleteThrough(s.addKey("d/c"))
			s.list(newQuery("", "/"))
			s.expectBranch("common_prefix_resolved")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.putDirectly(s.addKey("d/a"))
			openView(s)
			s.wait(time.Second)
			s.addFiles("d/f", object.StorePageSize)
			s.addFiles("d/x3", 10)
			s.addFiles("d/z", 10)
			s.wait(time.Millisecond)
			s.list(newQuery("d/", ""))
			s.expectBranch("later_page_checked")
		})
	}
}

func (s *script) addFiles(prefix string, count int) {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%04d", prefix, index)
	}
	s.addKeys(keys...)
	for _, key := range keys {
		s.putDirectly(s.store.searchKeys(key)[0])
	}
}

// The view of the parent has only old files after the first page, and lacks a new one there.
func TestScriptLaterPageAmongOldFilesHasANewOne(t *testing.T) {
	s := newScript(t, 3)
	s.addFiles("d/old", 2*object.StorePageSize)
	for _, k := range s.store.keys {
		k.versions[1].LastModified = 1
	}
	s.putDirectly(s.addKey("d/a"))
	s.list(newQuery("", ""))
	s.putDirectly(s.addKey("d/z"))
	s.wait(time.Millisecond)
	s.list(newQuery("d/", ""))
	s.expectBranch("later_page_checked")
}

func TestScriptRepeatedInternalListingAsksTheStoreOnlyForItsFirstPage(t *testing.T) {
	s := newScript(t, 3)
	s.addFiles("d/f", 4*object.StorePageSize)
	request := newQuery("d/", "")
	request.MaxKeys, request.IsInternal = object.StorePageSize, true
	s.list(request)
	previousCount := s.traffic.storeRequests[storeList]
	s.list(request)
	if count := s.traffic.storeRequests[storeList] - previousCount; count != 1 {
		t.Errorf("the repeated internal listing took %d LISTs, expected 1", count)
	}
	s.putDirectly(s.addKey("d/z"))
	s.wait(time.Millisecond)
	request.IsInternal = false
	s.list(request)
	s.expectBranch("first_listing_checked")
}

// A mount lists a directory for each lookup and stat of it, and reads its first key for a stat of its parent.
func TestScriptRepeatedInternalListingOfADirectoryTakesNoList(t *testing.T) {
	for _, delimiter := range []string{"", "/"} {
		s := newScript(t, 3)
		s.putDirectly(s.addKey("d/a"))
		request := newQuery("d/", "/")
		request.MaxKeys, request.IsInternal = 1, true
		s.list(request)
		previousCount := s.traffic.storeRequests[storeList]
		s.list(request)
		request.MaxKeys = object.StorePageSize
		s.list(request)
		if count := s.traffic.storeRequests[storeList] - previousCount; count != 0 {
			t.Errorf("the repeated internal listings took %d LISTs, expected 0", count)
		}
		s.putDirectly(s.addKey("d/b"))
		s.wait(time.Millisecond)
		s.list(newQuery("d/", delimiter))
		s.expectBranch("first_listing_checked")
	}
}
