package storetest_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/emulator/emulatortest"
	"github.com/loxbridge/ringcache/internal/storetest"
)

func TestEmulatorKeepsContract(t *testing.T) {
	server := emulatortest.Start(t)
	storetest.RunContract(t, storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey))
}
