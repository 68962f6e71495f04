package client_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueFSHidesKeysUnderAnObject(t *testing.T) {
	_, cache := startClient(t)
	putFile(t, cache, "test/name", nil)
	putFile(t, cache, "test/name/child", nil)
	_, err := cache.FS(t.Context(), "test").Stat("name/child")
	knownissue.Check(t, err == nil, "a file system shows the keys under the name of an object")
}
