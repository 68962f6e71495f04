package s3api

import (
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// MaxMetadataSize is S3's limit on the names and values of an object's user metadata, in bytes.
const MaxMetadataSize = 2048

const (
	metadataPrefix         = "x-amz-meta-"
	sourceVersionSeparator = "?versionId="
)

// standardAttributes are the headers, other than user metadata, that are stored with an object.
var standardAttributes = []string{
	"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires",
}

// ParseAttributes returns the headers to store with an object.
func (r *Request) ParseAttributes() (object.Attributes, error) {
	headers, metadataSize := map[string]string{}, 0
	for _, header := range r.Headers {
		name, value := header.Name, header.Value
		switch {
		case strings.HasPrefix(name, metadataPrefix):
			metadataSize += len(name) - len(metadataPrefix) + len(value)
		case name == "content-encoding":
			codings := strings.Split(value, ",")
			codings = slices.DeleteFunc(codings, func(coding string) bool { return strings.TrimSpace(coding) == "aws-chunked" })
			value = strings.TrimSpace(strings.Join(codings, ","))
			if value == "" {
				continue
			}
		case value == "" || !slices.Contains(standardAttributes, name):
			continue
		}
		if earlier, isRepeated := headers[name]; isRepeated {
			value = earlier + "," + value
		}
		headers[name] = value
	}
	if metadataSize > MaxMetadataSize {
		return "", ErrMetadataTooLarge.Withf("user metadata has %d bytes, the limit is %d", metadataSize, MaxMetadataSize)
	}
	return object.NewAttributes(headers)
}

// ParseUploadChecksum returns the checksum algorithm and type of CreateMultipartUpload.
func (r *Request) ParseUploadChecksum() (object.Checksum, error) {
	name, checksumType := r.Headers.Get(object.HeaderChecksumAlgorithm), r.Headers.Get(object.HeaderChecksumType)
	checksum := object.Checksum{Algorithm: object.ParseChecksumAlgorithm(name), Type: strings.Clone(checksumType)}
	switch {
	case name != "" && !checksum.Algorithm.IsValid():
		return checksum, object.ErrNotImplemented.Withf("%s is %q, which is not implemented", object.HeaderChecksumAlgorithm, name)
	case name == "" && checksumType != "":
		return checksum, ErrInvalidRequest.Withf("%s needs %s", object.HeaderChecksumType, object.HeaderChecksumAlgorithm)
	}
	return checksum, nil
}

// ParseProperties returns the storage class, encryption, tags and ACL that a write asks for.
func (r *Request) ParseProperties() (object.Properties, error) {
	properties := object.ParseProperties(r.joinHeaders)
	if properties.ACL == "private" { // It is every object's default, and some stores reject the header.
		properties.ACL = ""
	}
	return properties, properties.Validate()
}

// joinHeaders returns the values of a repeated header as one list, so that none is dropped.
func (r *Request) joinHeaders(name string) (list string) {
	for _, header := range r.Headers {
		if header.Name == name {
			list = r.joinList(list, header.Value)
		}
	}
	return list
}

// ParseDirective reports whether the header name, such as x-amz-metadata-directive, is REPLACE.
func (r *Request) ParseDirective(name string) (isReplaced bool, err error) {
	directive := r.Headers.Get(name)
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, object.ErrInvalidArgument.Withf("%s is %q, expected COPY or REPLACE", name, directive)
	}
	return directive == "REPLACE", nil
}

// ParseResponseOverrides returns the headers that the response-* parameters of a read replace.
func (r *Request) ParseResponseOverrides() (object.Attributes, error) {
	var headers map[string]string
	for _, parameter := range r.Query {
		if name, ok := strings.CutPrefix(parameter.Name, "response-"); ok && slices.Contains(standardAttributes, name) {
			if headers == nil {
				headers = map[string]string{}
			}
			headers[name] = parameter.Value
		}
	}
	if headers == nil {
		return "", nil
	}
	return object.NewAttributes(headers)
}

// ParseRange parses a Range header. As on S3, a malformed value or several ranges select the whole object.
func ParseRange(header string) object.Range {
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	if !hasUnit || !hasDash {
		return object.Range{}
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast:
		return object.Range{IsSet: true, IsSuffix: true, Length: last}
	case hasFirst && lastText == "":
		return object.Range{IsSet: true, Offset: first, Length: -1}
	case hasFirst && hasLast && first <= last:
		return object.Range{IsSet: true, Offset: first, Length: last - first + 1}
	}
	return object.Range{}
}

