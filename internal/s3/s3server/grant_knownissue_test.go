package s3server

import (
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The store sees only the workers' credentials, so its policy cannot tell the keys apart.
func TestKnownIssueEveryWriteKeyChoosesTagsAndEncryption(t *testing.T) {
	server := startServer(t, Config{Backend: &recordingBackend{}})
	for name, headers := range map[string][]string{
		"tags":          {"x-amz-tagging: scan=clean"},
		"storage class": {"x-amz-storage-class: GLACIER"},
		"KMS key":       {"x-amz-server-side-encryption: aws:kms", "x-amz-server-side-encryption-aws-kms-key-id: other"},
	} {
		t.Run(name, func(t *testing.T) {
			response := server.sendRequest(scopedKey, "PUT /bucket/write/key", "content", headers...)
			knownissue.Check(t, !strings.Contains(response, "status 200"), "a grant to write a prefix does not include the choice of its "+name)
		})
	}
}
