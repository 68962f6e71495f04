package s3api

import (
	"bytes"
	"encoding/xml"
	"io"
	"strconv"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The limits of S3 on request documents.
const (
	MaxPartNumber     = 10000
	MaxDeleteKeyCount = 1000
	maxBucketTagCount = 50
)

// Document is an XML response under construction. encoding/xml would replace the control characters of a key, and
// encodes a listing too slowly.
type Document struct {
	Bytes []byte
	// EncodesKeys selects encoding-type=url for AddKey.
	EncodesKeys bool

	// dayText is "2006-01-02T" for the day that begins at dayStart.
	dayText  []byte
	dayStart int64
	// entryTimeText is the text between the key and the ETag of an entry modified at entryTime.
	entryTimeText []byte
	entryTime     int64
}

// Start resets d and opens the root element.
func (d *Document) Start(root string) {
	d.Bytes, d.EncodesKeys = append(append(append(d.Bytes[:0], xml.Header...), '<'), root...), false
	if root != "Error" {
		d.Bytes = append(d.Bytes, ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`...)
	}
	d.Bytes = append(d.Bytes, '>')
}

// Open appends a start tag.
func (d *Document) Open(name string) { d.Bytes = append(append(append(d.Bytes, '<'), name...), '>') }

// Close appends an end tag.
func (d *Document) Close(name string) {
	d.Bytes = append(append(append(d.Bytes, "</"...), name...), '>')
}

// AddText appends an element with escaped text.
func (d *Document) AddText(name, text string) {
	d.Open(name)
	d.AppendText(text)
	d.Close(name)
}

// AppendText appends escaped text to the open element.
func (d *Document) AppendText(text string) { d.Bytes = xmlEscaper.appendEscaped(d.Bytes, text) }

// AddKey appends an element that holds a key or a part of one.
func (d *Document) AddKey(name, key string) {
	d.Open(name)
	d.Bytes = d.appendKey(d.Bytes, key)
	d.Close(name)
}

// AddInteger appends an element with a decimal number.
func (d *Document) AddInteger(name string, value int64) {
	d.AddText(name, strconv.FormatInt(value, 10))
}

// AddChecksum adds the elements of checksum, if it has a value.
func (d *Document) AddChecksum(checksum object.Checksum) {
	if checksum.Value == "" {
		return
	}
	d.AddText(checksum.Algorithm.GetElement(), checksum.Value)
	if checksum.Type != "" {
		d.AddText("ChecksumType", checksum.Type)
	}
}

// AddBoolean appends an element with "true" or "false".
func (d *Document) AddBoolean(name string, value bool) { d.AddText(name, strconv.FormatBool(value)) }

// AddTime appends an element with a time given in Unix seconds.
func (d *Document) AddTime(name string, unixSeconds int64) {
	d.Open(name)
	d.Bytes = d.appendTime(d.Bytes, unixSeconds)
	d.Close(name)
}

// AddVersion appends LastModified and ETag.
func (d *Document) AddVersion(version object.Fingerprint) {
	d.AddTime("LastModified", version.LastModified)
	d.AddText("ETag", version.ETag.Quoted())
}

// EntryEndText follows the size of each STANDARD object in a listing.
const EntryEndText = "</Size><StorageClass>STANDARD</StorageClass>"

// AddEntry appends one object of a listing. startText ends with "<Key>", and endText starts with EntryEndText.
func (d *Document) AddEntry(entry *object.Entry, startText, endText string) {
	buffer := d.appendKey(append(d.Bytes, startText...), entry.Key)
	if entry.LastModified != d.entryTime || d.entryTimeText == nil {
		d.entryTime, d.entryTimeText = entry.LastModified, d.appendTime(append(d.entryTimeText[:0],
			"</Key><LastModified>"...), entry.LastModified)
		d.entryTimeText = append(d.entryTimeText, "</LastModified><ETag>&quot;"...)
	}
	buffer = append(buffer, d.entryTimeText...)
	if entry.ETag.Form == 0 {
		buffer = xmlEscaper.appendEscaped(buffer, entry.ETag.Opaque)
	} else {
		buffer = entry.ETag.AppendUnquoted(buffer)
	}
	buffer = strconv.AppendInt(append(buffer, "&quot;</ETag><Size>"...), entry.Size, 10)
	if entry.StorageClass != object.StorageClassStandard {
		buffer = append(append(buffer, "</Size><StorageClass>"...), entry.StorageClass.String()...)
		endText = endText[len("</Size><StorageClass>STANDARD"):]
	}
	d.Bytes = append(buffer, endText...)
}

func (d *Document) appendKey(buffer []byte, key string) []byte {
	selected := xmlEscaper
	if d.EncodesKeys {
		selected = pathEscaper
	}
	return selected.appendEscaped(buffer, key)
}

const secondsPerDay = 24 * 60 * 60

// appendTime formats the date only when it differs from the previous one, which is rare within a listing.
func (d *Document) appendTime(buffer []byte, unixSeconds int64) []byte {
	if unixSeconds < d.dayStart || unixSeconds >= d.dayStart+secondsPerDay || d.dayText == nil {
		midnight := time.Unix(unixSeconds, 0).UTC().Truncate(secondsPerDay * time.Second)
		d.dayStart, d.dayText = midnight.Unix(), midnight.AppendFormat(d.dayText[:0], time.RFC3339)
		d.dayText = d.dayText[:len(d.dayText)-len("00:00:00Z")]
	}
	seconds := uint32(unixSeconds - d.dayStart)
	hour, minute, second := byte(seconds/3600), byte(seconds/60%60), byte(seconds%60)
	return append(append(buffer, d.dayText...), '0'+hour/10, '0'+hour%10, ':', '0'+minute/10, '0'+minute%10, ':',
		'0'+second/10, '0'+second%10, '.', '0', '0', '0', 'Z')
}

// DeleteRequest is the body of DeleteObjects.
type DeleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []DeleteTarget `xml:"Object"`
	Others  []element      `xml:",any"`
}

// DeleteTarget is one key of DeleteObjects, with its optional conditions.
type DeleteTarget struct {
	Key, ETag, LastModifiedTime, Size string
	VersionID                         string    `xml:"VersionId"`
	Others                            []element `xml:",any"`
}

// element is a child for which a request document has no field.
type element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// rejectElements fails unless elements is empty, because the request would succeed without their meaning.
func rejectElements(elements ...element) error {
	if len(elements) > 0 {
		return object.ErrNotImplemented.Withf("the XML element %s is not implemented", elements[0].XMLName.Local)
	}
	return nil
}

// maxTagsPerItem bounds the tags of one key or part, and so the memory that a document of empty elements decodes to.
const maxTagsPerItem = 16

// decodeDocument reads body to its end, so that its checksums are verified.
func decodeDocument(body io.Reader, document any, maxItemCount int) error {
	content, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if bytes.Count(content, []byte("<")) > maxItemCount*maxTagsPerItem {
		return ErrMalformedXML.Withf("the XML body has too many elements for at most %d items", maxItemCount)
	}
	if err := xml.Unmarshal(content, document); err != nil {
		return ErrMalformedXML.Withf("the XML body is not valid: %v", err)
	}
	return nil
}

// ParseDeleteRequest decodes the body of DeleteObjects.
func ParseDeleteRequest(body io.Reader) (request DeleteRequest, err error) {
	if err := decodeDocument(body, &request, MaxDeleteKeyCount); err != nil {
		return request, err
	}
	if keyCount := len(request.Objects); keyCount == 0 || keyCount > MaxDeleteKeyCount {
		return request, ErrMalformedXML.Withf("the request has %d keys, expected 1 to %d", keyCount, MaxDeleteKeyCount)
	}
	for _, target := range request.Objects {
		request.Others = append(request.Others, target.Others...)
	}
	return request, rejectElements(request.Others...)
}

// ParseLocationConstraint decodes the body of CreateBucket.
func ParseLocationConstraint(body io.Reader) (string, error) {
	var document struct {
		LocationConstraint string
		Others             []element `xml:",any"`
	}
	if err := decodeDocument(body, &document, maxBucketTagCount); err != nil {
		return "", err
	}
	return document.LocationConstraint, rejectElements(document.Others...)
}
