package readguard

import (
	"cmp"
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

const mutationCall = "guard-mutation"

// Reads is the part of a worker that answers lookups.
type Reads interface {
	native.ReadService
	native.CachedService
}

// Owner wraps a worker's Reads, and keeps a second record of what S3 clients were served of the worker's paths.
//
// It refuses a request only for a response that the request's endpoint cannot know of: one of another endpoint, or one
// whose record the endpoint has lost. An endpoint judges its own responses better, because it knows the connections, and
// which bodies were delivered.
type Owner struct {
	Reads
	// Copies must be set before the first multipart upload.
	Copies CopyRecords
	guard  *Guard
}

// NewOwner returns an Owner whose records take memoryLimit bytes.
func NewOwner(cluster Cluster, reads Reads, memoryLimit int64) *Owner {
	return &Owner{Reads: reads, guard: &Guard{guardState: &guardState{table: newTable(memoryLimit)}, cluster: cluster}}
}

func (o *Owner) forCaller(caller object.Caller) *Owner {
	return &Owner{o.Reads, o.Copies, o.guard.ForCaller(caller)}
}

// newOwnerRequest returns the Request of reader, as if all of its requests used one old connection.
func newOwnerRequest(path object.Path, reader *native.Reader, receivedAt, now time.Time) Request {
	return Request{
		ClientHash: reader.ClientHash, Path: path, ConnectedAt: time.Unix(0, 1), ReceivedAt: receivedAt, Now: now,
		endpointID: reader.EndpointID, isNew: reader.IsNew,
	}
}

// newOwnerRead is newOwnerRequest for a lookup of info. Only a listing of that version can have started another read.
func newOwnerRead(lookup *native.StatRequest, info *object.Info, receivedAt, now time.Time) Request {
	request := newOwnerRequest(lookup.Path, &lookup.Reader, receivedAt, now)
	if hash := lookup.Reader.ListedHash; hash != 0 && hash == object.HashVersion(lookup.Path, info.ETag) {
		request.listed = listedVersion{VersionHash: hash, Size: info.Size, ServedAt: readhistory.ToTime(now).Add(-lookup.Reader.ListedAge)}
	}
	return request
}

func newOwnerResponse(reader *native.Reader, info *object.Info) Response {
	response := Response{Kind: Kind(reader.Kind), Version: info.Fingerprint, Attributes: info.Attributes, Range: reader.Range}
	if response.Kind != Head {
		_, response.Length, _ = reader.Range.Resolve(info.Size) // A range past the end has no body.
	}
	return response
}

// tryAdmit neither blocks nor allocates. If it returns false, admit decides.
func (o *Owner) tryAdmit(lookup *native.StatRequest, info *object.Info) bool {
	if lookup.Reader.EndpointID == 0 || !info.Exists() {
		return true
	}
	now := time.Now()
	request, response := newOwnerRead(lookup, info, now, now), newOwnerResponse(&lookup.Reader, info)
	_, isAdmitted := o.guard.tryAdmit(&request, &response, object.HashVersion(lookup.Path, info.ETag), unknownWrite)
	return isAdmitted
}

func (o *Owner) admit(ctx context.Context, lookup *native.StatRequest, info *object.Info, receivedAt time.Time) error {
	request, response := newOwnerRead(lookup, info, receivedAt, time.Now()), newOwnerResponse(&lookup.Reader, info)
	served, isAdmitted := o.guard.admit(ctx, &request, &response)
	foreignServedAt := served.getForeignServedAt(&request)
	if isAdmitted || foreignServedAt == 0 || (!served.isBound && !mayFollowWrite(foreignServedAt, &info.Fingerprint)) {
		return nil
	}
	return ErrObjectChanged
}

// TryStat implements native.CachedService.
func (o *Owner) TryStat(request native.StatRequest, now clock.Time) (object.Info, bool) {
	info, ok := o.Reads.TryStat(request, now)
	return info, ok && o.tryAdmit(&request, &info)
}

// TryRead implements native.CachedService.
func (o *Owner) TryRead(request native.ReadRequest, now clock.Time) (native.ReadResult, bool) {
	result, ok := o.Reads.TryRead(request, now)
	if ok && !o.tryAdmit(&request.StatRequest, &result.Info) {
		result.Data.Release()
		return native.ReadResult{}, false
	}
	return result, ok
}

// Stat implements native.ReadService.
func (o *Owner) Stat(ctx context.Context, request native.StatRequest) (object.Info, error) {
	receivedAt := time.Now()
	info, err := o.Reads.Stat(ctx, request)
	if err == nil && request.Reader.EndpointID != 0 {
		err = o.admit(ctx, &request, &info, receivedAt)
	}
	return info, err
}

// Read implements native.ReadService.
func (o *Owner) Read(ctx context.Context, request native.ReadRequest) (native.ReadResult, error) {
	receivedAt := time.Now()
	result, err := o.Reads.Read(ctx, request)
	if err == nil && request.Reader.EndpointID != 0 {
		if err := o.admit(ctx, &request.StatRequest, &result.Info, receivedAt); err != nil {
			result.Data.Release()
			return native.ReadResult{}, err
		}
	}
	return result, err
}

type mutationQuery struct {
	Path   object.Path
	Reader native.Reader
	Kind   mutationKind
	// ListedHash and ListedAge describe Request.listed, whose times have no meaning in another process.
	ListedHash uint64
	ListedAge  time.Duration
	// ServedHash is the version that the endpoint has last served if it has sent its content, or 0. An owner misses the reads of a hot path.
	ServedHash uint64
	// CopiedHash is Request.copiedHash.
	CopiedHash uint64
	// IsForSuccessor is true if the worker is not asked as the path's owner.
	IsForSuccessor bool
}

// mutationAnswer is a mutationState for another process.
type mutationAnswer struct {
	Info object.Info
	// Date is the store's clock in Unix nanoseconds when the answer was sent, or 0 if Info is unknown.
	Date    int64
	Verdict readhistory.Verdict
}

func (s *mutationState) toAnswer() mutationAnswer {
	handle := mutationAnswer{Verdict: s.verdict}
	if s.isKnown {
		handle.Info, handle.Date = s.current.Info, s.current.Clock.GetDate(readhistory.Now())
	}
	return handle
}

func (s *mutationState) merge(path object.Path, handle *mutationAnswer) {
	s.verdict = max(s.verdict, handle.Verdict)
	if !s.isKnown && handle.Date != 0 {
		s.current, s.isKnown = readhistory.StoreVersion{Path: path, Info: handle.Info, Clock: readhistory.NewStoreClock(handle.Date)}, true
	}
}

// Register adds the calls of o to server.
func (o *Owner) Register(server *native.Server) {
	native.RegisterMethod(server, readsCall, native.PeerOnly, o.handleReads)
	native.RegisterMethod(server, uploadCall, auth.Read, o.serveUpload)
	native.RegisterMethod(server, mutationCall, auth.Read, func(ctx context.Context, caller *auth.Key, query mutationQuery) (mutationAnswer, error) {
		access := auth.Read
		if query.Kind == deletion || query.Kind == finishedWrite || query.Kind == refusedDeletion {
			access = auth.Write
		}
		if err := native.AuthorizeObject(caller, access, query.Path); err != nil {
			return mutationAnswer{}, err
		}
		handle := func() (mutationAnswer, error) { return o.forCaller(caller.GetCaller()).handleQuery(ctx, &query) }
		if query.IsForSuccessor {
			return handle()
		}
		return native.ServeAtOwner(ctx, server, caller, query.Path, mutationCall, query, handle)
	})
}

func (o *Owner) handleQuery(ctx context.Context, query *mutationQuery) (mutationAnswer, error) {
	now := time.Now()
	request := newOwnerRequest(query.Path, &query.Reader, now, now)
	request.copiedHash = query.CopiedHash
	request.listed = listedVersion{VersionHash: query.ListedHash, RequestedAt: readhistory.ToTime(now).Add(-query.ListedAge)}
	served := o.guard.table.get(&request)
	kind := query.Kind
	switch {
	case kind != refusedDeletion:
		served.ServedAt = served.getForeignServedAt(&request)
	case query.IsForSuccessor:
		kind = finishedWrite
	default: // The owner now judges the endpoint's own responses too, so that it refuses a repetition.
		kind = deletion
	}
	request.refusesUnread = kind == deletion && !query.IsForSuccessor && query.ServedHash != served.VersionHash
	var state mutationState
	if query.Kind == deletion && served.ServedAt != 0 && query.ServedHash != 0 && query.ServedHash != served.VersionHash {
		// The client has the store's bytes from its endpoint, so a record of other bytes is the older one.
		if err := o.guard.fetchVersion(ctx, query.Path, &state); err != nil || query.ServedHash == object.HashVersion(query.Path, state.current.ETag) {
			return state.toAnswer(), err
		}
	}
	err := o.guard.applyMutation(ctx, &request, &served, kind, &state)
	return state.toAnswer(), err
}

// queryOwner applies a mutation to the record at the owner of the path. served is the endpoint's record.
func (g *Guard) queryOwner(ctx context.Context, request *Request, served *record, kind mutationKind, state *mutationState) error {
	query := mutationQuery{
		Path: request.Path, Reader: g.newReader(request, served), Kind: kind, CopiedHash: request.copiedHash,
		ListedHash: request.listed.VersionHash, ListedAge: request.listed.RequestedAt.GetAge(),
	}
	if served.hasContent {
		query.ServedHash = served.VersionHash
	}
	var handle mutationAnswer
	err := g.cluster.CallOwner(ctx, request.Path, func(remote *native.Remote) (err error) {
		if remote == nil {
			handle, err = g.localOwner.forCaller(g.caller).handleQuery(ctx, &query)
		} else {
			handle, err = native.CallMethod[mutationAnswer](ctx, remote, mutationCall, query)
		}
		return err
	})
	state.merge(request.Path, &handle)
	if kind != omittedDeletion { // There a missing record refuses, and the successor has few.
		err = cmp.Or(err, g.querySuccessor(ctx, &query, state))
	}
	return err
}

func (g *Guard) newReader(request *Request, served *record) native.Reader {
	return native.Reader{ClientHash: request.ClientHash, EndpointID: g.endpointID, IsNew: served.ServedAt == 0}
}

// NewReader returns what the owner of the path needs to know with the lookup of a HEAD or a GET.
func (g *Guard) NewReader(request *Request, kind Kind, selected object.Range) native.Reader {
	if g == nil {
		return native.Reader{}
	}
	reader := g.newReader(request, new(g.table.get(request)))
	reader.Kind, reader.Range = uint8(kind), selected
	if kind == Ranged {
		if listed := g.listings.get(request.ClientHash, request.Path); listed.ServedAt != 0 && listed.Size != unknownSize {
			reader.ListedHash, reader.ListedAge = listed.VersionHash, listed.ServedAt.GetAge()
		}
	}
	return reader
}

// RecordOwnerRefusal follows a lookup that failed with ErrObjectChanged. The owner then decides when the client has
// started over, because the endpoint has seen only some of its requests.
func (g *Guard) RecordOwnerRefusal(request *Request) {
	if g != nil {
		g.table.remove(request)
	}
}
