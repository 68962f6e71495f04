package worker

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestControlPrefixAndTrashAreHidden(t *testing.T) {
	ctx, server := t.Context(), emulatortest.Start(t)
	client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	direct := storetest.Session{T: t, Backend: client, Bucket: "shared", Name: "store"}
	direct.ExpectError("CreateBucket", client.CreateBucket(ctx, direct.Bucket), nil)
	visibleKeys := []string{".ringcache-trash-2", "ops//a", "ops/ring", "ops/ring-2/a"}
	for _, key := range append(visibleKeys, "ops/ring/peer-secret", ".ringcache-trash/a", "ops/ring-2/.ringcache-trash/a") {
		direct.Put(key, "content")
	}
	hidden := hiddenStore{client, "shared/ops/ring/"}

	// A store on a file system, such as versitygw, resolves some of these to the same object.
	for _, path := range []object.Path{
		"shared/ops/ring/peer-secret", "shared//ops/ring/peer-secret", "shared/ops//ring/peer-secret",
		"shared/./ops/ring/peer-secret", "shared/a/../ops/ring/peer-secret", "other/../shared/ops/ring/peer-secret", "shared/ops/ring/../a",
		"shared/.ringcache-trash/a", "shared/ops/ring-2/.ringcache-trash/a", "other/.ringcache-trash/a", "shared/.ringcache-trash//",
	} {
		errs, source := map[string]error{}, object.CopySource{Path: path}
		_, errs["Head"] = hidden.Head(ctx, path)
		_, _, errs["ObserveHead"] = hidden.ObserveHead(ctx, nil, path)
		_, _, errs["ObserveGet"] = hidden.ObserveGet(ctx, nil, path, object.GetOptions{})
		_, errs["List"] = hidden.List(ctx, object.ListRequest{Prefix: path[:len(path)-1], MaxKeys: 1})
		_, errs["Put"] = hidden.Put(ctx, path, object.Body{Reader: strings.NewReader("a"), Size: 1}, object.PutOptions{})
		_, errs["Copy from"] = hidden.Copy(ctx, "shared/copy", source, object.CopyOptions{})
		_, errs["Copy to"] = hidden.Copy(ctx, path, object.CopySource{Path: "shared/ops/ring"}, object.CopyOptions{})
		_, errs["CreateUpload"] = hidden.CreateUpload(ctx, path, object.PutOptions{})
		_, errs["UploadPartCopy"] = hidden.UploadPartCopy(ctx, object.Upload{Path: "shared/copy", ID: "1"}, 1, source)
		_, errs["CompleteUpload"] = hidden.CompleteUpload(ctx, object.Upload{Path: path, ID: "1"}, nil, object.MutationOptions{})
		_, errs["Inspect"] = hidden.Inspect(ctx, path)
		_, errs["Get"] = hidden.Get(ctx, path, object.GetOptions{})
		upload, inheriting := object.Upload{Path: path, ID: "1"}, object.PutOptions{Inheritance: object.Inheritance{Path: path}}
		_, errs["UploadPart"] = hidden.UploadPart(ctx, upload, 1, object.Body{})
		_, errs["UploadPartCopy to"] = hidden.UploadPartCopy(ctx, upload, 1, object.CopySource{Path: "shared/ops/ring"})
		_, errs["ListParts"] = hidden.ListParts(ctx, upload)
		errs["AbortUpload"] = hidden.AbortUpload(ctx, upload)
		_, errs["Put that inherits"] = hidden.Put(ctx, "shared/copy", object.Body{}, inheriting)
		_, errs["CreateUpload that inherits"] = hidden.CreateUpload(ctx, "shared/copy", inheriting)
		_, errs["QueryStore"] = hidden.QueryStore(ctx, object.StoreQuery{Kind: object.QueryHead, Path: path, VersionID: "1"})
		_, errs["ReadChecksum"] = hidden.ReadChecksum(ctx, path)
		_, errs["ListTags"] = hidden.ListTags(ctx, path)
		errs["Delete"] = hidden.Delete(ctx, path, object.MutationOptions{})
		for operation, err := range errs {
			if !errors.Is(err, object.ErrAccessDenied) {
				t.Errorf("%s %q returned %v, expected AccessDenied", operation, path, err)
			}
		}
	}

	session := storetest.Session{T: t, Backend: hidden, Bucket: direct.Bucket, Name: "hidden"}
	session.ExpectNames(session.NewListRequest("", ""), visibleKeys...)
	session.ExpectNames(session.NewListRequest("ops/ring", "/"), "ops/ring", "ops/ring-2/")
	session.ExpectNames(session.NewListRequest("ops/ring-2/", "/"), "ops/ring-2/a")
	session.ExpectNames(session.NewListRequest(".ringcache-trash", "/"), ".ringcache-trash-2")
	_, err := hidden.Put(ctx, "shared/.ringcache-trash", object.Body{}, object.PutOptions{})
	session.ExpectError("Put of the trash's name", err, object.ErrAccessDenied)
	for _, key := range visibleKeys {
		_, err := hidden.Head(ctx, direct.Path(key))
		session.ExpectError("Head "+key, err, nil)
	}
}

