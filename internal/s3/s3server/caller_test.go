package s3server

import (
	"context"
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// callerEchoingBackend fails each GET with the description of its caller.
type callerEchoingBackend struct {
	object.Backend
	caller object.Caller
}

func (callerEchoingBackend) BindCaller(caller object.Caller, _ *auth.Key, _ *native.Reader) object.Backend {
	return callerEchoingBackend{caller: caller}
}

func (b callerEchoingBackend) Get(context.Context, object.Path, object.GetOptions) (object.GetResult, error) {
	return object.GetResult{}, object.ErrNotFound.Withf("%+v", b.caller)
}

// The requests share one connection, whose bindings must not pass from one to the next.
func TestEachRequestHasItsOwnCaller(t *testing.T) {
	server := startServer(t, Config{Backend: callerEchoingBackend{}})
	for _, test := range []struct {
		headers  []string
		isStrict bool
	}{
		{nil, false},
		{[]string{"Cache-Control: no-cache"}, true},
		{[]string{"Cache-Control: max-age=60"}, false},
		{[]string{"Cache-Control: no-store , No-Cache"}, true},
		{[]string{"Cache-Control: x-no-cache"}, false},
		{[]string{"Cache-Control: no-store", "Cache-Control: no-cache"}, true},
	} {
		for _, key := range []*auth.Key{adminKey, scopedKey} {
			expected := fmt.Sprintf("%+v", object.Caller{KeyID: key.ID, IsStrict: test.isStrict})
			expectText(t, fmt.Sprint(test.headers), server.sendRequest(key, "GET /bucket/read/a", "", test.headers...), expected)
		}
	}
}
