package target

import (
	"bytes"
	"context"
	"fmt"
	"html"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
)

var documentPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (s *s3Session) List(
	ctx context.Context, prefix object.Path, delimiter string, pageSize int, visit func(*object.Entry) bool,
) error {
	document := documentPool.Get().(*bytes.Buffer)
	defer documentPool.Put(document)
	query := "list-type=2"
	if pageSize > 0 {
		query += "&max-keys=" + strconv.Itoa(pageSize)
	}
	query += "&prefix=" + escapeParameter(prefix.Key())
	if delimiter != "" {
		query = "delimiter=" + escapeParameter(delimiter) + "&" + query
	}
	request := s3Request{method: http.MethodGet, path: prefix.Bucket(), query: query, document: document}
	for {
		if _, err := s.send(ctx, &request); err != nil {
			return err
		}
		page := aliasString(document.Bytes())
		if !strings.HasSuffix(strings.TrimSpace(page), "</ListBucketResult>") {
			return fmt.Errorf("%w: the page of %d bytes does not end with </ListBucketResult>", ErrWrongAnswer, len(page))
		}
		if !s.visitPage(page, visit) {
			return nil
		}
		if isTruncated, _ := cutElement(page, "<IsTruncated>"); isTruncated != "true" {
			return nil
		}
		token, _ := cutElement(page, "<NextContinuationToken>")
		request.query = "continuation-token=" + escapeParameter(html.UnescapeString(token)) + "&" + query
	}
}

func escapeParameter(text string) string { return string(appendEscaped(nil, text, false)) }

// visitPage visits the keys and the common prefixes of a page, merged in byte order. It scans for tags, in S3's order,
// because encoding/xml decodes about 100,000 entries a second.
func (s *s3Session) visitPage(page string, visit func(*object.Entry) bool) bool {
	// A search that starts with "<" would stop at every tag, and few keys have a capital P.
	contents, prefixes := page, ""
	if strings.Contains(page, "Prefixes>") {
		contents, prefixes, _ = strings.Cut(page, "<CommonPrefixes>")
	}
	if strings.Contains(prefixes, "<Contents>") {
		contents = page
	}
	var file, directory object.Entry
	contents, prefixes = s.cutFile(contents, &file), cutDirectory(prefixes, &directory)
	for file.Key != "" || directory.Key != "" {
		if directory.Key == "" || (file.Key != "" && file.Key < directory.Key) {
			if !visit(&file) {
				return false
			}
			contents = s.cutFile(contents, &file)
		} else {
			if !visit(&directory) {
				return false
			}
			prefixes = cutDirectory(prefixes, &directory)
		}
	}
	return true
}

func cutDirectory(page string, entry *object.Entry) string {
	key, rest := cutElement(page, "<Prefix>")
	entry.Key = html.UnescapeString(key)
	return rest
}

func (s *s3Session) cutFile(page string, entry *object.Entry) string {
	key, rest := cutNextElement(page, "</Size><StorageClass>STANDARD</StorageClass></Contents><Contents>", "<Key>")
	modified, rest := cutNextElement(rest, "</Key>", "<LastModified>")
	etag, rest := cutNextElement(rest, "</LastModified>", "<ETag>")
	size, rest := cutNextElement(rest, "</ETag>", "<Size>")
	etag = strings.TrimSuffix(strings.TrimPrefix(etag, "&quot;"), "&quot;")
	etag = strings.TrimSuffix(strings.TrimPrefix(etag, "&#34;"), "&#34;")
	entry.Key, entry.ETag, entry.LastModified = html.UnescapeString(key), object.ParseETag(etag), s.modified.parse(time.RFC3339, modified)
	entry.Size, _ = strconv.ParseInt(size, 10, 64) // The caller checks every field.
	return rest
}

// cutNextElement is cutElement without the search for startTag if that follows usualText, which does not contain it.
func cutNextElement(document, usualText, startTag string) (text, rest string) {
	start := len(usualText)
	if !strings.HasPrefix(document, usualText) || !strings.HasPrefix(document[start:], startTag) {
		start = strings.Index(document, startTag)
		if start < 0 {
			return "", ""
		}
	}
	rest = document[start+len(startTag):]
	end := strings.IndexByte(rest, '<')
	if end < 0 {
		return rest, ""
	}
	return rest[:end], rest[end:]
}

// cutElement returns the text after the first startTag, up to the next tag, and what follows that text.
func cutElement(document, startTag string) (text, rest string) {
	return cutNextElement(document, "", startTag)
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// timeParser remembers its last result, because most objects of a dataset share one time.
type timeParser struct {
	text    string
	seconds int64
}

// parse returns Unix seconds. Malformed text gives a negative time, which matches no version.
func (p *timeParser) parse(layout, text string) int64 {
	if p.text != text {
		parsed, _ := time.Parse(layout, text)
		p.text, p.seconds = strings.Clone(text), parsed.Unix()
	}
	return p.seconds
}