// parseOffset parses decimal digits. It saturates far above any object size, so that sums of offsets cannot overflow.
func parseOffset(text string) (offset int64, ok bool) {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return 0, false
		}
		offset = min(offset*10+int64(text[i]-'0'), math.MaxInt64/16)
	}
	return offset, text != ""
}

// ParseReadConditions reads the If-* headers whose names follow prefix. As on S3, an invalid date is ignored, and so is
// an If-Modified-Since after now.
func (r *Request) ParseReadConditions(prefix string, now time.Time) (conditions object.ReadConditions) {
	for _, header := range r.Headers {
		name, ok := strings.CutPrefix(header.Name, prefix)
		if !ok {
			continue
		}
		switch name {
		case "if-match":
			conditions.IfMatch = r.joinList(conditions.IfMatch, header.Value)
		case "if-none-match":
			conditions.IfNoneMatch = r.joinList(conditions.IfNoneMatch, header.Value)
		case "if-unmodified-since":
			conditions.IfUnmodifiedSince = ParseDate(header.Value)
		case "if-modified-since":
			if since := ParseDate(header.Value); since <= now.Unix() {
				conditions.IfModifiedSince = since
			}
		}
	}
	return conditions
}

func (r *Request) joinList(list, element string) string {
	if list == "" {
		return element
	}
	return r.concatenate(list, ",", element)
}

// ParseDate returns an HTTP date in Unix seconds, at least 1, or 0 if it is not valid.
func ParseDate(text string) int64 {
	instant, err := http.ParseTime(text)
	if err != nil {
		if instant, err = time.Parse(time.RFC1123Z, text); err != nil {
			return 0
		}
	}
	return max(instant.Unix(), 1)
}

// ParseWriteConditions reads the conditions on the destination of a mutation.
func (r *Request) ParseWriteConditions() object.WriteConditions {
	conditions := r.ParseReadConditions("", time.Time{})
	return object.WriteConditions{IfMatch: conditions.IfMatch, IfNoneMatch: conditions.IfNoneMatch}
}

// HasSourceVersionID reports whether x-amz-copy-source names a version.
func (r *Request) HasSourceVersionID() bool {
	return strings.Contains(r.Headers.Get("x-amz-copy-source"), sourceVersionSeparator)
}

// ParseCopySource reads the x-amz-copy-source headers.
func (r *Request) ParseCopySource(now time.Time) (source object.CopySource, err error) {
	header := r.Headers.Get("x-amz-copy-source")
	escapedPath, versionID, hasVersion := strings.Cut(header, sourceVersionSeparator)
	if hasVersion {
		if err := CheckVersionID(versionID); err != nil {
			return source, err
		}
	}
	path, err := url.QueryUnescape(escapedPath) // S3 reads "+" as a space here, and s5cmd relies on it.
	source.Path = object.Path(strings.TrimPrefix(path, "/"))
	if err != nil || source.Path.Key() == "" {
		return source, object.ErrInvalidArgument.Withf("x-amz-copy-source is %q, expected a URL-encoded bucket/key", header)
	}
	source.Conditions = r.ParseReadConditions("x-amz-copy-source-", now)
	if text, ok := r.Headers.Lookup("x-amz-copy-source-range"); ok {
		source.Range = ParseRange(text)
		if source.Range.IsSuffix || source.Range.Length <= 0 {
			return source, object.ErrInvalidArgument.Withf("x-amz-copy-source-range is %q, expected bytes=first-last", text)
		}
	}
	return source, validatePath(source.Path)
}

// CheckVersionID accepts only the ID that S3 gives the objects of an unversioned bucket.
func CheckVersionID(versionID string) error {
	if versionID != object.NullVersionID {
		return object.ErrNotImplemented.Withf(`versionId is %q, but this operation accepts only the current version ("null")`, versionID)
	}
	return nil
}

// ParseInteger returns the query parameter name, which must be from minimum to maximum, or defaultValue if it is absent.
func (r *Request) ParseInteger(name string, defaultValue, minimum, maximum int) (int, error) {
	text, isPresent := r.Query.Lookup(name)
	if !isPresent {
		return defaultValue, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, object.ErrInvalidArgument.Withf("%s is %q, expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}
