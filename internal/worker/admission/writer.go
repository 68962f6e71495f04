package admission

import (
	"context"

	"github.com/loxbridge/ringcache/internal/object"
)

// maxAdmittedBodySize excludes the uploads whose run time depends on their size. The store scheduler has a quota for those.
const maxAdmittedBodySize = 1 << 20

type writer struct {
	object.Writer
	controller *Controller
}

// WrapWriter returns inner with admission for deletes and small PUTs, which wait before their body is read. The steps
// of a multipart upload are exempt, because refusing one would waste the others.
func (c *Controller) WrapWriter(inner object.Writer) object.Writer { return writer{inner, c} }

func (w writer) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	put := func(ctx context.Context) (object.ETag, error) { return w.Writer.Put(ctx, path, body, options) }
	if body.Size > maxAdmittedBodySize {
		return put(ctx)
	}
	return Run(ctx, w.controller, KindWrite, path, put)
}

func (w writer) Delete(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	_, err := Run(ctx, w.controller, KindWrite, path, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, w.Writer.Delete(ctx, path, conditions)
	})
	return err
}
