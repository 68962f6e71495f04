package metadata

// demandVisitLimit bounds the entries that EstimateDemand reads, because lookups wait meanwhile. Only those under the
// common prefixes of a section make a worker's share larger.
const demandVisitLimit = 8192

// EstimateDemand returns about how many of the keys that section lists were requested within MaxStaleness, on all
// workers. This worker's share is a uniform sample of them, so it needs no message.
func (o *Owner) EstimateDemand(section *Section) int {
	since, requestedCount, visitCount := o.network.Now().Add(-o.config.MaxStaleness), 0, 0
	o.table.ascend(max(section.Prefix, section.GetPath(section.Start)), func(_ reference, e *entry) bool {
		if visitCount++; visitCount > demandVisitLimit || !e.getPath().HasPrefix(section.Prefix) {
			return false
		}
		name, isPrefix := section.GetName(e.getPath().Key())
		if !isPrefix && section.HasName(name) && e.wasAccessedSince(since) {
			requestedCount++
		}
		return IsAtMost(name, section.End)
	})
	return requestedCount * len(o.network.Ring.Members)
}
