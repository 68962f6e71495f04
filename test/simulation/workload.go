package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// keySegments make keys whose byte order differs from their directory order ("d-" < "d/" < "d0"), directory markers,
// and delimiters of two bytes.
var keySegments = []string{"a", "b", "c", "d/", "d/", "d/", "e/", "e/", "d", "d0", "-", "--", "/", "z", "\xff"}

const maxKeyLength = 8

// addKeys creates the histories of keys, all absent.
func (s *simulation) addKeys(keys ...string) {
	for _, key := range keys {
		s.store.keys = append(s.store.keys, &keyHistory{
			key: key, path: object.NewPath(bucket, key), versions: make([]version, 1, 8),
		})
	}
	slices.SortFunc(s.store.keys, func(a, b *keyHistory) int { return strings.Compare(a.key, b.key) })
}

func (s *simulation) createKeys() {
	keys := map[string]bool{}
	for len(keys) < s.config.keyCount {
		key := s.config.keyRoot
		for range 1 + s.random.IntN(4) {
			key += pick(s.random, keySegments...)
		}
		keys[key[:min(len(key), maxKeyLength)]] = true
	}
	s.addKeys(slices.Sorted(maps.Keys(keys))...)
	for _, k := range s.store.keys {
		if !s.drawChance(s.config.deleteChance) {
			s.writeDirectly(k, s.store.newETag())
			k.versions[1].LastModified -= int64(s.config.initialAge / time.Second)
			k.versions[1].requiredAt, k.versions[1].syncedAt = 0, 0
		}
	}
	s.focus = s.store.keys[0]
	for range s.config.queryCount {
		s.queries = append(s.queries, s.drawQuery())
	}
}

// drawKey favors one key at a time, because a race needs several requests for the same key.
func (s *simulation) drawKey() *keyHistory {
	if s.drawChance(0.03) {
		s.focus = pick(s.random, s.store.keys...)
	}
	if s.drawChance(s.config.focusChance) {
		return s.focus
	}
	return pick(s.random, s.store.keys...)
}

// drawPrefix returns a prefix of a key: usually a directory, and otherwise any length.
func (s *simulation) drawPrefix() string {
	key := s.drawKey().key
	prefix := key[:s.random.IntN(len(key)+1)]
	if s.drawChance(0.7) {
		return prefix[:strings.LastIndexByte(prefix, '/')+1]
	}
	return prefix
}

func (s *simulation) drawQuery() object.ListRequest {
	return object.ListRequest{
		Prefix:    object.NewPath(bucket, s.drawPrefix()),
		Delimiter: pick(s.random, "", "", "", "/", "/", "/", "/", "-", "--", "d/", "\xff"),
	}
}

// client sends one request at a time.
type client struct {
	router
	isBusy        bool
	isEpochReader bool
}

// These bound the weights that a seed gives to the actions of startAction.
var (
	maxActionWeights        = []int{30, 2, 20, 12, 12, 4, 3, 1, 8, 4, 8}
	maxDatasetActionWeights = []int{30, 1, 3, 20, 30, 8, 2, 1, 1, 2, 1}
)

// startAction starts a random action, which ends by calling finishAction.
func (c *client) startAction() {
	actions := [...]func(){
		c.statKey, c.scanKeys, c.listPrefix, c.writeThrough, c.writeDirectly, c.syncKey, c.syncPrefix, c.rewritePrefix,
		c.commitDirectory, c.createFile, c.restoreDirectory,
	}
	c.isBusy = true
	if c.isEpochReader {
		if c.s.config.keyRoot != "" && c.s.drawChance(0.3) {
			c.scanKeysConcurrently()
		} else {
			c.scanKeys()
		}
		return
	}
	actions[pickWeighted(c.s.random, c.s.config.actionWeights)]()
}

func (s *simulation) startClients() {
	for index := range s.config.clientCount {
		c := &client{router: router{s: s}, isEpochReader: index == 0 && s.config.hasEpochReader}
		s.clients = append(s.clients, c)
		c.finishAction()
	}
	if s.config.transientWriteChance > 0 && s.config.keyRoot == "" {
		s.schedule(nil, s.drawDuration(0, s.config.faultDuration/2), func() { s.uploadDirectories(0) })
	}
}

func (c *client) finishAction() {
	s := c.s
	c.isBusy = false
	s.schedule(nil, s.drawScaledDuration(s.config.thinkTime), func() {
		if !s.areClientsStopped {
			c.startAction()
		}
	})
}

