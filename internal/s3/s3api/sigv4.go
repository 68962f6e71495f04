package s3api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
)

const (
	algorithmV4     = "AWS4-HMAC-SHA256"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	timestampLayout = "20060102T150405Z"

	maxClockSkew        = 15 * time.Minute
	maxPresignedSeconds = 7 * 24 * 60 * 60
)

// Identity is the result of authentication. Its strings alias the request.
type Identity struct {
	// Key is nil for an unsigned request.
	Key *auth.Key

	// The rest is what the verification of the body needs.
	signingKey                               *signingKey
	payloadHash, timestamp, scope, signature string
}

// GetRegion returns the region for which the request is signed, or "" if its signature has none.
func (i *Identity) GetRegion() string {
	_, rest, _ := strings.Cut(i.scope, "/")
	region, _, _ := strings.Cut(rest, "/")
	return region
}

// signingKey is an HMAC-SHA256 key as its two padded blocks. crypto/hmac would allocate for each signature.
type signingKey struct {
	owner *auth.Key
	// credential is set before the key is cached.
	credential   string
	inner, outer [sha256.BlockSize]byte
}

func newSigningKey(owner *auth.Key, scope string) *signingKey {
	key := &signingKey{owner: owner}
	secret := []byte("AWS4" + owner.Secret)
	for part := range strings.SplitSeq(scope, "/") {
		key.setSecret(secret)
		digest := key.sign(append(slices.Clone(key.inner[:]), part...))
		secret = digest[:]
	}
	key.setSecret(secret)
	return key
}

func (k *signingKey) setSecret(secret []byte) {
	if len(secret) > sha256.BlockSize {
		digest := sha256.Sum256(secret)
		secret = digest[:]
	}
	var padded [sha256.BlockSize]byte
	copy(padded[:], secret)
	for i, c := range padded {
		k.inner[i], k.outer[i] = c^0x36, c^0x5c
	}
}

// sign returns the HMAC of a message. paddedMessage is k.inner followed by the message.
func (k *signingKey) sign(paddedMessage []byte) [sha256.Size]byte {
	var outer [sha256.BlockSize + sha256.Size]byte
	innerDigest := sha256.Sum256(paddedMessage)
	copy(outer[:], k.outer[:])
	copy(outer[sha256.BlockSize:], innerDigest[:])
	return sha256.Sum256(outer[:])
}

// matches reports whether signature covers the lines followed by digest. buffer is scratch space.
func (k *signingKey) matches(buffer []byte, signature string, digest [sha256.Size]byte, lines ...string) bool {
	buffer = append(buffer[:0], k.inner[:]...)
	for _, line := range lines {
		buffer = append(append(buffer, line...), '\n')
	}
	expected := k.sign(hex.AppendEncode(buffer, digest[:]))
	var expectedText [2 * sha256.Size]byte
	hex.Encode(expectedText[:], expected[:])
	return subtle.ConstantTimeCompare(expectedText[:], []byte(signature)) == 1
}

// Verifier checks signatures. It reuses its buffers, so it serves one goroutine at a time.
type Verifier struct {
	Keys auth.KeySource
	// Cache may be nil. Only verifiers with the same Keys may share one.
	Cache *SigningKeyCache

	buffer      []byte
	parameters  http1.Headers
	signedNames []string
	// lastTimestamp is the text of lastTime.
	lastTimestamp []byte
	lastTime      time.Time
}

// signatureV4 holds the fields that the Authorization header and a presigned URL have in common.
type signatureV4 struct {
	credential, signedHeaders, signature, timestamp, payloadHash string
	isPresigned                                                  bool
	validity                                                     time.Duration
}

// Authenticate checks the signature of request, if it has one. It adds the x-amz-* parameters to the headers.
func (v *Verifier) Authenticate(request *Request, now time.Time) (Identity, error) {
	authorization, hasHeader := request.Headers.Lookup("authorization")
	_, isPresignedV4 := request.Query.Lookup("X-Amz-Algorithm")
	_, isPresignedV2 := request.Query.Lookup("AWSAccessKeyId")
	var fields signatureV4
	var err error
	switch {
	case hasHeader && (isPresignedV4 || isPresignedV2):
		err = object.ErrInvalidArgument.Withf("the request has both an Authorization header and a presigned query")
	case hasHeader:
		fields, err = parseAuthorization(authorization, request.Headers)
	case isPresignedV4:
		fields, err = parsePresignedQuery(request)
	case isPresignedV2:
		return v.verifyV2(request, now)
	default:
		return Identity{payloadHash: unsignedPayload}, nil
	}
	if err != nil {
		return Identity{}, err
	}
	return v.verifyV4(request, &fields, now)
}

