package storetest

import (
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// RunContract runs the contract suite against backend, each case in a bucket of its own.
func RunContract(t *testing.T, backend object.Backend) {
	for name, check := range map[string]func(Session){
		"Buckets": checkBuckets, "Versions": checkVersions, "Attributes": checkAttributes, "Keys": checkKeys,
		"Ranges": checkRanges, "ReadConditions": checkReadConditions, "PutConditions": checkPutConditions,
		"ConcurrentConditionalPuts": checkConcurrentConditionalPuts, "DeleteConditions": checkDeleteConditions,
		"Copy":      checkCopy,
		"ListOrder": checkListOrder, "ListPages": checkListPages, "ListIsNoSnapshot": checkListIsNoSnapshot,
		"Multipart": checkMultipart, "MultipartErrors": checkMultipartErrors, "MultipartConditions": checkMultipartConditions,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := Session{T: t, Backend: backend, Bucket: "contract-" + strings.ToLower(rand.Text()), Name: "store"}
			s.ExpectError("CreateBucket", backend.CreateBucket(t.Context(), s.Bucket), nil)
			check(s)
		})
	}
}

var (
	ifAbsent     = object.WriteConditions{IfNoneMatch: "*"}
	ifMismatched = object.WriteConditions{IfMatch: computeMD5("other content").Quoted()}
)

func computeMD5(content string) object.ETag {
	return object.ETag{Digest: md5.Sum([]byte(content)), Form: 1}
}

func expectEqual[T comparable](s Session, description string, actual, expected T) {
	s.T.Helper()
	if actual != expected {
		s.T.Errorf("%s is %v, expected %v", description, actual, expected)
	}
}

func newError(code string) error { return &object.Error{Code: code} }

func checkBuckets(s Session) {
	buckets, err := s.Backend.ListBuckets(s.Context())
	s.ExpectError("ListBuckets", err, nil)
	expectEqual(s, "the bucket's presence",
		slices.ContainsFunc(buckets, func(b object.Bucket) bool { return b.Name == s.Bucket }), true)
	s.ExpectError("CreateBucket with an invalid name", s.Backend.CreateBucket(s.Context(), "Invalid_Name"),
		object.ErrInvalidBucketName)
	s.Put("key", "content")
	s.ExpectError("DeleteBucket", s.Backend.DeleteBucket(s.Context(), s.Bucket), newError("BucketNotEmpty"))
	s.Delete("key")
	s.ExpectError("DeleteBucket", s.Backend.DeleteBucket(s.Context(), s.Bucket), nil)
	s.ExpectError("HeadBucket", s.Backend.HeadBucket(s.Context(), s.Bucket), object.ErrNoSuchBucket)
	_, err = s.TryPut("key", "content", object.WriteConditions{})
	s.ExpectError("PUT", err, object.ErrNoSuchBucket)
	_, err = s.TryList(s.NewListRequest("", ""))
	s.ExpectError("LIST", err, object.ErrNoSuchBucket)
}

func checkVersions(s Session) {
	s.ExpectAbsent("key")
	for _, content := range []string{"first", "", strings.Repeat("large", 100_000), "first"} {
		startTime := time.Now().Unix()
		expectEqual(s, "the ETag of the PUT", s.Put("key", content), computeMD5(content))
		version := s.ExpectContent("key", content).Fingerprint
		expectEqual(s, "the ETag of the GET", version.ETag, computeMD5(content))
		expectEqual(s, "the fingerprint of the HEAD", s.Head("key").Fingerprint, version)
		expectEqual(s, "the fingerprint of the LIST", s.List(s.NewListRequest("", ""))[0].Fingerprint, version)
		// File times come from a coarse clock, which can be a tick behind.
		if version.LastModified < startTime-1 || version.LastModified > time.Now().Unix() {
			s.T.Errorf("Last-Modified is %d for a PUT that started at %d", version.LastModified, startTime)
		}
	}
	s.Delete("key")
	s.ExpectAbsent("key")
	s.ExpectNames(s.NewListRequest("", ""))
	s.Delete("key")
}

func checkAttributes(s Session) {
	for _, color := range []string{"red", "<blue> & green"} {
		etag := s.PutWithAttributes("key", "content",
			object.Attributes("content-type: text/csv\r\nx-amz-meta-color: "+color+"\r\n"))
		expectEqual(s, "the ETag", etag, computeMD5("content"))
		for _, info := range []object.Info{s.Head("key"), s.ExpectContent("key", "content")} {
			expectEqual(s, "Content-Type", info.Attributes.Get("content-type"), "text/csv")
			expectEqual(s, "x-amz-meta-color", info.Attributes.Get("x-amz-meta-color"), color)
		}
	}
}

