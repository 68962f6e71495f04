package s3api

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
)

// CompleteRequest is the body of CompleteMultipartUpload.
type CompleteRequest struct {
	Parts []object.Part
}

// listedPartElements are those that a client repeats if it sends back the rows of ListParts. The ETag implies them.
var listedPartElements = []string{"Size", "LastModified"}

// ParseCompleteRequest decodes the body of CompleteMultipartUpload.
func ParseCompleteRequest(body io.Reader) (request CompleteRequest, err error) {
	var document struct {
		Parts []struct {
			PartNumber int
			ETag       string
			Others     []element `xml:",any"`
		} `xml:"Part"`
		Others []element `xml:",any"`
	}
	if err := decodeDocument(body, &document, MaxPartNumber); err != nil {
		return request, err
	}
	if len(document.Parts) == 0 {
		return request, ErrMalformedXML.Withf("the request has no parts")
	}
	for i, part := range document.Parts {
		switch {
		case part.PartNumber < 1 || part.PartNumber > MaxPartNumber:
			return request, object.ErrInvalidArgument.Withf("PartNumber is %d, expected 1 to %d",
				part.PartNumber, MaxPartNumber)
		case i > 0 && part.PartNumber <= request.Parts[i-1].Number:
			return request, ErrInvalidPartOrder
		}
		request.Parts = append(request.Parts, object.Part{
			Number: part.PartNumber, Fingerprint: object.Fingerprint{ETag: object.ParseETag(part.ETag)},
		})
		for _, other := range part.Others {
			switch name, isChecksum := strings.CutPrefix(strings.ToLower(other.XMLName.Local), "checksum"); {
			case isChecksum && other.Text != "":
				algorithm, checksum := object.ParseChecksumAlgorithm(name), &request.Parts[i].Checksum
				if !algorithm.IsValid() || checksum.Value != "" { // A part is uploaded with at most one.
					return request, rejectElements(other)
				}
				*checksum = object.Checksum{Algorithm: algorithm, Value: other.Text}
			case !isChecksum && !slices.Contains(listedPartElements, other.XMLName.Local):
				return request, rejectElements(other)
			}
		}
	}
	return request, rejectElements(document.Others...)
}

// GetChecksum returns what verified headers say about the checksum of the assembled object.
func (r *CompleteRequest) GetChecksum(headers http1.Headers) object.Checksum {
	checksum := object.ParseChecksum(headers.Get)
	if checksum.Value == "" && checksum.Type != "" {
		checksum.Algorithm = r.Parts[0].Checksum.Algorithm
	}
	return checksum
}

// Verify checks the headers that describe the assembled object: its size and its checksum. The checksum is derived
// from those of the parts, each of which was verified on upload. listParts is called only if sizes are needed.
func (r *CompleteRequest) Verify(headers http1.Headers, listParts func() ([]object.Part, error)) error {
	var sizes []int64
	for _, header := range headers {
		if header.Name != "x-amz-mp-object-size" && !isChecksumHeader(header.Name) {
			continue
		}
		if sizes == nil {
			uploadedParts, err := listParts()
			if err != nil {
				return err
			}
			sizes = r.findSizes(uploadedParts)
		}
		verify := verifySize
		if isChecksumHeader(header.Name) {
			verify = r.verifyChecksum
		}
		if err := verify(header, sizes); err != nil {
			return err
		}
	}
	return nil
}

func (r *CompleteRequest) findSizes(uploadedParts []object.Part) (sizes []int64) {
	sizesByNumber := map[int]int64{}
	for _, part := range uploadedParts {
		sizesByNumber[part.Number] = part.Size
	}
	for _, part := range r.Parts {
		sizes = append(sizes, sizesByNumber[part.Number])
	}
	return sizes
}

func verifySize(header http1.Header, sizes []int64) error {
	var totalSize int64
	for _, size := range sizes {
		totalSize += size
	}
	if header.Value != strconv.FormatInt(totalSize, 10) {
		return ErrInvalidRequest.Withf("%s is %q, but the parts have %d bytes", header.Name, header.Value, totalSize)
	}
	return nil
}

// verifyChecksum accepts both of S3's checksum types, because only CreateMultipartUpload has to say which is meant.
func (r *CompleteRequest) verifyChecksum(header http1.Header, sizes []int64) error {
	algorithm := parseChecksumHeader(header.Name)
	if !algorithm.IsValid() || slices.ContainsFunc(r.Parts, func(part object.Part) bool { return part.Checksum.Algorithm != algorithm }) {
		return object.ErrNotImplemented.Withf("%s can be verified only if every part is listed with that checksum", header.Name)
	}
	composite, wholeCRC := algorithm.NewHash(), uint64(0)
	polynomial, isCRC := crcPolynomials[algorithm]
	for i, part := range r.Parts {
		text := part.Checksum.Value
		digest, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(digest) != composite.Size() {
			return ErrInvalidRequest.Withf("the %s of part %d is %q, expected %d bytes in base64",
				algorithm, part.Number, text, composite.Size())
		}
		composite.Write(digest)
		if isCRC {
			wholeCRC = polynomial.shiftCRC(wholeCRC,
				sizes[i]) ^ binary.BigEndian.Uint64(append(make([]byte, 8-len(digest)), digest...))
		}
	}
	encode := base64.StdEncoding.EncodeToString
	if strings.TrimSuffix(header.Value, "-"+strconv.Itoa(len(r.Parts))) == encode(composite.Sum(nil)) ||
		(isCRC && header.Value == encode(binary.BigEndian.AppendUint64(nil, wholeCRC)[8-composite.Size():])) {
		return nil
	}
	return ErrBadDigest.Withf("%s does not match the checksums of the parts", header.Name)
}

// crcPolynomial is the generator of a bit-reflected CRC: one is the representation of 1, and a right shift multiplies by x.
type crcPolynomial struct{ generator, one uint64 }

var crcPolynomials = map[object.ChecksumAlgorithm]crcPolynomial{
	object.ChecksumCRC32:     {crc32.IEEE, 1 << 31},
	object.ChecksumCRC32C:    {crc32.Castagnoli, 1 << 31},
	object.ChecksumCRC64NVME: {crc64nvme.NVME, 1 << 63},
}

// shiftCRC multiplies crc by x^(8 × size), so that CRC(a + b) = shiftCRC(CRC(a), len(b)) XOR CRC(b).
func (p crcPolynomial) shiftCRC(crc uint64, size int64) uint64 {
	for power := p.one >> 8; size > 0; size, power = size>>1, p.multiply(power, power) {
		if size&1 != 0 {
			crc = p.multiply(crc, power)
		}
	}
	return crc
}

func (p crcPolynomial) multiply(a, b uint64) (product uint64) {
	for bit := p.one; bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ p.generator*(b&1)
	}
	return product
}
