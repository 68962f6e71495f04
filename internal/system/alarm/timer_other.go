//go:build !linux

package alarm

import "github.com/loxbridge/ringcache/internal/clock"

// kernelTimer is never created on this system.
type kernelTimer struct{}

func newKernelTimer() *kernelTimer { return nil }

func (*kernelTimer) set(clock.Time) {}
func (*kernelTimer) wait() bool     { return false }
func (*kernelTimer) close()         {}
