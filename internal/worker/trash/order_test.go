package trash

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestBackupOfTrashKeepsOrderAndTimes(t *testing.T) {
	f := newFixture(t)
	f.putAndDelete(testPath, "older")
	f.putAndDelete(testPath, "newer")
	original := f.list(testPath)
	directory, _ := getShard(testControl, native.GetTrashShard(testPath)).getDirectory(testPath)

	// A backup tool uploads in parallel, so a larger and older copy can get the later Last-Modified.
	f.putDirectly(directory+object.Path(original[1].ID), "newer")
	waitForNextSecond()
	f.putDirectly(directory+object.Path(original[0].ID), "older")
	if restored := f.list(testPath); !slices.Equal(restored, original) {
		t.Errorf("after its restore from a backup, the trash has %v, expected %v", restored, original)
	}
}

func TestCopiesAreOrderedByTheClockOfTheStore(t *testing.T) {
	f := newFixture(t)
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		storeTime := time.Now().Add(skew).Truncate(time.Second)
		previous := formatNonce(storeTime.Add(-time.Microsecond))
		for range 100 {
			nonce := f.newOrderedNonceLocked(storeTime)
			if nonce[:nonceTimeLength] <= previous[:nonceTimeLength] || nonce > formatNonce(storeTime.Add(time.Second+time.Millisecond)) {
				t.Fatalf("with a skew of %v, nonce %s follows %s, expected a later one in the store's second", skew, nonce, previous)
			}
			previous = nonce
		}
	}
}
