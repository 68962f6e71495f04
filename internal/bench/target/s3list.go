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

func (s *s3Session) List(ctx context.Context, prefix object.Path, delimiter string, visit func(*object.Entry) bool) error {
	document := documentPool.Get().(*bytes.Buffer)
	defer documentPool.Put(document)
	query := "list-type=2&prefix=" + escapeParameter(prefix.Key())
	if delimiter != "" {
		query = "delimiter=" + escapeParameter(delimiter) + "&" + query
	}
	request := s3Request{method: http.MethodGet, path: prefix.Bucket(), query: query, document: document}
	for {
		if _, err := s.send(ctx, &request); err != nil {
			return err
		}
		page := document.Bytes()
		if !bytes.HasSuffix(bytes.TrimSpace(page), []byte("</ListBucketResult>")) {
			return fmt.Errorf("%w: the page of %d bytes does not end with </ListBucketResult>", ErrWrongAnswer, len(page))
		}
		if !s.visitPage(page, visit) {
			return nil
		}
		if isTruncated, _ := cutElement(page, "<IsTruncated>"); string(isTruncated) != "true" {
			return nil
		}
		token, _ := cutElement(page, "<NextContinuationToken>")
		request.query = "continuation-token=" + escapeParameter(unescapeText(token)) + "&" + query
	}
}

func escapeParameter(text string) string { return string(appendEscaped(nil, text, false)) }

// visitPage visits the keys and the common prefixes of a page, merged in byte order. It scans for tags, in S3's order,
// because encoding/xml decodes about 100,000 entries a second.
func (s *s3Session) visitPage(page []byte, visit func(*object.Entry) bool) bool {
	contents, prefixes, _ := bytes.Cut(page, []byte("<CommonPrefixes>"))
	if bytes.Contains(prefixes, []byte("<Contents>")) {
		contents = page
	}
	var file, directory object.Entry
	contents, prefixes = s.cutFile(contents, &file), cutDirectory(prefixes, &directory)
	for file.Key != "" || directory.Key != "" {
		if directory.Key == "" || file.Key != "" && file.Key < directory.Key {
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

func cutDirectory(page []byte, entry *object.Entry) []byte {
	key, rest := cutElement(page, "<Prefix>")
	entry.Key = unescapeText(key)
	return rest
}

func (s *s3Session) cutFile(page []byte, entry *object.Entry) []byte {
	key, page := cutElement(page, "<Key>")
	modified, page := cutElement(page, "<LastModified>")
	etag, page := cutElement(page, "<ETag>")
	size, page := cutElement(page, "<Size>")
	for _, quote := range []string{"&quot;", "&#34;"} {
		etag = bytes.TrimSuffix(bytes.TrimPrefix(etag, []byte(quote)), []byte(quote))
	}
	entry.Key, entry.ETag, entry.LastModified = unescapeText(key), object.ParseETag(aliasString(etag)), s.modified.parse(time.RFC3339, modified)
	entry.Size, _ = strconv.ParseInt(aliasString(size), 10, 64) // The caller checks every field.
	return page
}

// cutElement returns the text after the first startTag, up to the next tag, and what follows that text.
func cutElement(document []byte, startTag string) (text, rest []byte) {
	start := strings.Index(aliasString(document), startTag)
	if start < 0 {
		return nil, nil
	}
	text, rest, _ = bytes.Cut(document[start+len(startTag):], []byte("<"))
	return text, rest
}

func unescapeText(text []byte) string { return html.UnescapeString(aliasString(text)) }

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// timeParser remembers its last result, because most objects of a dataset share one time.
type timeParser struct {
	text    string
	seconds int64
}

// parse returns Unix seconds. Malformed text gives a negative time, which matches no version.
func (p *timeParser) parse(layout string, text []byte) int64 {
	if p.text != string(text) {
		parsed, _ := time.Parse(layout, aliasString(text))
		p.text, p.seconds = string(text), parsed.Unix()
	}
	return p.seconds
}
