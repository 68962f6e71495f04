//go:build minio

package storetest_test

import "testing"

// MinIO ignores the conditions of a delete and of a copy's destination.
func TestTrashOnMinIO(t *testing.T) {
	t.Parallel()
	checkTrash(t, startMinIOServer(t, t.TempDir()), "--allow-unconditional-writes")
}
