// Package readguard protects S3 clients that send no If-Match from the late discovery of a direct write.
//
// The cache can serve a version for a while after a direct write has replaced it, and then switch. A client that reads a
// file in ranges would combine the two, and one that moves the file would delete a version that it has not copied.
// Neither happens on the store itself once the write has finished. So an endpoint remembers which version of each path it
// served to each client, and refuses a request that builds on an outdated one. Serving the rest of the old version is no
// option: no path may go back to an older version.
//
// A read that starts with a HEAD or a listing is refused after any write, although the store itself would mix the versions.
// Other ranges can be independent of each other, so they are refused only if the cache can have caused the mix.
//
// The owner of the path keeps a second record, for a client whose next request reaches another endpoint, or one that has
// restarted or evicted its record. Package readhistory has the rules for deletes.
package readguard

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// ErrObjectChanged has status 412, which no S3 SDK retries.
var ErrObjectChanged = &object.Error{
	Code: "ObjectChanged", Status: 412,
	Message: "the object changed in the store, and this client has read its previous version; read it again from the start",
}

// Cluster is the cache behind an endpoint.
type Cluster interface {
	readhistory.Cluster
	ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error)
	// CallOwner runs call for the owner of path. remote is nil for the endpoint's own worker.
	CallOwner(ctx context.Context, path object.Path, call func(remote *native.Remote) error) error
	// GetSuccessor returns the next owner of path if the endpoint's own worker is the owner, and otherwise nil.
	// It returns one pointer for each worker, whoever the caller is, because reads are batched by that pointer.
	GetSuccessor(path object.Path) *native.Remote
	Delete(ctx context.Context, path object.Path, options object.MutationOptions) error
}

// A CallerCluster is a Cluster that can charge its requests to a caller.
type CallerCluster interface {
	ChargeTo(caller object.Caller) Cluster
}

// Guard is safe for concurrent use. A nil Guard admits every read.
type Guard struct {
	*guardState
	cluster Cluster
	caller  object.Caller
}

// guardState is what the Guards of all callers share.
type guardState struct {
	localOwner *Owner
	// endpointID is random and not 0, so it differs after a restart.
	endpointID     uint32
	table          table
	listings       listingTable
	pages          *readhistory.Listings
	successorReads readQueue
	uploads        uploadTable
}

// New returns a Guard whose records take memoryLimit bytes. localOwner is nil outside a worker.
func New(cluster Cluster, localOwner *Owner, memoryLimit int64) *Guard {
	return &Guard{cluster: cluster, guardState: &guardState{
		localOwner: localOwner, endpointID: rand.Uint32() | 1,
		table: newTable(memoryLimit / 2), listings: newListingTable(memoryLimit / 4),
		pages:   readhistory.NewListings(memoryLimit/4, retention),
		uploads: uploadTable{etags: recentmap.New[uint64, object.ETag](recentUploadCount)},
	}}
}

// ForCaller returns the Guard whose requests are charged to caller. It shares the records of g.
func (g *Guard) ForCaller(caller object.Caller) *Guard {
	if g != nil {
		if cluster, ok := g.cluster.(CallerCluster); ok {
			return &Guard{g.guardState, cluster.ChargeTo(caller), caller}
		}
	}
	return g
}

// Request says who asks for which path, and when.
type Request struct {
	// ClientHash is the result of HashClient.
	ClientHash uint64
	Path       object.Path
	// ConnectedAt is when the request's connection was accepted, and ReceivedAt when the request arrived.
	ConnectedAt, ReceivedAt, Now time.Time
	// endpointID and isNew are set only by an Owner, from a native.Reader.
	endpointID uint32
	isNew      bool
	// refusesUnread is set only for a delete at the path's owner, because no other record sees the reads of all endpoints.
	refusesUnread bool
	// listed is set only for a part copy, and for a range.
	listed listedVersion
	// copiedHash is set only for a copy. It is the store's version of the path just before.
	copiedHash uint64
}

// HashHost identifies the host at address. Every host has the loopback addresses, so those stand for this host's name.
func HashHost(address net.IP) uint64 {
	if address.IsLoopback() {
		return combineHashes(hashHostname(), xxhash.Sum64(address.To16()))
	}
	return xxhash.Sum64(address.To16())
}

var hashHostname = sync.OnceValue(func() uint64 {
	hostname, _ := os.Hostname() // Without a name, the clients of several hosts count as one.
	return xxhash.Sum64String(hostname)
})

