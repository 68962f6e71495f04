package main

import "runtime"

const ballastSize = 64 << 20

// holdBallast counts ballastSize bytes as live heap until release is called, without making them resident. The generator
// and the emulator allocate hundreds of megabytes a second on a live heap of a few. Without it they would be in a
// garbage collection, on every processor, for much of a run, which the benchmarks would report as the workers' latency.
func holdBallast() (release func()) {
	ballast := make([]byte, ballastSize)
	return func() { runtime.KeepAlive(ballast) }
}
