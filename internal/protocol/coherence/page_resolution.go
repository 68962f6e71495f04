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
// A strict page has none, since its slices come from store responses (R18).
type resolution struct {
	*pageRead
	resolved []object.Entry
}

// resolveSlice adds found to the page, and continues it.
func (pr *pageReader) resolveSlice(r *pageRead, found *slice) {
	r.refused = nil
	pr.recordCleanMarkers(r, found.Entries) // R14
	if len(found.DirtyKeys)+len(found.DirtyPrefixes) == 0 {
		pr.addResolvedSlice(r, found)
		pr.continuePage(r)
		return
	}
	pr.network.CountEvent("page_resolved")
	p := &resolution{pageRead: r}
	finish := peer.Join(1+len(found.DirtyPrefixes), func(err error) {
		if isRefusal(err) && !r.avoidsResolution {
			pr.network.CountEvent("page_resolution_refused")
			r.avoidsResolution = true
			pr.continuePage(r)
			return
		}
		if err != nil {
			pr.finishPage(r, err)
			return
		}
		pr.addResolvedSlice(r, p.mergeInto(*found))
		pr.continuePage(r)
	})
	var unknown []string
	for _, key := range found.DirtyKeys {
		if served, ok := r.markers[key]; ok {
			p.addKey(key, served)
		} else if r.passIndex < lastPassIndex || !pr.isMarkerKey(key) {
			unknown = append(unknown, key)
		}
	}
	pr.resolveKeys(p, unknown, finish)
	for _, prefix := range found.DirtyPrefixes {
		pr.resolvePrefix(p, prefix, finish)
	}
}

func (p *resolution) addKey(key string, served version) {
	p.resolved = append(p.resolved, object.Entry{Key: key, Fingerprint: served.Fingerprint, StorageClass: served.StorageClass})
}

func (pr *pageReader) resolveKeys(p *resolution, keys []string, done func(error)) {
	current, keysByOwner := pr.network.Ring, map[int][]string{}
	for _, key := range keys {
		owner := current.GetOwnerIndex(p.query.GetPath(key).Hash())
		keysByOwner[owner] = append(keysByOwner[owner], key)
	}
	finish := peer.Join(len(keysByOwner), done)
	for _, owner := range slices.Sorted(maps.Keys(keysByOwner)) {
		pr.resolveKeysAtOwner(p, peer.GetWorker(current, owner), keysByOwner[owner], finish)
	}
}

func (pr *pageReader) resolveKeysAtOwner(p *resolution, owner peer.Worker, keys []string, done func(error)) {
	request := &statRequest{SetsWatermarks: p.setsWatermarks()}
	for _, key := range keys {
		request.Paths = append(request.Paths, p.query.GetPath(key))
	}
	statMethod.Call(pr.network, owner, request, p.deadline, func(reply *statReply, err error) {
		if pr.isRetryable(err) && pr.network.Now() < p.deadline {
			pr.network.AfterFunc(peer.RetryDelay, func() { pr.resolveKeys(p, keys, done) })
			return
		}
		for index := 0; err == nil && index < len(keys); index++ {
			if served := reply.Versions[index]; served.Exists() {
				p.addKey(keys[index], served)
				pr.recordMarker(p, request.Paths[index], served)
			}
		}
		done(err)
	})
}

// resolvePrefix lists a common prefix for one name.
func (pr *pageReader) resolvePrefix(p *resolution, prefix string, done func(error)) {
	pr.network.CountEvent("common_prefix_resolved")
	path := p.query.GetPath(prefix)
	b := pageBuilder{query: object.Query{Prefix: path, Delimiter: "/"}, maxKeys: 1, minCount: 1, position: path}
	r := &pageRead{
		pageBuilder: b, start: b, priority: p.priority, isRepeated: true, arrivedAt: p.arrivedAt, readSince: pr.network.Now(), deadline: p.deadline,
		isComparedPrefix: p.setsWatermarks(),
	}
	r.done = func(page object.ListPage, err error) {
		if page.Count > 0 {
			p.resolved = append(p.resolved, object.Entry{Key: prefix})
		}
		done(err)
	}
	pr.continuePage(r)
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
