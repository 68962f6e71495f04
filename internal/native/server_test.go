package native_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

var check = nativetest.Check

func connect(t testing.TB, cluster *nativetest.Cluster, config rpc.DialConfig) *native.Remote {
	remote := native.NewRemote(cluster.Workers[0].Member.Address, config)
	t.Cleanup(remote.Close)
	return remote
}

func newBody(text string) object.Body {
	return object.Body{Reader: strings.NewReader(text), Size: int64(len(text))}
}

func getError[T any](_ T, err error) error { return err }

func TestEveryCallIsAuthorized(t *testing.T) {
	cluster, ctx := nativetest.Start(t, 1), t.Context()
	check(t, cluster.Store.EnsureBucket("other"))
	remote := connect(t, cluster, nativetest.Restricted)
	const writable = "test/writable/destination"
	for path, granted := range map[object.Path]auth.Access{"test/hidden": 0, "test/readable/k": auth.Read, "test/writable/k": auth.Write} {
		check(t, getError(cluster.Store.Put(ctx, path, newBody("data"), object.PutOptions{})))
		check(t, cluster.CachePath(ctx, path))
		info, err := cluster.Store.Head(ctx, path)
		check(t, err)
		isHit := false
		check(t, remote.StatHits(ctx, []object.Path{path}, func(int, object.Fingerprint) { isHit = true }))
		if isHit != (granted >= auth.Read) {
			t.Errorf("StatHits of %q with access level %d: hit is %v", path, granted, isHit)
		}
		isHit = false
		check(t, remote.ReadHits(ctx, []native.PathRange{{Path: path}}, false, func(int, object.Fingerprint, []byte) { isHit = true }))
		if isHit != (granted >= auth.Read) {
			t.Errorf("ReadHits of %q with access level %d: hit is %v", path, granted, isHit)
		}
		stat, upload, source := native.StatRequest{Path: path}, object.Upload{Path: path, ID: "id"}, object.CopySource{Path: path}
		for required, results := range map[auth.Access]map[string]error{
			auth.Read: {
				"Stat":             getError(remote.Stat(ctx, stat)),
				"Read":             getError(remote.Read(ctx, native.ReadRequest{StatRequest: stat})),
				"ReadBlock":        getError(remote.ReadBlock(ctx, native.BlockRequest{Path: path, Version: info.Fingerprint, Length: 1})),
				"List":             getError(remote.List(ctx, object.ListRequest{Prefix: path, MaxKeys: 1})),
				"Sync":             remote.Sync(ctx, path, true),
				"SyncPrefix":       remote.SyncPrefix(ctx, path),
				"ListUploads":      getError(remote.ListUploads(ctx, path)),
				"ListParts":        getError(remote.ListParts(ctx, upload)),
				"ReadChecksum":     getError(remote.ReadChecksum(ctx, path)),
				"ListTags":         getError(remote.ListTags(ctx, path)),
				"QueryStore":       getError(remote.QueryStore(ctx, object.StoreQuery{Kind: object.QueryHead, Path: path, VersionID: "1"})),
				"Copy source":      getError(remote.Copy(ctx, writable, source, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})),
				"Inheritance":      getError(remote.CreateUpload(ctx, writable, object.PutOptions{Inheritance: object.Inheritance{Path: path}})),
				"Part copy source": getError(remote.UploadPartCopy(ctx, object.Upload{Path: writable}, 1, source)),
			},
			auth.Write: {
				"Put":            getError(remote.Put(ctx, path, newBody(""), object.PutOptions{Confirmer: object.LocalCaller})),
				"Copy":           getError(remote.Copy(ctx, path, object.CopySource{Path: writable}, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})),
				"Delete":         remote.Delete(ctx, path, object.MutationOptions{Confirmer: object.LocalCaller}),
				"CreateUpload":   getError(remote.CreateUpload(ctx, path, object.PutOptions{})),
				"UploadPart":     getError(remote.UploadPart(ctx, upload, 1, newBody(""))),
				"UploadPartCopy": getError(remote.UploadPartCopy(ctx, upload, 1, object.CopySource{Path: writable})),
				"CompleteUpload": getError(remote.CompleteUpload(ctx, upload, nil, object.MutationOptions{Confirmer: object.LocalCaller})),
				"AbortUpload":    remote.AbortUpload(ctx, upload),
			},
		} {
			for name, err := range results {
				if errors.Is(err, object.ErrAccessDenied) != (granted < required) {
					t.Errorf("%s of %q with access level %d returned %v", name, path, granted, err)
				}
			}
		}
	}
	_, _, peekErr := remote.Peek(ctx, writable)
	for name, err := range map[string]error{
		"Peek": peekErr, "GetVersioning": getError(remote.GetVersioning(ctx, "other")),
		"HeadBucket": remote.HeadBucket(ctx, "other"), "CreateBucket": remote.CreateBucket(ctx, "new"),
		"DeleteBucket":       remote.DeleteBucket(ctx, "test"),
		"List above a grant": getError(remote.List(ctx, object.ListRequest{Prefix: "test/readable", MaxKeys: 1})),
	} {
		if !errors.Is(err, object.ErrAccessDenied) {
			t.Errorf("%s returned %v, expected ErrAccessDenied", name, err)
		}
	}
	if buckets, err := remote.ListBuckets(ctx); len(buckets) != 1 || buckets[0].Name != "test" || buckets[0].CreatedAt.IsZero() {
		t.Errorf("ListBuckets returned %v and %v, expected only bucket test", buckets, err)
	}
}

