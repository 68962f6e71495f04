package s3api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

var (
	testKey     = auth.NewUnrestrictedKey("reader", strings.Repeat("longer than an HMAC block ", 3))
	testKeys    = auth.Keyring{testKey.ID: testKey}
	credentials = aws.Credentials{AccessKeyID: testKey.ID, SecretAccessKey: testKey.Secret}
	awsSigner   = v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
)

func newRequest(method, target string, content []byte, headers ...string) *http.Request {
	request := must.Get(http.NewRequest(method, "http://127.0.0.1:9000"+target, bytes.NewReader(content)))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	return request
}

func signRequest(request *http.Request, payloadHash string, signedAt time.Time) *http.Request {
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	return must.Get(request, awsSigner.SignHTTP(request.Context(), credentials, request, payloadHash, "s3", "eu-west-1", signedAt))
}

func presignRequest(request *http.Request, signedAt time.Time) *http.Request {
	signedURL, _, err := awsSigner.PresignHTTP(request.Context(), credentials, request, unsignedPayload, "s3", "eu-west-1", signedAt)
	return must.Get(http.NewRequest(request.Method, must.Get(signedURL, err), nil))
}

// transmitRequest returns the head and the body that a server receives for request.
func transmitRequest(request *http.Request) (*http1.Request, []byte) {
	var wire bytes.Buffer
	must.Get(0, request.Write(&wire))
	received := must.Get(http.ReadRequest(bufio.NewReader(&wire)))
	head := &http1.Request{Method: received.Method, Target: received.RequestURI, Headers: http1.Headers{{Name: "host", Value: received.Host}}}
	for name, values := range received.Header {
		for _, value := range values {
			head.Headers = append(head.Headers, http1.Header{Name: strings.ToLower(name), Value: value})
		}
	}
	return head, must.Get(io.ReadAll(received.Body))
}

func authenticateHead(head *http1.Request) (*Request, *Identity, error) {
	var request Request
	if err := request.Parse(head, []string{"localhost"}); err != nil {
		return nil, nil, err
	}
	identity, err := (&Verifier{Keys: testKeys}).Authenticate(&request, time.Now())
	return &request, &identity, err
}

// FuzzSignature requires that whatever two independent signers sign is accepted and decoded to the same text.
func FuzzSignature(f *testing.F) {
	for _, text := range []string{"plain", "a//b/../c/", "a+b c%2F&=?#", "é\xff\x00~*'", "/", "a  b\t c"} {
		f.Add(text, text)
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		if key == "" || len(key) > object.MaxKeyLength {
			return
		}
		escapedValue := httpbinding.EscapePath(value, true)
		target := "/bucket/" + httpbinding.EscapePath(key, false) + "?uploadId=" + escapedValue + "&a-b=1&a=2&a=1&X-Amz-Expires=60"
		for name, signed := range map[string]*http.Request{
			"AWS header":    signRequest(newRequest("PUT", target, nil, "X-Amz-Meta-A", "x   y", "X-Amz-Meta-A", "z"), emptySHA256, time.Now()),
			"AWS presigned": presignRequest(newRequest("GET", target, nil), time.Now()),
			"minio-go V4":   signer.SignV4(*newRequest("GET", "/bucket/key?uploadId="+escapedValue, nil, "X-Amz-Content-Sha256", emptySHA256), testKey.ID, testKey.Secret, "", "us-east-1"),
			"minio-go V2":   signer.PreSignV2(*newRequest("GET", "/bucket/key?uploadId="+escapedValue, nil), testKey.ID, testKey.Secret, 60, false),
		} {
			if name == "minio-go V2" && (!utf8.ValidString(value) || strings.ContainsRune(value, utf8.RuneError)) {
				continue // That signer sends another value than it signs.
			}
			head, _ := transmitRequest(signed)
			request, identity, err := authenticateHead(head)
			if err != nil || identity.Key != testKey || request.Query.Get("uploadId") != value {
				t.Fatalf("%s: %q returned %v", name, head.Target, err)
			}
			if strings.HasPrefix(name, "AWS") && request.Path != object.NewPath("bucket", key) {
				t.Fatalf("%s: path is %q, expected key %q", name, request.Path, key)
			}
		}
	})
}

