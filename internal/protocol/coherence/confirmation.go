package coherence

import (
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the calls of R14, with which owners, view servers and page readers tell the homes what they have read.

// markerVersion is a version of a commit marker. An absent one needs no sync, and only ends the home's confirmation.
type markerVersion struct {
	_       struct{} `cbor:",toarray"`
	Path    object.Path
	Version object.Fingerprint
}

// confirmRequest has markers that publish Directory. Date is that of the store response that had them, or 0.
type confirmRequest struct {
	Directory object.Path
	Markers   []markerVersion
	Date      int64
}

var confirmMethod = peer.Method[confirmRequest, peer.Empty]{Name: "confirm", IsBulk: true}

// markerReport is a home's record of a marker, in its reply to a revocation.
type markerReport struct {
	_           struct{} `cbor:",toarray"`
	Path        object.Path
	Version     object.Fingerprint
	IsConfirmed bool
}

const (
	// markerFieldBytes is the usual size of a markerVersion or markerReport in a message, without its path.
	markerFieldBytes = 64
	// maxMarkerReportBytes holds a view of 32 pages of markers, and leaves half of a message to the watermarks.
	maxMarkerReportBytes = 4 * maxPartBytes
)

// confirmMarkers calls done, possibly at once, when markers may be served. Each directory that has no confirmation of one
// of its present markers has then been synced since this call. date is as in confirmRequest.
func (e *environment) confirmMarkers(markers []markerVersion, date int64, done func(error)) {
	var requests []*confirmRequest
	lastRequests, sizes := map[object.Path]*confirmRequest{}, map[object.Path]int{}
	for _, marker := range markers {
		directory, _ := e.config.Markers.MatchPath(marker.Path)
		if lastRequests[directory] == nil || sizes[directory] >= maxPartBytes {
			requests = append(requests, &confirmRequest{Directory: directory, Date: date})
			lastRequests[directory], sizes[directory] = requests[len(requests)-1], 0
		}
		lastRequests[directory].Markers = append(lastRequests[directory].Markers, marker)
		sizes[directory] += markerFieldBytes + len(marker.Path)
	}
	finish := peer.Join(len(requests), done)
	for _, request := range requests {
		hash := hashDirectory(getDirectory(request.Directory))
		confirmMethod.CallOwner(e.network, hash, request, e.network.NewDeadline(), func(_ *peer.Empty, err error) { finish(err) })
	}
}

// forgetMarkers calls done, possibly at once, when no version of markers, each span of which is one path, is confirmed.
func (e *environment) forgetMarkers(markers span.Set, done func(error)) {
	absent := make([]markerVersion, len(markers))
	for index, part := range markers {
		absent[index].Path = part.Start
	}
	e.confirmMarkers(absent, 0, done)
}

// getMarkerVersions returns the versions that s has of the markers in names.
func (s *snapshot) getMarkerVersions(names span.Set) (markers []markerVersion) {
	for _, part := range s.markers.Intersect(names...) {
		for listed := range s.getEntries(s.findEntries(part)).All() {
			markers = append(markers, markerVersion{Path: s.root + object.Path(listed.Key), Version: listed.Fingerprint})
		}
	}
	return markers
}