func checkKeys(s Session) {
	keys := []string{"A", "a", "a b", "a%2Fb", "a&<b>", "a+b", "a?b#c", "é/日本語"}
	for _, key := range keys {
		s.Put(key, "content of "+key)
	}
	for _, key := range keys {
		s.ExpectContent(key, "content of "+key)
	}
	s.ExpectNames(s.NewListRequest("", ""), keys...)
	_, err := s.TryPut(strings.Repeat("k", object.MaxKeyLength+1), "content", object.WriteConditions{})
	s.ExpectError("PUT of a long key", err, object.ErrKeyTooLong)
}

func checkRanges(s Session) {
	s.Put("key", "0123456789")
	s.Put("empty", "")
	for selected, expected := range map[object.Range]string{
		{IsSet: true, Offset: 2, Length: 3}:       "234",
		{IsSet: true, Offset: 7, Length: -1}:      "789",
		{IsSet: true, Length: 101}:                "0123456789",
		{IsSet: true, IsSuffix: true, Length: 2}:  "89",
		{IsSet: true, IsSuffix: true, Length: 15}: "0123456789",
	} {
		result, content, err := s.TryGet("key", object.GetOptions{Range: selected})
		s.ExpectError(fmt.Sprintf("GET %+v", selected), err, nil)
		expectEqual(s, fmt.Sprintf("the content of %+v", selected), content, expected)
		expectEqual(s, "the offset and size", [2]int64{result.Offset, result.Size}, [2]int64{int64(expected[0] - '0'), 10})
	}
	for key, expected := range map[string]error{
		"key": object.ErrInvalidRange, "empty": object.ErrInvalidRange, "absent": object.ErrNotFound,
	} {
		_, _, err := s.TryGet(key, object.GetOptions{Range: object.Range{IsSet: true, Offset: s.Head(key).Size, Length: 100}})
		s.ExpectError("GET past the end of "+key, err, expected)
	}
}

func checkReadConditions(s Session) {
	etag, other := s.Put("key", "content").Quoted(), ifMismatched.IfMatch
	modifiedAt := s.Head("key").LastModified
	for conditions, expected := range map[object.ReadConditions]error{
		{IfMatch: etag}:                                       nil,
		{IfMatch: other}:                                      object.ErrPreconditionFailed,
		{IfNoneMatch: etag}:                                   object.ErrNotModified,
		{IfNoneMatch: other}:                                  nil,
		{IfModifiedSince: modifiedAt - 60}:                    nil,
		{IfUnmodifiedSince: modifiedAt - 60}:                  object.ErrPreconditionFailed,
		{IfMatch: etag, IfUnmodifiedSince: modifiedAt - 60}:   nil,
		{IfNoneMatch: etag, IfModifiedSince: modifiedAt - 60}: object.ErrNotModified,
	} {
		_, _, err := s.TryGet("key", object.GetOptions{Conditions: conditions, Range: object.Range{IsSet: true, Length: 1}})
		s.ExpectError(fmt.Sprintf("GET with %+v", conditions), err, expected)
	}
}

// checkWriteConditions checks the conditions of write, which stores "content" at "key".
func checkWriteConditions(s Session, write func(object.WriteConditions) error) {
	s.ExpectError("If-Match on an absent key", write(ifMismatched), object.ErrNotFound)
	s.ExpectAbsent("key")
	s.ExpectError("If-None-Match on an absent key", write(ifAbsent), nil)
	s.ExpectContent("key", "content")
	etag := s.Put("key", "previous")
	s.ExpectError("If-None-Match on an existing key", write(ifAbsent), object.ErrPreconditionFailed)
	s.ExpectError("a mismatched If-Match", write(ifMismatched), object.ErrPreconditionFailed)
	s.ExpectContent("key", "previous")
	s.ExpectError("a matching If-Match", write(object.WriteConditions{IfMatch: etag.Quoted()}), nil)
	s.ExpectContent("key", "content")
}

func checkPutConditions(s Session) {
	checkWriteConditions(s, func(conditions object.WriteConditions) error {
		_, err := s.TryPut("key", "content", conditions)
		return err
	})
}

