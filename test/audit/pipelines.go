package main

import (
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"

	"github.com/loxbridge/ringcache/client"

	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

const (
	checkpointCount = 300
	// abandonedWriteIndex follows a key's initial absence and its first version.
	abandonedWriteIndex = 2
	// maxAbandonDelay is a few store round trips, so that a write is abandoned at each of its steps.
	maxAbandonDelay = 80 * time.Millisecond
	// markerIndex is the index of the commit marker in checkpointNames.
	markerIndex = 1
)

var checkpointNames = []string{"config", "latest", "shard0", "shard1", "state/optimizer"}

// newPipelineGroups has checkpoints that are rewritten directly while they are read, files that are created directly
// among range-synced ones, writes that are abandoned and then followed by another, and ranges of outdated versions.
func newPipelineGroups() []*group {
	checkpoints := &group{
		prefix: "checkpoints/", minSize: 16, maxSize: 200, readDelay: 3 * time.Millisecond, pageSize: 400,
		isCommitted: true, runJob: (*job).rewriteCheckpoints,
	}
	for index := range checkpointCount {
		for _, name := range checkpointNames {
			checkpoints.keys = append(checkpoints.keys, newKey(fmt.Sprintf("%s%03d/%s", checkpoints.prefix, index, name)))
		}
	}
	return addKeys([]*group{
		checkpoints,
		{prefix: "fresh/", keyCount: 20_000, minSize: 16, maxSize: 200, readDelay: time.Millisecond, isCommitted: true, runJob: (*job).lookUpNewKeys},
		{prefix: "abandoned/", keyCount: 20_000, minSize: 16, maxSize: 2000, readDelay: 10 * time.Millisecond, abandonsWrites: true, runJob: (*job).abandonWrites},
		{prefix: "outdated/", keyCount: 4000, minSize: 16, maxSize: 200, readDelay: 50 * time.Millisecond, isCommitted: true, runJob: (*job).readOutdatedRanges},
	})
}

// rewriteCheckpoints has concurrent readers that read a marker and then the files beside it. The cache discovers most
// new markers by a refresh.
func (j *job) rewriteCheckpoints(loadContext context.Context) {
	directories := slices.Collect(slices.Chunk(j.keys, len(checkpointNames)))
	c := &commit{workload: j.workload, group: j.group}
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		keys := directories[rand.N(len(directories))]
		marker := keys[markerIndex]
		name, e := j.chooseEndpoint()
		switch {
		case index%500 == 0:
			source := "native list"
			err := j.native.listPages(ctx, j.prefix, "", j.pageSize, func(p *page) { j.recordPage(j.prefix, j.keys, p, &source) })
			j.countRequest(source, err)
		case index%10 == 0:
			for _, k := range slices.Concat(keys[:markerIndex], keys[markerIndex+1:]) {
				c.writeDirectly(ctx, []string{"put", "put", "put", "delete"}[rand.N(4)], k)
			}
			if rand.N(8) == 0 {
				j.writeKey(ctx, j.group, marker, name, e, []string{"put", "copy", "multipart"}[rand.N(3)])
			} else {
				c.writeDirectly(ctx, "put", marker)
			}
		case index%100 == 1:
			j.syncPath(ctx, marker)
		case index%10 == 2 && marker.name < directories[checkpointCount/2][0].name:
			c.listKeys(ctx, path.Dir(marker.name)+"/", keys...)
		default:
			j.observeKey(ctx, marker)
		}
		for _, keyIndex := range rand.Perm(len(keys)) {
			j.observeKey(ctx, keys[keyIndex])
		}
	})
	for _, keys := range directories {
		if publishMarker(&keys[markerIndex].history, slices.Concat(keys[:markerIndex], keys[markerIndex+1:])) {
			j.countRequest("commit marker visible", nil)
		}
	}
}

// lookUpNewKeys reads the seeded keys at random. It writes each of the others directly before its first lookup.
func (j *job) lookUpNewKeys(loadContext context.Context) {
	const stepsPerNewKey = 100
	c, newKeyCount := &commit{workload: j.workload, group: j.group}, len(j.keys)/10
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		j.observeKey(ctx, j.keys[10*rand.N(newKeyCount)+rand.N(9)])
		if index%stepsPerNewKey == 0 && index/stepsPerNewKey < newKeyCount {
			k := j.keys[10*(index/stepsPerNewKey)+9]
			c.writeDirectly(ctx, "put", k)
			c.checkFirstRequest(k, func() { c.readKeys(ctx, k) })
		}
	})
}

// abandonWrites abandons one write of each key, and puts a new version at once. The history takes them to be in that
// order, so the last read of the store reveals an abandoned write that has replaced the later one.
func (j *job) abandonWrites(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		name, e := j.chooseEndpoint()
		if index%10 == 9 || index >= len(j.keys) {
			return // the key was not seeded, or has been used
		}
		k, abandoningName, abandoning := j.keys[index], name, e
		if _, isS3 := e.(s3Endpoint); !isS3 {
			abandoningName, abandoning = "native", j.native // the other interfaces cannot cancel a write
		}
		j.writeKey(ctx, j.group, k, abandoningName, abandoning, []string{"put", "delete", "copy", "multipart"}[rand.N(4)])
		if len(k.writes) <= abandonedWriteIndex {
			return // a request before the mutation has failed
		}
		name, e = j.chooseEndpoint()
		if rand.N(2) == 0 {
			name, e = "store", j.store
		}
		j.writeKey(ctx, j.group, k, name, e, "put")
		j.observeKey(ctx, k)
	})
}

// readOutdatedRanges overwrites a cached key directly, and then reads two ranges without If-Match. The cache discovers
// the write between them. The client must get one version or an error, and no refusal once it starts over.
func (j *job) readOutdatedRanges(loadContext context.Context) {
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		name, e := j.chooseEndpoint()
		s3, isS3 := e.(s3Endpoint)
		if !isS3 || index%10 == 9 || index >= len(j.keys) {
			return
		}
		k := j.keys[index]
		_, err := j.native.ReadFile(ctx, client.NewPath(bucket, k.name))
		j.countRequest("native read file", err)
		j.writeKey(ctx, j.group, k, "store", j.store, "put")
		for attempt := range 2 {
			areRecordsLost := j.cluster.watchRecords(name)
			first, err := s3.readRangeETag(ctx, k.name, "bytes=0-7")
			second := first
			if err == nil {
				sleepFor(loadContext, rand.N(8*time.Second))
				j.syncPath(ctx, k)
				second, err = s3.readRangeETag(ctx, k.name, "bytes=8-15")
			}
			j.countRequest(fmt.Sprint(getInterfaceName(name), "two ranges, attempt ", attempt), err)
			isRefused := minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed
			if err == nil && first != second && areRecordsLost() {
				j.countRequest("s3 two ranges, mixed across a restart of the endpoint and another worker", nil) // a documented limit
			} else if (err == nil && first != second) || (isRefused && attempt > 0) {
				j.addViolation("read guard", "%s: attempt %d through %s at %v got ETags %q and %q, and error %v", k.name, attempt, name, getTime(), first, second, err)
			}
			if !isRefused {
				return
			}
		}
	})
}

func (e s3Endpoint) readRangeETag(ctx context.Context, name, byteRange string) (string, error) {
	var options minio.GetObjectOptions
	options.Set("Range", byteRange)
	body, info, _, err := e.GetObject(ctx, bucket, name, options)
	if err != nil {
		return "", err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return info.ETag, err
}
