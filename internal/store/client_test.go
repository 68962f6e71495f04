package store_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const testPath object.Path = emulatortest.Bucket + "/d/key"

func newClient(t testing.TB, endpoint string) *store.Client {
	client, err := store.New(t.Context(), store.Config{
		Endpoint: endpoint, AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey, ReadTimeout: 500 * time.Millisecond,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func startStore(t testing.TB, faults ...emulator.Fault) (*emulatortest.Server, *store.Client) {
	server := emulatortest.Start(t, "prefix=many/,count=2500,size=4KiB")
	for _, fault := range faults {
		if _, err := server.AddFault(t.Context(), fault); err != nil {
			t.Fatal(err)
		}
	}
	return server, newClient(t, server.Endpoint)
}

func newBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func putObject(t testing.TB, writer object.Writer, path object.Path, data []byte, attributes object.Attributes) {
	t.Helper()
	if _, err := writer.Put(t.Context(), path, newBody(data), object.PutOptions{Attributes: attributes}); err != nil {
		t.Fatal(err)
	}
}

func TestHeadGetAndListAgree(t *testing.T) {
	_, client := startStore(t)
	attributes := object.Attributes("content-type: text/x\r\nexpires: soon\r\nx-amz-meta-a: b c\r\n")
	for _, key := range []string{"d/a b+%2F&<\x03\r\né", "d//x/../y", "/d", "d/"} {
		path, before := object.NewPath(emulatortest.Bucket, key), clock.Now()
		putObject(t, client, path, []byte("0123456789"), attributes)
		info, timing, err := client.ObserveHead(t.Context(), path)
		if err != nil || info.Attributes != attributes || timing.Date < info.LastModified || timing.StartedAt < before {
			t.Fatalf("HEAD of %q returned %+v, %+v, %v", key, info, timing, err)
		}
		result, err := client.Get(t.Context(), path, object.GetOptions{Range: object.Range{IsSet: true, IsSuffix: true, Length: 3}})
		if err != nil || result.Info != info || result.Offset != 7 {
			t.Fatalf("GET of %q returned %+v, %v, expected %+v at offset 7", key, result, err, info)
		}
		if err := errors.Join(iotest.TestReader(result.Body, []byte("789")), result.Body.Close()); err != nil {
			t.Error(err)
		}
		page, err := client.List(t.Context(), object.ListRequest{Prefix: path, MaxKeys: 1})
		if expected := object.Entries(nil).Append(key, info.Fingerprint); err != nil || !bytes.Equal(page.Entries, expected) {
			t.Errorf("LIST of %q returned %q, %v, expected %q", key, page.Entries, err, expected)
		}
	}
}

func TestReadsAreRetried(t *testing.T) {
	for _, fault := range []emulator.Fault{
		{Kind: emulator.FaultError, Count: 2},
		{Kind: emulator.FaultError, Status: 503, Count: 3},
		{Kind: emulator.FaultErrorInBody, Count: 2},
		{Kind: emulator.FaultHoldRequest, Count: 1},
		{Kind: emulator.FaultDropRequest, Skip: 1, Count: 2},
		{Kind: emulator.FaultShortPage, Skip: 1, Count: 2},
	} {
		t.Run(string(fault.Kind), func(t *testing.T) {
			_, client := startStore(t, fault)
			count := 0
			for _, err := range store.ListAll(t.Context(), client, object.ListRequest{Prefix: "test/many/", MaxKeys: 1000}) {
				count++
				if err != nil {
					t.Fatal(err)
				}
			}
			if count != 2500 {
				t.Errorf("listed %d keys, expected 2500", count)
			}
		})
	}
}

func TestStorePauseDoesNotExhaustTheRetryBudget(t *testing.T) {
	const readCount = 400
	server, client := startStore(t, emulator.Fault{Kind: emulator.FaultHoldRequest, Count: readCount})
	putObject(t, server.Store, testPath, nil, "")
	var group errgroup.Group
	for range readCount {
		group.Go(func() error {
			_, err := client.Head(t.Context(), testPath)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

func TestFailedReadIsNeverAbsent(t *testing.T) {
	server, client := startStore(t, emulator.Fault{Kind: emulator.FaultError})
	if _, err := client.Head(t.Context(), testPath); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("HEAD returned %v, expected ErrUnavailable", err)
	}
	_, _ = client.NewControlClient().Head(t.Context(), testPath)
	if stats, _ := server.GetStats(t.Context()); stats.SumRequests() != 4+1 {
		t.Errorf("the store received %d requests, expected 4 and 1 from the control client", stats.SumRequests())
	}
}

func TestInterruptedBodyResumesTheSameVersion(t *testing.T) {
	data := dataset.Generate(1, 1<<20)
	for _, kind := range []emulator.FaultKind{emulator.FaultCutBody, emulator.FaultHoldBody} {
		for _, isOverwritten := range []bool{false, true} {
			server, client := startStore(t, emulator.Fault{Kind: kind, Limit: 100_000, Count: 1})
			putObject(t, server.Store, testPath, data, "")
			result, err := client.Get(t.Context(), testPath, object.GetOptions{})
			if err != nil {
				t.Fatal(err)
			}
			if isOverwritten {
				putObject(t, server.Store, testPath, dataset.Generate(2, 1<<20), "")
			}
			actual, err := io.ReadAll(result.Body)
			_ = result.Body.Close()
			if !bytes.HasPrefix(data, actual) || errors.Is(err, object.ErrVersionChanged) != isOverwritten || (!isOverwritten && len(actual) != len(data)) {
				t.Errorf("%s, overwritten %t: read %d bytes with error %v", kind, isOverwritten, len(actual), err)
			}
		}
	}
}

func TestMutationErrorsTellTheOutcome(t *testing.T) {
	for _, test := range []struct {
		fault    emulator.Fault
		expected error
	}{
		{emulator.Fault{Kind: emulator.FaultLoseResponse}, object.ErrInternal},
		{emulator.Fault{Kind: emulator.FaultErrorInBody}, object.ErrInternal},
		{emulator.Fault{Kind: emulator.FaultError}, object.ErrInternal},
		{emulator.Fault{Kind: emulator.FaultError, Status: 503, Code: "ServiceUnavailable"}, object.ErrInternal},
		{emulator.Fault{Kind: emulator.FaultError, Status: 503, Code: "SlowDown"}, object.ErrThrottled},
	} {
		test.fault.Operations = []string{"CopyObject", "CompleteMultipartUpload"}
		server, client := startStore(t, test.fault)
		putObject(t, client, testPath, []byte("a"), "")
		_, copyErr := client.Copy(t.Context(), testPath+"2", object.CopySource{Path: testPath}, object.CopyOptions{})
		upload := object.Upload{Path: testPath}
		upload.ID, _ = client.CreateUpload(t.Context(), testPath, object.PutOptions{})
		etag, _ := client.UploadPart(t.Context(), upload, 1, newBody([]byte("b")))
		_, completeErr := client.CompleteUpload(t.Context(), upload, []object.Part{{Number: 1, Fingerprint: object.Fingerprint{ETag: etag}}}, object.MutationOptions{})
		if stats, _ := server.GetStats(t.Context()); !errors.Is(copyErr, test.expected) || !errors.Is(completeErr, test.expected) || stats.SumRequests() != 5 {
			t.Errorf("%+v: errors are %v and %v after %v, expected %v and no resend", test.fault, copyErr, completeErr, stats.Requests, test.expected)
		}
	}
}

func TestErrorInBodyFailsPutAndDelete(t *testing.T) {
	_, client := startStore(t, emulator.Fault{Kind: emulator.FaultErrorInBody, Operations: []string{"PutObject", "DeleteObject"}})
	for _, content := range []string{"", "a"} {
		source, expected := bytes.NewReader([]byte(content)), object.ErrInternal
		_, err := client.Put(t.Context(), testPath, object.Body{Reader: source, Size: source.Size()}, object.PutOptions{})
		if source.Len() > 0 { // The response arrived before the body was sent, which proves that the PUT was not applied.
			expected = object.ErrUnavailable
		}
		if !errors.Is(err, expected) {
			t.Errorf("the PUT of %q returned %v with %d bytes unsent, expected %v", content, err, source.Len(), expected)
		}
	}
	if err := client.Delete(t.Context(), testPath, object.MutationOptions{}); !errors.Is(err, object.ErrInternal) {
		t.Errorf("the DELETE returned %v, expected %v", err, object.ErrInternal)
	}
}

func TestRefusedMutationIsNotApplied(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
	if err := newClient(t, "http://"+listener.Addr().String()).Delete(t.Context(), testPath, object.MutationOptions{}); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("DELETE returned %v, expected ErrUnavailable", err)
	}
}

func TestFailedBodyStoresNothing(t *testing.T) {
	server, client := startStore(t)
	badDigest := &object.Error{Code: "BadDigest", Status: 400}
	for _, test := range []struct {
		body     object.Body
		expected error
	}{
		{object.Body{Reader: io.MultiReader(strings.NewReader("abc"), iotest.ErrReader(badDigest)), Size: 3}, badDigest},
		{object.Body{Reader: iotest.ErrReader(badDigest)}, badDigest},
		{object.Body{Reader: strings.NewReader("abc"), Size: 4}, store.ErrIncompleteBody},
		{object.Body{Reader: strings.NewReader("abc"), Size: 2}, store.ErrIncompleteBody},
	} {
		_, err := client.Put(t.Context(), testPath, test.body, object.PutOptions{})
		if _, headErr := server.Store.Head(t.Context(), testPath); !errors.Is(err, test.expected) || headErr == nil {
			t.Errorf("PUT of %d bytes returned %v and HEAD %v, expected %v and no object", test.body.Size, err, headErr, test.expected)
		}
	}
	putObject(t, client, testPath, nil, "")
}

func TestInvalidInputSendsNoRequest(t *testing.T) {
	_, client := startStore(t)
	_, attributeErr := client.Put(t.Context(), testPath, newBody(nil), object.PutOptions{Attributes: "x-amz-copy-source: a/b\r\n"})
	_, bucketErr := client.Head(t.Context(), "../test/key")
	abortErr := client.AbortUpload(t.Context(), object.Upload{Path: testPath})
	if !errors.Is(attributeErr, object.ErrInvalidArgument) || !errors.Is(bucketErr, object.ErrInvalidBucketName) || !errors.Is(abortErr, object.ErrNoSuchUpload) {
		t.Errorf("errors are %v, %v and %v", attributeErr, bucketErr, abortErr)
	}
	customerKey := object.PutOptions{Attributes: "x-amz-server-side-encryption-customer-key: key\r\n"}
	if _, err := client.Put(t.Context(), testPath, newBody(nil), customerKey); !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("PUT with an SSE-C key returned %v, expected InvalidArgument", err)
	}
	for name, count := range client.Stats().Requests {
		if count > 0 {
			t.Errorf("%d %s requests were sent", count, name)
		}
	}
}

func TestProbe(t *testing.T) {
	ignore := func(operation string) emulator.Fault {
		return emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{operation}}
	}
	for name, test := range map[string]struct {
		fault       emulator.Fault
		expected    store.Capabilities
		expectedErr error
	}{
		"server errors":  {fault: emulator.Fault{Kind: emulator.FaultError, Operations: []string{"PutObject"}, Count: 3}},
		"DELETE":         {fault: ignore("DeleteObject"), expected: store.Capabilities{IgnoresDeleteConditions: true}},
		"copy":           {fault: ignore("CopyObject"), expected: store.Capabilities{IgnoresCopyConditions: true, IgnoresSourceConditions: true}},
		"part copy":      {fault: ignore("UploadPartCopy"), expected: store.Capabilities{IgnoresSourceConditions: true}},
		"complete":       {fault: ignore("CompleteMultipartUpload"), expected: store.Capabilities{IgnoresCompleteConditions: true}},
		"PUT":            {fault: ignore("PutObject"), expectedErr: store.ErrUnsupportedStore},
		"GET":            {fault: ignore("GetObject"), expectedErr: store.ErrUnsupportedStore},
		"unordered LIST": {fault: emulator.Fault{Kind: emulator.FaultUnorderedListing}, expectedErr: store.ErrUnsupportedStore},
	} {
		t.Run(name, func(t *testing.T) {
			server, client := startStore(t, test.fault)
			actual, err := store.Probe(t.Context(), client, emulator.DefaultControl)
			if actual != test.expected || !errors.Is(err, test.expectedErr) {
				t.Errorf("Probe returned %+v, %v, expected %+v, %v", actual, err, test.expected, test.expectedErr)
			}
			if page, err := server.Store.List(t.Context(), object.ListRequest{Prefix: emulator.DefaultControl, MaxKeys: 10}); err != nil || page.Count > 0 {
				t.Errorf("Probe left %d objects (%v)", page.Count, err)
			}
		})
	}
}

func BenchmarkSmallGet(b *testing.B) {
	server, client := startStore(b)
	putObject(b, server.Store, testPath, make([]byte, 4096), "")
	b.ReportAllocs()
	for b.Loop() {
		result, err := client.Get(b.Context(), testPath, object.GetOptions{})
		if err != nil {
			b.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, result.Body)
		_ = result.Body.Close()
	}
}