// HashClient identifies a client as closely as S3 permits. Only the first product of userAgent counts, because SDKs
// append the features that each request uses.
func HashClient(hostHash uint64, accessKeyID, userAgent string) uint64 {
	product, _, _ := strings.Cut(userAgent, " ")
	return combineHashes(combineHashes(hostHash, xxhash.Sum64String(accessKeyID)), xxhash.Sum64String(product))
}

func combineHashes(first, second uint64) uint64 { return first*0x9e3779b97f4a7c15 + second }

// Admit records that response is about to be sent, or returns ErrObjectChanged. It allocates and blocks only if the
// client was last served another version, or if the endpoint's own worker is the owner of the path.
func (g *Guard) Admit(ctx context.Context, request *Request, response *Response) error {
	if g == nil {
		return nil
	}
	if response.Kind == Ranged {
		request.listed = g.listings.get(request.ClientHash, request.Path)
		if err := g.checkListedSize(ctx, request, response.Range, &response.Version); err != nil {
			return err
		}
	}
	if err := g.admitAtSuccessor(ctx, request, response); err != nil {
		return err
	}
	if _, isAdmitted := g.admit(ctx, request, response); !isAdmitted {
		return ErrObjectChanged
	}
	return nil
}

// admit is tryAdmit with the cause that the owner's log gives.
func (g *Guard) admit(ctx context.Context, request *Request, response *Response) (served record, isAdmitted bool) {
	versionHash := object.HashVersion(request.Path, response.Version.ETag)
	served, isAdmitted = g.tryAdmit(request, response, versionHash, unknownWrite)
	if isAdmitted || served.refusedHash == versionHash {
		return served, isAdmitted
	}
	cause := directWrite
	if !served.isBound && readhistory.WasReplaced(ctx, g.cluster, request.Path, &served.Record, response.Version.ETag) {
		cause = writeThrough
	}
	return g.tryAdmit(request, response, versionHash, cause)
}

// changeCause is what is known about the write that replaced the version of a record.
type changeCause uint8

const (
	unknownWrite changeCause = iota
	directWrite
	writeThrough
)

// tryAdmit records response, or returns the record with which it would mix.
func (g *Guard) tryAdmit(
	request *Request, response *Response, versionHash uint64, cause changeCause,
) (served record, isAdmitted bool) {
	now := readhistory.ToTime(request.Now)
	s, key := g.table.lockSet(request)
	defer s.mutex.Unlock()
	key, r := s.findForConnection(key, request)
	followsListing := response.Kind == Ranged && r.precedes(&request.listed)
	if r.VersionHash != versionHash {
		isRelisted := followsListing && request.listed.VersionHash != r.VersionHash
		hasStartedOver := isRelisted && r.refusedHash == versionHash && request.listed.ServedAt > r.refusedAt
		r.isBound = r.isBound && !isRelisted
		if cause != writeThrough && !hasStartedOver && r.wouldMix(response, versionHash, now) {
			if cause == directWrite {
				r.recordRefusal(versionHash, now)
				s.store(key, &r)
			}
			return r, false
		}
		next := record{Record: readhistory.Record{VersionHash: versionHash}, size: response.Version.Size, splitAt: r.splitAt}
		next.isBound = r.isBound && !r.hasContent // The first range after a HEAD still belongs to that read.
		isUnfinished := r.holdsPart() && r.refusedHash != versionHash && (r.isBound || mayFollowWrite(r.ServedAt, &response.Version))
		if isUnfinished && readhistory.ToTime(request.ConnectedAt) > r.ServedAt {
			// A new connection can belong to another process, so the read stays unfinished on the older ones.
			next.splitAt, r.splitAt = r.ServedAt, 0
			s.store(key|olderConnectionsBit, &r)
		}
		r = next
	}
	if r.splitAt != 0 && response.Kind == Head && s.find(key|olderConnectionsBit, request).refusedHash == versionHash {
		r.splitAt = 0
	}
	if followsListing && request.endpointID == 0 { // An Owner misses the listings of endpoints that serve no range.
		r.isBound = true
	}
	r.recordResponse(request, response)
	s.store(key, &r)
	return r, true
}

// Finish follows the body of an admitted response. isComplete is false if the body was cut short.
func (g *Guard) Finish(request *Request, response *Response, isComplete bool) {
	if g == nil || !response.canBeCut() {
		return
	}
	g.table.update(request, func(r record) record {
		if r.VersionHash == object.HashVersion(request.Path, response.Version.ETag) {
			r.recordEnd(isComplete, readhistory.Now())
		}
		return r
	})
}
