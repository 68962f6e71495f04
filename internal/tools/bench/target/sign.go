package target

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"time"
)

const (
	signedHeaders   = "host;x-amz-content-sha256;x-amz-date"
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// signer writes SigV4 request heads. The SDK's signer costs more CPU than a cached request costs the server. This one
// allocates only when the date changes: with thousands of sessions, the generator's garbage collections would count as latency.
type signer struct {
	config *S3Config
	host   string

	second             int64
	scope              string
	mac                hash.Hash
	timestamp, scratch []byte
}

func (s *signer) setTime(now time.Time) {
	if s.second == now.Unix() {
		return
	}
	s.second, s.timestamp = now.Unix(), now.UTC().AppendFormat(s.timestamp[:0], "20060102T150405Z")
	if s.mac != nil && s.scope[:8] == string(s.timestamp[:8]) {
		return
	}
	s.scope = string(s.timestamp[:8]) + "/" + s.config.Region + "/s3/aws4_request"
	s.mac = hmac.New(sha256.New, []byte("AWS4"+s.config.SecretAccessKey))
	for part := range strings.SplitSeq(s.scope, "/") {
		s.mac.Write([]byte(part))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
}

// appendHead appends the request line and the signed headers. query must be in canonical form.
func (s *signer) appendHead(head []byte, now time.Time, method, path, query string) []byte {
	s.setTime(now)
	head = appendAll(head, method, " /")
	pathStart := len(head) - 1
	head = appendEscaped(head, path, true)

	timestamp := aliasString(s.timestamp)
	text := appendAll(s.scratch[:0], method, "\n", aliasString(head[pathStart:]), "\n", query, "\nhost:", s.host,
		"\nx-amz-content-sha256:"+unsignedPayload+"\nx-amz-date:", timestamp, "\n\n"+signedHeaders+"\n"+unsignedPayload)
	digest := sha256.Sum256(text)
	text = hex.AppendEncode(appendAll(text[:0], "AWS4-HMAC-SHA256\n", timestamp, "\n", s.scope, "\n"), digest[:])
	s.mac.Reset()
	s.mac.Write(text)
	s.scratch = s.mac.Sum(text[:0])

	if query != "" {
		head = appendAll(head, "?", query)
	}
	head = appendAll(head, " HTTP/1.1\r\nHost: ", s.host,
		"\r\nX-Amz-Content-Sha256: "+unsignedPayload+"\r\nX-Amz-Date: ", timestamp,
		"\r\nAuthorization: AWS4-HMAC-SHA256 Credential=", s.config.AccessKeyID, "/", s.scope,
		", SignedHeaders="+signedHeaders+", Signature=")
	return append(hex.AppendEncode(head, s.scratch), "\r\n"...)
}

func appendAll(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}

// appendEscaped applies SigV4's URI encoding.
func appendEscaped(buffer []byte, text string, keepsSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for _, c := range []byte(text) {
		if ('0' <= c && c <= '9') || ('a' <= c|0x20 && c|0x20 <= 'z') || c == '-' || c == '.' || c == '_' || c == '~' ||
			(c == '/' && keepsSlash) {
			buffer = append(buffer, c)
		} else {
			buffer = append(buffer, '%', digits[c>>4], digits[c&15])
		}
	}
	return buffer
}
