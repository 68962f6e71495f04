package store

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func formatContents(key string) string {
	return "<Contents><Key>" + key + "</Key><LastModified>2024-01-01T00:00:01.900Z</LastModified>" +
		"<ETag>&quot;0123456789abcdef0123456789abcdef&quot;</ETag><Size>7</Size><StorageClass>STANDARD</StorageClass></Contents>"
}

func formatPrefix(prefix string) string {
	return "<CommonPrefixes><Prefix>" + prefix + "</Prefix></CommonPrefixes>"
}

func formatPage(elements string) string {
	return xml.Header + `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Name>b</Name><Prefix/>` +
		"<IsTruncated>false</IsTruncated>" + elements + "<EncodingType>url</EncodingType></ListBucketResult>"
}

var (
	validRequest = object.ListRequest{Prefix: "b/d", Delimiter: "/", StartAfter: "d-", MaxKeys: 5}
	validPage    = formatPage(formatContents("d.%03+%2B&amp;") + "\n" + formatContents("d0") + formatPrefix("d/") +
		"<Owner><ID>1</ID><Name/></Owner>")
)

func getEntries(page object.ListPage) (entries []object.Entry) {
	for entry := range page.Entries.All() {
		entries = append(entries, *entry)
	}
	return entries
}

func TestParseListPageMergesAndDecodes(t *testing.T) {
	version := object.Fingerprint{ETag: object.ParseETag("0123456789abcdef0123456789abcdef"), Size: 7, LastModified: 1704067201}
	expected := []object.Entry{{Key: "d.\x03 +&", Fingerprint: version}, {Key: "d/"}, {Key: "d0", Fingerprint: version}}
	page, err := parseListPage([]byte(validPage), validRequest)
	if actual := getEntries(page); err != nil || page.Count != 3 || page.NextToken != "" || !slices.Equal(actual, expected) {
		t.Errorf("page is %v with error %v, expected %v", actual, err, expected)
	}
}

func TestParseListPageRejectsEveryTruncation(t *testing.T) {
	for length := range len(validPage) {
		if _, err := parseListPage([]byte(validPage[:length]), validRequest); err == nil {
			t.Fatalf("the first %d bytes were accepted", length)
		}
	}
}

func TestParseListPageRejectsInvalidPages(t *testing.T) {
	for name, document := range map[string]string{
		"keys out of order":       formatPage(formatContents("d2") + formatContents("d1")),
		"prefixes out of order":   formatPage(formatPrefix("d2/") + formatPrefix("d1/")),
		"repeated key":            formatPage(formatContents("d1") + formatContents("d1")),
		"outside the prefix":      formatPage(formatContents("e")),
		"equal to start-after":    formatPage(formatContents("d-")),
		"key with the delimiter":  formatPage(formatContents("d/a")),
		"prefix too deep":         formatPage(formatPrefix("d/a/")),
		"key too long":            formatPage(formatContents(strings.Repeat("d", 1025))),
		"invalid escape":          formatPage(formatContents("d%4")),
		"invalid reference":       formatPage(formatContents("d&nbsp;")),
		"fewer than KeyCount":     formatPage("<KeyCount>2</KeyCount>" + formatContents("d1")),
		"no ETag":                 strings.ReplaceAll(validPage, "ETag", "Other"),
		"no size":                 strings.ReplaceAll(validPage, "Size", "Other"),
		"no time":                 strings.ReplaceAll(validPage, "LastModified", "Other"),
		"no IsTruncated":          strings.ReplaceAll(validPage, "IsTruncated", "Other"),
		"truncated with no token": strings.ReplaceAll(validPage, "false", "true"),
		"error document":          "<Error><Code>InternalError</Code></Error>",
		"text after the root":     validPage + "<Error/>",
		"deep nesting":            formatPage(strings.Repeat("<a>", 100) + strings.Repeat("</a>", 100)),
	} {
		if page, err := parseListPage([]byte(document), validRequest); err == nil {
			t.Errorf("%s: page is %v, expected an error", name, getEntries(page))
		}
	}
}

