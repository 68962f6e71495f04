package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

func TestReadBatchReturnsEachRange(t *testing.T) {
	cluster, cache := startClient(t)
	random := rand.New(rand.NewPCG(1, 2))
	sizes := []int64{0, 1, 5000, native.MaxSmallSize, native.MaxSmallSize + 1, native.BlockSize + 50}
	var reads []client.PathRange
	var expected [][]byte
	for index := range 3 * len(sizes) {
		path := client.Path(fmt.Sprint("test/", index, strings.Repeat("k", random.IntN(1000))))
		size := sizes[index%len(sizes)]
		data := dataset.Generate(uint64(index), size)
		putFile(t, cache, path, data)
		if index >= len(sizes) {
			check(t, cluster.CachePath(t.Context(), path))
		}
		addRead := func(selected client.Range, start, end int64) {
			reads = append(reads, client.PathRange{Path: path, Range: selected})
			expected = append(expected, data[min(max(start, 0), size):min(end, size)])
		}
		for range 10 {
			offset, length := random.Int64N(size+2), random.Int64N(size+2)
			addRead(client.Range{}, 0, size)
			addRead(client.Range{IsSet: true, Offset: offset, Length: length}, offset, offset+length)
			addRead(client.Range{IsSet: true, Offset: offset, Length: -1}, offset, size)
			addRead(client.Range{IsSet: true, IsSuffix: true, Length: 100}, size-100, size)
		}
	}
	results, err := cache.ReadBatch(t.Context(), reads, 1<<30)
	check(t, err)
	for index, read := range reads {
		if result := results[index]; result.Err != nil || !result.Version.Exists() || !bytes.Equal(result.Data, expected[index]) {
			t.Errorf("range %+v of %.10s returned %d bytes and %v, expected %d bytes",
				read.Range, read.Path, len(result.Data), result.Err, len(expected[index]))
		}
	}
}

func TestReadBatchCombinesHitsAndLimitsBytes(t *testing.T) {
	cluster, cache := startClient(t)
	reads := make([]client.PathRange, 300)
	for index := range reads {
		reads[index].Path = client.Path(fmt.Sprint("test/", index))
		putFile(t, cache, reads[index].Path, make([]byte, 10))
		check(t, cluster.CachePath(t.Context(), reads[index].Path))
	}
	results, err := cache.ReadBatch(t.Context(), reads, 2955)
	check(t, err)
	var callCount, refusedCount, byteCount int
	for _, worker := range cluster.Workers {
		callCount += int(worker.Server.GetStats().InlineCalls + worker.Server.GetStats().Calls["Read"])
		if bufferCount := worker.OpenBuffers.Load(); bufferCount != 0 {
			t.Errorf("%s has %d unreleased buffers", worker.Member.ID, bufferCount)
		}
	}
	for _, result := range results {
		byteCount += len(result.Data)
		if errors.Is(result.Err, client.ErrBatchFull) && result.Version.Size == 10 {
			refusedCount++
		}
	}
	if callCount > 20 || refusedCount != 5 || byteCount != 2950 {
		t.Errorf("%d calls returned %d bytes and refused %d reads, expected at most 20, 2950 and 5", callCount, byteCount, refusedCount)
	}
}

func TestReadBatchReturnsOneVersionOfEachPath(t *testing.T) {
	cluster, cache := startClient(t)
	const path, size = "test/file", 2 << 20
	putFile(t, cache, path, bytes.Repeat([]byte("1"), size))
	check(t, cluster.CachePath(t.Context(), path))
	_, err := cluster.Store.Put(t.Context(), path, object.Body{Reader: strings.NewReader(strings.Repeat("2", size)), Size: size}, object.PutOptions{})
	check(t, err)
	// The owner discovers the direct write when it reads the uncached block.
	cluster.SetHook(func(ctx context.Context, method string, _ any) error {
		if method == "ReadBlock" {
			return cluster.GetOwner(client.Path(path).Hash()).Sync(ctx, path, false)
		}
		return nil
	})
	results, err := cache.ReadBatch(t.Context(), []client.PathRange{
		{Path: path, Range: client.Range{IsSet: true, Length: 2}}, {Path: path, Range: client.Range{IsSet: true, IsSuffix: true, Length: 2}},
	}, 4)
	check(t, err)
	if string(results[0].Data) != "22" || string(results[1].Data) != "22" {
		t.Errorf("the results are %+v, expected both from the new version", results)
	}
}

func TestBatchesReportEachError(t *testing.T) {
	cluster, cache := startClient(t)
	putFile(t, cache, "test/file", []byte("data"))
	cluster.SetHook(func(_ context.Context, _ string, argument any) error {
		if argument == client.Path("test/throttled") {
			return client.ErrThrottled
		}
		return nil
	})
	paths := []client.Path{"test/absent", "test/throttled", "no-bucket", "test/file"}
	var reads []client.PathRange
	for _, path := range paths {
		reads = append(reads, client.PathRange{Path: path})
	}
	statResults, statErr := cache.StatEach(t.Context(), paths)
	readResults, readErr := cache.ReadBatch(t.Context(), reads, 100)
	check(t, errors.Join(statErr, readErr))
	for index, expected := range []error{client.ErrNotFound, client.ErrThrottled, object.ErrInvalidBucketName, nil} {
		stat, read := statResults[index], readResults[index]
		if !errors.Is(stat.Err, expected) || !errors.Is(read.Err, expected) || stat.Version != read.Version {
			t.Errorf("%s: StatEach returned %+v and ReadBatch %+v, expected error %v", paths[index], stat, read, expected)
		}
	}
	_, statErr = cache.StatEach(t.Context(), make([]client.Path, client.MaxBatchSize+1))
	_, readErr = cache.ReadBatch(t.Context(), make([]client.PathRange, client.MaxBatchSize+1), 100)
	if !errors.Is(statErr, client.ErrInvalidArgument) || !errors.Is(readErr, client.ErrInvalidArgument) {
		t.Errorf("batches over MaxBatchSize returned %v and %v, expected ErrInvalidArgument", statErr, readErr)
	}
}
