package store_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueStoreThatIsStaleElsewhereIsAccepted(t *testing.T) {
	_, err := probeBehindProxy(t, newResponseCache(func(response *http.Response) bool {
		return !strings.Contains(response.Request.URL.String(), "probe")
	}))
	knownissue.Check(t, errors.Is(err, store.ErrUnsupportedStore), "a store that is stale only for other keys is refused")
}
