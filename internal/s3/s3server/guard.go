package s3server

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
)

// newGuardRequest reads no clock. After a wait, the caller of Admit updates Now.
func (c *call) newGuardRequest(path object.Path) readguard.Request {
	return readguard.Request{
		ClientHash: readguard.HashClient(c.connectionInfo.hostHash, c.identity.Key.ID, c.request.Headers.Get("user-agent")),
		Path:       path, ConnectedAt: c.connectionInfo.connectedAt, ReceivedAt: c.exchange.ReceivedAt, Now: c.exchange.ReceivedAt,
	}
}

// classifyGet returns the kind of a GET with options.
func (c *call) classifyGet(options *object.GetOptions) readguard.Kind {
	conditions := &options.Conditions
	if !options.Range.IsSet || conditions.IfMatch != "" || conditions.IfUnmodifiedSince != 0 ||
		c.request.Headers.Get("if-range") != "" {
		return readguard.Independent
	}
	return readguard.Ranged
}

// startRead returns the guard's request for a HEAD or a GET, and describes the client to the owner of path.
func (c *call) startRead(path object.Path, kind readguard.Kind, selected object.Range) readguard.Request {
	request := c.newGuardRequest(path)
	c.connectionInfo.reader = c.guard.NewReader(&request, kind, selected)
	return request
}

func (c *call) recordListing(listing *object.ListRequest, page *object.ListPage) {
	request := c.newGuardRequest(listing.Prefix)
	request.Now = time.Now()
	c.guard.RecordListing(&request, listing, page)
}

// admitDelete returns the function that deletes path, or the guard's refusal.
func (c *call) admitDelete(path object.Path, conditions object.WriteConditions) (func(context.Context) error, error) {
	if guard := c.guard; guard != nil && conditions == (object.WriteConditions{}) {
		deletion, err := guard.AdmitDelete(c.ctx, new(c.newGuardRequest(path)))
		return func(ctx context.Context) error { return deletion.Run(ctx, c) }, err
	}
	return func(ctx context.Context) error {
		return c.backend.Delete(ctx, path, object.MutationOptions{Conditions: conditions, Confirmer: c})
	}, nil
}

// finishWrite ends the client's read of path if err, the result of a write of path, is nil. It returns err.
func (c *call) finishWrite(path object.Path, etag object.ETag, err error) error {
	if err == nil {
		c.guard.FinishWrite(c.ctx, new(c.newGuardRequest(path)), etag)
	}
	return err
}
