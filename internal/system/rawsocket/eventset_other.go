//go:build !linux

package rawsocket

import "errors"

// eventSet is never created on this system, so each connection reads on its own goroutine.
type eventSet struct{}

func newEventSet() *eventSet { return nil }

func (*eventSet) add(int) error { return errors.ErrUnsupported }
func (*eventSet) remove(int)    {}
func (*eventSet) wait() []event { return nil }
func (*eventSet) close()        {}
