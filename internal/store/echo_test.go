package store_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestMultipartKeyNeedNotBeXMLText(t *testing.T) {
	_, client := startStore(t)
	session := storetest.Session{T: t, Backend: client, Bucket: emulatortest.Bucket, Name: "store"}
	for _, key := range []string{"a\x01b", "caf\xe9", "a\uffff<Key>"} {
		upload := session.UploadParts(key, "content")
		if parts, err := client.ListParts(t.Context(), upload.Upload); err != nil || len(parts) != 1 {
			t.Errorf("ListParts of %q returned %v, %v; expected one part", key, parts, err)
		}
		_, err := session.TryComplete(upload, object.WriteConditions{})
		session.ExpectError("CompleteMultipartUpload", err, nil)
		session.ExpectContent(key, "content")
	}
}
