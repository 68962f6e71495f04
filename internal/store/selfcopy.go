package store

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const selfCopyInterval = 250 * time.Millisecond

// ProbeSelfCopy reports whether a copy of an object onto itself, which replaces its attributes, changes its fingerprint.
// It takes up to a second, which is the resolution of Last-Modified.
func ProbeSelfCopy(ctx context.Context, backend object.Backend, controlPrefix object.Path) (changesVersion bool, err error) {
	err = runCheck(ctx, backend, controlPrefix, func(p *prober) (err error) {
		changesVersion, err = p.checkSelfCopy()
		return err
	})
	if errors.Is(err, object.ErrNotImplemented) {
		return false, nil
	}
	return changesVersion, err
}

func (p *prober) checkSelfCopy() (changesVersion bool, _ error) {
	path, _, err := p.put("object", object.WriteConditions{})
	if err != nil {
		return false, err
	}
	nextSecondAt := clock.Now().Add(time.Second)
	original, err := p.backend.Head(p.ctx, path)
	options := object.CopyOptions{ReplaceAttributes: true}
	options.Attributes = "x-amz-meta-probe: replaced\r\n"
	for isLast := false; err == nil && !changesVersion && !isLast; {
		if err := clock.Sleep(p.ctx, selfCopyInterval); err != nil {
			return false, err
		}
		isLast = clock.Now() > nextSecondAt
		if _, err = p.backend.Copy(p.ctx, path, object.CopySource{Path: path}, options); err == nil {
			var copied object.Info
			copied, err = p.backend.Head(p.ctx, path)
			changesVersion = err == nil && copied.Fingerprint != original.Fingerprint
		}
	}
	return changesVersion, err
}
