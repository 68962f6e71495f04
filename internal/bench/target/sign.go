package target

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"time"
)

const (
	signedHeaders   = "host;x-amz-content-sha256;x-amz-date"
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// signer writes SigV4 request heads without allocating. The SDK's signer costs more CPU than a cached request costs
// the server. Everything that depends only on the time is rebuilt once a second.
type signer struct {
	config *S3Config
	host   string
	second int64

	mac                                          hash.Hash
	canonicalSuffix, stringToSignPrefix, headers string
	scratch                                      []byte
}

func (s *signer) setTime(now time.Time) {
	if s.second == now.Unix() {
		return
	}
	s.second = now.Unix()
	timestamp := now.UTC().Format("20060102T150405Z")
	scope := timestamp[:8] + "/" + s.config.Region + "/s3/aws4_request"
	s.mac = hmac.New(sha256.New, []byte("AWS4"+s.config.SecretAccessKey))
	for _, part := range []string{timestamp[:8], s.config.Region, "s3", "aws4_request"} {
		s.mac.Write([]byte(part))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
	s.canonicalSuffix = "\nhost:" + s.host + "\nx-amz-content-sha256:" + unsignedPayload + "\nx-amz-date:" + timestamp +
		"\n\n" + signedHeaders + "\n" + unsignedPayload
	s.stringToSignPrefix = "AWS4-HMAC-SHA256\n" + timestamp + "\n" + scope + "\n"
	s.headers = " HTTP/1.1\r\nHost: " + s.host + "\r\nX-Amz-Content-Sha256: " + unsignedPayload + "\r\nX-Amz-Date: " + timestamp +
		"\r\nAuthorization: AWS4-HMAC-SHA256 Credential=" + s.config.AccessKeyID + "/" + scope +
		", SignedHeaders=" + signedHeaders + ", Signature="
}

// appendHead appends the request line and the signed headers. query must be in canonical form.
func (s *signer) appendHead(head []byte, now time.Time, method, path, query string) []byte {
	s.setTime(now)
	head = append(append(head, method...), " /"...)
	pathStart := len(head) - 1
	head = appendEscaped(head, path, true)

	text := append(append(s.scratch[:0], method...), '\n')
	text = append(append(append(append(text, head[pathStart:]...), '\n'), query...), s.canonicalSuffix...)
	digest := sha256.Sum256(text)
	text = hex.AppendEncode(append(text[:0], s.stringToSignPrefix...), digest[:])
	s.mac.Reset()
	s.mac.Write(text)
	s.scratch = s.mac.Sum(text[:0])

	if query != "" {
		head = append(append(head, '?'), query...)
	}
	return append(hex.AppendEncode(append(head, s.headers...), s.scratch), "\r\n"...)
}

// appendEscaped applies SigV4's URI encoding.
func appendEscaped(buffer []byte, text string, keepsSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for _, c := range []byte(text) {
		if '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' || c == '-' || c == '.' || c == '_' || c == '~' || c == '/' && keepsSlash {
			buffer = append(buffer, c)
		} else {
			buffer = append(buffer, '%', digits[c>>4], digits[c&15])
		}
	}
	return buffer
}
