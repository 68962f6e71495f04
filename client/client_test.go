package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

var check = nativetest.Check

func startClient(t *testing.T) (*nativetest.Cluster, *client.Client) {
	cluster := nativetest.Start(t, 3)
	t.Setenv("RINGCACHE_ENDPOINTS", " "+strings.Join(cluster.GetAddresses(), ", ")+",\r\n")
	t.Setenv("AWS_ACCESS_KEY_ID", nativetest.Unrestricted.KeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", nativetest.Unrestricted.Secret)
	cache, err := client.Dial(t.Context(), client.ConfigFromEnvironment())
	check(t, err)
	t.Cleanup(func() { cache.Close() })
	return cluster, cache
}

func putFile(t *testing.T, cache *client.Client, path client.Path, data []byte) {
	t.Helper()
	_, err := cache.Put(t.Context(), path, data, client.PutOptions{})
	check(t, err)
}

func TestDialNamesTheCause(t *testing.T) {
	cluster := nativetest.Start(t, 1)
	closed := nativetest.Listen(t)
	closed.Close()
	id, secret := nativetest.Unrestricted.KeyID, nativetest.Unrestricted.Secret
	for expected, config := range map[string]client.Config{
		"RINGCACHE_ENDPOINTS": {AccessKeyID: id, SecretAccessKey: secret},
		"AWS_ACCESS_KEY_ID":   {Endpoints: cluster.GetAddresses()},
		"not host:port":       {Endpoints: []string{"http://127.0.0.1:1"}, AccessKeyID: id, SecretAccessKey: secret},
		"rejected access key": {Endpoints: cluster.GetAddresses(), AccessKeyID: id, SecretAccessKey: "wrong"},
		"connection refused":  {Endpoints: []string{closed.Addr().String()}, AccessKeyID: id, SecretAccessKey: secret, RetryTimeout: time.Second},
	} {
		if _, err := client.Dial(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Dial returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestWriteAndReadBack(t *testing.T) {
	_, cache := startClient(t)
	for _, size := range []int64{0, 1, 4096, 1 << 20, 1<<20 + 1, 8 << 20, 8<<20 + 1, 17 << 20} {
		expected := dataset.Generate(uint64(size), size)
		for name, write := range map[string]func(client.Path) error{
			"Put": func(path client.Path) error {
				_, err := cache.Put(t.Context(), path, expected, client.PutOptions{})
				return err
			},
			"Write": func(path client.Path) error {
				writer := cache.Create(t.Context(), path, client.PutOptions{})
				_, err := writer.Write(expected)
				return errors.Join(err, writer.Close())
			},
			"ReadFrom": func(path client.Path) error {
				writer := cache.Create(t.Context(), path, client.PutOptions{})
				_, err := writer.ReadFrom(iotest.HalfReader(bytes.NewReader(expected)))
				return errors.Join(err, writer.Close())
			},
		} {
			path := client.NewPath("test", fmt.Sprint(name, "/../\xff ", size))
			check(t, write(path))
			if version, err := cache.Stat(t.Context(), path); err != nil || strings.Contains(version.ETag.String(), "-") != (size > 8<<20) {
				t.Errorf("%s of %d bytes has the ETag %s (%v), expected a multipart upload only above 8 MiB", name, size, version.ETag, err)
			}
			actual, err := cache.ReadFile(t.Context(), path)
			check(t, err)
			file, err := cache.Open(t.Context(), path)
			check(t, err)
			var streamed bytes.Buffer
			_, err = io.Copy(&streamed, file)
			check(t, errors.Join(err, file.Close()))
			if !bytes.Equal(actual, expected) || !bytes.Equal(streamed.Bytes(), expected) {
				t.Errorf("%s of %d bytes: ReadFile returned %d bytes and WriteTo %d, or other content", name, size, len(actual), streamed.Len())
			}
		}
	}
}

func TestFailedWriterStoresNothing(t *testing.T) {
	cluster, cache := startClient(t)
	for _, size := range []int64{100, 9 << 20} {
		writer := cache.Create(t.Context(), "test/failed", client.PutOptions{})
		_, err := writer.ReadFrom(io.MultiReader(dataset.NewReader(1, size), iotest.ErrReader(io.ErrUnexpectedEOF)))
		if closeErr := writer.Close(); !errors.Is(err, io.ErrUnexpectedEOF) || !errors.Is(closeErr, io.ErrUnexpectedEOF) {
			t.Errorf("ReadFrom returned %v and Close %v, expected the source's error from both", err, closeErr)
		}
		writer = cache.Create(t.Context(), "test/failed", client.PutOptions{})
		_, err = writer.ReadFrom(dataset.NewReader(1, size))
		check(t, err)
		writer.Abort()
		if writer.Close() == nil {
			t.Error("Close succeeded after Abort")
		}
	}
	uploads, err := cluster.Store.ListUploads(t.Context(), "test/")
	check(t, err)
	if _, err := cache.Stat(t.Context(), "test/failed"); !errors.Is(err, client.ErrNotFound) || len(uploads) > 0 {
		t.Errorf("Stat returned %v with %d pending uploads, expected ErrNotFound and none", err, len(uploads))
	}
}

func TestFailedCopyFromAFileStoresNothing(t *testing.T) {
	_, cache := startClient(t)
	putFile(t, cache, "test/destination", []byte("complete"))
	for name, copyFile := range map[string]func(*client.Writer, *client.File) (int64, error){
		"io.Copy":      func(w *client.Writer, f *client.File) (int64, error) { return io.Copy(w, f) },
		"WriteRangeTo": func(w *client.Writer, f *client.File) (int64, error) { return f.WriteRangeTo(t.Context(), w, 0, 3) },
	} {
		putFile(t, cache, "test/source", []byte("old"))
		file, err := cache.Open(t.Context(), "test/source")
		check(t, err)
		putFile(t, cache, "test/source", []byte("new"))
		writer := cache.Create(t.Context(), "test/destination", client.PutOptions{})
		_, err = copyFile(writer, file)
		if closeErr := writer.Close(); !errors.Is(err, client.ErrVersionChanged) || !errors.Is(closeErr, client.ErrVersionChanged) {
			t.Errorf("%s returned %v and Close %v, expected ErrVersionChanged from both", name, err, closeErr)
		}
	}
	if data, err := cache.ReadFile(t.Context(), "test/destination"); string(data) != "complete" {
		t.Errorf("the destination has %q (%v), expected its previous bytes", data, err)
	}
}

func TestConditionsAttributesCopyAndDelete(t *testing.T) {
	_, cache := startClient(t)
	attributes, err := client.NewAttributes(map[string]string{"Content-Type": "text/plain"})
	check(t, err)
	options := client.PutOptions{Attributes: attributes, Conditions: client.WriteConditions{IfNoneMatch: "*"}}
	etag, err := cache.Put(t.Context(), "test/source", []byte("data"), options)
	check(t, err)
	for _, size := range []int{1, 9 << 20} {
		if _, err := cache.Put(t.Context(), "test/source", make([]byte, size), options); !errors.Is(err, client.ErrPreconditionFailed) {
			t.Errorf("conditional Put of %d bytes returned %v, expected ErrPreconditionFailed", size, err)
		}
	}
	_, err = cache.Copy(t.Context(), "test/copy", "test/source")
	check(t, errors.Join(err, cache.Delete(t.Context(), "test/source")))
	info, err := cache.Head(t.Context(), "test/copy")
	check(t, err)
	versions, err := cache.StatBatch(t.Context(), []client.Path{"test/source", "test/copy"})
	check(t, err)
	if info.ETag != etag || info.Attributes != attributes || !slices.Equal(versions, []client.Version{{}, info.Fingerprint}) {
		t.Errorf("Head returned %+v and StatBatch %+v, expected only the copy with ETag %s", info, versions, etag)
	}
}

func TestReadInto(t *testing.T) {
	_, cache := startClient(t)
	const size = 3<<20 + 5
	content := dataset.Generate(1, size)
	putFile(t, cache, "test/file", content)
	for _, test := range []struct{ offset, bufferSize, start, end int64 }{
		{0, 10, 0, 10}, {0, 0, 0, 0}, {1<<20 - 3, 6, 1<<20 - 3, 1<<20 + 3}, {7, 4 << 20, 7, size}, {size, 10, 0, 0},
		{-8, 8, size - 8, size}, {-8, 100, size - 8, size}, {-2 << 20, 10, 1<<20 + 5, 1<<20 + 15}, {-4 << 20, 10, 0, 10},
	} {
		buffer := make([]byte, test.bufferSize)
		count, version, err := cache.ReadInto(t.Context(), "test/file", buffer, test.offset)
		if err != nil || version.Size != size || !bytes.Equal(buffer[:count], content[test.start:test.end]) {
			t.Errorf("%+v: ReadInto returned %d bytes of a version of %d, %v", test, count, version.Size, err)
		}
	}
}

func TestFileIsPinnedToOneVersion(t *testing.T) {
	_, cache := startClient(t)
	small := dataset.Generate(1, 300)
	putFile(t, cache, "test/file", small)
	file, err := cache.Open(t.Context(), "test/file")
	check(t, err)
	check(t, iotest.TestReader(file, small))

	putFile(t, cache, "test/file", dataset.Generate(2, 300))
	_, err = file.Seek(0, io.SeekStart)
	check(t, err)
	_, readErr := file.Read(make([]byte, 10))
	_, readAtErr := file.ReadAt(make([]byte, 10), 5)
	if !errors.Is(readErr, client.ErrVersionChanged) || !errors.Is(readAtErr, client.ErrVersionChanged) {
		t.Errorf("Read returned %v and ReadAt %v, expected ErrVersionChanged", readErr, readAtErr)
	}
	check(t, file.Close())
	if _, err := file.Read(make([]byte, 1)); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("Read after Close returned %v, expected fs.ErrClosed", err)
	}
}

func TestListPagesOnDemand(t *testing.T) {
	cluster, cache := startClient(t)
	spec, err := dataset.ParseSpec("bucket=test,prefix=d/,count=3500,size=1")
	check(t, err)
	check(t, cluster.Store.AddDataset(spec))
	expected, err := dataset.New(spec)
	check(t, err)
	var pageCount, failingPage atomic.Int32
	cluster.SetHook(func(context.Context, string, any) error {
		if pageCount.Add(1) == failingPage.Load() {
			return client.ErrThrottled
		}
		return nil
	})
	listUpTo := func(limit int64) (count int64, err error) {
		pageCount.Store(0)
		for entry, err := range cache.List(t.Context(), "test/d/", client.ListOptions{PageSize: 1000}) {
			if err != nil || count == limit {
				return count, err
			}
			if entry.Key != expected.Key(count) || entry.Fingerprint != expected.Fingerprint(count) {
				t.Fatalf("entry %d is %+v, expected key %q", count, entry, expected.Key(count))
			}
			count++
		}
		return count, nil
	}
	if count, err := listUpTo(999); count != 999 || err != nil || pageCount.Load() != 1 {
		t.Errorf("listed %d entries in %d requests with error %v, expected 999 in 1", count, pageCount.Load(), err)
	}
	if count, err := listUpTo(-1); count != 3500 || err != nil {
		t.Errorf("listed %d entries with error %v, expected 3500", count, err)
	}
	failingPage.Store(3)
	if count, err := listUpTo(-1); count != 2000 || !errors.Is(err, client.ErrThrottled) {
		t.Errorf("listed %d entries with error %v, expected 2000 and ErrThrottled", count, err)
	}
}

func TestFS(t *testing.T) {
	_, cache := startClient(t)
	names := []string{"a.b", "a/x", "a/y/z", "a-1", "both", "empty", "ünïcode &<>"}
	for _, key := range append([]string{"both/hidden", "marker/", "a//double", "a/../dots", "a/./dot", "\xff"}, names...) {
		putFile(t, cache, client.NewPath("test", "root/"+key), []byte(strings.TrimPrefix(key, "empty")))
	}
	putFile(t, cache, "test/rootless", nil)
	files := cache.FS(t.Context(), "test/root")
	check(t, fstest.TestFS(files, append(names, "marker")...))
	_, openErr := files.Open("missing")
	_, readDirErr := files.ReadDir("missing")
	if !errors.Is(openErr, fs.ErrNotExist) || !errors.Is(readDirErr, fs.ErrNotExist) {
		t.Errorf("Open returned %v and ReadDir %v, expected fs.ErrNotExist", openErr, readDirErr)
	}
}

func TestFSHidesEverythingUnderAnObject(t *testing.T) {
	_, cache := startClient(t)
	for _, key := range []string{"name", "name/child", "name/deep/child"} {
		putFile(t, cache, client.NewPath("test", key), nil)
	}
	files := cache.FS(t.Context(), "test")
	subtree, err := files.Sub("name")
	check(t, err)
	errorsByCall := map[string]error{}
	_, errorsByCall["ReadDir"] = files.ReadDir("name")
	_, errorsByCall["ReadDir of a subdirectory"] = files.ReadDir("name/deep")
	_, errorsByCall["Open"] = files.Open("name/child")
	_, errorsByCall["Stat"] = files.Stat("name/deep")
	_, errorsByCall["ReadFile"] = files.ReadFile("name/deep/child")
	_, errorsByCall["Open in Sub"] = subtree.Open("child")
	_, errorsByCall["ReadDir in Sub"] = fs.ReadDir(subtree, ".")
	for call, err := range errorsByCall {
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			t.Errorf("%s returned %v, expected fs.ErrNotExist or ENOTDIR", call, err)
		}
	}
	if matches, err := fs.Glob(files, "name/*"); len(matches) > 0 || err != nil {
		t.Errorf("Glob returned %q and %v, expected neither", matches, err)
	}
}

func TestGlobReportsAFailedListing(t *testing.T) {
	cluster, cache := startClient(t)
	putFile(t, cache, "test/1/part", nil)
	putFile(t, cache, "test/2/part", nil)
	cluster.SetHook(func(_ context.Context, _ string, argument any) error {
		if request, ok := argument.(object.ListRequest); ok && request.Prefix == "test/1/" {
			return client.ErrThrottled
		}
		return nil
	})
	if matches, err := fs.Glob(cache.FS(t.Context(), "test"), "*/part"); !errors.Is(err, client.ErrThrottled) {
		t.Errorf("Glob returned %q and %v, expected ErrThrottled", matches, err)
	}
}

func TestFSNeedsNoGrantOnAncestors(t *testing.T) {
	cluster := nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) {
		config.Keys.FindKey(nativetest.Restricted.KeyID).Grants = []auth.Grant{{Prefix: "test/teams/a/", Access: auth.Write}}
	})
	restricted, err := client.Dial(t.Context(), client.Config{
		Endpoints: cluster.GetAddresses(), AccessKeyID: nativetest.Restricted.KeyID, SecretAccessKey: nativetest.Restricted.Secret,
	})
	check(t, err)
	defer restricted.Close()
	putFile(t, restricted, "test/teams/a/file", nil)
	files := restricted.FS(t.Context(), "test")
	_, err = files.ReadFile("teams/a/file")
	check(t, err)
	_, err = files.ReadDir("teams/a")
	check(t, err)
	if _, err = files.ReadFile("teams/b/file"); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("ReadFile outside the grant returned %v, expected fs.ErrPermission", err)
	}
}
