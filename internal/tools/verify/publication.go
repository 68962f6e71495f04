package verify

import (
	"context"
	"crypto/rand"

	"github.com/loxbridge/ringcache/internal/object"
)

// DefaultMarkerName is the commit marker that a session writes unless Config.MarkerName is set.
const DefaultMarkerName = "_SUCCESS"

// commit is one run of a direct writer, in a new directory that no other client uses.
type commit struct {
	writer *client
	// The writer overwrites replaced, deletes removed, creates the others, and then writes marker.
	replaced, removed, awaited, created, partitioned, marker key
}

// commitDirectory checks P6: it has a directory cached, changes it directly, and reads it before and after its marker.
func (c *client) commitDirectory(ctx context.Context) Result {
	directory := c.root + object.Path("commit-"+rand.Text()[:12]+"/")
	newKey := func(name string) key { return key{directory + object.Path(name), ClassCommitted} }
	m := &commit{
		writer: c, marker: newKey(c.config.MarkerName),
		replaced: newKey("0"), removed: newKey("old/1"), awaited: newKey("part-2"), created: newKey("part-3"),
		partitioned: newKey("new/4"),
	}
	result := Result{Operation: "commit", Class: ClassCommitted}
	for _, step := range []func(context.Context) error{
		m.cacheDirectory, m.changeDirectory, m.readNewPaths, m.publishMarker, m.readDirectory, m.deleteDirectory,
	} {
		result.Err = step(ctx)
		if result.Err != nil {
			break
		}
	}
	return result
}

// pickClient returns a client of a random target.
func (m *commit) pickClient() *client {
	target := pickElement(m.writer.config.Targets...)
	return &client{Session: m.writer.Session, target: target, name: target.Name + "/commit"}
}

// forEachKey stops at the first error.
func forEachKey(visit func(key) error, keys ...key) error {
	for _, k := range keys {
		if err := visit(k); err != nil {
			return err
		}
	}
	return nil
}

func (m *commit) putKeys(ctx context.Context, keys ...key) error {
	return forEachKey(func(k key) error { return m.writer.put(ctx, k, object.WriteConditions{}) }, keys...)
}

func (m *commit) readKeys(ctx context.Context, keys ...key) error {
	return forEachKey(func(k key) error { return m.pickClient().lookUpKey(ctx, k) }, keys...)
}

func (c *client) lookUpKey(ctx context.Context, k key) error {
	return pickElement(c.stat, c.head, c.get)(ctx, k)
}

// listParent lists the directory that k is in.
func (c *client) listParent(ctx context.Context, k key) error {
	if c.target.mount != nil {
		return c.readDirectory(ctx, k)
	}
	_, err := c.readPages(ctx, object.ListRequest{
		Prefix: k.getParent(), Delimiter: pickElement("", "/"), MaxKeys: pickElement(2, object.StorePageSize),
	})
	return err
}

func (m *commit) cacheDirectory(ctx context.Context) error {
	if err := m.putKeys(ctx, m.replaced, m.removed); err != nil {
		return err
	}
	return m.readDirectory(ctx)
}

func (m *commit) changeDirectory(ctx context.Context) error {
	if err := m.putKeys(ctx, m.replaced, m.awaited, m.created, m.partitioned); err != nil {
		return err
	}
	return m.writer.delete(ctx, m.removed)
}

func (m *commit) readNewPaths(ctx context.Context) error {
	reader := m.pickClient()
	reader.isFirst = true
	if err := reader.lookUpKey(ctx, m.created); err != nil {
		return err
	}
	return pickElement(reader.lookUpKey, reader.listParent)(ctx, m.partitioned)
}

// publishMarker writes the marker through the cache, or writes it directly and has a lookup or a listing return it.
func (m *commit) publishMarker(ctx context.Context) error {
	c := m.pickClient()
	if c.target.Writer != nil && pickElement(true, false, false) {
		return c.put(ctx, m.marker, object.WriteConditions{})
	}
	if err := m.putKeys(ctx, m.marker); err != nil {
		return err
	}
	if c.target.mount != nil || pickElement(true, false) {
		c.isFirst = true
		return c.lookUpKey(ctx, m.marker)
	}
	_, err := c.readPages(ctx, object.ListRequest{Prefix: m.marker.path, MaxKeys: object.StorePageSize})
	return err
}

// readDirectory varies the order, because either kind of request can repair what the other would return.
func (m *commit) readDirectory(ctx context.Context) error {
	keys := []key{m.replaced, m.removed, m.awaited}
	earlyCount := pickElement(0, 1, len(keys))
	if err := m.readKeys(ctx, keys[:earlyCount]...); err != nil {
		return err
	}
	if err := m.pickClient().listParent(ctx, m.replaced); err != nil {
		return err
	}
	return m.readKeys(ctx, keys[earlyCount:]...)
}

func (m *commit) deleteDirectory(ctx context.Context) error {
	deleteKey := func(k key) error { return m.writer.delete(ctx, k) }
	return forEachKey(deleteKey, m.marker, m.replaced, m.awaited, m.created, m.partitioned)
}
