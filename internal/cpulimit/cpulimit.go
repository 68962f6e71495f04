// Package cpulimit keeps bursts of bulk computation from taking every processor. A large listing's store pages arrive by
// the hundred, and Go polls the network only every 10 ms while no processor is idle, so hits would wait that long.
package cpulimit

import "runtime"

var slots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))

// Run calls work, which must not block, once fewer than a quarter of the processors, or two, are in such calls.
func Run(work func()) {
	slots <- struct{}{}
	defer func() { <-slots }()
	work()
}
