package emulator

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
)

// DefaultMaxShardDelay is above the default latency of a full page, so a shard that keeps up gets few probes.
const DefaultMaxShardDelay = 300 * time.Millisecond

// backlogProbe bounds the calls that one frontend has queued at one shard. The shard cannot do that itself: its backlog is
// in socket buffers, and to read and refuse a call costs almost as much as to serve it.
//
// A probe is a call without latency or faults, so it is slow only if the shard is behind. Calls are refused once it has
// waited for maxDelay. Each round trip therefore admits the arrivals of at most maxDelay.
type backlogProbe struct {
	mutex sync.Mutex
	// answeredSentAt is the latest time at which an answered call was sent. probeSentAt is 0 without a probe in flight.
	answeredSentAt, probeSentAt clock.Time
	// refusedCounts goes to the shard with the next probe, so that the stats at any frontend include all refusals.
	refusedCounts operationCounts
}

// admitCall reports whether a call may be sent at now, and whether the caller must send a probe and call endProbe.
func (p *backlogProbe) admitCall(now clock.Time, maxDelay time.Duration) (isAdmitted, needsProbe bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.probeSentAt != 0 {
		return now.Sub(p.probeSentAt) < maxDelay, false
	}
	if needsProbe = now.Sub(p.answeredSentAt) >= maxDelay; needsProbe {
		p.probeSentAt = now
	}
	return true, needsProbe
}

func (p *backlogProbe) recordAnswer(sentAt clock.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answeredSentAt = max(p.answeredSentAt, sentAt)
}

func (p *backlogProbe) recordRefusal(operation s3server.Operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.refusedCounts == nil {
		p.refusedCounts = operationCounts{}
	}
	p.refusedCounts[operation]++
}

// endProbe returns the refusals that the shard has not counted. If there are any, the caller sends them in another probe at now.
func (p *backlogProbe) endProbe(now clock.Time) (refusedCounts operationCounts) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	refusedCounts, p.refusedCounts, p.probeSentAt = p.refusedCounts, nil, 0
	if refusedCounts != nil {
		p.probeSentAt = now
	}
	return refusedCounts
}

func (f *Frontend) sendProbes(shardIndex int) {
	for call := (shardCall{}); ; {
		// The transport's pings bound the wait. The counts of a failed probe are dropped, since the shard may have added them.
		_, _ = f.callShard(context.Background(), shardIndex, call, nil)
		if call.RefusedCounts = f.probes[shardIndex].endProbe(clock.Now()); call.RefusedCounts == nil {
			return
		}
	}
}

// checkBacklog returns object.ErrThrottled if call begins an S3 request outside the control location and its shard is behind.
func (f *Frontend) checkBacklog(shardIndex int, call *shardCall) error {
	if f.config.MaxShardDelay <= 0 || !call.isCounted() || call.Path.HasPrefix(f.config.Control) {
		return nil
	}
	probe := &f.probes[shardIndex]
	isAdmitted, needsProbe := probe.admitCall(clock.Now(), f.config.MaxShardDelay)
	if needsProbe {
		go f.sendProbes(shardIndex)
	}
	if isAdmitted {
		return nil
	}
	if !isInTrash(call.Path) {
		probe.recordRefusal(call.Operation)
	}
	f.backlogLog.Do(func() {
		f.config.Logger.Warn("shard is behind: answering SlowDown", "address", f.config.ShardAddresses[shardIndex])
	})
	return object.ErrThrottled
}
