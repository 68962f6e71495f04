// Package s3api is the server side of the S3 wire format: request targets, signatures, body encodings, checksums,
// XML documents and error codes. It does no I/O of its own.
package s3api

import "github.com/loxbridge/ringcache/internal/object"

// maxHeaderTextSize keeps an escaped code and message under the 4 KiB that proxies buffer for a response head.
const maxHeaderTextSize = 512

// AppendErrorHeaders appends the header lines that describe an error without a body. The names are those of S3's
// website endpoints. Each value is truncated, and percent-encoded outside printable ASCII.
func AppendErrorHeaders(buffer []byte, code, message string) []byte {
	buffer = headerEscaper.appendEscaped(append(buffer, "x-amz-error-code: "...), code[:min(len(code), maxHeaderTextSize)])
	buffer = headerEscaper.appendEscaped(append(buffer, "\r\nx-amz-error-message: "...),
		message[:min(len(message), maxHeaderTextSize)])
	return append(buffer, "\r\n"...)
}

func newError(status int, code, message string) *object.Error {
	return &object.Error{Code: code, Status: status, Message: message}
}

// The errors of the wire format. Package object has those that other layers produce too.
var (
	ErrAuthorizationHeader  = newError(400, "AuthorizationHeaderMalformed", "the Authorization header is malformed")
	ErrAuthorizationQuery   = newError(400, "AuthorizationQueryParametersError", "the presigned parameters are malformed")
	ErrBadDigest            = newError(400, "BadDigest", "a checksum does not match the body")
	ErrContentSHA256        = newError(400, "XAmzContentSHA256Mismatch", "x-amz-content-sha256 does not match the body")
	ErrEntityTooLarge       = newError(400, "EntityTooLarge", "the body exceeds the size limit")
	ErrExpiredToken         = newError(400, "ExpiredToken", "the temporary access key has expired")
	ErrHeadTooLarge         = newError(400, "RequestHeaderSectionTooLarge", "the request head exceeds the size limit")
	ErrIncompleteBody       = newError(400, "IncompleteBody", "the body does not have the declared length")
	ErrInvalidDigest        = newError(400, "InvalidDigest", "Content-MD5 is not a base64-encoded 16-byte digest")
	ErrInvalidPartOrder     = newError(400, "InvalidPartOrder", "the parts are not in ascending order of their numbers")
	ErrInvalidRequest       = newError(400, "InvalidRequest", "the request is not valid")
	ErrInvalidURI           = newError(400, "InvalidURI", "the URI has an invalid percent-encoding")
	ErrMalformedTrailer     = newError(400, "MalformedTrailerError", "the trailer of the body is malformed")
	ErrMalformedXML         = newError(400, "MalformedXML", "the XML body is not valid")
	ErrMetadataTooLarge     = newError(400, "MetadataTooLarge", "the user metadata exceeds the size limit")
	ErrRequestTimeout       = newError(400, "RequestTimeout", "the body did not arrive within the timeout")
	ErrInvalidAccessKeyID   = newError(403, "InvalidAccessKeyId", "the access key ID is not known to this endpoint")
	ErrRequestTimeTooSkewed = newError(403, "RequestTimeTooSkewed",
		"the request time differs from the server's by over 15 minutes")
	ErrSignatureMismatch = newError(403, "SignatureDoesNotMatch",
		"the signature does not match; check the secret access key")
	ErrMethodNotAllowed     = newError(405, "MethodNotAllowed", "the method is not allowed on this resource")
	ErrMissingContentLength = newError(411, "MissingContentLength",
		"Content-Length or x-amz-decoded-content-length is required")
)
