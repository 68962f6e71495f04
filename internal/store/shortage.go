package store

import (
	"context"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// A worker whose uploads hold all of the store's connections has no failure of its own to learn that from. Only the other
// workers' dials go unanswered, so it dials as they would.

const (
	shortageCheckInterval = time.Second
	// shortageRetention outlasts the answered checks that follow when the uploads have released their connections.
	shortageRetention = 30 * time.Second
)

// shortageCheck is the state of CheckConnectionShortage.
type shortageCheck struct {
	isRunning atomic.Bool
	// reportedUntil is a clock.Time.
	reportedUntil atomic.Int64
}

// CheckConnectionShortage reports whether a recent check got no response on a new connection. It starts a check in the
// background, a HEAD of bucket, unless it reports that or another is running.
func (c *Client) CheckConnectionShortage(bucket string) bool {
	if clock.Now() < clock.Time(c.shortage.reportedUntil.Load()) {
		return true
	}
	if c.shortage.isRunning.CompareAndSwap(false, true) {
		go c.runShortageCheck(strings.Clone(bucket))
	}
	return false
}

func (c *Client) runShortageCheck(bucket string) {
	control := c.NewControlClient()
	defer control.Close()
	ctx, cancel := context.WithTimeout(context.Background(), c.config.ReadTimeout)
	defer cancel()
	var isAnswered atomic.Bool
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { isAnswered.Store(true) }}
	_ = control.HeadBucket(httptrace.WithClientTrace(ctx, trace), bucket) // A rejection is a response too.
	if !isAnswered.Load() {
		c.shortage.reportedUntil.Store(int64(clock.Now().Add(shortageRetention)))
	}
	time.AfterFunc(shortageCheckInterval, func() { c.shortage.isRunning.Store(false) })
}
