package readguard

import (
	"context"
	"errors"
	"net/http"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// A copy takes its bytes from the store, but a client takes its ranges and attributes from the cache.

// AdmitCopy returns ErrObjectChanged if a whole copy can set attributes from an outdated HEAD. request is for the source.
func (g *Guard) AdmitCopy(ctx context.Context, request *Request, options *object.CopyOptions) error {
	if g == nil {
		return nil
	}
	var state mutationState
	if err := ignoreRejection(g.fetchSource(ctx, request, &state)); err != nil || !options.ReplaceAttributes {
		return err
	}
	return g.admitMutation(ctx, request, replacingCopy, &state)
}

// fetchSource sets request.copiedHash. The result of a copy cannot: its ETag differs for a multipart or encrypted object.
func (g *Guard) fetchSource(ctx context.Context, request *Request, state *mutationState) error {
	err := g.fetchVersion(ctx, request.Path, state)
	if err == nil {
		request.copiedHash = object.HashVersion(request.Path, state.current.ETag)
	}
	return err
}

// checkCopy returns ErrObjectChanged if a copy takes its ranges or attributes from served, and that can have been outdated.
func (g *Guard) checkCopy(ctx context.Context, request *Request, served *record, kind mutationKind, state *mutationState) error {
	if served.ServedAt == 0 || (kind == replacingCopy && !served.hasSize) {
		return nil
	}
	if err := g.fetchVersion(ctx, request.Path, state); err != nil {
		return err
	}
	current := &state.current
	hasBytes, hasAttributes := served.HasBytes(request.Path, &current.Info), served.HasAttributes(&current.Info)
	if !hasBytes && request.listed.RequestedAt > served.ServedAt && request.listed.VersionHash == object.HashVersion(request.Path, current.ETag) {
		g.recordCopy(request) // The client has started over with a listing.
		return nil
	}
	isOutdated := !hasBytes || !hasAttributes
	switch kind {
	case replacingCopy:
		isOutdated = !hasAttributes
	case conditionalPartCopy: // The store evaluates the ETag, but that does not cover the attributes.
		isOutdated = hasBytes && !hasAttributes
	}
	if isOutdated && current.MayPrecede(served.ServedAt) {
		// The client's next attempt must find current. The sync also updates an outdated ring.
		if err := g.cluster.Sync(ctx, request.Path); err != nil {
			return err
		}
		if !readhistory.WasReplaced(ctx, g.cluster, request.Path, &served.Record, current.ETag) {
			return ErrObjectChanged
		}
	}
	g.table.update(request, func(r record) record {
		r.resemblesCopy, r.isUnread = false, false // The client copies the file again.
		return r
	})
	return nil
}

// recordCopy notes that the store copies its own version for the client, which may then delete that.
func (g *Guard) recordCopy(request *Request) {
	g.table.update(request, func(r record) record {
		r.isCopied, r.isUnread, r.resemblesCopy = true, false, false
		return r
	})
}

// ignoreRejection returns nil if the store has rejected the HEAD of a source. That response has no error code, so the copy
// is sent to get one. A check that needs the version repeats the HEAD.
func ignoreRejection(err error) error {
	if err != nil && (object.ToError(err).Status == http.StatusBadRequest || errors.Is(err, object.ErrAccessDenied)) {
		return nil
	}
	return err
}

// FinishCopy follows a successful whole copy, after which the client may delete the source. request is that of AdmitCopy.
func (g *Guard) FinishCopy(ctx context.Context, request *Request) {
	if g != nil {
		g.finishMutation(ctx, request, finishedCopy)
	}
}

// PartCopy is an UploadPartCopy.
type PartCopy struct {
	Upload object.Upload
	Number int
	Source object.CopySource
}

// AdmitPartCopy returns ErrObjectChanged if the client has only been served an outdated version of the source.
// request is for the source.
func (g *Guard) AdmitPartCopy(ctx context.Context, request *Request, part *PartCopy) error {
	if g == nil {
		return nil
	}
	var state mutationState
	needsSize := part.Source.Range.IsSet && part.Source.Conditions.IfMatch == ""
	if err := g.fetchSource(ctx, request, &state); err != nil && (needsSize || ignoreRejection(err) != nil) {
		return err
	}
	if part.Source.Conditions.IfMatch != "" {
		if !object.MatchETag(part.Source.Conditions.IfMatch, state.current.ETag) {
			request.copiedHash = 0 // The store will reject it.
		}
		return g.admitMutation(ctx, request, conditionalPartCopy, &state)
	}
	request.listed = g.listings.get(request.ClientHash, request.Path)
	if part.Source.Range.IsSet && state.current.Exists() {
		if err := g.checkListedSize(ctx, request, part.Source.Range, &state.current.Fingerprint); err != nil {
			return err
		}
	}
	if err := g.admitMutation(ctx, request, partCopy, &state); err != nil || !part.Source.Range.IsSet || part.Source.Range.Offset > 0 {
		return err
	}
	_, err := g.queryUpload(ctx, uploadQuery{
		Step: writeRecord, Upload: part.Upload, PartNumbers: []int{part.Number}, Source: request.Path, Version: state.current.Fingerprint,
	})
	return err
}
