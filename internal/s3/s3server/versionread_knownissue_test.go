package s3server

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// earlierVersionBackend has a version of every path that is not current, and that exceeds the buffers of a socket.
type earlierVersionBackend struct{ object.Backend }

func (earlierVersionBackend) QueryStore(_ context.Context, query object.StoreQuery) (answer object.StoreAnswer, _ error) {
	answer.Info.Fingerprint = object.Fingerprint{ETag: object.ETag{Form: 1}, Size: 8 * object.MaxQueryLength, LastModified: 1}
	answer.Data = make([]byte, query.Length)
	return answer, nil
}

func TestKnownIssueOpenReadOfEarlierVersionBlocksOthers(t *testing.T) {
	const requestLine = "GET /bucket/key?versionId=1"
	server := startServer(t, Config{Backend: earlierVersionBackend{}}, func(s *Server) { s.versionBudget.timeout = 200 * time.Millisecond })
	connection := server.openConnection(t)
	must.Get(0, connection.(*net.TCPConn).SetReadBuffer(4<<10))
	must.Get(0, server.newRequest(adminKey, requestLine, "").Write(connection))
	open := must.Get(http.ReadResponse(bufio.NewReader(connection), nil)) //nolint:bodyclose // Close would read the body.
	if open.StatusCode != http.StatusOK {
		t.Fatalf("the first GET returned status %d, expected 200", open.StatusCode)
	}
	must.Get(open.Body.Read(make([]byte, 1)))
	response := server.sendRequest(adminKey, requestLine, "")
	t.Logf("the second GET returned %.25q", response)
	knownissue.Check(t, strings.HasPrefix(response, "status 200") && strings.HasSuffix(response, "error: <nil>"),
		"a read by versionId succeeds while another of its access key is open")
}
