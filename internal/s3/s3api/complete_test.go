package s3api

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestVerifyAssembledObject(t *testing.T) {
	content := make([]byte, 100_000)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	encode := base64.StdEncoding.EncodeToString
	for algorithm := range object.ChecksumAlgorithms() {
		computeDigest := func(data []byte) []byte {
			hash := algorithm.NewHash()
			hash.Write(data)
			return hash.Sum(nil)
		}
		uploadedParts, document := []object.Part{{Number: 9, Fingerprint: object.Fingerprint{Size: 1}}}, ""
		var digests []byte
		for i, data := range [][]byte{content[:65536], content[65536:65537], nil, content[65537:]} {
			uploadedParts = append(uploadedParts, object.Part{Number: i + 1, Fingerprint: object.Fingerprint{Size: int64(len(data))}})
			document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><Checksum%s>%s</Checksum%[2]s></Part>", i+1, algorithm, encode(computeDigest(data)))
			digests = append(digests, computeDigest(data)...)
		}
		request := must.Get(ParseCompleteRequest(strings.NewReader("<CompleteMultipartUpload>" + document + "</CompleteMultipartUpload>")))
		name, wholeObjectError := algorithm.GetHeader(), error(ErrBadDigest)
		if strings.HasPrefix(algorithm.String(), "CRC") {
			wholeObjectError = nil
		}
		for header, expected := range map[http1.Header]error{
			{Name: name, Value: encode(computeDigest(content))}:              wholeObjectError,
			{Name: name, Value: encode(computeDigest(content[1:]))}:          ErrBadDigest,
			{Name: name, Value: encode(computeDigest(digests))}:              nil,
			{Name: name, Value: encode(computeDigest(digests)) + "-4"}:       nil,
			{Name: name, Value: encode(computeDigest(digests)) + "-3"}:       ErrBadDigest,
			{Name: object.ChecksumHeaderPrefix + "other", Value: "AAAAAA=="}: object.ErrNotImplemented,
			{Name: "x-amz-mp-object-size", Value: "100000"}:                  nil,
			{Name: "x-amz-mp-object-size", Value: "100001"}:                  ErrInvalidRequest,
		} {
			err := request.Verify(http1.Headers{header}, func() ([]object.Part, error) { return uploadedParts, nil })
			if !errors.Is(err, expected) {
				t.Errorf("%v returned %v, expected %v", header, err, expected)
			}
		}
	}
}
