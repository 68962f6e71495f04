package http1

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// HTTP/1.1 has no ping. But the client's kernel acknowledges response bytes only while its socket is open, and resets
// the connection otherwise. So a probe sends bytes that fit every response, and waits for their acknowledgment.

const (
	// statusLinePrefix starts both continueResponse and every final response.
	statusLinePrefix = "HTTP/1.1 "
	// probeSegmentCount is 2 because a receiver delays the acknowledgment of a single small segment by 40 ms.
	probeSegmentCount = 2
	// After fastProbeSize bytes a probe accepts that delay, so that statusLinePrefix lasts for 7 probes.
	fastProbeSize = 2 * probeSegmentCount
	probeTimeout  = 10 * time.Second
	// No socket event reports an acknowledgment, so the send queue is polled.
	minPollInterval, maxPollInterval = 20 * time.Microsecond, 20 * time.Millisecond
)

var (
	errProbeTimeout = errors.New("the client did not acknowledge a probe within " + probeTimeout.String())
	errProbeLimit   = errors.New("a request without Expect: 100-continue can be confirmed only 7 times")
)

// ProbeClient returns nil only if the client's socket was open at some time during the call. The request body must have
// been read. After SendPart it sends spaces, which the body's format must permit.
func (e *Exchange) ProbeClient() error {
	segmentCount := probeSegmentCount
	if !e.isStreaming && !e.expectsContinue && e.probedSize >= fastProbeSize {
		segmentCount = 1
	}
	for range segmentCount {
		if err := e.SendInterimByte(); err != nil {
			return err
		}
	}
	return e.connection.waitForAcknowledgment()
}

// AcceptsInterimResponses reports whether SendInterimByte can be called without a limit.
func (e *Exchange) AcceptsInterimResponses() bool { return e.expectsContinue }

// SendInterimByte sends the next byte of an endless sequence of interim responses. Some clients and proxies take
// one that they did not request for the final response.
func (e *Exchange) SendInterimByte() error {
	switch {
	case e.isStreaming:
		return e.SendPart([]byte{' '})
	case !e.expectsContinue && e.probedSize == len(statusLinePrefix):
		return errProbeLimit
	}
	e.write([]byte{continueResponse[e.probedSize]}, nil)
	e.probedSize = (e.probedSize + 1) % len(continueResponse)
	return e.writeError
}

// continueAfterProbes returns the bytes to send for response, given those that probes have sent.
func (e *Exchange) continueAfterProbes(response []byte) []byte {
	sentSize := e.probedSize
	e.probedSize = 0
	if sentSize <= len(statusLinePrefix) {
		return response[sentSize:]
	}
	return append([]byte(continueResponse[sentSize:]), response...)
}

// waitForAcknowledgment waits until the client has acknowledged every byte sent so far.
func (c *Connection) waitForAcknowledgment() error {
	for startedAt := time.Now(); ; {
		var queuedSize int
		var queryErr error
		err := c.raw.Control(func(descriptor uintptr) {
			queuedSize, queryErr = getUnacknowledgedSize(int(descriptor))
			c.cancelOnHangup(descriptor) // It comes second because a reset also empties the send queue.
		})
		if err = errors.Join(err, queryErr, c.ctx.Err()); err != nil || queuedSize == 0 {
			return err
		}
		elapsed := time.Since(startedAt)
		if elapsed > probeTimeout {
			return errProbeTimeout
		}
		sleepPrecisely(min(max(elapsed/4, minPollInterval), maxPollInterval))
	}
}

// sleepPrecisely blocks the thread for a short duration, which time.Sleep rounds up to 1 ms in an idle process.
func sleepPrecisely(duration time.Duration) {
	if duration > 250*time.Microsecond {
		time.Sleep(duration)
		return
	}
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(duration)))) // A signal only ends it early.
}
