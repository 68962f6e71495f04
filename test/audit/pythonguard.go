package main

import (
	"errors"
	"time"

	"github.com/loxbridge/ringcache/client"
)

// This file has the rule of "Deletes after a read" in docs/clients/python.md. The audit's Python calls share one sidecar.

// pythonGuardMargin is how long before a direct write a read can still count as outdated.
const pythonGuardMargin = 5 * time.Second

// errPythonDeleteRefused marks the VersionChangedError of a delete, which has deleted nothing.
var errPythonDeleteRefused = errors.New("the delete was refused")

// mayHideVersion reports whether an open or a batch that ended with err can have read a version. UnavailableError is a
// complete response that returns none.
func mayHideVersion(err error) bool { return err != nil && !errors.Is(err, client.ErrUnavailable) }

// recordLostPythonRead notes a read that has just failed. The Python process continues it after the audit's timeout.
func recordLostPythonRead(start time.Duration, keys ...*key) {
	for _, k := range keys {
		k.mutex.Lock()
		k.lostPythonReads = append(k.lostPythonReads, interval{start, getTime() + requestTimeout})
		k.mutex.Unlock()
	}
}

// findPythonGuardTimes returns the end of Python's last read that can have been outdated, and the start of its last
// read of the kept version or write of the key.
func (h *history) findPythonGuardTimes(refused refusedDelete) (outdatedUntil, rereadAt time.Duration) {
	outdatedUntil, rereadAt = -never, -never
	for _, read := range h.lostPythonReads {
		if read.start < refused.end {
			outdatedUntil = max(outdatedUntil, read.end)
		}
	}
	for _, o := range h.observations {
		switch {
		case !o.isPythonRead || o.version < 0:
		case int(o.version) < refused.version && o.start < refused.end:
			outdatedUntil = max(outdatedUntil, o.end)
		case int(o.version) == refused.version && o.end < refused.start:
			rereadAt = max(rereadAt, o.start)
		}
	}
	for _, w := range h.writes[:refused.version] {
		if w.isFromPython && w.outcome == applied && w.etag != "" {
			rereadAt = max(rereadAt, w.start)
		}
	}
	return outdatedUntil, rereadAt
}
