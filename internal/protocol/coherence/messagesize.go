package coherence

import "slices"

// maxPartBytes bounds each list of paths, entries or views in a peer message. The transport drops a message over 16 MiB,
// and no message has more than a few lists.
const maxPartBytes = 2 << 20

// maxForwardedKeys of the longest entries take 9 MB.
const maxForwardedKeys = 8192

// viewPage is the views that fit one reply, in order of their IDs. A view that exists throughout a series of calls is in
// one of their pages, whichever worker answers each.
type viewPage struct {
	Views   []ViewInfo
	HasMore bool `cbor:",omitempty"`
}

// cutViewPage returns the first of views whose IDs follow after. It reorders views.
func cutViewPage(views []*ViewInfo, after viewID) (page viewPage) {
	const fieldBytes = 128
	views = slices.DeleteFunc(views, func(info *ViewInfo) bool { return info.getID().compare(after) <= 0 })
	slices.SortFunc(views, func(a, b *ViewInfo) int { return a.getID().compare(b.getID()) })
	for size := 0; size < maxPartBytes && len(views) > 0; views = views[1:] {
		info := views[0]
		size += fieldBytes + len(info.Prefix) + len(info.Delimiter) + len(info.Start) + len(info.End)
		page.Views = append(page.Views, info.getPublished())
	}
	page.HasMore = len(views) > 0
	return page
}

// getLastID returns the ID after which the page that follows views starts.
func getLastID(views []ViewInfo) viewID {
	if len(views) == 0 {
		return viewID{}
	}
	return views[len(views)-1].getID()
}