func parseAuthorization(authorization string, headers http1.Headers) (fields signatureV4, err error) {
	rest, ok := strings.CutPrefix(authorization, algorithmV4+" ")
	if !ok {
		return fields, ErrInvalidRequest.Withf("the authorization mechanism is not supported; use %s", algorithmV4)
	}
	for field := range strings.SplitSeq(rest, ",") {
		switch field = strings.TrimSpace(field); {
		case strings.HasPrefix(field, "Credential="):
			fields.credential = field[len("Credential="):]
		case strings.HasPrefix(field, "SignedHeaders="):
			fields.signedHeaders = field[len("SignedHeaders="):]
		case strings.HasPrefix(field, "Signature="):
			fields.signature = field[len("Signature="):]
		}
	}
	if fields.credential == "" || fields.signedHeaders == "" || fields.signature == "" {
		return fields, ErrAuthorizationHeader.Withf("the Authorization header needs Credential, SignedHeaders and Signature")
	}
	if fields.timestamp, ok = headers.Lookup("x-amz-date"); !ok {
		if date := ParseDate(headers.Get("date")); date != 0 {
			fields.timestamp = time.Unix(date, 0).UTC().Format(timestampLayout)
		}
	}
	if fields.payloadHash, ok = headers.Lookup("x-amz-content-sha256"); !ok {
		fields.payloadHash = emptySHA256 // as in generic SigV4, which curl uses; NewBody then accepts only an empty body
	}
	fields.validity = maxClockSkew
	return fields, nil
}

func parsePresignedQuery(request *Request) (signatureV4, error) {
	query := request.Query
	seconds, err := request.ParseInteger("X-Amz-Expires", -1, 0, maxPresignedSeconds)
	fields := signatureV4{
		credential: query.Get("X-Amz-Credential"), signedHeaders: query.Get("X-Amz-SignedHeaders"),
		signature: query.Get("X-Amz-Signature"), timestamp: query.Get("X-Amz-Date"),
		payloadHash: cmp.Or(query.Get("X-Amz-Content-Sha256"), request.Headers.Get("x-amz-content-sha256"), unsignedPayload),
		isPresigned: true, validity: time.Duration(seconds) * time.Second,
	}
	if err != nil || seconds < 0 || query.Get("X-Amz-Algorithm") != algorithmV4 {
		return fields, ErrAuthorizationQuery.Withf("expected X-Amz-Algorithm=%s and X-Amz-Expires from 0 to %d",
			algorithmV4, maxPresignedSeconds)
	}
	return fields, nil
}

func (v *Verifier) verifyV4(request *Request, fields *signatureV4, now time.Time) (Identity, error) {
	if err := v.checkTime(fields, now); err != nil {
		return Identity{}, err
	}
	keyID, scope, _ := strings.Cut(fields.credential, "/")
	if strings.Count(scope, "/") != 3 || !strings.HasPrefix(scope, fields.timestamp[:8]) ||
		!strings.HasSuffix(scope, "/s3/aws4_request") {
		malformed := ErrAuthorizationHeader
		if fields.isPresigned {
			malformed = ErrAuthorizationQuery
		}
		return Identity{}, malformed.Withf("credential scope is %q, expected %s/REGION/s3/aws4_request",
			scope, fields.timestamp[:8])
	}
	key := v.Cache.find(fields.credential)
	isCached := key != nil
	if !isCached {
		owner := v.Keys.FindKey(keyID)
		if owner == nil {
			return Identity{}, ErrInvalidAccessKeyID
		}
		key = newSigningKey(owner, scope)
	}
	if key.owner.HasExpired(now) {
		return Identity{}, ErrExpiredToken
	}
	v.signedNames = slices.AppendSeq(v.signedNames[:0], strings.SplitSeq(fields.signedHeaders, ";"))
	if err := checkSignedHeaders(request.Headers, v.signedNames); err != nil {
		return Identity{}, err
	}
	if !v.matchesRequest(key, request, request.rawPath, fields, scope) {
		// Most clients sign the path as they send it. The others sign its canonical encoding.
		path, _ := request.unescape(request.rawPath, '+') // Parse has checked the encoding.
		if !v.matchesRequest(key, request, string(pathEscaper.appendEscaped(nil, path)), fields, scope) {
			return Identity{}, ErrSignatureMismatch
		}
	}
	if !isCached {
		v.Cache.add(fields.credential, key)
	}
	request.hoistParameters()
	return Identity{key.owner, key, fields.payloadHash, fields.timestamp, scope, fields.signature}, nil
}

