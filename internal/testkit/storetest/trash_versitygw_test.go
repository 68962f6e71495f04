//go:build versitygw

package storetest_test

import "testing"

func TestTrashOnVersityGateway(t *testing.T) {
	t.Parallel()
	checkTrash(t, startVersityGateway(t))
}
