package storage

import (
	"bytes"
	"sort"

	bolt "go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
)

// objectCursor iterates in path order over a shard's stored objects merged with its procedural ones.
type objectCursor struct {
	allDatasets datasetList
	shard       Shard

	stored      *bolt.Cursor
	storedPath  object.Path // empty at the end
	storedValue []byte

	datasets       datasetList // starts with the current dataset
	index          int64
	proceduralPath object.Path // empty at the end
}

// seek moves to the first path that is not less than path.
func (c *objectCursor) seek(path object.Path) {
	c.setStored(c.stored.Seek([]byte(path)))
	c.datasets, c.index, _ = c.allDatasets.seek(path)
	c.skipProcedural(0)
}

func (c *objectCursor) setStored(path, value []byte) {
	c.storedPath, c.storedValue = object.Path(path), value
}

// skipProcedural passes count procedural objects, and then those that other shards hold.
func (c *objectCursor) skipProcedural(count int64) {
	for c.index += count; len(c.datasets) > 0; {
		if c.index == c.datasets[0].Count {
			c.datasets, c.index = c.datasets[1:], 0
			continue
		}
		c.proceduralPath = c.datasets[0].Path(c.index)
		switch top := c.proceduralPath.TopPrefix(); {
		case c.shard.holds(top):
			return
		case top.Key() == "": // No key of this dataset has a slash.
			c.index = c.datasets[0].Count
		default:
			c.datasets, c.index, _ = c.datasets.seek(computePrefixEnd(top))
		}
	}
	c.proceduralPath = ""
}

// isProcedural reports whether the current object is procedural, and no record hides it.
func (c *objectCursor) isProcedural() bool {
	return c.proceduralPath != "" && (c.storedPath == "" || c.proceduralPath < c.storedPath)
}

// getCurrent returns an empty path at the end. A tombstone's version is "absent".
func (c *objectCursor) getCurrent() (path object.Path, version object.Fingerprint) {
	if c.isProcedural() {
		return c.proceduralPath, c.datasets[0].Fingerprint(c.index)
	}
	object.DecodeFingerprint(c.storedValue, &version)
	return c.storedPath, version
}

// getStorageClass returns that of the current object.
func (c *objectCursor) getStorageClass() object.StorageClass {
	if c.isProcedural() || !bytes.Contains(c.storedValue, []byte(object.AttributeStorageClass)) {
		return object.StorageClassStandard
	}
	return decodeRecord(c.storedValue).Attributes.GetStorageClass()
}

func (c *objectCursor) advance() {
	isProcedural := c.isProcedural()
	if isProcedural || c.proceduralPath == c.storedPath {
		c.skipProcedural(1)
	}
	if !isProcedural {
		c.setStored(c.stored.Next())
	}
}

// countRange returns how many procedural objects from the current one, up to limit, lie under prefix and under the same
// top prefix, with no record among them.
func (c *objectCursor) countRange(prefix object.Path, limit int) int64 {
	end := min(computePrefixEnd(prefix), computePrefixEnd(c.proceduralPath.TopPrefix()))
	if c.storedPath != "" {
		end = min(end, c.storedPath)
	}
	current := c.datasets[0]
	root := append(append(make([]byte, 0, 256), current.Bucket...), '/')
	return int64(sort.Search(int(min(int64(limit), current.Count-c.index)), func(offset int) bool {
		return string(current.AppendKey(root, c.index+int64(offset))) >= string(end)
	}))
}

// computePrefixEnd returns the lowest string above every string that starts with prefix, which contains a slash.
func computePrefixEnd(prefix object.Path) object.Path {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return object.Path(end)
}
