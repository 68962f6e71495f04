// Package scheduler decides when each of a worker's store requests is sent. It does no I/O: the store client runs it
// in real time, and the simulator in virtual time.
//
// A request passes one limiter for each resource that it needs, in this order:
//
//  1. the request rate of its top-level prefix, learned from 503s (rate.go);
//  2. the request rate that prefixes of its bucket share, if they do (limits.go);
//  3. if its part of the store hangs, a probe's turn (hang.go), and one of half of the requests that may await a response;
//  4. for a GET, memory for its body, and for a long transfer, one of half of the connections (quota.go);
//  5. the store's concurrency, learned from latency and errors (concurrency.go, connections.go).
//
// Every limiter orders its waiting requests in the same way (fairqueue.go). Workers exchange no messages about capacity.
// tuning.go has every constant, and journal/store-scheduler.md the measurements behind them.
package scheduler
