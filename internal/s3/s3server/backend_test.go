package s3server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

var (
	adminKey  = auth.NewUnrestrictedKey("admin", "admin secret")
	scopedKey = &auth.Key{ID: "scoped", Secret: "scoped secret", Grants: []auth.Grant{
		{Prefix: "bucket/read/", Access: auth.Read}, {Prefix: "bucket/write/", Access: auth.Write},
	}}
	testTags = []object.Tag{{Key: "team", Value: "a <&> b"}, {Key: "empty"}}
	testInfo = object.Info{
		Fingerprint: object.Fingerprint{ETag: object.ParseETag("0123456789abcdef0123456789abcdef"), Size: 10, LastModified: 1700000000},
		Attributes:  "cache-control: max-age=1\r\ncontent-type: text/plain\r\nexpires: 0\r\nx-amz-meta-a: b\r\n",
	}
)

// recordingBackend has one object under every path. It records its other calls, and panics on those that it lacks.
// The store contract tests, which run against the emulator, cover each operation's effect.
type recordingBackend struct {
	object.Backend
	pages   map[string]object.ListPage // by token
	uploads []object.PendingUpload

	mutex sync.Mutex
	calls []string
}

func (b *recordingBackend) recordCall(arguments ...any) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.calls = append(b.calls, strings.TrimSpace(fmt.Sprintln(arguments...)))
	return nil
}

func (b *recordingBackend) takeCalls() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	calls := strings.Join(b.calls, "; ")
	b.calls = nil
	return calls
}

func (b *recordingBackend) Head(context.Context, object.Path) (object.Info, error) {
	return testInfo, nil
}

func (b *recordingBackend) Get(_ context.Context, _ object.Path, options object.GetOptions) (result object.GetResult, err error) {
	result.Info = testInfo
	if err = options.Conditions.Check(testInfo.Fingerprint); err == nil {
		result.Offset, result.Length, err = options.Range.Resolve(testInfo.Size)
		result.Body = io.NopCloser(strings.NewReader("0123456789"[result.Offset:][:result.Length]))
	}
	return result, err
}

func (b *recordingBackend) List(_ context.Context, request object.ListRequest) (object.ListPage, error) {
	return b.pages[request.Token], nil
}

// Put commits after Size bytes without waiting for io.EOF, as a store behind a streaming upload does.
func (b *recordingBackend) Put(_ context.Context, path object.Path, body object.Body, _ object.PutOptions) (object.ETag, error) {
	content := make([]byte, body.Size)
	if _, err := io.ReadFull(body, content); err != nil {
		return object.ETag{}, object.ErrInternal
	}
	return testInfo.ETag, b.recordCall("Put", path, string(content))
}

func (b *recordingBackend) Copy(
	_ context.Context, path object.Path, source object.CopySource, _ object.CopyOptions,
) (object.Fingerprint, error) {
	return testInfo.Fingerprint, b.recordCall("Copy", path, source.Path)
}

func (b *recordingBackend) Delete(_ context.Context, path object.Path, options object.MutationOptions) error {
	return b.recordCall("Delete", path, options.Conditions.IfMatch)
}

func (b *recordingBackend) ListBuckets(context.Context) ([]object.Bucket, error) {
	return []object.Bucket{{Name: "bucket"}, {Name: "bucket2"}, {Name: "buck"}}, nil
}

func (b *recordingBackend) HeadBucket(context.Context, string) error { return nil }

func (b *recordingBackend) GetVersioning(_ context.Context, bucket string) (versioning object.Versioning, _ error) {
	if bucket == "versioned" {
		versioning.Status = "Suspended"
	}
	return versioning, nil
}

func (b *recordingBackend) ListUploads(context.Context, object.Path) ([]object.PendingUpload, error) {
	return append([]object.PendingUpload{}, b.uploads...), nil
}

func (b *recordingBackend) ListTags(context.Context, object.Path) ([]object.Tag, error) {
	return testTags, nil
}

func (b *recordingBackend) Sync(_ context.Context, path object.Path) error {
	return b.recordCall("Sync", path)
}

func (b *recordingBackend) SyncPrefix(_ context.Context, prefix object.Path) error {
	return b.recordCall("SyncPrefix", prefix)
}

type testServer struct {
	*Server
	address string
}

func startServer(t testing.TB, config Config, options ...func(*Server)) *testServer {
	config.Keys = auth.Keyring{adminKey.ID: adminKey, scopedKey.ID: scopedKey}
	server, listener := New(config), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	for _, option := range options {
		option(server)
	}
	go func() { must.Get(0, server.Serve(listener)) }()
	t.Cleanup(func() { server.Close() })
	return &testServer{server, listener.Addr().String()}
}

// newRequest builds a request from "METHOD /target", a body and "name: value" headers. A nil key leaves it unsigned.
func (s *testServer) newRequest(key *auth.Key, requestLine, body string, headers ...string) *http.Request {
	method, target, _ := strings.Cut(requestLine, " ")
	request := must.Get(http.NewRequest(method, "http://"+s.address+target, strings.NewReader(body)))
	for _, header := range headers {
		if name, value, ok := strings.Cut(header, ": "); ok {
			request.Header.Add(name, value)
		}
	}
	if key != nil {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		credentials := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
		must.Get(0, signer.SignHTTP(request.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
	}
	return request
}

// sendRequest returns the status line, headers and body of the response as one text.
func (s *testServer) sendRequest(key *auth.Key, requestLine, body string, headers ...string) string {
	response, err := http.DefaultClient.Do(s.newRequest(key, requestLine, body, headers...))
	if err != nil {
		return "no response: " + err.Error()
	}
	defer response.Body.Close()
	text := bytes.NewBufferString("status " + response.Status + "\n")
	must.Get(0, response.Header.Write(text))
	text.WriteString("body:")
	_, err = io.Copy(text, response.Body)
	return fmt.Sprintf("%s; error: %v", text, err)
}

// expectText requires each of fragments in text. A fragment that starts with "!" must be absent.
func expectText(t *testing.T, description, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if bare, isNegated := strings.CutPrefix(fragment, "!"); strings.Contains(text, bare) == isNegated {
			t.Errorf("%s: expected %q in:\n%.2000s", description, fragment, text)
		}
	}
}
