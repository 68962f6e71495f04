package main

import (
	"context"
	"fmt"
	"math/rand/v2"
)

// committerCount pipelines write directories with a commit marker, in every scenario.
const committerCount = 4

// commit is one directory of such a pipeline. Its requests do not overlap.
type commit struct {
	*workload
	group  *group
	marker *key
}

// runCommit has a new directory cached, changes it directly, writes its marker, and reads it again.
func (w *workload) runCommit(ctx context.Context) {
	g := &group{
		prefix: fmt.Sprintf("commits/%d/", rand.Uint64()), minSize: 16, maxSize: 2000, pageSize: 1 + rand.N(8),
		isCommitted: true,
	}
	markerName := []string{"_SUCCESS", "a.done"}[rand.N(2)]
	for _, name := range []string{"0", markerName, "awaited", "created", "new/file", "old/file"} {
		g.keys = append(g.keys, newKey(g.prefix+name))
	}
	c := &commit{workload: w, group: g, marker: g.keys[1]}
	replaced, awaited, created, partitioned, removed := g.keys[0], g.keys[2], g.keys[3], g.keys[4], g.keys[5]

	c.writeDirectly(ctx, "put", replaced, removed)
	c.readDirectory(ctx, replaced, removed, awaited)
	c.writeDirectly(ctx, "put", replaced, awaited, created, partitioned)
	c.writeDirectly(ctx, "delete", removed)
	c.checkFirstRequest(created, func() { c.readKeys(ctx, created) })
	c.checkFirstRequest(partitioned, func() { c.listKeys(ctx, g.prefix+"new/", partitioned) })
	switch name, e := c.chooseEndpoint(); rand.N(3) {
	case 0:
		c.writeKey(ctx, g, c.marker, name, e, "put")
	case 1:
		c.writeDirectly(ctx, "put", c.marker)
		c.checkFirstRequest(c.marker, func() { c.readKeys(ctx, c.marker) })
	default:
		c.writeDirectly(ctx, "put", c.marker)
		c.listKeys(ctx, c.marker.name, c.marker)
	}
	c.readDirectory(ctx, replaced, removed, awaited)

	if publishMarker(&c.marker.history, g.keys) {
		w.countRequest("commit marker visible", nil)
	}
	for _, k := range g.keys {
		for _, v := range k.findViolations(*stalenessBound) {
			w.addViolation(v.promise, "%s: %s", k.name, v.detail)
		}
	}
}

// listNewDirectories lists a parent, writes a directory under it directly, and requires that the first listing of that
// directory has all of its files. On a mount, a lookup precedes that listing.
func (j *job) listNewDirectories(loadContext context.Context) {
	const fileCount = 24
	j.runSteps(loadContext, func(ctx context.Context, index int) {
		parent := fmt.Sprintf("%s%d/", j.prefix, index)
		g := &group{prefix: parent + "new/", keyCount: fileCount, minSize: 16, maxSize: 200, pageSize: 1000, isCommitted: true}
		c, keys, sibling := &commit{workload: j.workload, group: g}, addKeys([]*group{g})[0].keys, newKey(parent+"file")
		c.writeDirectly(ctx, "put", sibling)
		c.listKeys(ctx, parent, sibling)
		c.writeDirectly(ctx, "put", keys...)
		c.listKeys(ctx, g.prefix, keys...)
		for _, k := range keys {
			c.checkFirstObservations(k, k.observations)
		}
		j.countRequest("first listing of several files", nil)
	})
}

// publishMarker tells keys from when each write of marker was acknowledged or served, and reports whether any was.
func publishMarker(marker *history, keys []*key) (isPublished bool) {
	for index := 1; index < len(marker.writes); index++ {
		written := marker.writes[index]
		published := interval{written.start, never}
		if written.outcome == applied && !written.isDirect {
			published.end = written.end
		}
		for _, o := range marker.observations {
			if int(o.version) == index && !o.isFromStore {
				published.end = min(published.end, o.end)
			}
		}
		for _, k := range keys {
			k.publications = append(k.publications, published)
		}
		isPublished = isPublished || published.end != never
	}
	return isPublished
}

func (c *commit) writeDirectly(ctx context.Context, operation string, keys ...*key) {
	for _, k := range keys {
		c.writeKey(ctx, c.group, k, "store", c.store, operation)
	}
}

func (c *commit) readKeys(ctx context.Context, keys ...*key) {
	for _, k := range keys {
		name, e := c.chooseEndpoint()
		_ = c.readKey(ctx, c.group, k, &name, e) // the error is counted
	}
}

// listKeys lists prefix, under which there are only keys.
func (c *commit) listKeys(ctx context.Context, prefix string, keys ...*key) {
	name, e := c.chooseEndpoint()
	listed := &group{prefix: prefix, keys: keys, pageSize: c.group.pageSize, isCommitted: true}
	c.listGroup(ctx, listed, new(name+" list"), e)
}

// readDirectory lists the directory at a random point between the reads of keys.
func (c *commit) readDirectory(ctx context.Context, keys ...*key) {
	earlyCount := rand.N(len(keys) + 1)
	c.readKeys(ctx, keys[:earlyCount]...)
	c.listKeys(ctx, c.group.prefix, c.group.keys...)
	c.readKeys(ctx, keys[earlyCount:]...)
}

// checkFirstRequest requires that send, the first lookup of k or the first listing of its directory, finds k.
func (c *commit) checkFirstRequest(k *key, send func()) {
	earlierCount := len(k.observations)
	send()
	c.checkFirstObservations(k, k.observations[earlierCount:])
}

func (c *commit) checkFirstObservations(k *key, observations []observation) {
	for _, o := range observations {
		if written := k.writes[len(k.writes)-1]; o.version == absent && written.outcome == applied && written.etag != "" {
			c.addViolation("P6", "%s: the first %s, from %v, returned it absent after its write at %v", k.name, *o.source, o.start, written.end)
		}
	}
}
