package router

import (
	"math/rand/v2"
	"time"
)

// A fault must not raise the load: thousands of clients repeat their requests at the same workers, which then cannot recover.
// So every repetition (a retry, a hedge, a probe, or a question for the ring) waits about as long as its fault has lasted,
// up to maxRepeatDelay.
const maxRepeatDelay = 4 * time.Second

// getRepeatDelay returns the pause before the next repetition, with jitter, for a fault that has lasted for faultDuration.
// The pause of a new fault is at most initialDelay.
func getRepeatDelay(initialDelay, faultDuration time.Duration) time.Duration {
	delay := max(initialDelay, min(faultDuration, maxRepeatDelay))
	return delay/2 + rand.N(delay/2)
}
