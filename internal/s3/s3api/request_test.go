package s3api

import (
	"bytes"
	"encoding/xml"
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestParsePath(t *testing.T) {
	for _, test := range []struct {
		host, target string
		expected     object.Path
		err          error
	}{
		{"10.0.0.1", "/", "", nil},
		{"localhost:1", "/b", "b/", nil},
		{"localhost", "/b//a/../+%2B%2F%ff/", "b//a/../++/\xff/", nil},
		{"b.c.localhost:1", "/", "b.c/", nil},
		{"b.S3.Example.com", "//k", "b//k", nil},
		{"s3.example.com", "/b/k", "b/k", nil},
		{"notlocalhost", "/b/k", "b/k", nil},
		{"a/b.localhost", "/k", "", object.ErrInvalidBucketName},
		{"", "/../k", "", object.ErrInvalidBucketName},
		{"", "/a%3Fb/k", "", object.ErrInvalidBucketName},
		{"", "//k", "", object.ErrInvalidBucketName},
		{"", "/b/%4", "", ErrInvalidURI},
		{"", "/b/" + strings.Repeat("k", object.MaxKeyLength+1), "", object.ErrKeyTooLong},
	} {
		var request Request
		head := &http1.Request{Target: test.target, Headers: http1.Headers{{Name: "host", Value: test.host}}}
		err := request.Parse(head, []string{"localhost", "example.com", "s3.example.com"})
		if !errors.Is(err, test.err) || (err == nil && request.Path != test.expected) {
			t.Errorf("%s %.40s: parsed %.40q, %v; expected %q, %v", test.host, test.target, request.Path, err, test.expected, test.err)
		}
	}
}

func TestParseRange(t *testing.T) {
	for header, expected := range map[string]object.Range{
		"bytes=2-5":     {IsSet: true, Offset: 2, Length: 4},
		"bytes=2-":      {IsSet: true, Offset: 2, Length: -1},
		"bytes=-3":      {IsSet: true, IsSuffix: true, Length: 3},
		"bytes=1-0":     {},
		"bytes=0-1,3-4": {},
		"bytes=-":       {},
		"bytes=+1-2":    {},
		"items=0-1":     {},
	} {
		if actual := ParseRange(header); actual != expected {
			t.Errorf("ParseRange(%q) = %+v, expected %+v", header, actual, expected)
		}
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=0-9223372036854775807")
	f.Add("bytes=-99999999999999999999999")
	f.Fuzz(func(t *testing.T, header string) {
		if offset, length, err := ParseRange(header).Resolve(10); err == nil && (offset < 0 || length < 1 || offset+length > 10) {
			t.Fatalf("offset %d and length %d are outside the object", offset, length)
		}
	})
}

func TestParseAttributes(t *testing.T) {
	request := Request{Headers: http1.Headers{
		{Name: "x-amz-meta-b", Value: "1"}, {Name: "content-encoding", Value: "aws-chunked, gzip"}, {Name: "x-amz-meta-b", Value: "2"},
		{Name: "x-amz-meta-a"}, {Name: "user-agent", Value: "test"},
	}}
	if attributes, err := request.ParseAttributes(); attributes != "content-encoding: gzip\r\nx-amz-meta-a: \r\nx-amz-meta-b: 1,2\r\n" {
		t.Errorf("ParseAttributes returned %q, %v", attributes, err)
	}
	request.Headers[0].Value = strings.Repeat("v", MaxMetadataSize)
	if _, err := request.ParseAttributes(); !errors.Is(err, ErrMetadataTooLarge) {
		t.Errorf("oversized metadata returned %v", err)
	}
}

// FuzzEntryEncoding requires that any key survives encoding-type=url, and any key that XML can hold survives without.
func FuzzEntryEncoding(f *testing.F) {
	f.Add("a<b>&\"'\r\n\t +%é]]>", "opaque<&>", uint32(1700000000))
	f.Add("\x01\xff", "0123456789abcdef0123456789abcdef-2", uint32(0))
	f.Add("key", "0123456789abcdeff0e1d2c3b4a59687", uint32(86399))
	isText := func(text string) bool {
		return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool {
			return (r < ' ' && !strings.ContainsRune("\r\n\t", r)) || r == 0xfffe || r == 0xffff
		})
	}
	f.Fuzz(func(t *testing.T, key, etag string, seconds uint32) {
		entry := object.Entry{Key: key, Fingerprint: object.Fingerprint{ETag: object.ParseETag(etag), Size: 7, LastModified: int64(seconds)}}
		for _, encodesKeys := range []bool{true, false} {
			if !isText(etag) || (!encodesKeys && !isText(key)) {
				continue
			}
			var document Document
			document.Start("Contents")
			document.EncodesKeys = encodesKeys
			document.AddEntry(&entry, "<Key>", EntryEndText)
			document.Close("Contents")
			var decoded struct {
				Key, ETag    string
				Size         int64
				LastModified time.Time
			}
			must.Get(0, xml.Unmarshal(document.Bytes, &decoded))
			if encodesKeys {
				decoded.Key = must.Get(url.QueryUnescape(decoded.Key))
			}
			if decoded.Key != key || decoded.ETag != entry.ETag.Quoted() || decoded.Size != 7 || decoded.LastModified.Unix() != entry.LastModified {
				t.Fatalf("%s decoded to %+v", document.Bytes, decoded)
			}
		}
	})
}

func FuzzRequestDocuments(f *testing.F) {
	f.Add([]byte("<Delete><Quiet>true</Quiet><Object><Key> a </Key></Object></Delete>"))
	f.Add([]byte("<Delete>" + strings.Repeat("<Object/>", MaxDeleteKeyCount+1) + "</Delete>"))
	f.Add([]byte("<C><Part><PartNumber>2</PartNumber><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part><Part><PartNumber>2</PartNumber></Part></C>"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if request, err := ParseDeleteRequest(bytes.NewReader(content)); err == nil && (len(request.Objects) == 0 || len(request.Objects) > MaxDeleteKeyCount) {
			t.Fatalf("%d keys were accepted", len(request.Objects))
		}
		request, _ := ParseCompleteRequest(bytes.NewReader(content))
		parts := request.Parts
		_ = request.Verify(http1.Headers{{Name: "x-amz-checksum-crc32"}}, func() ([]object.Part, error) { return parts, nil })
		for i, part := range parts {
			if part.Number < 1 || part.Number > MaxPartNumber || (i > 0 && part.Number <= parts[i-1].Number) {
				t.Fatalf("part number %d at index %d was accepted", part.Number, i)
			}
		}
	})
}
