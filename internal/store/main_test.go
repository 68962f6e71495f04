package store_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

func TestMain(m *testing.M) { longtest.RunWaitingTests(m) }
