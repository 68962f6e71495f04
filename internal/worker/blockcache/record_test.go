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
	return &Block{Key: Key{Path: "b/k"}, Info: info, HasAttributes: true, Data: []byte("bytes")}
}

func expectBytesWithoutAttributes(t *testing.T, config Config, expected *Block) {
	t.Helper()
	block, ok := openCache(t, config).Export(expected.Key, func(object.Fingerprint) bool { return true })
	if !ok || block.HasAttributes || block.Info.Fingerprint != expected.Info.Fingerprint || !bytes.Equal(block.Data, expected.Data) {
		t.Errorf("after a restart the block is %+v (%t), expected the version and bytes of %+v without attributes", block, ok, expected)
	}
}

func TestRecordOfAnEarlierReleaseHasBytesAndNoAttributes(t *testing.T) {
	config, block := Config{MemoryLimit: 16 * mebibyte, DiskLimit: 32 * mebibyte, Directory: t.TempDir()}, newBlockWithAttributes()
	header := encodeHeader(block)
	binary.LittleEndian.PutUint64(header[18:], uint64(block.Info.LastModified))
	binary.LittleEndian.PutUint32(header, computeChecksum(header[4:]))
	if err := openCache(t, config).disk.put(block.hash(), header, block.Data, AdmitAlways, false); err != nil {
		t.Fatal(err)
	}
	expectBytesWithoutAttributes(t, config, block)
}

func TestBlockFromAnEarlierReleaseHasNoAttributes(t *testing.T) {
	encoded, err := cbor.Marshal(map[string]any{"HasAttributes": true, "Data": []byte("bytes")})
	var block Block
	if err == nil {
		err = cbor.Unmarshal(encoded, &block)
	}
	if err != nil || block.HasAttributes || string(block.Data) != "bytes" {
		t.Errorf("the block is %+v (%v), expected bytes without attributes", block, err)
	}
}

func TestRemovedAttributesStayRemovedAfterARestart(t *testing.T) {
	config, block := Config{MemoryLimit: 16 * mebibyte, DiskLimit: 32 * mebibyte, Directory: t.TempDir()}, newBlockWithAttributes()
	cache := openCache(t, config)
	cache.Put(block, AdmitByPolicy, nil)
	cache.RemoveAttributes(block.Key, func(cached object.Info) bool { return cached == block.Info })
	expectBytesWithoutAttributes(t, config, block)
}
