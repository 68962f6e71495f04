package simulation

import (
	"slices"
	"testing"
	"time"
)

// dialer is the membership.Connectivity of one worker.
type dialer struct {
	s *script
	w *worker
	// isFailing makes new connections fail after failureDelay. Only a worker with needsConnection needs one.
	isFailing, needsConnection bool
	failureDelay               time.Duration
}

func (d *dialer) LacksConnections() bool { return d.needsConnection }

func (d *dialer) ProbeConnection(_ bool, done func(bool)) {
	isFailing, delay := d.isFailing, 2*d.s.config.storeLatency
	if isFailing {
		delay = d.failureDelay
	}
	d.s.schedule(d.w.process, delay, func() { done(!isFailing) })
}

// restartWithDialers returns the dialer of each worker. Later incarnations get that of worker 0.
func (s *script) restartWithDialers() []*dialer {
	dialers, failureDelay := make([]*dialer, len(s.workers)), pick(s.random, time.Millisecond, time.Second)
	s.crash(false, s.workers...)
	for index, w := range slices.Backward(s.workers) {
		dialers[index] = &dialer{s: s, w: w, failureDelay: failureDelay}
		s.config.node.Membership.Connectivity = dialers[index]
		s.startProcess(w)
	}
	s.waitUntilSettledWithout()
	s.wait(20 * time.Second)
	return dialers
}

func TestWorkerWithoutConnectionsDrainsItself(t *testing.T) {
	runScenario(t, []int{2, 3, 8}, func(s *script) time.Duration {
		faultTarget := s.restartWithDialers()[0]
		faultTarget.isFailing, faultTarget.needsConnection = true, true
		elapsed := s.waitUntil("the others take over", 3500*time.Millisecond, func() bool { return s.isSettledWithout(faultTarget.w) })
		faultTarget.needsConnection = false
		s.waitWithoutEpoch(20 * time.Second)
		s.expectJoinError(faultTarget.w, "could not open connections")
		faultTarget.isFailing = false
		s.waitUntil("the worker rejoins", 2*time.Second, s.isConverged)
		return elapsed
	})
}

// Only some workers need a connection, and they go on reporting the lack after each outage.
func TestCommonLackOfConnectionsRemovesNobody(t *testing.T) {
	runScenario(t, []int{2, 8}, func(s *script) time.Duration {
		dialers := s.restartWithDialers()
		for index, d := range dialers {
			d.needsConnection = index == 0 || s.drawChance(0.3)
		}
		s.keepLeases(s.workers...)
		for round := range 12 {
			for _, d := range dialers {
				d.isFailing = round%2 == 0
			}
			s.waitWithoutEpoch(s.drawDuration(time.Second, 6*time.Second))
		}
		return 0
	})
}
