package coherence

import (
	"maps"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// resolution reads the dirty names of one slice (R12). The answers are never kept, because nobody would revoke them.
type resolution struct {
	*pageRead
	// response is the single store page that the slice was cut from, if that started during the request, or nil.
	response *snapshot
	resolved []object.Entry
}

// resolveSlice adds found to the page, and continues it.
func (e *Engine) resolveSlice(r *pageRead, found *slice, response *snapshot) {
	r.refused = nil
	if r.position != r.start.position {
		e.recordOldMarkers(r, found.Entries) // R14
	}
	if len(found.DirtyKeys)+len(found.DirtyPrefixes) == 0 {
		e.addResolvedSlice(r, found)
		e.continuePage(r)
		return
	}
	e.network.CountEvent("page_resolved")
	p := &resolution{pageRead: r, response: response}
	finish := peer.Join(1+len(found.DirtyPrefixes), func(err error) {
		if isRefusal(err) && !r.avoidsResolution {
			e.network.CountEvent("page_resolution_refused")
			r.avoidsResolution = true
			e.continuePage(r)
			return
		}
		if err != nil {
			e.finishPage(r, err)
			return
		}
		e.addResolvedSlice(r, p.mergeInto(*found))
		e.continuePage(r)
	})
	var unknown []string
	for _, key := range found.DirtyKeys {
		if shown, ok := r.markers[key]; ok {
			p.addKey(key, shown)
		} else if r.passIndex < lastPassIndex || !e.isMarkerKey(key) {
			unknown = append(unknown, key)
		}
	}
	e.resolveKeys(p, unknown, finish)
	for _, prefix := range found.DirtyPrefixes {
		e.resolvePrefix(p, prefix, finish)
	}
}

func (p *resolution) addKey(key string, shown version) {
	p.resolved = append(p.resolved, object.Entry{Key: key, Fingerprint: shown.Fingerprint, StorageClass: shown.StorageClass})
}

func (e *Engine) resolveKeys(p *resolution, keys []string, done func(error)) {
	current, keysByOwner := e.network.Ring, map[int][]string{}
	for _, key := range keys {
		owner := current.GetOwnerIndex(p.query.GetPath(key).Hash())
		keysByOwner[owner] = append(keysByOwner[owner], key)
	}
	finish := peer.Join(len(keysByOwner), done)
	for _, owner := range slices.Sorted(maps.Keys(keysByOwner)) {
		e.resolveKeysAtOwner(p, peer.GetWorker(current, owner), keysByOwner[owner], finish)
	}
}

func (e *Engine) resolveKeysAtOwner(p *resolution, owner peer.Worker, keys []string, done func(error)) {
	request := new(statRequest)
	for _, key := range keys {
		request.Paths = append(request.Paths, p.query.GetPath(key))
	}
	statMethod.Call(e.network, owner, request, p.deadline, func(reply *statReply, err error) {
		if e.isRetryable(err) && e.network.Now() < p.deadline {
			e.network.AfterFunc(peer.RetryDelay, func() { e.resolveKeys(p, keys, done) })
			return
		}
		for index := 0; err == nil && index < len(keys); index++ {
			if shown := reply.Versions[index]; shown.Exists() {
				p.addKey(keys[index], shown)
				e.recordMarker(p, request.Paths[index], shown)
			}
		}
		done(err)
	})
}

// resolvePrefix lists a common prefix for one name.
func (e *Engine) resolvePrefix(p *resolution, prefix string, done func(error)) {
	e.network.CountEvent("common_prefix_resolved")
	path := p.query.GetPath(prefix)
	b := pageBuilder{query: object.Query{Prefix: path, Delimiter: "/"}, maxKeys: 1, minCount: 1, position: path}
	r := &pageRead{
		pageBuilder: b, start: b, demand: p.demand, isRepeated: true, arrivedAt: p.arrivedAt, readSince: e.network.Now(), deadline: p.deadline,
	}
	r.done = func(page object.ListPage, err error) {
		if page.Count > 0 {
			p.resolved = append(p.resolved, object.Entry{Key: prefix})
		}
		done(err)
	}
	e.continuePage(r)
}

// mergeInto returns found with the resolved names, cut to the room that the page has.
func (p *resolution) mergeInto(found slice) *slice {
	slices.SortFunc(p.resolved, func(a, b object.Entry) int { return strings.Compare(a.Key, b.Key) })
	clean, resolved, isCut := found.Entries, p.resolved, false
	found.Entries, found.Count = make(object.Entries, 0, len(clean)+128*len(resolved)), 0
	appendEntry := func(listed *object.Entry) {
		isCut = found.Count == p.maxKeys-p.count
		if !isCut {
			found.Entries = found.Entries.AppendWithClass(listed.Key, listed.Fingerprint, listed.StorageClass)
			found.Count, found.LastName = found.Count+1, listed.Key
		}
	}
	for listed := range clean.All() {
		for ; len(resolved) > 0 && resolved[0].Key < listed.Key; resolved = resolved[1:] {
			appendEntry(&resolved[0])
		}
		appendEntry(listed)
	}
	for index := range resolved {
		appendEntry(&resolved[index])
	}
	if isCut {
		found.End = span.GetPositionAfter(p.query, found.LastName)
	}
	return &found
}
