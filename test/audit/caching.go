package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
)

// This file checks which reads need the store, by docs/operations/caching.md. The counters that it reads cover the
// whole cluster, so it runs without other clients: before the first fault, and after the last.

const (
	probeSize = 24 << 20
	// sharingReaderCount readers share a file at a gateway or a mount.
	sharingReaderCount = 4
)

// cacheProbe has new files, each of which one check uses.
type cacheProbe struct {
	*workload
	group *group
	// stage names the part of the run.
	stage string
}

// checkTransfer records a violation if byteCount reaches limit. Each limit lies midway between the stated count and the count
// without the mechanism, because a hedged read can add a few blocks.
func (r *recorder) checkTransfer(promise, description string, byteCount, limit int64) {
	r.countRequest(promise+" check", nil)
	log.Printf("%s: %s: %.1f MiB", promise, description, float64(byteCount)/(1<<20))
	if byteCount >= limit {
		r.addViolation(promise, "%s took %d bytes, expected under %d", description, byteCount, limit)
	}
}

func (c *cluster) getStoreByteCount() (int64, error) {
	response, err := (&http.Client{Timeout: requestTimeout}).Get(c.getVariable("RINGCACHE_STORE_ENDPOINT") + "/_emulator/stats")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var stats struct {
		ByteCount int64 `json:"bytes_served"`
	}
	err = json.NewDecoder(response.Body).Decode(&stats)
	return stats.ByteCount, err
}

func (c *cluster) getNativeByteCount() (int64, error) {
	c.collectEventCounts()
	return int64(c.sumEventCounts()["native_sent_bytes"]), nil
}

// measure checks how much getByteCount grows during run.
func (p *cacheProbe) measure(promise, description string, getByteCount func() (int64, error), limit int64, run func() error) error {
	before, err := getByteCount()
	err = errors.Join(err, run())
	after, countError := getByteCount()
	if err = errors.Join(err, countError); err != nil {
		return fmt.Errorf("%s %s: %w", description, p.stage, err)
	}
	p.checkTransfer(promise, description+" "+p.stage, after-before, limit)
	return nil
}

// writeNewKey returns a key that endpointName, which can be "store", has written.
func (p *cacheProbe) writeNewKey(ctx context.Context, endpointName string) (*key, error) {
	k, e := newKey(fmt.Sprint(p.group.prefix, rand.Uint64())), endpoint(p.store)
	if endpointName != "store" {
		e = p.endpoints[endpointName]
	}
	p.group.keys = append(p.group.keys, k)
	if p.writeKey(ctx, p.group, k, endpointName, e, "multipart"); k.writes[len(k.writes)-1].outcome != applied || len(k.writes) == 1 {
		return k, fmt.Errorf("the write of %s through %s failed", k.name, endpointName)
	}
	return k, nil
}

// readWholeKey reads all of k, and compares it with its only write.
func (p *cacheProbe) readWholeKey(ctx context.Context, k *key, endpointName string) (err error) {
	var data []byte
	switch e := p.endpoints[endpointName].(type) {
	case nativeEndpoint:
		data, err = e.ReadFile(ctx, client.NewPath(bucket, k.name))
	case s3Endpoint:
		var body io.ReadCloser
		if body, _, _, err = e.GetObject(ctx, bucket, k.name, minio.GetObjectOptions{}); err == nil {
			defer body.Close()
			data, err = io.ReadAll(body)
		}
	case *pythonEndpoint:
		var results []pythonResult
		if results, err = e.call(ctx, "open", pythonRequest{Length: wholeObject}, k.name); err == nil {
			data, err = results[0].Data, results[0].Error.toError()
		}
	case *cliEndpoint:
		data, err = e.runCommand(nil, "cat", bucketURL+k.name)
	case *mountEndpoint:
		data, err = os.ReadFile(filepath.Join(e.readRoot, k.name))
	}
	if err == nil && !bytes.Equal(data, generateContent(k.writes[1].seed, 0, k.writes[1].size)) {
		p.addViolation("P4", "%s: %s returned other bytes than those of its only write", k.name, endpointName)
	}
	return err
}

func (p *cacheProbe) checkCachedRead(ctx context.Context, promise string, k *key, endpointName string) error {
	return p.measure(promise, "the store's part of a read through "+endpointName, p.cluster.getStoreByteCount, probeSize/2,
		func() error { return p.readWholeKey(ctx, k, endpointName) })
}

func (p *cacheProbe) checkCachedWrite(ctx context.Context, endpointName string) error {
	k, err := p.writeNewKey(ctx, endpointName)
	if err != nil {
		return err
	}
	return p.checkCachedRead(ctx, "cached write", k, endpointName)
}