func TestAuthenticateRejectsChangedRequests(t *testing.T) {
	const target = "/bucket/a%3Db?uploadId=1"
	signers := map[string]func() *http.Request{
		"header": func() *http.Request { return signRequest(newRequest("PUT", target, nil), emptySHA256, time.Now()) },
		"presigned": func() *http.Request {
			return presignRequest(newRequest("PUT", target+"&X-Amz-Expires=60", nil), time.Now())
		},
		"V2": func() *http.Request {
			return signer.PreSignV2(*newRequest("PUT", target, nil), testKey.ID, testKey.Secret, 60, false)
		},
	}
	replaceText := func(old, replacement string) func(*http1.Request) {
		return func(head *http1.Request) {
			head.Target = strings.Replace(head.Target, old, replacement, 1)
			for i := range head.Headers {
				head.Headers[i].Value = strings.Replace(head.Headers[i].Value, old, replacement, 1)
			}
		}
	}
	changes := map[string]func(*http1.Request){
		"method":         func(head *http1.Request) { head.Method = "DELETE" },
		"key":            replaceText("/a%3Db", "/a%3Dc"),
		"parameter":      replaceText("uploadId=1", "uploadId=2"),
		"access key":     replaceText("=reader", "=writer"),
		"signature":      replaceText("Signature=", "Signature=0"),
		"virtual bucket": replaceText("127.0.0.1", "other.localhost"),
		"copy parameter": func(head *http1.Request) { head.Target += "&X-Amz-Copy-Source=bucket/secret" },
		"copy header": func(head *http1.Request) {
			head.Headers = append(head.Headers, http1.Header{Name: "x-amz-copy-source", Value: "bucket/secret"})
		},
	}
	for signerName, sign := range signers {
		head, _ := transmitRequest(sign())
		if _, identity, err := authenticateHead(head); err != nil || identity.Key != testKey {
			t.Errorf("%s: the unchanged request returned %v", signerName, err)
		}
		for changeName, change := range changes {
			head, _ := transmitRequest(sign())
			change(head)
			if _, _, err := authenticateHead(head); err == nil || object.ToError(err).Status != 403 {
				t.Errorf("%s with a changed %s returned %v, expected status 403", signerName, changeName, err)
			}
		}
	}
}

func TestAuthenticateChecksTimeAndEncoding(t *testing.T) {
	now := time.Now()
	reencoded := signRequest(newRequest("GET", "/bucket/a%3Db", nil), emptySHA256, now)
	reencoded.URL.RawPath = "/bucket/a=b"
	for i, test := range []struct {
		request  *http.Request
		expected error
	}{
		{reencoded, nil},
		{signRequest(newRequest("GET", "/", nil), emptySHA256, now.Add(-14*time.Minute)), nil},
		{signRequest(newRequest("GET", "/", nil), emptySHA256, now.Add(-16*time.Minute)), ErrRequestTimeTooSkewed},
		{signRequest(newRequest("GET", "/", nil), emptySHA256, now.Add(16*time.Minute)), ErrRequestTimeTooSkewed},
		{presignRequest(newRequest("GET", "/?X-Amz-Expires=7200", nil), now.Add(-time.Hour)), nil},
		{presignRequest(newRequest("GET", "/?X-Amz-Expires=60", nil), now.Add(-2*time.Minute)), object.ErrAccessDenied},
		{presignRequest(newRequest("GET", "/?X-Amz-Expires=604801", nil), now), ErrAuthorizationQuery},
		{presignRequest(newRequest("GET", "/", nil), now), ErrAuthorizationQuery},
		{signer.PreSignV2(*newRequest("GET", "/", nil), testKey.ID, testKey.Secret, -60, false), object.ErrAccessDenied},
		{signer.SignV2(*newRequest("GET", "/", nil), testKey.ID, testKey.Secret, false), ErrInvalidRequest},
	} {
		head, _ := transmitRequest(test.request)
		if _, _, err := authenticateHead(head); !errors.Is(err, test.expected) {
			t.Errorf("case %d returned %v, expected %v", i, err, test.expected)
		}
	}
}

// FuzzAuthenticate feeds arbitrary text to every parser of a request head. No input may gain a key or panic.
func FuzzAuthenticate(f *testing.F) {
	timestamp := time.Now().UTC().Format(timestampLayout)
	credential := "reader/" + timestamp[:8] + "/r/s3/aws4_request"
	f.Add("b/k?partNumber=1", "authorization", algorithmV4+" Credential="+credential+", SignedHeaders=host;x-amz-date, Signature=0")
	f.Add("b/k?X-Amz-Algorithm="+algorithmV4+"&X-Amz-Expires=9&X-Amz-SignedHeaders=x-amz-date&X-Amz-Date="+timestamp+"&X-Amz-Credential="+credential, "host", "b.localhost")
	f.Add("b?AWSAccessKeyId=reader&Expires=99999999999&Signature=x&x-amz-meta-a=%0D%0A", "x-amz-copy-source", "/b/k%2?versionId=null")
	f.Add("b/%zz?response-expires=%0A", "content-encoding", "aws-chunked, gzip")
	f.Fuzz(func(t *testing.T, target, name, value string) {
		headers := http1.Headers{{Name: name, Value: value}, {Name: "x-amz-date", Value: timestamp}}
		request, identity, err := authenticateHead(&http1.Request{Method: "PUT", Target: "/" + target, Headers: headers})
		if request == nil {
			return
		}
		if identity.Key != nil {
			t.Fatalf("the request was authenticated, with error %v", err)
		}
		_, _ = request.ParseProperties()
		if source, err := request.ParseCopySource(time.Now()); err == nil && source.Path.Validate() != nil {
			t.Fatalf("copy source %q was accepted", source.Path)
		}
		attributes, _ := request.ParseAttributes()
		overrides, _ := request.ParseResponseOverrides()
		for name, value := range (attributes + overrides).All() {
			if strings.ContainsAny(name+value, "\r\n") || name == "content-length" {
				t.Fatalf("attribute %q: %q would corrupt a response", name, value)
			}
		}
	})
}
