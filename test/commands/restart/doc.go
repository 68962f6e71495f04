// Package restart tests worker processes that restart, or leave and join the ring.
package restart
