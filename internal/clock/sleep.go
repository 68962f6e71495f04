package clock

import (
	"context"
	"time"
)

// Sleep waits for duration of real time. It returns ctx.Err() if ctx ends first. State machines use a Scheduler instead.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
