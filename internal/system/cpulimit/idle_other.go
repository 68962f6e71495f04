//go:build !linux

package cpulimit

func readProcessorTimes() (idle, total float64) { return 0, 0 }
