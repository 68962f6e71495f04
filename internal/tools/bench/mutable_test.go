package bench

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// newWrittenFile returns a file whose generations 1 and 2 are puts and 3 is a delete, with the fingerprint of each.
// Generation g is required from g hours on.
func newWrittenFile(isForeign, isMonotonic bool) (*mutableFile, []object.Fingerprint) {
	base := object.Fingerprint{ETag: object.ETag{Form: 2}, Size: 100, LastModified: dataset.LastModified}
	for index := 0; ; index++ {
		m := newMutableFile(object.Path(fmt.Sprint("bucket/key", index)), base, isForeign, isMonotonic)
		if !m.isAbsent(3) {
			continue
		}
		served := []object.Fingerprint{base, {}, {}, {}}
		for generation := 1; generation <= 3; generation++ {
			if seed, size := m.getContent(generation); generation < 3 {
				served[generation] = object.Fingerprint{ETag: dataset.ComputeETag(seed, size), Size: size, LastModified: dataset.LastModified + 1}
			}
			if !isForeign {
				m.beginWrite(served[generation].ETag)
				m.requireGeneration(generation, time.Duration(generation)*time.Hour)
			}
		}
		return m, served
	}
}

func TestCheckRejectsExactlyTheStaleVersions(t *testing.T) {
	for required := range 4 {
		for generation := range 4 {
			m, served := newWrittenFile(false, true)
			_, err := m.check(served[generation], time.Duration(required)*time.Hour+time.Minute)
			if isWrong := errors.Is(err, target.ErrWrongAnswer); isWrong != (generation < required) {
				t.Errorf("generation %d served while %d is required: error is %v", generation, required, err)
			}
		}
	}
}

func TestCheckRejectsGoingBackUnlessTheCacheHasOnlyATTL(t *testing.T) {
	for _, isMonotonic := range []bool{true, false} {
		m, served := newWrittenFile(false, isMonotonic)
		overlappingStart := getElapsed()
		_, newerErr := m.check(served[2], overlappingStart)
		_, overlappingErr := m.check(served[1], overlappingStart)
		if err := errors.Join(newerErr, overlappingErr); err != nil {
			t.Fatal(err)
		}
		if _, err := m.check(served[1], getElapsed()+1); (err != nil) != isMonotonic {
			t.Errorf("isMonotonic is %v: going back returned %v", isMonotonic, err)
		}
	}
}

func TestCheckRejectsVersionsThatWereNeverWritten(t *testing.T) {
	for _, isForeign := range []bool{true, false} {
		m, served := newWrittenFile(isForeign, true)
		mixed, resized, backdated := served[1], served[0], served[1]
		mixed.ETag, resized.Size, backdated.LastModified = served[2].ETag, 99, dataset.LastModified
		for _, invented := range []object.Fingerprint{mixed, resized, backdated} {
			if _, err := m.check(invented, 0); !errors.Is(err, target.ErrWrongAnswer) {
				t.Errorf("isForeign is %v: %s returned %v, expected a wrong answer", isForeign, formatVersion(invented), err)
			}
		}
		if generation, err := m.check(served[2], 0); generation != 2 || err != nil {
			t.Errorf("isForeign is %v: generation is %d and error is %v, expected 2 and nil", isForeign, generation, err)
		}
	}
}

func TestCheckRejectsAbsenceWithoutADelete(t *testing.T) {
	m := newMutableFile("bucket/key", object.Fingerprint{ETag: object.ETag{Form: 2}, Size: 1}, false, true)
	if _, err := m.check(object.Fingerprint{}, getElapsed()); !errors.Is(err, target.ErrWrongAnswer) {
		t.Errorf("error is %v, expected a wrong answer", err)
	}
}
