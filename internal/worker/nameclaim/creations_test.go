package nameclaim

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
)

func TestCreationClaimHasOneHolder(t *testing.T) {
	claims, now := newCreationClaims(), clock.Time(1)
	for index, step := range []struct {
		delay                  time.Duration
		token                  string
		action                 native.ClaimAction
		isHeld, hadOtherHolder bool
	}{
		{0, "a", native.ClaimRenew, true, false},
		{0, "b", native.ClaimAcquire, false, true},
		{0, "b", native.ClaimRelease, false, true},
		{native.ClaimExpiry - 1, "a", native.ClaimAcquire, true, false},
		{native.ClaimExpiry - 1, "b", native.ClaimAcquire, false, true},
		{1, "b", native.ClaimAcquire, true, true},
		{0, "a", native.ClaimRenew, false, true},
		{0, "b", native.ClaimRelease, false, false},
		{0, "a", native.ClaimAcquire, true, true},
	} {
		now = now.Add(step.delay)
		expected := native.CreationClaimResult{IsHeld: step.isHeld, HadOtherHolder: step.hadOtherHolder}
		if result := claims.serveRequest("bucket/index.lock", step.token, step.action, now); result != expected {
			t.Fatalf("step %d returned %+v, expected %+v", index, result, expected)
		}
	}
}