func checkConcurrentConditionalPuts(s Session) {
	conditions := ifAbsent
	for round := range 10 {
		var group errgroup.Group
		var winner atomic.Pointer[string]
		for writerIndex := range 8 {
			group.Go(func() error {
				content := fmt.Sprint(round, writerIndex)
				_, err := s.TryPut("key", content, conditions)
				switch {
				case errors.Is(err, object.ErrPreconditionFailed), errors.Is(err, object.ErrConflict):
					return nil
				case err == nil && !winner.CompareAndSwap(nil, &content):
					return fmt.Errorf("two PUTs succeeded with %+v", conditions)
				}
				return err
			})
		}
		s.ExpectError("concurrent PUTs", group.Wait(), nil)
		if winner.Load() == nil {
			s.T.Fatalf("no PUT succeeded with %+v", conditions)
		}
		conditions = object.WriteConditions{IfMatch: s.ExpectContent("key", *winner.Load()).ETag.Quoted()}
	}
}

func checkDeleteConditions(s Session) {
	etag := s.Put("key", "content")
	s.ExpectError("DELETE with a mismatched If-Match", s.TryDelete("key", ifMismatched), object.ErrPreconditionFailed)
	s.ExpectContent("key", "content")
	s.ExpectError("DELETE with a matching If-Match", s.TryDelete("key", object.WriteConditions{IfMatch: etag.Quoted()}), nil)
	s.ExpectAbsent("key")
}

func checkCopy(s Session) {
	s.PutWithAttributes("source +%", "content", "x-amz-meta-color: red\r\n")
	source := object.CopySource{Path: s.Path("source +%")}
	tryCopy := func(source object.CopySource, options object.CopyOptions) error {
		_, err := s.Backend.Copy(s.Context(), s.Path("key"), source, options)
		return err
	}
	checkWriteConditions(s, func(conditions object.WriteConditions) error {
		return tryCopy(source, object.CopyOptions{PutOptions: object.PutOptions{Conditions: conditions}})
	})
	expectEqual(s, "the ETag of the copy", s.Head("key").ETag, computeMD5("content"))
	expectEqual(s, "the copied attribute", s.Head("key").Attributes.Get("x-amz-meta-color"), "red")
	s.ExpectError("copy", tryCopy(source, object.CopyOptions{
		ReplaceAttributes: true, PutOptions: object.PutOptions{Attributes: "x-amz-meta-color: blue\r\n"},
	}), nil)
	expectEqual(s, "the replaced attribute", s.Head("key").Attributes.Get("x-amz-meta-color"), "blue")
	source.Conditions.IfMatch = ifMismatched.IfMatch
	s.ExpectError("copy with a false source condition", tryCopy(source, object.CopyOptions{}), object.ErrPreconditionFailed)
	s.ExpectError("copy of an absent key", tryCopy(object.CopySource{Path: s.Path("absent")}, object.CopyOptions{}),
		object.ErrNotFound)
}

func checkListOrder(s Session) {
	keys := []string{"p/a-b", "p/a.txt", "p/a/b", "p/a/z", "p/a0", "p/b/c/d", "q"}
	for _, key := range slices.Backward(keys) {
		s.Put(key, "content")
	}
	for _, maxKeys := range []int{1, 2, object.StorePageSize} {
		s.ExpectNames(object.ListRequest{Prefix: s.Path(""), MaxKeys: maxKeys}, keys...)
		s.ExpectNames(object.ListRequest{Prefix: s.Path("p/"), Delimiter: "/", MaxKeys: maxKeys}, "p/a-b", "p/a.txt",
			"p/a/", "p/a0", "p/b/")
		s.ExpectNames(object.ListRequest{Prefix: s.Path("p/a"), Delimiter: "/", MaxKeys: maxKeys}, "p/a-b", "p/a.txt",
			"p/a/", "p/a0")
		s.ExpectNames(object.ListRequest{Prefix: s.Path("p/"), StartAfter: "p/a/m", MaxKeys: maxKeys}, "p/a/z", "p/a0",
			"p/b/c/d")
		s.ExpectNames(object.ListRequest{Prefix: s.Path("p/"), StartAfter: "p/a0", MaxKeys: maxKeys}, "p/b/c/d")
	}
	s.Delete("p/b/c/d")
	s.ExpectNames(s.NewListRequest("p/b", "/"))
}

