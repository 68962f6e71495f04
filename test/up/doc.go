// Package up tests `ringcache up` as a process. With these tests, cmd/ringcache would near the timeout of `go test` on two cores.
package up
