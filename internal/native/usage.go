package native

import (
	"errors"
	"net/http"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/usage"
)

// HitMethodName stands for every call that is answered from memory, in Stats.Latencies.
const HitMethodName = "Hit"

// countObjectBytes returns the bytes of an object in reply.
func countObjectBytes(method uint8, reply *rpc.Reply) int {
	if method == methodRead || method == methodReadBlock || method == methodReadCopy {
		return len(reply.Data)
	}
	return 0
}

// TryServe answers hits, and refuses the misses of an excess. It leaves every other error to Serve, which parses the request again.
func (h *handler) TryServe(request *rpc.Request, reply *rpc.Reply) bool {
	request.Path = ""
	isServed := h.tryServe(request, reply)
	if isServed && request.Path != "" { // A batch has added each of its hits.
		request.Usage.AddHit(methodNames[request.Method], request.Path, countObjectBytes(request.Method, reply))
	}
	return isServed || h.tryRefuse(request, reply)
}

// recordCall counts a call of Serve that has returned err.
func (h *handler) recordCall(request *rpc.Request, reply *rpc.Reply, err error, duration time.Duration) {
	h.latencies[request.Method].Record(duration, 1)
	if errors.Is(err, ErrLookupMissed) { // The client sends the lookup again.
		return
	}
	call := usage.Request{Operation: methodNames[request.Method], Path: request.Path, Status: http.StatusOK, Duration: duration}
	if err != nil {
		h.errorCounts[request.Method].Add(1)
		call.Status = object.ToError(err).Status
	} else {
		call.SentBytes = int64(countObjectBytes(request.Method, reply))
		if request.Method == methodPut || request.Method == methodUploadPart { // Only these have checked the declared size.
			call.ReceivedBytes = request.BodySize
		}
	}
	if call.Path != "" {
		request.Usage.RecordCall(call)
	}
}
