package s3api

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// signedParametersV2 are the parameters of the implemented operations that SigV2 covers, in sorted order.
var signedParametersV2 = []string{
	"delete", "location", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires", "sync", "tagging", "uploadId", "uploads",
	"versionId",
	"versioning", "versions",
}

// verifyV2 checks a URL presigned with Signature Version 2, which boto3 and s3cmd still produce by default.
func (v *Verifier) verifyV2(request *Request, now time.Time) (Identity, error) {
	key := v.Keys.FindKey(request.Query.Get("AWSAccessKeyId"))
	if key == nil {
		return Identity{}, ErrInvalidAccessKeyID
	}
	if key.HasExpired(now) {
		return Identity{}, ErrExpiredToken
	}
	expires := request.Query.Get("Expires")
	if expiresAt, err := strconv.ParseInt(expires, 10, 64); err != nil || expiresAt < now.Unix() {
		return Identity{}, object.ErrAccessDenied.Withf("the presigned URL has expired: Expires is %q", expires)
	}
	request.hoistParameters()
	amazonHeaders := map[string][]string{}
	for _, header := range request.Headers {
		if strings.HasPrefix(header.Name, "x-amz-") {
			amazonHeaders[header.Name] = append(amazonHeaders[header.Name], header.Value)
		}
	}
	lines := []string{request.Method, request.Headers.Get("content-md5"), request.Headers.Get("content-type"), expires}
	for _, name := range slices.Sorted(maps.Keys(amazonHeaders)) {
		lines = append(lines, name+":"+strings.Join(amazonHeaders[name], ","))
	}
	path := request.rawPath
	if request.virtualBucket != "" {
		path = "/" + request.virtualBucket + path
	}
	paths := []string{path}
	if request.Path != "" && request.Path.Key() == "" {
		paths = append(paths, "/"+string(request.Path)) // botocore signs "/bucket/" and sends "/bucket".
	}
	for _, path := range paths {
		signer := hmac.New(sha1.New, []byte(key.Secret))
		signer.Write([]byte(strings.Join(lines, "\n") + "\n" + path + formatSubresourcesV2(request)))
		if hmac.Equal([]byte(base64.StdEncoding.EncodeToString(signer.Sum(nil))), []byte(request.Query.Get("Signature"))) {
			return Identity{Key: key, payloadHash: unsignedPayload}, nil
		}
	}
	return Identity{}, ErrSignatureMismatch
}

func formatSubresourcesV2(request *Request) string {
	var text strings.Builder
	separator := "?"
	for _, name := range signedParametersV2 {
		for _, parameter := range request.Query {
			if parameter.Name != name {
				continue
			}
			text.WriteString(separator + name)
			separator = "&"
			if parameter.Value != "" {
				text.WriteString("=" + parameter.Value)
			}
		}
	}
	return text.String()
}
