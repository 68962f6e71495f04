package main

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/loxbridge/ringcache/client"
)

// maxSinglePutSize is the size above which the Go client, and every program that uses it, uploads parts.
const maxSinglePutSize = 8 << 20

// errAborted marks a streamed write that its client has aborted before the commit.
var errAborted = fmt.Errorf("%w: the writer was aborted", errNotApplied)

// computeStreamedETag returns the ETag that the Go client's writer gives to data.
func computeStreamedETag(data []byte) string {
	if len(data) <= maxSinglePutSize {
		return fmt.Sprintf("%x", md5.Sum(data))
	}
	var parts [][]byte
	for position := 0; position < len(data); position += len(parts[len(parts)-1]) {
		_, _, size, _ := client.FindPart(int64(position))
		parts = append(parts, data[position:min(position+int(size), len(data))])
	}
	return computePartsETag(slices.Values(parts))
}

// streamObject writes data in pieces that are not aligned with blocks or parts, and then commits or aborts it.
func (e nativeEndpoint) streamObject(ctx context.Context, name string, data []byte, options client.PutOptions, isAborted bool) error {
	writer := e.Create(ctx, client.NewPath(bucket, name), options)
	defer writer.Abort()
	for piece := range slices.Chunk(data, 700_001) {
		if _, err := writer.Write(piece); err != nil {
			return errors.Join(errAborted, err)
		}
	}
	if isAborted {
		return errAborted
	}
	return writer.Commit()
}

// readThroughAny reads k through a random endpoint, which can be a strict one.
func (j *job) readThroughAny(ctx context.Context, k *key) {
	name, e := j.chooseReader()
	_ = j.readKey(ctx, j.group, k, &name, e) // readKey records the error
}

// readSteadyFiles reads files that never change, so that no change of version excuses an error or a delay.
func (j *job) readSteadyFiles(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, _ int) { j.readThroughAny(ctx, j.keys[rand.N(len(j.keys))]) })
}

// chooseWriter returns the store one time in four.
func (j *job) chooseWriter() (string, endpoint) {
	if rand.N(4) == 0 {
		return "store", j.store
	}
	return j.chooseEndpoint()
}

// replaceAndRead replaces files whose blocks are in several zones, and are being prefetched, preloaded or evicted.
func (j *job) replaceAndRead(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		switch k := j.chooseWriteKey(); index % 8 {
		case 0:
			name, e := j.chooseWriter()
			j.writeKey(ctx, j.group, k, name, e, []string{"put", "put", "put", "multipart", "delete"}[rand.N(5)])
		case 4:
			j.changeCachedBlocks(ctx, k)
		default:
			j.readThroughAny(ctx, k)
		}
	})
}

// changeCachedBlocks starts a prefetch, a preload or an eviction of k. None may affect which version is served.
func (j *job) changeCachedBlocks(ctx context.Context, k *key) {
	switch choice := rand.N(6); choice {
	case 0, 1:
		command := []string{"preload", "evict"}[choice]
		_, err := j.cluster.newCLI().runCommand(nil, command, bucketURL+k.name)
		j.countRequest("cli "+command, err)
	case 2:
		_, err := j.python.call(ctx, "prefetch", pythonRequest{}, k.name)
		j.countRequest("python prefetch", err)
	default:
		j.endpoints[getZonedName(rand.N(zoneCount))].(nativeEndpoint).Prefetch(client.NewPath(bucket, k.name))
		j.countRequest("native prefetch", nil)
	}
}

// saveAndReload streams a checkpoint through each interface in turn while two readers share it at the gateway, and then
// reloads it through the same interface and through others.
func (j *job) saveAndReload(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		var readers sync.WaitGroup
		defer readers.Wait()
		k, operation := j.chooseWriteKey(), "multipart"
		readAtGateway := func() { _ = j.readKey(ctx, j.group, k, new("gateway"), j.endpoints["gateway"]) }
		readers.Go(readAtGateway)
		readers.Go(readAtGateway)
		names := []string{
			"mount", "native", "gateway", "store", pythonEndpointName, getZonedName(rand.N(zoneCount)), "cli",
			fmt.Sprint("s3 worker ", rand.N(*workerCount)),
		}
		name, e := names[index%len(names)], endpoint(j.store)
		if name != "store" {
			e = j.endpoints[name]
		}
		if _, isNative := e.(nativeEndpoint); isNative && rand.N(4) == 0 {
			operation = "abort"
		} else if rand.N(8) == 0 {
			operation = "copy"
		}
		j.writeKey(ctx, j.group, k, name, e, operation)
		if name == "store" {
			j.changeCachedBlocks(ctx, k)
		} else {
			readers.Go(func() { _ = j.readKey(ctx, j.group, k, &name, e) })
		}
		readers.Go(func() { j.readThroughAny(ctx, k) })
		j.readThroughAny(ctx, k)
	})
}

func getZoneName(index int) string  { return fmt.Sprint("zone-", index) }
func getZonedName(index int) string { return "native " + getZoneName(index) }

// addZonedEndpoints adds a Go client in each zone.
func (w *workload) addZonedEndpoints(ctx context.Context) error {
	for index := range zoneCount {
		zoned, err := w.cluster.dialNative(ctx, getZoneName(index))
		if err != nil {
			return err
		}
		w.endpoints[getZonedName(index)] = zoned
	}
	return nil
}