func checkListPages(s Session) {
	var keys []string
	var group errgroup.Group
	group.SetLimit(16)
	for index := range object.StorePageSize + 5 {
		key := fmt.Sprintf("d/%04d", index)
		keys = append(keys, key)
		group.Go(func() error {
			_, err := s.TryPut(key, "", object.WriteConditions{})
			return err
		})
	}
	s.ExpectError("PUT", group.Wait(), nil)
	page, err := s.Backend.List(s.Context(), object.ListRequest{Prefix: s.Path("d/"), MaxKeys: 5000})
	s.ExpectError("LIST", err, nil)
	expectEqual(s, "the entry count of the first page", page.Count, object.StorePageSize)
	s.ExpectNames(s.NewListRequest("d/", "/"), keys...)
}

func checkListIsNoSnapshot(s Session) {
	for _, key := range []string{"a", "b", "d"} {
		s.Put(key, "content")
	}
	page, err := s.Backend.List(s.Context(), object.ListRequest{Prefix: s.Path(""), MaxKeys: 1})
	s.ExpectError("LIST", err, nil)
	s.Delete("b")
	s.Put("c", "content")
	s.ExpectNames(object.ListRequest{Prefix: s.Path(""), Token: page.NextToken, MaxKeys: 1}, "c", "d")
}

func checkMultipart(s Session) {
	first, second := strings.Repeat("0123456789abcdef", 5<<20/16), "tail"
	upload := s.UploadParts("key", first, second)
	s.ExpectAbsent("key")
	parts, err := s.Backend.ListParts(s.Context(), upload.Upload)
	s.ExpectError("ListParts", err, nil)
	if len(parts) != 2 || parts[1].ETag != computeMD5(second) || parts[0].Size != int64(len(first)) {
		s.T.Errorf("ListParts returned %+v, expected the two parts", parts)
	}
	uploads, err := s.Backend.ListUploads(s.Context(), s.Path(""))
	if err != nil || len(uploads) != 1 || uploads[0].Upload != upload.Upload {
		s.T.Errorf("ListUploads returned %+v, %v, expected %+v", uploads, err, upload.Upload)
	}
	etag, err := s.TryComplete(upload, object.WriteConditions{})
	s.ExpectError("Complete", err, nil)
	firstDigest, secondDigest := md5.Sum([]byte(first)), md5.Sum([]byte(second))
	expectEqual(s, "the ETag", etag.String(), computeMD5(string(firstDigest[:])+string(secondDigest[:])).String()+"-2")
	expectEqual(s, "the ETag of the GET", s.ExpectContent("key", first+second).ETag, etag)
	if tags, err := s.Backend.ListTags(s.Context(), upload.Path); err != nil || len(tags) > 0 {
		s.T.Errorf("ListTags returned %v, %v, expected no tags", tags, err)
	}
	_, err = s.Backend.ListTags(s.Context(), s.Path("absent"))
	s.ExpectError("ListTags of an absent key", err, object.ErrNotFound)

	boundary := object.Range{IsSet: true, Offset: int64(len(first)) - 2, Length: 4}
	copied := s.UploadParts("copy")
	part := object.Part{Number: 7}
	part.Fingerprint, err = s.Backend.UploadPartCopy(s.Context(), copied.Upload, part.Number,
		object.CopySource{Path: s.Path("key"), Range: boundary})
	s.ExpectError("UploadPartCopy", err, nil)
	copied.Parts = []object.Part{part}
	_, err = s.TryComplete(copied, object.WriteConditions{})
	s.ExpectError("Complete", err, nil)
	s.ExpectContent("copy", "efta")
}

func checkMultipartErrors(s Session) {
	upload := s.UploadParts("key", "small", "small too")
	_, err := s.TryComplete(upload, object.WriteConditions{})
	s.ExpectError("Complete with a small first part", err, newError("EntityTooSmall"))
	upload.Parts = []object.Part{{Number: 1, Fingerprint: upload.Parts[1].Fingerprint}}
	_, err = s.TryComplete(upload, object.WriteConditions{})
	s.ExpectError("Complete with a wrong part ETag", err, newError("InvalidPart"))
	s.ExpectError("Abort", s.Backend.AbortUpload(s.Context(), upload.Upload), nil)
	_, err = s.Backend.UploadPart(s.Context(), upload.Upload, 1, NewBody("late"))
	s.ExpectError("UploadPart after Abort", err, object.ErrNoSuchUpload)
	s.ExpectAbsent("key")
}

func checkMultipartConditions(s Session) {
	checkWriteConditions(s, func(conditions object.WriteConditions) error {
		_, err := s.TryComplete(s.UploadParts("key", "content"), conditions)
		return err
	})
}
