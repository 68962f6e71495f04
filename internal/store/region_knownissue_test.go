package store

import (
	"net/http"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueTemporaryRedirectHidesTheRegion(t *testing.T) {
	const region = "eu-west-1"
	isolateConfiguration(t)
	client := connectToMock(t, Config{IsSingleAttempt: true}, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set(bucketRegionHeader, region)
		sendError(response, http.StatusTemporaryRedirect, "TemporaryRedirect")
	})
	_, err := client.Head(t.Context(), "bucket/key")
	t.Logf("HEAD returned %v", err)
	knownissue.Check(t, client.GetBucketRegion("bucket") == region, "a worker learns a bucket's region from status 307")
}