func TestInvalidArgumentsAreRejected(t *testing.T) {
	ctx := t.Context()
	remote := connect(t, nativetest.Start(t, 1), nativetest.Unrestricted)
	readBlock := func(offset, length int64) error {
		version := object.Fingerprint{ETag: object.ParseETag("opaque"), Size: 2 * native.BlockSize}
		return getError(remote.ReadBlock(ctx, native.BlockRequest{Path: "test/k", Version: version, Offset: offset, Length: length}))
	}
	for name, err := range map[string]error{
		"no bucket":            getError(remote.Stat(ctx, native.StatRequest{Path: "k"})),
		"empty key":            getError(remote.Stat(ctx, native.StatRequest{Path: "test/"})),
		"long key":             getError(remote.Stat(ctx, native.StatRequest{Path: object.NewPath("test", strings.Repeat("k", 100000))})),
		"slash in bucket":      remote.DeleteBucket(ctx, "test/k"),
		"negative offset":      readBlock(-1, 1),
		"negative length":      readBlock(0, -1),
		"two blocks":           readBlock(native.BlockSize-1, 2),
		"past the end":         readBlock(2*native.BlockSize, 1),
		"page size":            getError(remote.List(ctx, object.ListRequest{Prefix: "test/"})),
		"part number":          getError(remote.UploadPart(ctx, object.Upload{Path: "test/k"}, 0, newBody(""))),
		"short body":           getError(remote.Put(ctx, "test/k", object.Body{Reader: strings.NewReader("a"), Size: 2}, object.PutOptions{Confirmer: object.LocalCaller})),
		"malformed attributes": getError(remote.CreateUpload(ctx, "test/k", object.PutOptions{Attributes: "a: b\r\n\r\nbody"})),
	} {
		if err == nil || object.ToError(err).Status != 400 {
			t.Errorf("%s: the call returned %v, expected status 400", name, err)
		}
	}
}

func TestAdminAccessLevels(t *testing.T) {
	levels := map[string]auth.Access{"read": auth.Read, "write": auth.Write, "peer": native.PeerOnly}
	cluster := nativetest.Start(t, 1)
	for name, level := range levels {
		native.RegisterMethod(cluster.Workers[0].Server, name, level, func(_ context.Context, caller *auth.Key, request string) (string, error) {
			return caller.ID + request, nil
		})
	}
	for allowed, config := range map[string]rpc.DialConfig{"read": nativetest.Restricted, "read write": nativetest.Unrestricted, "read write peer": nativetest.Peer} {
		for name := range levels {
			response, err := native.CallMethod[string](t.Context(), connect(t, cluster, config), name, "\xff")
			if isAllowed := strings.Contains(allowed, name); isAllowed != (response == config.KeyID+"\xff") || isAllowed == errors.Is(err, object.ErrAccessDenied) {
				t.Errorf("admin call %q with key %q returned %q and %v", name, config.KeyID, response, err)
			}
		}
	}
}

// FuzzRequest sends arbitrary payloads with a restricted key. None may crash the worker or reach an object without a grant.
func FuzzRequest(f *testing.F) {
	cluster := nativetest.Start(f, 1)
	for _, path := range []object.Path{"test/readable/k", "test/hidden"} {
		check(f, getError(cluster.Store.Put(f.Context(), path, newBody("content of "+string(path)), object.PutOptions{})))
		check(f, cluster.CachePath(f.Context(), path))
		info, err := cluster.Store.Head(f.Context(), path)
		check(f, err)
		for method, payload := range native.EncodeSampleRequests(path, info.Fingerprint) {
			f.Add(method, payload)
		}
	}
	client := rpc.NewClient(cluster.Workers[0].Member.Address, nativetest.Restricted, nil)
	f.Cleanup(client.Close)
	f.Fuzz(func(t *testing.T, method uint8, payload []byte) {
		call := rpc.NewCall(method)
		call.Request = payload
		err := client.Call(t.Context(), rpc.SmallClass, call)
		if native.IsMutation(method) {
			err = client.Stream(t.Context(), call, nil, object.LocalCaller)
		}
		if errors.Is(err, rpc.ErrDisconnected) || strings.Contains(string(call.Data), "hidden") {
			t.Errorf("the call returned %q and %v", call.Data, err)
		}
		check(t, getError(cluster.Store.Head(t.Context(), "test/hidden")))
		native.DecodeAsEveryResponse(payload)
	})
}
