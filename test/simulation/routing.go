package simulation

import (
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A real client asks other workers than the owner when it has a hint or the owner is late. These clients do so at
// random, since no answer may depend on that choice (R20).

const (
	maxRedirectCount = 2
	viewTimeout      = 100 * time.Millisecond
)

// countViewAnswer counts an answer as branch, and returns redirect as an error.
func (s *simulation) countViewAnswer(branch string, redirect *object.Redirect) error {
	if redirect == nil {
		s.count(branch)
		return nil
	}
	if redirect.Server != 0 {
		s.count("request_redirected")
	}
	return redirect
}

// routeAroundOwner is route, after an attempt that another worker than the owner can answer.
func (r *router) routeAroundOwner(o operation, deadline time.Duration, done func(error)) {
	s := r.s
	if o.withRouting == nil || !s.config.asksViewServers {
		r.route(o, deadline, done)
		return
	}
	routing := pick(s.random, object.ViaOwnerAsSample, object.ViaOwnerOrRedirect, object.ViaViewServer, object.ViaViewServer)
	first := r.findOwner(o.hash)
	if first == nil {
		r.route(o, deadline, done)
		return
	}
	if routing == object.ViaViewServer {
		first = pick(s.random, s.workers...)
	}
	isFinished := false
	finish := func(err error) {
		if isFinished {
			return
		}
		if isFinished = true; err == nil {
			done(nil)
		} else {
			r.route(o, deadline, done)
		}
	}
	s.followRedirects(first, o, routing, maxRedirectCount, finish)
	s.schedule(nil, viewTimeout, func() { finish(errConnection) })
}

func (s *simulation) followRedirects(w *worker, o operation, routing object.ListRouting, remainingCount int, done func(error)) {
	s.callWorker(w, o.withRouting(routing), func(err error) {
		if redirect, ok := errors.AsType[*object.Redirect](err); ok && remainingCount > 0 {
			for _, server := range s.workers {
				if server.process != nil && server.process.node.Network.Self.Incarnation == ring.Incarnation(redirect.Server) {
					s.followRedirects(server, o, object.ViaViewServer, remainingCount-1, done)
					return
				}
			}
		}
		done(err)
	})
}
