package blockcache

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

func newBlockWithAttributes() *Block {
	version := object.Fingerprint{ETag: object.ParseETag("a"), Size: 5, LastModified: 1700000000}
	info := object.Info{Fingerprint: version, Attributes: "content-type: text/plain\r\n"}
	return &Block{Key: Key{Path: "b/k"}, Info: info, RequestedAt: 1, Data: []byte("bytes")}
}

func readAttributesFromDisk(cache *Cache, block *Block) (attributes object.Attributes) {
	if hit, ok := cache.GetFromDisk(block.Key, block.Info.Fingerprint, 0, 0); ok {
		defer hit.Owner.Release()
		attributes, _ = cache.GetAttributes(hit, block.Info.Fingerprint)
	}
	return attributes
}

func expectBytesWithoutAttributes(t *testing.T, cache *Cache, expected *Block) {
	t.Helper()
	block, ok := cache.Export(expected.Key, func(object.Fingerprint) bool { return true })
	attributes := readAttributesFromDisk(cache, expected)
	if !ok || attributes != "" || block.Info.Fingerprint != expected.Info.Fingerprint || !bytes.Equal(block.Data, expected.Data) {
		t.Errorf("the block is %+v (%t) with attributes %q, expected only the version and bytes of %+v", block, ok, attributes, expected)
	}
}

func TestRecordOfFormatOneHasBytesAndNoAttributes(t *testing.T) {
	for _, marker := range []int64{0, 1 << 61, 1 << 62} {
		config, block := Config{MemoryLimit: 16 * mebibyte, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}}, newBlockWithAttributes()
		cache := openCache(t, config)
		header := cache.encodeHeader(block)
		copy(header[header.contentIDEnd():], "x-amz-meta-a: \r\n") // in place of the stamp
		binary.LittleEndian.PutUint64(header[18:], uint64(block.Info.LastModified+marker))
		binary.LittleEndian.PutUint32(header, computeChecksum(header[4:]))
		if err := cache.disks[0].put(block.hash(), content{header: header, data: block.Data}, AdmitAlways, false, cache.checkRequestTime(header)); err != nil {
			t.Fatal(err)
		}
		expectBytesWithoutAttributes(t, openCache(t, config), block)
	}
}

func TestBlockFromAnotherWorkerHasNoAttributes(t *testing.T) {
	encoded, err := cbor.Marshal(newBlockWithAttributes())
	var block Block
	if err == nil {
		err = cbor.Unmarshal(encoded, &block)
	}
	if err != nil || block.RequestedAt != 0 || string(block.Data) != "bytes" {
		t.Errorf("the block is %+v (%v), expected bytes without attributes", block, err)
	}
}

func TestAttributesOnDiskEndWithARestartOrTheirRemoval(t *testing.T) {
	config, block := Config{MemoryLimit: 16 * mebibyte, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}}, newBlockWithAttributes()
	cache := openCache(t, config)
	cache.Put(block, AdmitByPolicy, nil)
	if attributes := readAttributesFromDisk(cache, block); attributes != block.Info.Attributes {
		t.Fatalf("the disk tier has the attributes %q, expected %q", attributes, block.Info.Attributes)
	}
	expectBytesWithoutAttributes(t, openCache(t, config), block)
	cache.EndAttributes(block.Key, block.RequestedAt)
	expectBytesWithoutAttributes(t, cache, block)
}
