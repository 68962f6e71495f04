package verify

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// write records the mutation that send makes. A false condition is not an error.
func (c *client) write(k key, version history.Version, send func() error) error {
	request := c.checker.Begin(c.name)
	defer request.Abandon()
	write := c.checker.BeginWrite(c.name, k.path, version, c.target.isStore)
	err := classifyRefusal(request, k.path, send())
	failure, isTyped := errors.AsType[*object.Error](err)
	switch {
	case err == nil:
		write.End(history.Acknowledged)
	case isTyped && (failure.Status < 500 || failure.Is(object.ErrThrottled) || failure.Is(object.ErrUnavailable) ||
		failure.Is(object.ErrNotImplemented)):
		write.End(history.Rejected)
	default:
		write.End(history.Unknown)
	}
	return err
}

// endCondition records the store's version that a false condition has revealed, or only ends request if isFalse is false.
func endCondition(request history.Request, k key, served history.Version, isFalse bool) {
	if isFalse {
		request.EndStoreRead(k.path, served)
	} else {
		request.Abandon()
	}
}

func (c *client) put(ctx context.Context, k key, conditions object.WriteConditions) error {
	written, request := c.contents.create(k.class), c.checker.Begin(c.name)
	err := c.write(k, written.version, func() error {
		_, err := c.target.Writer.Put(ctx, k.path, written.getBody(), object.PutOptions{
			Confirmer:  object.LocalCaller,
			Attributes: written.getAttributes(), Conditions: conditions,
		})
		return err
	})
	isPresent := conditions.IfNoneMatch != "" && errors.Is(err, object.ErrPreconditionFailed)
	endCondition(request, k, history.Present, isPresent)
	if isPresent || (conditions.IfNoneMatch != "" && errors.Is(err, object.ErrConflict)) {
		return nil
	}
	return err
}

// maxDeleteAttempts allows for an S3 endpoint, which refuses the delete of a client that has read an outdated version.
// The native protocol refuses none, and has one attempt.
const maxDeleteAttempts = 3

func (c *client) delete(ctx context.Context, k key) error {
	for attempt := 1; ; attempt++ {
		var conditions object.WriteConditions
		// The endpoint takes all readers here for one client, so a hot key's record can be outdated again at once.
		if attempt == maxDeleteAttempts && k.class == ClassHot {
			conditions.IfMatch = "*"
		}
		request := c.checker.Begin(c.name)
		err := c.write(k, history.Absent, func() error {
			return c.target.Writer.Delete(ctx, k.path, object.MutationOptions{Conditions: conditions, Confirmer: object.LocalCaller})
		})
		isAbsent := conditions.IfMatch != "" && errors.Is(err, object.ErrNotFound)
		endCondition(request, k, history.Absent, isAbsent)
		if isAbsent {
			return nil
		} else if !errors.Is(err, object.ErrPreconditionFailed) || attempt == maxDeleteAttempts || c.target.router != nil {
			return err
		}
		if err := c.get(ctx, k); err != nil { // A read ends the refusal.
			return err
		}
	}
}

// copy copies from a new object outside the checked keys, so that the version that it writes is known.
func (c *client) copy(ctx context.Context, k key) error {
	written := c.contents.create(k.class)
	source := object.CopySource{Path: c.root + "sources/" + object.Path(c.name)}
	// The condition excludes an earlier write of the source that lands late.
	etag, err := c.config.Store.Put(ctx, source.Path, written.getBody(), object.PutOptions{Attributes: written.getAttributes()})
	if err != nil {
		return err
	}
	source.Conditions.IfMatch = etag.Quoted()
	return c.write(k, written.version, func() error {
		_, err := c.target.Writer.Copy(ctx, k.path, source, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})
		return err
	})
}

// uploadInParts counts the write from the start of the upload, by which S3 ranks it among other writes.
func (c *client) uploadInParts(ctx context.Context, k key) error {
	written, writer := c.contents.create(k.class), c.target.Writer
	err := c.write(k, written.version, func() (err error) {
		upload, part := object.Upload{Path: k.path}, object.Part{Number: 1}
		if upload.ID, err = writer.CreateUpload(ctx, k.path, object.PutOptions{Attributes: written.getAttributes()}); err == nil {
			part.ETag, err = writer.UploadPart(ctx, upload, part.Number, written.getBody())
		}
		if err != nil {
			return object.ErrUnavailable.Withf("before the upload was completed: %v", err)
		}
		_, err = writer.CompleteUpload(ctx, upload, []object.Part{part}, object.MutationOptions{Confirmer: object.LocalCaller})
		return err
	})
	if errors.Is(err, object.ErrConflict) { // another write of the key came between the start and the completion
		return nil
	}
	return err
}

func (c *client) sync(ctx context.Context, k key) error {
	request := c.checker.Begin(c.name)
	if err := c.target.Syncer.Sync(ctx, k.path); err != nil {
		request.Abandon()
		return err
	}
	request.EndSync(k.path)
	return nil
}

func (c *client) syncPrefix(ctx context.Context, prefix object.Path) error {
	request := c.checker.Begin(c.name)
	if err := c.target.Syncer.SyncPrefix(ctx, prefix); err != nil {
		request.Abandon()
		return err
	}
	request.EndPrefixSync(prefix)
	return nil
}