// checkPrefetch waits until the store has sent a file's bytes, or until the timeout, and then reads it.
func (p *cacheProbe) checkPrefetch(ctx context.Context, endpointName string) error {
	k, err := p.writeNewKey(ctx, "store")
	before, countError := p.cluster.getStoreByteCount()
	switch e := p.endpoints[endpointName].(type) {
	case nativeEndpoint:
		e.Prefetch(client.NewPath(bucket, k.name))
	case *pythonEndpoint:
		_, callError := e.call(ctx, "prefetch", pythonRequest{}, k.name)
		err = errors.Join(err, callError)
	case *cliEndpoint:
		_, commandError := e.runCommand(nil, "preload", bucketURL+k.name)
		err = errors.Join(err, commandError)
	}
	for deadline, after := getTime()+10*time.Second, before; after-before < probeSize && countError == nil && getTime() < deadline; {
		time.Sleep(20 * time.Millisecond)
		after, countError = p.cluster.getStoreByteCount()
	}
	if err = errors.Join(err, countError); err != nil {
		return err
	}
	return p.checkCachedRead(ctx, "prefetch", k, endpointName)
}

// checkZoneCopy reads a file in another zone first. The zone of endpointName must then copy it from there, and keep it.
func (p *cacheProbe) checkZoneCopy(ctx context.Context, endpointName string, zoneIndex int) error {
	k, err := p.writeNewKey(ctx, "store")
	if err == nil {
		err = p.readWholeKey(ctx, k, getZonedName((zoneIndex+1)%zoneCount))
	}
	if err == nil {
		err = p.checkCachedRead(ctx, "zone copy", k, endpointName)
	}
	if err != nil {
		return err
	}
	output, err := p.cluster.newCLI().runCommand(nil, "status", "--json", "--zone", getZoneName(zoneIndex), "-r", bucketURL+k.name)
	var status struct{ Bytes int64 }
	if err = errors.Join(err, json.Unmarshal(output, &status)); err == nil {
		description := fmt.Sprintf("the part of a file that %s lacks after a read through %s %s", getZoneName(zoneIndex), endpointName, p.stage)
		p.checkTransfer("zone copy", description, probeSize-status.Bytes, probeSize/4)
	}
	return err
}

// checkHostCopy has several readers of one host read a cached file at once.
func (p *cacheProbe) checkHostCopy(ctx context.Context, endpointName string, zoneIndex int) error {
	k, err := p.writeNewKey(ctx, getZonedName(zoneIndex))
	if err == nil {
		err = p.readWholeKey(ctx, k, getZonedName(zoneIndex))
	}
	if err != nil {
		return err
	}
	description := fmt.Sprintf("the workers' part of %d reads through %s", sharingReaderCount, endpointName)
	return p.measure("host copy", description, p.cluster.getNativeByteCount, probeSize*(sharingReaderCount+1)/2, func() error {
		var readers errgroup.Group
		for range sharingReaderCount {
			readers.Go(func() error { return p.readWholeKey(ctx, k, endpointName) })
		}
		return readers.Wait()
	})
}

// checkCaching empties the tiers before each check, because a write displaces no block that was read recently.
func (w *workload) checkCaching(ctx context.Context, stage string) (err error) {
	p := &cacheProbe{w, &group{prefix: "sources/probe", minSize: probeSize, maxSize: probeSize + 1}, stage}
	check := func(run func() error) {
		_, evictError := w.cluster.newCLI().runCommand(nil, "evict", bucketURL)
		err = errors.Join(err, evictError, run())
		for _, k := range p.group.keys {
			err = errors.Join(err, w.store.deleteObject(ctx, k.name))
		}
		p.group.keys = nil
	}
	zoneIndexes := map[string]int{getZonedName(0): 0, "s3 worker 1": 1}
	for name, zoneIndex := range programZoneIndexes {
		zoneIndexes[name] = zoneIndex
	}
	check(func() error { return p.checkCachedWrite(ctx, "native") })
	for name, zoneIndex := range zoneIndexes {
		check(func() error { return errors.Join(p.checkCachedWrite(ctx, name), p.checkZoneCopy(ctx, name, zoneIndex)) })
	}
	for _, name := range []string{"native", getZonedName(0), pythonEndpointName, "cli"} {
		check(func() error { return p.checkPrefetch(ctx, name) })
	}
	for _, name := range []string{"gateway", "mount"} {
		check(func() error { return p.checkHostCopy(ctx, name, programZoneIndexes[name]) })
	}
	return err
}
