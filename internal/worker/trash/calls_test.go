package trash

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func getPaths(entries []native.TrashEntry) (paths []object.Path) {
	for _, entry := range entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

// These names are stored data: a later release must still find the copies of this one.
func TestStoredFormatVersion1(t *testing.T) {
	f := newFixture(t)
	const (
		root   = testControl + ".ringcache-trash/1/"
		plain  = root + "0/test/dir/key/4000000000-deleted-0664af6cb5d9103fab16e3"
		hashed = root + "9/_hashed/test/e77948d61bbdf7aa7c887390f9d1872001d6b3f1006baa5d6c20621a5a050634/4000000000-close-0664af6cb5d9103fab16e4-r"
	)
	f.putDirectly(plain, "plain")
	f.putDirectly(hashed, "hashed")
	f.putDirectly(hashed+".path", "test/a//b")
	f.expectCopies("close:hashed", "deleted:plain")
}

func TestUnusualKeysAreRetained(t *testing.T) {
	f := newFixture(t)
	longest := strings.Repeat("k", object.MaxKeyLength)
	keys := []string{"a", "a/b", "a/", "/a", "a//b", "a/./b", "a/../b", "..", "a/4000000000-deleted-0664af6cb5d9103fab16e3", "a b\n%+é", "_hashed/x"}
	for length := 930; length <= object.MaxKeyLength; length += 2 { // Around the longest key that fits in a name.
		keys = append(keys, longest[:length])
	}
	slices.Sort(keys)
	var expected []string
	for _, key := range keys {
		f.putAndDelete(testBucket+object.Path(key), key)
		expected = append(expected, "deleted:"+key)
	}
	f.expectCopies(expected...)
	for _, prefix := range []string{"a", "a/", "a//", "a/.", "a/../", "a/4", "..", "/", longest[:1000]} {
		var expected []object.Path
		for _, key := range keys {
			if key == prefix || strings.HasPrefix(key, strings.TrimSuffix(prefix, "/")+"/") {
				expected = append(expected, testBucket+object.Path(key))
			}
		}
		if listed := getPaths(f.list(testBucket + object.Path(prefix))); !slices.Equal(listed, expected) {
			t.Errorf("prefix %.20q has %.30q, expected %.30q", prefix, listed, expected)
		}
	}
	if purged, err := f.readAllPages(f.purgePage, administrator, testBucket); err != nil || len(purged) != len(keys) || len(f.listStoredNames(testControl)) > 0 {
		t.Errorf("purge returned %d entries and %v, and left %q; expected %d and nothing", len(purged), err, f.listStoredNames(testControl), len(keys))
	}
}

func TestPathWithoutSlashSelectsItsKeyAndDirectory(t *testing.T) {
	f := newFixture(t)
	selected := []object.Path{testBucket + "users/42", testBucket + "users/42//hashed", testBucket + "users/42/file"}
	others := []object.Path{testBucket + "users/42.json", testBucket + "users/420//hashed", testBucket + "users/420/file"}
	for _, path := range slices.Concat(selected, others) {
		f.putAndDelete(path, "a")
	}
	for _, call := range []pageCall{f.listPage, f.purgePage} {
		if entries, err := f.readAllPages(call, administrator, testBucket+"users/42"); err != nil || !slices.Equal(getPaths(entries), selected) {
			t.Errorf("the call returned %q and %v, expected %q", getPaths(entries), err, selected)
		}
	}
	if remaining := getPaths(f.list(testBucket)); !slices.Equal(remaining, others) {
		t.Errorf("the purge left %q, expected %q", remaining, others)
	}
}

func TestPagesCoverEveryLocationAndBothKindsOfName(t *testing.T) {
	t.Parallel()
	const moved, hashedPath = testBucket + "trash/", testBucket + "a//b"
	f := newWorker(t, emulatortest.Start(t), Config{Policy: Policy{Locations: map[string]object.Path{emulatortest.Bucket: moved}}})
	f.maxPageSize = 2
	const copiesPerDirectory = 5
	for _, location := range []object.Path{moved, testControl} {
		for _, path := range []object.Path{testPath, hashedPath} {
			directory, isHashed := getShard(location, 0).getDirectory(path)
			for range copiesPerDirectory {
				name := directory + object.Path(copyID{expiry: 1, reason: "deleted", nonce: newNonce()}.String())
				if f.putDirectly(name, "a"); isHashed {
					f.putDirectly(name+recordSuffix, string(path))
				}
			}
		}
	}
	listed := f.list(testBucket)
	purged, err := f.readAllPages(f.purgePage, administrator, testBucket)
	if err != nil || len(slices.Compact(slices.Clone(listed))) != 4*copiesPerDirectory || !slices.Equal(listed, purged) || len(f.list(testBucket)) > 0 {
		t.Errorf("%d copies were listed and %d purged with error %v, expected %d each", len(listed), len(purged), err, 4*copiesPerDirectory)
	}
}

func TestCallsNeedAWriteGrantOnEachPath(t *testing.T) {
	f := newFixture(t)
	newKey := func(grants ...auth.Grant) *auth.Key { return &auth.Key{ID: "limited", Grants: grants} }
	reader := newKey(auth.Grant{Prefix: testBucket, Access: auth.Read}, auth.Grant{Prefix: testBucket + "own/", Access: auth.Write})
	// The names of the copies of "own" start with "own/", and "own/../secret" resolves to another prefix.
	for _, key := range []object.Path{"own/file", "own", "own/../secret", "secret", "secret//hashed"} {
		f.putAndDelete(testBucket+key, string(key))
	}
	for _, entry := range f.list(testBucket) {
		expected := error(object.ErrAccessDenied)
		if entry.Path == testBucket+"own/file" {
			expected = nil
			f.expectError(f.restoreTo(reader, entry, testBucket+"public", object.ETag{}), object.ErrAccessDenied, "public")
		}
		if err := f.restoreTo(reader, entry, testBucket+"own/restored", object.ETag{}); !errors.Is(err, expected) {
			t.Errorf("the restore of %s returned %v, expected %v", entry.Path, err, expected)
		}
	}
	secret := f.list(testBucket + "secret")[0]
	escaping := native.TrashEntry{Path: testBucket + "own/file", ID: "../../secret/" + secret.ID}
	f.expectError(f.restoreTo(reader, escaping, testBucket+"own/stolen", object.ETag{}), object.ErrInvalidArgument, "ID")
	for _, call := range []pageCall{f.listPage, f.purgePage} {
		_, err := f.readAllPages(call, reader, testBucket)
		f.expectError(err, object.ErrAccessDenied, "")
		_, err = f.readAllPages(call, administrator, "../")
		f.expectError(err, object.ErrInvalidBucketName, "")
		if entries, err := f.readAllPages(call, reader, testBucket+"own/"); err != nil || !slices.Equal(getPaths(entries), []object.Path{testBucket + "own/file"}) {
			t.Errorf("the call returned %q and %v, expected only own/file", getPaths(entries), err)
		}
	}
	if remaining := f.list(testBucket); len(remaining) != 4 {
		t.Errorf("the purge left %q, expected the 4 other copies", getPaths(remaining))
	}
}

func TestRestoreIsConditional(t *testing.T) {
	f := newFixture(t)
	f.putAndDelete(testPath, "complete")
	entry := f.list(testPath)[0]
	f.check(f.put(testPath, "partial", object.RetainDefault))
	f.expectError(f.restoreTo(administrator, entry, testPath, object.ETag{}), object.ErrPreconditionFailed, "")
	f.cacheStoredVersion(testPath)

	id, release := f.addFault(emulator.Fault{Kind: emulator.FaultHoldRequest, Operations: []string{"CopyObject"}, Prefix: testPath, Count: 1})
	result := make(chan error)
	go func() { result <- f.restoreTo(administrator, entry, testPath, f.cached.ETag) }()
	f.check(f.server.WaitForFault(t.Context(), id, 1))
	later := f.putDirectly(testPath, "later")
	release()
	f.expectError(<-result, object.ErrPreconditionFailed, "")

	if f.check(f.restoreTo(administrator, entry, testPath, later)); f.readStored(testPath) != "complete" {
		t.Errorf("the store has %q, expected the restored version", f.readStored(testPath))
	}
	f.cached = nil
	f.expectCopies("deleted:complete", "replaced:partial", "replaced:later")
}

func TestPurgeAbortsTheUploadsOfItsPrefix(t *testing.T) {
	f := newFixture(t)
	for _, path := range []object.Path{testPath, testPath + "-other"} {
		directory, _ := getShard(testControl, native.GetTrashShard(path)).getDirectory(path)
		_, err := f.server.Store.CreateUpload(t.Context(), directory+object.Path(fmt.Sprint(copyID{1, "deleted", newNonce(), false})), object.PutOptions{})
		f.check(err)
	}
	_, err := f.readAllPages(f.purgePage, administrator, testPath)
	if uploads, _ := f.server.Store.ListUploads(t.Context(), testControl); err != nil || len(uploads) != 1 || !strings.Contains(string(uploads[0].Path), "other") {
		t.Errorf("purge returned %v and left %v, expected only the other upload", err, uploads)
	}
}

func TestPurgeRemovesRecordsWithoutCopies(t *testing.T) {
	f := newFixture(t)
	const erased, kept = testBucket + "users/42//alice", testBucket + "users/43//bob"
	for _, path := range []object.Path{erased, kept} {
		directory, _ := getShard(testControl, native.GetTrashShard(path)).getDirectory(path)
		name := directory + object.Path(copyID{expiry: 1, reason: "deleted", nonce: newNonce()}.String())
		_, err := f.server.Store.CreateUpload(t.Context(), name, object.PutOptions{})
		f.check(errors.Join(err, f.putText(t.Context(), name+recordSuffix, string(path))))
	}
	_, err := f.readAllPages(f.purgePage, administrator, testBucket+"users/42/")
	f.check(err)
	uploads, _ := f.server.Store.ListUploads(t.Context(), testControl)
	page, _ := f.server.Store.List(t.Context(), object.ListRequest{Prefix: testControl, MaxKeys: 10})
	if len(uploads) != 1 || page.Count != 1 || f.readStored(uploads[0].Path+recordSuffix) != string(kept) {
		t.Errorf("the trash has %d objects and the uploads %v, expected only those of %s", page.Count, uploads, kept)
	}
}
