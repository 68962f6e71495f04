package store_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The reader of a body holds its buffer during a resumption, so a GET that took the body's reservation could wait for it.
func TestResumedBodyKeepsItsReservation(t *testing.T) {
	const size = 64 << 10
	_, client := startStore(t, emulator.Fault{Kind: emulator.FaultCutBody, Limit: 1000, Count: 2})
	content := dataset.Generate(1, size)
	putObject(t, client, testPath, content, "")
	client.LimitBodyMemory(size, size)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	getObject := func() (object.GetResult, error) { return client.Get(ctx, testPath, object.GetOptions{}) }
	resumed, err := getObject()
	if err != nil {
		t.Fatal(err)
	}
	waitForQueued := storetest.Start(getObject)
	storetest.WaitUntil(t, "the second GET is queued", func() bool { return client.Stats().Queued == 1 })
	received, err := io.ReadAll(resumed.Body)
	if err != nil || !bytes.Equal(received, content) {
		t.Fatalf("the resumed body has %d bytes, expected %d: %v", len(received), size, err)
	}
	if count := client.Stats().Queued; count != 1 {
		t.Errorf("%d GETs are queued before Close, expected 1", count)
	}
	resumed.Body.Close()
	queued, err := waitForQueued()
	if err != nil {
		t.Fatalf("the queued GET failed after Close: %v", err)
	}
	queued.Body.Close()
}
