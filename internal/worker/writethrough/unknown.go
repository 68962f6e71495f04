package writethrough

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
)

// S3 clients repeat a request that ends with status 500. A native client cannot: its repetition would get a new condition,
// and could replace a write that has followed the first attempt. So its worker repeats the request under the same one.

// resolveUnknownOutcome follows an attempt of m that has failed with unknownErr. It returns the result of an attempt that
// has been applied, or else unknownErr: no rejection of a repetition shows that the first attempt was not applied.
func (w *Writer) resolveUnknownOutcome(
	ctx context.Context, m *mutation, conditions object.WriteConditions, unknownErr error,
) (_ object.ETag, isAtRisk bool, _ error) {
	for isRepeated := false; ctx.Err() == nil && !m.IsUnconditional && !m.isStreaming(); isRepeated = true {
		inspectCtx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
		found, err := w.config.Store.Inspect(inspectCtx, m.path)
		cancel()
		if err != nil && !errors.Is(err, object.ErrNotFound) {
			break
		}
		isUnchanged := m.isUnchanged(conditions, found.Info)
		if isUnchanged && !isRepeated {
			if etag, isAtRisk, err := w.sendOnce(ctx, m, conditions); err == nil {
				return etag, isAtRisk, nil
			}
			continue
		}
		// Only the owner knows all requests that can destroy the result.
		if (!isUnchanged || m.Kind == KindComplete) && m.isResult != nil && w.config.Metadata.IsOwner(m.path) && m.isResult(ctx, found.Info) {
			if found.VersionID != "" {
				object.ReportVersionID(ctx, m.path, found.VersionID)
			}
			return found.ETag, found.Exists() && w.requests.hasConditionalRequest(m.path, found.ETag), nil
		}
		break
	}
	return object.ETag{}, false, unknownErr
}

// isUnchanged reports whether found is the version, or the absence, for which m has chosen conditions.
func (m *mutation) isUnchanged(conditions object.WriteConditions, found object.Info) bool {
	if conditions.IfMatch == "" {
		return conditions.IfNoneMatch == "*" && !found.Exists()
	}
	return found.Exists() && object.MatchETag(conditions.IfMatch, found.ETag) && (!m.hasSentHead || found.IsSameWrite(m.found.Info))
}
