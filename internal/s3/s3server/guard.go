package s3server

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
)

func (c *call) newGuardRequest(path object.Path) readguard.Request {
	return readguard.Request{
		ClientHash: readguard.HashClient(c.origin.hostHash, c.identity.Key.ID, c.request.Headers.Get("user-agent")),
		Path:       path, ConnectedAt: c.origin.connectedAt, ReceivedAt: c.exchange.ReceivedAt, Now: time.Now(),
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

func (c *call) deletePath(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	if guard := c.server.config.Guard; guard != nil && conditions == (object.WriteConditions{}) {
		return guard.Delete(ctx, new(c.newGuardRequest(path)))
	}
	return c.backend.Delete(ctx, path, conditions)
}

// finishWrite ends the client's read of path if err, the result of a write of path, is nil. It returns err.
func (c *call) finishWrite(path object.Path, err error) error {
	if err == nil {
		c.server.config.Guard.Forget(new(c.newGuardRequest(path)))
	}
	return err
}
