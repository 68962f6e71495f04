package native

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestPathIsHotOnlyIfItDominatesTheCost(t *testing.T) {
	for _, test := range []struct {
		share           float64
		batchSize, rate int
		expected        LoadLevel
	}{
		{0.7, 1, 5000, Hot}, {0.7, 1, 50000, Heavy}, {0.2, 1, 100000, NotHot}, {1, 1, 300, NotHot}, {0.7, 3, 30000, NotHot}, {0.9, 64, 500000, Heavy},
	} {
		var detector hotPathDetector
		var request rpc.Request
		random, hotCount, matchCount := rand.New(rand.NewPCG(1, 1)), 0, 0
		for index := range 300000 {
			request.IsFirst, request.IsLast = index%test.batchSize == 0, (index+1)%test.batchSize == 0
			request.Now = request.Now.Add(time.Second / time.Duration(test.rate))
			if random.Float64() < test.share {
				hotCount++
				if detector.recordLookup("bucket/hot", &request) == test.expected {
					matchCount++
				}
			} else if path := object.NewPath("bucket", fmt.Sprint(index%1000)); detector.recordLookup(path, &request) != NotHot {
				t.Fatalf("%+v: %s is flagged as hot", test, path)
			}
		}
		if matchCount < hotCount/2 {
			t.Errorf("%+v: %d of %d lookups had the expected load level", test, matchCount, hotCount)
		}
	}
}
