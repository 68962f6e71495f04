package sidecar

import (
	"encoding/binary"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// A message is a list of byte strings: the field count and each field's length, as little-endian uint32, and then the
// fields. Integers in fields are decimal text.
type message [][]byte

// request is a message from Python. The last field of a write stays in the socket, so that it can be read straight into a part.
type request struct {
	fields message
	// body is nil except for a write. The session closes bodyDone once it has read all of it.
	body     *io.LimitedReader
	bodyDone chan struct{}
}

func readRequest(reader io.Reader) (request, error) {
	var fieldCount uint32
	if err := binary.Read(reader, binary.LittleEndian, &fieldCount); err != nil {
		return request{}, err
	}
	lengths := make([]uint32, fieldCount)
	if err := binary.Read(reader, binary.LittleEndian, lengths); err != nil {
		return request{}, err
	}
	const writeFieldCount = 3 // the protocol version, the operation and the bytes
	if fieldCount != writeFieldCount {
		fields, err := readFields(reader, lengths)
		return request{fields: fields}, err
	}
	head, err := readFields(reader, lengths[:2])
	if err != nil || string(head[1]) == writeOperation {
		return request{head, &io.LimitedReader{R: reader, N: int64(lengths[2])}, make(chan struct{})}, err
	}
	last, err := readFields(reader, lengths[2:])
	return request{fields: append(head, last...)}, err
}

func readFields(reader io.Reader, lengths []uint32) (message, error) {
	totalLength := 0
	for _, length := range lengths {
		totalLength += int(length)
	}
	fields, data := make(message, len(lengths)), make([]byte, totalLength)
	_, err := io.ReadFull(reader, data)
	for index, length := range lengths {
		fields[index], data = data[:length], data[length:]
	}
	return fields, err
}

func writeMessage(writer io.Writer, fields message) error {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+4*len(fields)), uint32(len(fields)))
	for _, field := range fields {
		header = binary.LittleEndian.AppendUint32(header, uint32(len(field)))
	}
	buffers := append(net.Buffers{header}, fields...)
	_, err := buffers.WriteTo(writer)
	return err
}

// formatError returns "STATUS CODE MESSAGE", or an empty field for nil.
func formatError(err error) []byte {
	if err == nil {
		return nil
	}
	typed := object.ToError(err)
	return []byte(strconv.Itoa(typed.Status) + " " + typed.Code + " " + typed.Message)
}

// formatVersion returns "SIZE LAST_MODIFIED ETAG", or an empty field for a version that does not exist.
func formatVersion(version client.Version) []byte {
	if !version.Exists() {
		return nil
	}
	field := append(strconv.AppendInt(make([]byte, 0, 64), version.Size, 10), ' ')
	return version.ETag.AppendUnquoted(append(strconv.AppendInt(field, version.LastModified, 10), ' '))
}

// arguments decodes the fields of a request in order. After a missing or malformed field, err is not nil.
type arguments struct {
	fields message
	// body is that of the request.
	body *io.LimitedReader
	err  error
}

func (a *arguments) takeBytes() []byte {
	if len(a.fields) == 0 {
		a.err = object.ErrInvalidArgument.Withf("the request has too few fields")
		return nil
	}
	field := a.fields[0]
	a.fields = a.fields[1:]
	return field
}

func (a *arguments) takeString() string { return string(a.takeBytes()) }

func (a *arguments) takePath() client.Path { return client.Path(a.takeBytes()) }

// takePaths decodes the remaining fields.
func (a *arguments) takePaths() []client.Path {
	paths := make([]client.Path, len(a.fields))
	for index := range paths {
		paths[index] = a.takePath()
	}
	return paths
}

// takeFlag decodes a field that is nonempty for true.
func (a *arguments) takeFlag() bool { return len(a.takeBytes()) > 0 }

func (a *arguments) takeInteger() int64 { return a.parseInteger(a.takeString()) }

func (a *arguments) takeVersion() client.Version {
	size, rest, _ := strings.Cut(a.takeString(), " ")
	lastModified, etag, _ := strings.Cut(rest, " ")
	return client.Version{ETag: object.ParseETag(etag), Size: a.parseInteger(size), LastModified: a.parseInteger(lastModified)}
}

// takeRange decodes "OFFSET LENGTH", or an empty field for the whole object. A negative offset selects a suffix.
func (a *arguments) takeRange() client.Range {
	offsetText, lengthText, isSet := strings.Cut(a.takeString(), " ")
	if !isSet {
		return client.Range{}
	}
	offset := a.parseInteger(offsetText)
	if offset < 0 {
		return client.Range{IsSet: true, IsSuffix: true, Length: -offset}
	}
	return client.Range{IsSet: true, Offset: offset, Length: a.parseInteger(lengthText)}
}

func (a *arguments) parseInteger(text string) int64 {
	// With 63 bits, the sum of an offset and a length cannot overflow.
	value, err := strconv.ParseInt(text, 10, 63)
	if err != nil {
		a.err = object.ErrInvalidArgument.Withf("%q is not a 63-bit integer", text)
	}
	return value
}
