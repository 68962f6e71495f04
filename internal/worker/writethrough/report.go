package writethrough

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// reportTimeout bounds the delay of an acknowledgment, and with it how much later the owner dates the mutation.
const reportTimeout = time.Second

// writeReport has the log entries of a synced mutation that has run at another worker than the owner of its path.
type writeReport struct {
	Path object.Path
	// ReplacedHash is mutation.replacedHash.
	ReplacedHash, CreatedHash uint64
	// StoredAt is creation.storedAt, or 0 if the log has no creation of CreatedHash.
	StoredAt int64
}

// reportToOwner follows the successful sync of m. A failure can only cause a needless refusal by the read guard.
func (w *Writer) reportToOwner(ctx context.Context, m *mutation) {
	if w.config.Metadata.IsOwner(m.path) {
		return
	}
	report := writeReport{Path: m.path, ReplacedHash: m.replacedHash, CreatedHash: object.HashVersion(m.path, m.etag)}
	w.replacements.mutex.Lock()
	report.StoredAt = w.replacements.creations.Get(report.CreatedHash).storedAt
	w.replacements.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_ = w.config.Metadata.CallOwner(ctx, m.path, func(owner *native.Remote) (err error) {
		if owner != nil {
			_, err = native.CallMethod[struct{}](ctx, owner, logWriteCall, report)
		}
		return err
	})
}

func (l *replacementLog) logReport(report *writeReport) {
	if report.ReplacedHash != 0 {
		keepsETag := report.CreatedHash == report.ReplacedHash
		l.update(report.ReplacedHash, func(entry *replacement) { entry.setServedUntil(keepsETag, clock.Now()) })
	}
	if report.StoredAt != 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.creations.Set(report.CreatedHash, creation{report.StoredAt, clock.Now()})
	}
}
