package s3server

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// sendBytes writes data to a new connection, and returns the reader of the responses.
func (s *testServer) sendBytes(t *testing.T, data []byte) *bufio.Reader {
	connection := must.Get(net.Dial("tcp", s.address))
	t.Cleanup(func() { connection.Close() })
	must.Get(connection.Write(data))
	return bufio.NewReader(connection)
}

func readStatus(responses *bufio.Reader) int {
	response := must.Get(http.ReadResponse(responses, nil))
	defer response.Body.Close()
	return response.StatusCode
}

func TestConditionWithControlByteIsRejected(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: backend})
	for _, name := range []string{"If-Match", "If-None-Match"} {
		for _, method := range []string{"PUT", "DELETE"} {
			head := must.Get(httputil.DumpRequestOut(server.newRequest(adminKey, method+" /bucket/key", ""), false))
			head = append(bytes.TrimSuffix(head, []byte("\r\n")), name+": \"a\x7fb\"\r\n\r\n"...)
			if status := readStatus(server.sendBytes(t, head)); status != http.StatusBadRequest {
				t.Errorf("%s with %s returned status %d, expected 400", method, name, status)
			}
		}
	}
	const document = "<Delete><Object><Key>a</Key><ETag>a\nb</ETag></Object></Delete>"
	expectText(t, "DeleteObjects", server.sendRequest(adminKey, "POST /bucket?delete", document), "<Code>InvalidArgument<")
	if calls := backend.takeCalls(); calls != "" {
		t.Errorf("the backend received %q, expected no call", calls)
	}
}

func TestStalledDocumentsBlockOnlyTheirAccessKey(t *testing.T) {
	server := startServer(t, Config{Backend: &recordingBackend{}},
		func(server *Server) { server.documentBudget.timeout = 100 * time.Millisecond })
	stalled := server.newRequest(scopedKey, "POST /bucket?delete", strings.Repeat(" ", maxDocumentSize), "Expect: 100-continue")
	head := must.Get(httputil.DumpRequestOut(stalled, false))
	for index := range documentBudgetSize / maxDocumentSize {
		expected := http.StatusContinue // The request has its memory, and waits for its body.
		if index >= keyBudgetSize/maxDocumentSize {
			expected = http.StatusServiceUnavailable
		}
		if status := readStatus(server.sendBytes(t, head)); status != expected {
			t.Fatalf("stalled request %d got status %d, expected %d", index, status, expected)
		}
	}
	document := "<Delete><Object><Key>a</Key></Object>" + strings.Repeat(" ", maxUnbudgetedSize) + "</Delete>"
	expectText(t, "another key's DeleteObjects", server.sendRequest(adminKey, "POST /bucket?delete", document), "<Deleted>")
}

func TestMetadataWithTabIsAccepted(t *testing.T) {
	server := startServer(t, Config{Backend: &recordingBackend{}})
	expectText(t, "a signature of the tab", server.sendRequest(adminKey, "PUT /bucket/key", "", "x-amz-meta-a: b\tc"), "status 200")
	request := server.newRequest(adminKey, "PUT /bucket/key", "", "x-amz-meta-a: b c")
	request.Header.Set("x-amz-meta-a", "b\tc")
	if status := readStatus(server.sendBytes(t, must.Get(httputil.DumpRequestOut(request, true)))); status != http.StatusOK {
		t.Errorf("a signature of a space for the tab got status %d, expected 200", status)
	}
}

func TestTagsAreTheBackends(t *testing.T) {
	server := startServer(t, Config{Backend: &recordingBackend{}})
	client := must.Get(store.New(t.Context(), store.Config{
		Endpoint: "http://" + server.address, Region: defaultRegion, AccessKeyID: adminKey.ID, SecretAccessKey: adminKey.Secret,
	}))
	defer client.Close()
	if tags, err := client.ListTags(t.Context(), "bucket/key"); err != nil || !slices.Equal(tags, testTags) {
		t.Errorf("GetObjectTagging returned %v, %v; expected %v", tags, err, testTags)
	}
}
