//go:build versitygw

package storetest_test

import "testing"

func TestTrashOnVersityGateway(t *testing.T) { checkTrash(t, startVersityGateway(t)) }