func TestListingSkipsHiddenDirectories(t *testing.T) {
	server := emulatortest.Start(t, "prefix=bin/.ringcache-trash/1/,count=5000,size=1", "prefix=ring/.ringcache-trash/1/,count=5000,size=1")
	client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	direct := storetest.Session{T: t, Backend: client, Bucket: emulatortest.Bucket, Name: "store"}
	visibleKeys := []string{"bin/.ringcache-trash.a", "bin/.ringcache-trash0", "ring.a", "ring0"}
	for _, key := range append(visibleKeys, "ring/ring.json", "ring/\U0010FFFFa", "ring/\U0010FFFFb", "ring/\U0010FFFFc") {
		direct.Put(key, "content")
	}
	session := storetest.Session{T: t, Backend: hiddenStore{client, emulatortest.Bucket + "/ring/"}, Bucket: direct.Bucket, Name: "hidden"}
	for _, maxKeys := range []int{object.StorePageSize, 100, 2} {
		request, requestCount := object.ListRequest{Prefix: direct.Path(""), MaxKeys: maxKeys}, 0
		var names []string
		for ; requestCount == 0 || request.Token != ""; requestCount++ {
			if requestCount == 8 {
				t.Fatalf("with MaxKeys %d the listing has not ended after %d requests", maxKeys, requestCount)
			}
			page, err := session.Backend.List(t.Context(), request)
			session.ExpectError("List", err, nil)
			for entry := range page.Entries.All() {
				names = append(names, entry.Key)
			}
			request.Token = page.NextToken
		}
		if !slices.Equal(names, visibleKeys) {
			t.Errorf("with MaxKeys %d the listing has %q, expected %q", maxKeys, names, visibleKeys)
		}
	}
}

func TestControlObjectsOfOtherClustersAreDenied(t *testing.T) {
	ctx, server := t.Context(), emulatortest.Start(t)
	client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	expectedErrors := map[object.Path]error{
		"control/two/peer-secret": object.ErrAccessDenied, "control/two/ring.json": object.ErrAccessDenied,
		"control/starting/peer-secret": object.ErrAccessDenied, "other/starting/peer-secret": object.ErrAccessDenied,
		"other/peer-secret": object.ErrAccessDenied, "other/ring.json": object.ErrAccessDenied,
		"control/two/policy.json": object.ErrAccessDenied, "control/two/outage-lease": object.ErrAccessDenied,
		"control/two/join-token-0a1b": object.ErrAccessDenied, "control/data/policy.json": nil,
		"control/data/ring.json": nil, "control/two/notes": nil, "other/backup/peer-secret.txt": nil,
	}
	for _, bucket := range []string{"control", "other"} {
		storetest.Session{T: t}.ExpectError("CreateBucket", client.CreateBucket(ctx, bucket), nil)
	}
	for path := range expectedErrors {
		storetest.Session{T: t, Backend: client, Bucket: path.Bucket()}.Put(path.Key(), "content")
	}
	hidden := hiddenStore{client, "control/one/"}
	for path, expected := range expectedErrors {
		errs := map[string]error{}
		var result object.GetResult
		if result, _, errs["ObserveGet"] = hidden.ObserveGet(ctx, nil, path, object.GetOptions{}); result.Body != nil {
			result.Body.Close()
		}
		_, errs["Copy from"] = hidden.Copy(ctx, "other/copy", object.CopySource{Path: path}, object.CopyOptions{})
		_, errs["Put"] = hidden.Put(ctx, path, object.Body{Reader: strings.NewReader("a"), Size: 1}, object.PutOptions{})
		errs["Delete"] = hidden.Delete(ctx, path, object.MutationOptions{})
		for operation, err := range errs {
			if !errors.Is(err, expected) {
				t.Errorf("%s %q returned %v, expected %v", operation, path, err, expected)
			}
		}
	}
}