// parseWithStandardLibrary is the reference for the scanner.
func parseWithStandardLibrary(document []byte) (entries []object.Entry, err error) {
	var result struct {
		EncodingType string
		Contents     []struct {
			Key, ETag, LastModified string
			Size                    int64
		}
		Prefixes []string `xml:"CommonPrefixes>Prefix"`
	}
	if err := xml.Unmarshal(document, &result); err != nil {
		return nil, err
	}
	for _, row := range result.Contents {
		lastModified, _ := time.Parse(time.RFC3339, row.LastModified)
		entries = append(entries, object.Entry{Key: row.Key, Fingerprint: object.Fingerprint{ETag: object.ParseETag(row.ETag), Size: row.Size, LastModified: lastModified.Unix()}})
	}
	for _, prefix := range result.Prefixes {
		entries = append(entries, object.Entry{Key: prefix})
	}
	for i := 0; i < len(entries) && result.EncodingType == "url" && err == nil; i++ {
		entries[i].Key, err = url.QueryUnescape(entries[i].Key)
	}
	slices.SortFunc(entries, func(a, b object.Entry) int { return strings.Compare(a.Key, b.Key) })
	return entries, err
}

// FuzzParseListPage requires equal entries wherever both parsers accept a document. The scanner also accepts bytes
// that XML forbids, and keeps a carriage return, which XML would turn into a line feed.
func FuzzParseListPage(f *testing.F) {
	f.Add([]byte(validPage))
	f.Add([]byte(strings.NewReplacer("&quot;", "&#34;", "url", "", "&amp;", "&#x41;").Replace(validPage)))
	f.Fuzz(func(t *testing.T, document []byte) {
		page, err := parseListPage(document, object.ListRequest{Prefix: "b/", Delimiter: "/", MaxKeys: 1000})
		if err != nil || slices.Contains(document, '\r') {
			return
		}
		if expected, err := parseWithStandardLibrary(document); err == nil && !slices.Equal(getEntries(page), expected) {
			t.Errorf("entries are %v, expected %v", getEntries(page), expected)
		}
	})
}

// checksumElements follow the ETag of an object on Amazon S3.
const checksumElements = "<ChecksumAlgorithm>CRC64NVME</ChecksumAlgorithm><ChecksumType>FULL_OBJECT</ChecksumType>"

func TestOptionalElementsOfAnObjectAreSkipped(t *testing.T) {
	request := object.ListRequest{Prefix: "b/", Delimiter: "/", MaxKeys: 1000}
	expected, err := parseListPage([]byte(validPage), request)
	if err != nil {
		t.Fatal(err)
	}
	const restoreStatus = "<RestoreStatus><IsRestoreInProgress>false</IsRestoreInProgress></RestoreStatus>"
	for _, elements := range []string{checksumElements, "<ChecksumAlgorithm>CRC32</ChecksumAlgorithm>" + checksumElements, restoreStatus} {
		page, err := parseListPage([]byte(strings.ReplaceAll(validPage, "</ETag>", "</ETag>"+elements)), request)
		if err != nil || !slices.Equal(page.Entries, expected.Entries) {
			t.Errorf("page with %s has entries %v and error %v, expected %v", elements, getEntries(page), err, getEntries(expected))
		}
	}
}

func TestAttributesAreSkippedWithEitherQuote(t *testing.T) {
	for attributes, isValid := range map[string]bool{
		` xmlns='a'`: true, ` a="it's" b='"/>'`: true, "\n\ta='b' ": true,
		` a='b"`: false, ` a='<'`: false, `='a'`: false,
	} {
		document := strings.Replace(validPage, "<Owner>", "<Owner"+attributes+">", 1)
		if page, err := parseListPage([]byte(document), validRequest); (err == nil && len(getEntries(page)) == 3) != isValid {
			t.Errorf("the attributes %q gave %d entries and error %v, expected isValid %t", attributes, len(getEntries(page)), err, isValid)
		}
	}
}

