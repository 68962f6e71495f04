package client_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// failingWriterTo stands for a decoder of a truncated stream, whose failure a Writer cannot see.
type failingWriterTo struct {
	io.Reader
	size int
}

func (f failingWriterTo) WriteTo(writer io.Writer) (int64, error) {
	count, _ := writer.Write(make([]byte, f.size))
	return int64(count), io.ErrUnexpectedEOF
}

func TestRetention(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	cache, ctx, previous := clustertest.Dial(t, cluster), t.Context(), []byte("previous")
	direct := storetest.Session{T: t, Bucket: cluster.Bucket, Backend: storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	source := direct.Path("source")
	putFile(t, cache, source, []byte("source"))
	closeAfterFailure := func(size int, options client.PutOptions) func(client.Path) error {
		return func(path client.Path) error {
			writer := cache.Create(ctx, path, options)
			_, _ = io.Copy(writer, failingWriterTo{size: size})
			return writer.Close()
		}
	}
	deleteWith := func(retention client.Retention) func(client.Path) error {
		return func(path client.Path) error {
			return cache.DeleteWith(ctx, path, client.DeleteOptions{Retention: retention})
		}
	}
	copyWith := func(retention client.Retention) func(client.Path) error {
		return func(path client.Path) error {
			_, err := cache.CopyIf(ctx, path, source, client.CopyOptions{Retention: retention})
			return err
		}
	}
	runCommand := func(arguments ...string) func(client.Path) error {
		return func(path client.Path) error {
			clustertest.RunCommand(t, cluster, append(arguments, "s3://"+string(path))...)
			return nil
		}
	}
	for name, test := range map[string]struct {
		// isDirect says how the previous version is written.
		isDirect bool
		mutate   func(client.Path) error
		// reason is empty if no copy is expected.
		reason string
	}{
		"Close after a failed copy":           {false, closeAfterFailure(7, client.PutOptions{}), "close"},
		"Close after a failed multipart copy": {false, closeAfterFailure(9<<20, client.PutOptions{}), "close"},
		"permanent Close":                     {true, closeAfterFailure(7, client.PutOptions{Retention: client.RetainNothing}), ""},
		"Commit":                              {false, func(path client.Path) error { return cache.Create(ctx, path, client.PutOptions{}).Commit() }, ""},
		"cp":                                  {false, runCommand("cp", clustertest.WriteTemporaryFile(t, nil)), ""},
		"retaining copy":                      {false, copyWith(client.RetainAlways), "replaced"},
		"permanent copy":                      {true, copyWith(client.RetainNothing), ""},
		"retaining delete":                    {false, deleteWith(client.RetainAlways), "replaced"},
		"permanent delete":                    {true, deleteWith(client.RetainNothing), ""},
		"rm":                                  {true, runCommand("rm"), "deleted"},
		"rm --permanent":                      {true, runCommand("rm", "--permanent"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			path := direct.Path(name + "/file")
			if test.isDirect {
				direct.Put(path.Key(), string(previous))
			} else {
				putFile(t, cache, path, previous)
			}
			check(t, test.mutate(path))
			if data, _ := cache.ReadFile(ctx, path); bytes.Equal(data, previous) {
				t.Fatal("the path still has its previous version")
			}
			if test.reason == "" {
				if entries := clustertest.ListTrash(t, cluster, path); len(entries) > 0 {
					t.Errorf("the trash has %+v, expected no copy", entries)
				}
			} else if entry := clustertest.RequireRetained(t, cluster, path, previous); entry.Reason != test.reason {
				t.Errorf("the copy has the reason %q, expected %q", entry.Reason, test.reason)
			}
		})
	}
}

func TestFailedCopyBeforeCommitStoresNothing(t *testing.T) {
	_, cache := startClient(t)
	putFile(t, cache, "test/destination", []byte("complete"))
	upload := func(source io.Reader) error {
		writer := cache.Create(t.Context(), "test/destination", client.PutOptions{})
		defer writer.Abort()
		if _, err := io.Copy(writer, source); err != nil {
			return err
		}
		return writer.Commit()
	}
	if err := upload(failingWriterTo{size: 7}); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("the upload returned %v, expected ErrUnexpectedEOF", err)
	}
	if data, err := cache.ReadFile(t.Context(), "test/destination"); string(data) != "complete" {
		t.Errorf("the destination has %q (%v), expected its previous bytes", data, err)
	}
}
