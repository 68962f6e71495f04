package datapath

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestProvisionalAttributesNeverGoBack(t *testing.T) {
	const recordLimit = 100
	table := provisionalTable{byteLimit: recordLimit * provisionalOverhead}
	startRequest := func(path object.Path, attributes object.Attributes, isFinal bool) (receive func()) {
		time.Sleep(time.Microsecond) // so that the clock advances
		timing := store.Timing{StartedAt: clock.Now()}
		return func() {
			table.recordResponse(path, &response{info: object.Info{Attributes: attributes}, timing: timing, isFinal: isFinal})
		}
	}
	expectAttributes := func(step string, expected object.Attributes) {
		t.Helper()
		var actual object.Attributes
		if record := table.findAttributes(provisionalKey{path: "b/k"}); record != nil {
			actual = record.attributes
		}
		if actual != expected {
			t.Errorf("after %s the attributes are %q, expected %q", step, actual, expected)
		}
	}
	receiveFirst, receiveSecond := startRequest("b/k", "red", false), startRequest("b/k", "red", false)
	startRequest("b/k", "blue", false)()
	expectAttributes("one response", "blue")
	receiveFirst()
	receiveSecond()
	expectAttributes("overlapping responses that disagree", "")
	startRequest("b/k", "blue", false)()
	expectAttributes("a later request", "blue")
	startRequest("b/k", "x-amz-restore: ongoing\r\n", false)()
	expectAttributes("a volatile response", "")
	startRequest("b/k", "blue", false)()
	startRequest("b/k", "green", true)()
	expectAttributes("a final response", "")

	receiveForgotten := startRequest("b/k", "red", false)
	for index := range 2 * recordLimit {
		table.recordResponse(object.Path(fmt.Sprint("b/", index)), new(response))
	}
	receiveForgotten()
	expectAttributes("a request from before the table was cleared", "")
	if count := len(table.current) + len(table.previous); count > recordLimit {
		t.Errorf("the table has %d records, expected at most %d", count, recordLimit)
	}
}

func TestSmallVersionIsTheLastWriteSoonAfterItWasFirstSeen(t *testing.T) {
	for _, test := range []struct {
		size        int64
		delay       time.Duration
		isLastWrite bool
	}{{100, quickWritePeriod / 2, false}, {100, quickWritePeriod + time.Second, true}, {maxQuickWriteSize + 1, quickWritePeriod + time.Second, false}} {
		table, version := provisionalTable{byteLimit: minProvisionalBytes}, object.Fingerprint{ETag: object.ETag{Form: 1}, Size: test.size}
		for _, startedAt := range []clock.Time{clock.Now(), clock.Now().Add(test.delay)} {
			table.recordResponse("b/k", &response{info: object.Info{Fingerprint: version}, timing: store.Timing{StartedAt: startedAt}})
		}
		if actual := table.findAttributes(provisionalKey{"b/k", version}).isLastWrite; actual != test.isLastWrite {
			t.Errorf("%+v: isLastWrite is %t", test, actual)
		}
	}
}

func TestAttributesThatANewViewHasEndedAreRenewedOnceTheyCanOutlastOne(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(-60) // so that the version stays new by the store's clock
	path, version := c.put("object", 1, 100)
	c.expectAttributes("the first read", path, newAttributes(1))
	c.setVersion(path, version)
	c.expectAttributes("after a new view", path, newAttributes(1))
	storetest.WaitUntil(t, "the attributes outlast a new view", func() bool {
		c.expectAttributes("without a further view", path, newAttributes(1))
		return c.getBlockOwner(path, 0).provisional.findAttributes(provisionalKey{path, version}).isLastWrite
	})
}

// The owner's replica of a view arrives just after the first read, which the view's server has answered.
func TestAttributesThatEndBeforeTheirFirstReuseAreNotRenewed(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(-60) // so that the version stays new by the store's clock
	path, version := c.put("object", 1, 100)
	c.expectRead(path, object.Range{}, 1)
	c.setVersion(path, version)
	c.expectAttributes("after the replica has arrived", path, newAttributes(1))
	for start := time.Now(); time.Since(start) < quickWritePeriod+200*time.Millisecond; time.Sleep(20 * time.Millisecond) {
		c.expectAttributes("without a further view", path, newAttributes(1))
	}
	c.expectRequests("the reads", 1, 1)
}
