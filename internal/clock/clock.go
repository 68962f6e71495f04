// Package clock defines the time base of every timestamp, age and lease in the protocol.
package clock

import "time"

// Time is a reading of one machine's CLOCK_BOOTTIME, in nanoseconds. It counts suspend and never steps.
// Readings from different machines are not comparable.
type Time int64

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Each clock is assumed to run within 1% of real time, so two clocks differ by a factor of at most 1.01/0.99.
// driftDivisor rounds that difference up to 1/48.
const driftDivisor = 48

// AddDrift returns the longest that duration, measured on one clock, can be on another.
func AddDrift(duration time.Duration) time.Duration { return duration + duration/driftDivisor }

// SubtractDrift returns the shortest that duration, measured on one clock, can be on another.
func SubtractDrift(duration time.Duration) time.Duration { return duration - duration/driftDivisor }

// Scheduler gives a state machine its clock and timers. The worker implements it with real time, and the simulator with virtual time.
type Scheduler interface {
	// Now returns a time later than every time that it returned before.
	Now() Time
	// AfterFunc runs callback as a separate event once delay has passed. Timers cannot be cancelled.
	AfterFunc(delay time.Duration, callback func())
}
