package storetest_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestBucketUploadsAreConfirmedByFirstCharacter(t *testing.T) {
	client := storetest.Dial(t, emulatortest.Start(t).Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	paths := []object.Path{"test/a", "test/a/1", "test/a/1", "test/a/2", "test/é/1", "test/é/2"}
	for _, path := range paths {
		must.Get(client.CreateUpload(t.Context(), path, object.PutOptions{}))
	}
	uploads := must.Get(client.ListConfirmedUploads(t.Context(), "test/"))
	if requestCount := client.Stats().Requests["ListMultipartUploads"]; len(uploads) != len(paths) || requestCount != 3 {
		t.Errorf("got %d uploads from %d listings, expected %d from 3", len(uploads), requestCount, len(paths))
	}
}