// send routes o, and calls done with whether it succeeded. During faults the deadline is short, so that the load
// continues. After them it is long, and the run fails unless the request succeeds within the bound.
func (c *client) send(o operation, done func(hasSucceeded bool)) {
	s, startedAt := c.s, c.s.now
	deadline, mustSucceed := s.now+s.drawScaledDuration(5*time.Second), s.now >= s.faultsEndAt
	if s.hasRecovered {
		deadline = s.now + s.config.healthyRequestBound
	} else if mustSucceed {
		deadline = max(s.now+s.config.healthyRequestBound, s.faultsEndAt+s.config.recoveryBound)
	}
	c.routeAroundOwner(o, deadline, func(err error) {
		if mustSucceed && s.now >= deadline {
			s.failf("no progress: a %s of %q that started at %v has not succeeded; the last error is %v",
				o.name, o.path, startedAt, err)
		}
		done(err == nil)
	})
}

// sendRecorded sends a stat or a sync. If that succeeds, end records the reply in the history.
func (c *client) sendRecorded(o operation, end func(history.Request), next func()) {
	request := c.s.history.Begin(clientName)
	c.send(o, func(hasSucceeded bool) {
		if hasSucceeded {
			end(request)
			next()
		} else {
			request.Abandon()
			c.finishAction()
		}
	})
}

func (c *client) sendStat(k *keyHistory, next func()) {
	isStrict := c.s.drawStrict()
	o := c.s.newLookup(k, c.s.drawChance(0.5), isStrict)
	c.sendRecorded(o, func(request history.Request) {
		if isStrict {
			request = request.MarkStrict()
		}
		request.EndRead(k.path, toHistoryVersion(o.reply.version.ETag))
	}, next)
}

// drawStrict makes no draw in a run without strict requests.
func (s *simulation) drawStrict() bool {
	return s.config.strictChance > 0 && s.drawChance(s.config.strictChance)
}

func (c *client) statKey() { c.sendStat(c.s.drawKey(), c.finishAction) }

// scanKeys reads a run of neighboring keys, as a training epoch does. That starts range sync.
func (c *client) scanKeys() {
	keys := c.s.store.keys[c.s.random.IntN(len(c.s.store.keys)):]
	var statNext func()
	statNext = func() {
		if len(keys) == 0 || c.s.areClientsStopped {
			c.finishAction()
			return
		}
		k := keys[0]
		keys = keys[1:]
		c.sendStat(k, statNext)
	}
	statNext()
}

// scanKeysConcurrently starts a stat of each key in order without waiting for the replies, as a data loader does.
func (c *client) scanKeysConcurrently() {
	s, remainingCount := c.s, len(c.s.store.keys)
	interval := s.drawDuration(time.Millisecond, 5*time.Millisecond)
	for index, k := range s.store.keys {
		s.schedule(nil, time.Duration(index)*interval, func() {
			c.send(s.newStat(k, false), func(bool) {
				remainingCount--
				if remainingCount == 0 {
					c.finishAction()
				}
			})
		})
	}
}

func (c *client) listPrefix() {
	s := c.s
	request := pick(s.random, s.queries...)
	if s.drawChance(0.05) {
		request = s.drawQuery()
	}
	c.sendListing(request)
}

// sendListing reads some pages of request, with a random page size and start.
func (c *client) sendListing(request object.ListRequest) {
	s := c.s
	request.MaxKeys = pick(s.random, 1, 2, 3, 5, 1000, 1000)
	request.IsInternal = s.eventCount%10 == 0 // A draw would shift every later one.
	if s.drawChance(0.15) {
		request.StartAfter = s.drawKey().key
		request.StartAfter = request.StartAfter[:1+s.random.IntN(len(request.StartAfter))]
	}
	record := s.history.BeginListing(clientName, request.Prefix, request.Delimiter, request.StartAfter)
	if s.drawStrict() {
		request.Caller.IsStrict = true
		record.MarkStrict()
	}
	c.readPages(newListingPosition(request), pick(s.random, 1, 3, 8, 100), record)
}

func (c *client) readPages(position listingPosition, pageLimit int, record *history.Listing) {
	s, o := c.s, c.s.newPageRead(position)
	c.send(o, func(hasSucceeded bool) {
		reply := *o.reply
		if hasSucceeded {
			record.EndPage(toHistoryEntries(reply.page), reply.page.NextToken == "")
		}
		if !hasSucceeded || reply.page.NextToken == "" || pageLimit == 1 || s.areClientsStopped {
			record.Close()
			c.finishAction()
			return
		}
		s.schedule(nil, s.drawScaledDuration(s.config.thinkTime/8), func() {
			record.BeginPage()
			c.readPages(reply.next, pageLimit-1, record)
		})
	})
}

// probeKey asks for k, by stat or by listing, at every worker that owns it in its own ring, and at the views of the others. It awaits no reply.
func (s *simulation) probeKey(k *keyHistory) {
	if s.areClientsStopped {
		return
	}
	o := s.newStat(k, false)
	if request := pick(s.random, s.queries...); k.path.HasPrefix(request.Prefix) && s.drawChance(0.7) {
		request.MaxKeys = object.StorePageSize
		o = s.newFirstPage(request)
	}
	delay := pick(s.random, 0, 0, s.drawScaledDuration(time.Second))
	s.schedule(nil, delay, func() {
		for _, w := range s.workers {
			switch {
			case w.process == nil || s.areClientsStopped:
			case !w.process.node.Network.IsOwnedElsewhere(o.hash):
				s.callWorker(w, o, func(error) {})
			case s.config.asksViewServers:
				s.callWorker(w, o.withRouting(object.ViaViewServer), func(error) {})
			}
		}
	})
}