func (v *Verifier) checkTime(fields *signatureV4, now time.Time) error {
	if fields.timestamp == "" || fields.timestamp != string(v.lastTimestamp) {
		signedAt, err := time.Parse(timestampLayout, fields.timestamp)
		if err != nil {
			return object.ErrAccessDenied.Withf("x-amz-date is %q, expected the form %s", fields.timestamp, timestampLayout)
		}
		v.lastTimestamp, v.lastTime = append(v.lastTimestamp[:0], fields.timestamp...), signedAt
	}
	switch age := now.Sub(v.lastTime); {
	case age >= -maxClockSkew && age <= fields.validity:
		return nil
	case fields.isPresigned:
		return object.ErrAccessDenied.Withf("the presigned URL has expired or is not yet valid")
	}
	return ErrRequestTimeTooSkewed
}

// checkSignedHeaders requires a signature over Host and every x-amz-* header. Otherwise the holder of a presigned PUT
// could add x-amz-copy-source and read any object of the signer.
func checkSignedHeaders(headers http1.Headers, signedNames []string) error {
	for i := range headers {
		name := headers[i].Name
		needsSignature := name == "host" || (strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256")
		if needsSignature && !slices.Contains(signedNames, name) {
			return object.ErrAccessDenied.Withf("header %s is not signed", name)
		}
	}
	return nil
}

// matchesRequest accepts both treatments of a tab within a header value: botocore signs a space, and the Go SDK the tab.
func (v *Verifier) matchesRequest(key *signingKey, request *Request, path string, fields *signatureV4, scope string) bool {
	return v.matchesCanonicalForm(key, request, path, fields, scope, true) ||
		v.matchesCanonicalForm(key, request, path, fields, scope, false)
}

func (v *Verifier) matchesCanonicalForm(
	key *signingKey, request *Request, path string, fields *signatureV4, scope string, collapsesTabs bool,
) bool {
	canonical := append(append(append(append(v.buffer[:0], request.Method...), '\n'), path...), '\n')
	canonical = append(v.appendCanonicalQuery(canonical, request), '\n')
	previousName, headersStart := "", len(canonical)
	for _, name := range v.signedNames {
		if name <= previousName { // A repeated name would let a small request expand to a large canonical form.
			return false
		}
		canonical, previousName = appendCanonicalHeader(canonical, request.Headers, name), name
	}
	canonical = collapseWhitespace(canonical, headersStart, collapsesTabs)
	canonical = append(append(append(append(canonical, '\n'), fields.signedHeaders...), '\n'), fields.payloadHash...)
	v.buffer = slices.Grow(canonical, 256)
	return key.matches(v.buffer, fields.signature, sha256.Sum256(canonical), algorithmV4, fields.timestamp, scope)
}

func (v *Verifier) appendCanonicalQuery(canonical []byte, request *Request) []byte {
	if len(request.Query) == 0 {
		return canonical
	}
	escape := func(text string) string {
		start := len(request.arena)
		request.arena = queryEscaper.appendEscaped(request.arena, text)
		return request.getArenaString(start)
	}
	v.parameters = v.parameters[:0]
	for _, parameter := range request.Query {
		if parameter.Name != "X-Amz-Signature" {
			v.parameters = append(v.parameters, http1.Header{Name: escape(parameter.Name), Value: escape(parameter.Value)})
		}
	}
	slices.SortFunc(v.parameters, func(a, b http1.Header) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value))
	})
	for i, parameter := range v.parameters {
		if i > 0 {
			canonical = append(canonical, '&')
		}
		canonical = append(append(append(canonical, parameter.Name...), '='), parameter.Value...)
	}
	return canonical
}

// appendCanonicalHeader appends "name:values\n".
func appendCanonicalHeader(canonical []byte, headers http1.Headers, name string) []byte {
	canonical = append(append(canonical, name...), ':')
	separator := ""
	for i := range headers {
		if headers[i].Name == name {
			canonical, separator = append(append(canonical, separator...), headers[i].Value...), ","
		}
	}
	return append(canonical, '\n')
}

// collapseWhitespace reduces each run of spaces, and of tabs if collapsesTabs, in text[start:] to one space, in place.
func collapseWhitespace(text []byte, start int, collapsesTabs bool) []byte {
	if bytes.IndexByte(text[start:], ' ') < 0 && bytes.IndexByte(text[start:], '\t') < 0 {
		return text
	}
	collapsed := text[:start]
	for _, c := range text[start:] {
		if c != ' ' && (c != '\t' || !collapsesTabs) {
			collapsed = append(collapsed, c)
		} else if len(collapsed) == start || collapsed[len(collapsed)-1] != ' ' {
			collapsed = append(collapsed, ' ')
		}
	}
	return collapsed
}