func BenchmarkParseListPage(b *testing.B) {
	var elements strings.Builder
	for i := range object.StorePageSize {
		contents := formatContents(fmt.Sprintf("datasets/images/train/shard-0001/sample-%016d.jpg", i))
		elements.WriteString(strings.Replace(contents, "00:01.9", fmt.Sprintf("00:%02d.9", i%60), 1))
	}
	document := []byte(formatPage(elements.String()))
	b.Run("scanner", func(b *testing.B) {
		for b.Loop() {
			if _, err := parseListPage(document, object.ListRequest{Prefix: "b/datasets/", MaxKeys: 1000}); err != nil {
				b.Fatal(err)
			}
		}
	})
	withChecksums := []byte(strings.ReplaceAll(string(document), "</ETag>", "</ETag>"+checksumElements))
	b.Run("scanner-with-checksums", func(b *testing.B) {
		for b.Loop() {
			if _, err := parseListPage(withChecksums, object.ListRequest{Prefix: "b/datasets/", MaxKeys: 1000}); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("encoding-xml", func(b *testing.B) {
		for b.Loop() {
			if _, err := parseWithStandardLibrary(document); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestTimeParserAgreesWithTheStandardLibrary(t *testing.T) {
	const valid = "2024-02-29T13:59:07.120Z"
	for index := range len(valid) {
		for _, character := range "012569:-.TZ/a" {
			text, parser := valid[:index]+string(character)+valid[index+1:], new(timeParser)
			if _, err := parser.parse(valid); err != nil {
				t.Fatal(err)
			}
			expected, expectedErr := time.Parse(time.RFC3339, text)
			if actual, err := parser.parse(text); (err == nil) != (expectedErr == nil) || (err == nil && actual != expected.Unix()) {
				t.Errorf("%q is parsed as %d with %v, expected %d with %v", text, actual, err, expected.Unix(), expectedErr)
			}
		}
	}
}

// The first object of a page is tokenized, and each later one is compared with the markup of its predecessor.
func TestEveryObjectIsReadAsIfItWereFirst(t *testing.T) {
	request := object.ListRequest{Prefix: "b/", MaxKeys: 3}
	for _, quote := range []string{"&quot;", "&#34;", `"`, ""} {
		format := func(key string) string {
			return strings.NewReplacer("&quot;", quote, "f&quot;</ETag>", "f-12"+quote+"</ETag>"+checksumElements).Replace(formatContents(key))
		}
		first, valid := format("!"), format("directory/file")
		for index := range len(valid) {
			for _, replacement := range []string{"", "0", "9", "a", "F", "g", "-", "+", "%", "&", "<", " ", "/", "\xe1", "99999999999999999999"} {
				changed := valid[:index] + replacement + valid[index+1:]
				expected, expectedErr := parseListPage([]byte(formatPage(changed)), request)
				page, err := parseListPage([]byte(formatPage(first+changed)), request)
				if errors.Is(err, errListOrder) {
					continue
				}
				if (err == nil) != (expectedErr == nil) || (err == nil && !slices.Equal(getEntries(page)[1:], getEntries(expected))) {
					t.Fatalf("%s gives %v with error %v, expected %v with %v", changed, getEntries(page), err, getEntries(expected), expectedErr)
				}
			}
		}
	}
}

func TestNamesAreDecodedOnlyIfTheStoreHasEncodedThem(t *testing.T) {
	for _, key := range []string{"100%", "directory/100%zz", "directory+/file-with-a-long-name", "directory/file%41"} {
		document := strings.Replace(formatPage(formatContents("0")+formatContents(key)), "<EncodingType>url</EncodingType>", "", 1)
		page, err := parseListPage([]byte(document), object.ListRequest{Prefix: "b/", MaxKeys: 2})
		if err != nil || getEntries(page)[1].Key != key {
			t.Errorf("the entries are %v with error %v, expected the key %q", getEntries(page), err, key)
		}
	}
}