// probeTakeover looks at the keys of p, which has just settled an epoch, before a view has given it their entries.
func (s *simulation) probeTakeover(p *process) {
	for _, k := range s.store.keys {
		if s.config.hasEpochReader && !s.areClientsStopped && !p.node.Network.IsOwnedElsewhere(k.path.Hash()) &&
			s.drawChance(0.7) {
			s.callWorker(p.worker, s.newStat(k, false), func(error) {})
		}
	}
}

// drawWrite returns a key and its new content, which is zero for a delete.
func (s *simulation) drawWrite() (k *keyHistory, content object.ETag) {
	k = s.drawKey()
	if !s.drawChance(s.config.deleteChance) {
		content = s.drawContent(k)
	}
	return k, content
}

func (c *client) writeDirectly() {
	c.s.writeDirectly(c.s.drawWrite())
	c.finishAction()
}

// rewritePrefix fills or empties a directory directly, so that sections outgrow their limits or become empty.
func (c *client) rewritePrefix() {
	s := c.s
	isDelete := s.drawChance(0.4)
	for _, k := range s.store.getKeysUnder(s.drawPrefix()) {
		if isDelete && k.getLatest().Exists() {
			s.writeDirectly(k, object.ETag{})
		} else if !isDelete && !k.getLatest().Exists() {
			s.writeDirectly(k, s.drawContent(k))
		}
	}
	c.finishAction()
}

func (c *client) writeThrough() { c.sendWrite(c.s.drawWrite()) }

// sendWrite sends one mutation, to the owner or to any worker. A client never repeats it.
func (c *client) sendWrite(k *keyHistory, content object.ETag) {
	s := c.s
	var conditions object.WriteConditions
	if latest := k.getLatest(); s.drawChance(0.15) && latest.Exists() {
		conditions.IfMatch = latest.ETag.Quoted()
	} else if s.drawChance(0.1) && !content.IsZero() {
		conditions.IfNoneMatch = "*"
	}
	target := c.findOwner(k.path.Hash())
	if target == nil || s.drawChance(0.3) {
		target = pick(s.random, s.workers...)
	}
	timeout, isFinished := s.drawDuration(time.Second/4, 3*time.Second), false
	mustSucceed := s.hasRecovered && target.process != nil
	if mustSucceed {
		timeout = s.config.healthyRequestBound
	}
	record := s.history.BeginWrite(clientName, k.path, toHistoryVersion(content), false)
	finish := func(err error) {
		if isFinished {
			return
		}
		record.End(toHistoryOutcome(err))
		isRejected := conditions != object.WriteConditions{} &&
			(errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNotFound))
		isFinished = true
		if errors.Is(err, writethrough.ErrImmutable) && s.config.hasPolicies {
			s.count("immutable_write_refused")
		} else if mustSucceed && err != nil && !isRejected {
			s.failf("no progress: a write of %q failed in a healthy cluster: %v", k.key, err)
		}
		c.finishAction()
	}
	s.callWorker(target, s.newMutation(k, content, conditions, s.now+timeout), finish)
	s.schedule(nil, timeout, func() { finish(errConnection) })
}

// syncKey usually follows a direct write, as it does in a pipeline.
func (c *client) syncKey() {
	k, content := c.s.drawWrite()
	if c.s.drawChance(0.7) {
		c.s.writeDirectly(k, content)
	}
	if c.s.eventCount%4 == 0 { // A draw would shift every later one.
		c.sendRecorded(c.s.newRevealedSync(k), func(request history.Request) { request.EndSync(k.path) }, c.finishAction)
		return
	}
	c.sendRecorded(c.s.newSync(k, true), func(request history.Request) { request.EndSync(k.path) }, c.finishAction)
}

// writeUnderPrefix makes writeCount direct writes and deletes.
func (s *simulation) writeUnderPrefix(prefix string, writeCount int) {
	for range writeCount {
		k, content := pick(s.random, s.store.getKeysUnder(prefix)...), object.ETag{}
		if !s.drawChance(s.config.deleteChance) {
			content = s.drawContent(k)
		}
		s.writeDirectly(k, content)
	}
}

func (c *client) syncPrefix() {
	s := c.s
	prefix := s.drawPrefix()
	s.writeUnderPrefix(prefix, s.random.IntN(3))
	o := s.newPrefixSync(prefix)
	c.sendRecorded(o, func(request history.Request) { request.EndPrefixSync(o.path) }, c.finishAction)
}
