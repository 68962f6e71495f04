package dataset

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
)

func parseDataset(t testing.TB, text string) *Dataset {
	t.Helper()
	spec, err := ParseSpec(text)
	if err != nil {
		t.Fatal(err)
	}
	if parsed, err := ParseSpec(spec.String()); err != nil || parsed != spec {
		t.Fatalf("ParseSpec(%q) = %+v, %v, expected %+v", spec.String(), parsed, err, spec)
	}
	d, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestKeysAscendAndInvert(t *testing.T) {
	for _, naming := range []string{"sequential", "hashed", "clustered"} {
		for _, options := range []string{
			"count=1", "count=1001,fanout=10", "count=5000,key-length=60", "count=2000000000,fanout=1000",
			"count=1001,groups=11,files=4", "count=7,groups=7,files=1", "count=2000000000,groups=200,fanout=100,files=10",
		} {
			d := parseDataset(t, "prefix=p/,size=1KiB-1MiB,naming="+naming+","+options)
			random := rand.New(rand.NewPCG(1, 2))
			for range 5000 {
				index := random.Int64N(d.Count)
				key := d.Key(index)
				if (index > 0 && d.Key(index-1) >= key) || (d.KeyLength != 0 && int64(len(key)) != d.KeyLength) {
					t.Fatalf("%v: key %q at index %d is out of order or has the wrong length", d.Spec, key, index)
				}
				if actual, found := d.Search(key); actual != index || !found {
					t.Fatalf("%v: Search(%q) = %d, %t, expected %d, true", d.Spec, key, actual, found, index)
				}
				if actual, found := d.Search(key + "\x00"); actual != index+1 || found {
					t.Fatalf("%v: Search after %q = %d, %t, expected %d, false", d.Spec, key, actual, found, index+1)
				}
				version := d.Fingerprint(index)
				if _, size := SeedFromETag(version.ETag); size != version.Size || version.Size < 1<<10 || version.Size > 1<<20 {
					t.Fatalf("%v: fingerprint at index %d is %+v", d.Spec, index, version)
				}
			}
		}
	}
}

func TestKeyFormat(t *testing.T) {
	for text, expected := range map[string]string{
		"prefix=big/,count=5000000,size=4KiB":                      "big/0001234",
		" Prefix=t/, COUNT=10_000, size=4kib, fanout=100,":         "t/12/1234",
		"prefix=t,count=10000,size=0,groups=20,fanout=10,files=10": "t02/2/3/1234",
		"prefix=t/,count=10000,size=0,files=10":                    "t/123/1234",
		"prefix=t/,count=2000,size=0,key-length=10":                "t/1234-xxx",
	} {
		if key := parseDataset(t, text).Key(1234); key != expected {
			t.Errorf("%q: key is %q, expected %q", text, key, expected)
		}
	}
}

func TestDirectoriesPartitionTheObjects(t *testing.T) {
	for options, expectedCount := range map[string]int64{"": 1, "fanout=10": 101, "groups=11,files=4,fanout=3": 253} {
		d, nextIndex := parseDataset(t, "prefix=p,count=1001,size=0,"+options), int64(0)
		for directoryIndex := range d.CountDirectories() {
			prefix, firstIndex, objectCount := d.GetDirectory(directoryIndex)
			start, _ := d.Search(prefix)
			end, _ := d.Search(prefix + "\xff")
			if firstIndex != nextIndex || start != firstIndex || end-start != objectCount {
				t.Fatalf("%v: %q has objects %d to %d, expected %d from %d", d.Spec, prefix, start, end, objectCount, firstIndex)
			}
			nextIndex = end
		}
		if nextIndex != d.Count || d.CountDirectories() != expectedCount {
			t.Errorf("%v: %d directories hold %d objects, expected %d directories", d.Spec, d.CountDirectories(), nextIndex, expectedCount)
		}
	}
}

func TestParseSpecNamesInvalidOption(t *testing.T) {
	for text, expected := range map[string]string{
		"prefix=a/,count=1":                       "size is required",
		"prefix=a/,count=0,size=1":                "count is 0",
		"prefix=a/,count=2000000001,size=1":       "count is 2000000001",
		"prefix=a/,count=5M,size=1":               `"5M"`,
		"prefix=a/,count=1,size=2KiB-1KiB":        "size is 2048-1024",
		"prefix=a/,count=10,size=1,groups=3":      "groups is 3",
		"prefix=a/,count=1,size=large":            `"large"`,
		"prefix=a/,count=1,size=1,fanout=1":       "fanout is 1",
		"prefix=a/,count=1,size=1,naming=random":  `"random"`,
		"prefix=a/,count=1,size=1,key-length=2":   "key-length is 2",
		"prefix=a/,count=1,size=1,color=red":      "color",
		"prefix=a/,count=1,size=1,prefix=second/": "once",
	} {
		if _, err := ParseSpec(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseSpec(%q) returned %v, expected an error containing %q", text, err, expected)
		}
	}
}

func TestVerifyAcceptsOnlyItsRange(t *testing.T) {
	const seed, size = 7, 100_000
	content, err := io.ReadAll(NewReader(seed, size))
	if err != nil || !bytes.Equal(content, Generate(seed, size)) {
		t.Fatalf("NewReader and Generate differ, error %v", err)
	}
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		offset := random.Int64N(size - 20_000)
		data := bytes.Clone(content[offset : offset+16+random.Int64N(10_000)])
		if _, err := (&Verifier{Seed: seed, Offset: offset}).Write(data); err != nil {
			t.Fatal(err)
		}
		if Verify(data, seed+1, offset) == nil || Verify(data, seed, offset+1) == nil || Verify(data, seed, offset+contentBlockSize) == nil {
			t.Fatalf("Verify accepted another seed or offset for offset %d", offset)
		}
		data[random.IntN(len(data))] ^= 1
		if Verify(data, seed, offset) == nil {
			t.Fatalf("Verify accepted a flipped bit for offset %d", offset)
		}
	}
	if _, decodedSize := SeedFromETag(ComputeETag(seed, size)); decodedSize >= 0 {
		t.Error("SeedFromETag accepted an MD5")
	}
}

func BenchmarkVerify(b *testing.B) {
	content := Generate(1, 1<<20)
	b.SetBytes(int64(len(content)))
	b.ReportAllocs()
	for b.Loop() {
		if err := Verify(content, 1, 0); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkSearch(b *testing.B) {
	d := parseDataset(b, "prefix=p/,count=5000000,size=1,naming=hashed,key-length=60")
	key := d.Key(1234567)
	b.ReportAllocs()
	for b.Loop() {
		d.Search(key)
	}
}

func TestResizedObjectHasAnotherETag(t *testing.T) {
	small, smallErr := New(Spec{Prefix: "p/", Count: 1, MinSize: 4096})
	large, largeErr := New(Spec{Prefix: "p/", Count: 1, MinSize: 65536})
	if smallErr != nil || largeErr != nil {
		t.Fatal(smallErr, largeErr)
	}
	if etag := small.Fingerprint(0).ETag; etag == large.Fingerprint(0).ETag {
		t.Errorf("objects of 4096 and 65536 bytes both have the ETag %s", etag)
	}
}
