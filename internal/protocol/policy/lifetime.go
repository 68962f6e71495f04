package policy

import "time"

// The values for freshness rules that are longer than the staleness bound.
const (
	// MaxPredictedPeriods bounds the periods for which the present misses are expected to continue. Each multiplies the
	// probes that a miss pays for.
	MaxPredictedPeriods = 16
	// ExtendedCheckPeriods is the number of periods between two checks of an extended entry for its expiry.
	ExtendedCheckPeriods = 16
	// PinnedViewMemoryPercent is the share of the memory limit in views from which pins open no more of them.
	PinnedViewMemoryPercent = 35
	// cheapAuditStaleness is the staleness from which one use justifies an audit.
	cheapAuditStaleness = time.Hour
)

// GetAuditAge returns the age from which a source in use is read again, under a rule with a long staleness.
func (t Timing) GetAuditAge(staleness time.Duration, isImmutable bool) time.Duration {
	if isImmutable {
		return staleness / 2
	}
	return max(staleness-max(staleness/8, t.Staleness), staleness/2)
}

// JustifiesAudit is the cost rule over the lifetime of a view of pageCount pages, which has saved missCount misses in it.
func JustifiesAudit(missCount, pageCount int, staleness time.Duration) bool {
	return float64(missCount) >= ListCost*float64(pageCount) || (missCount > 0 && staleness > cheapAuditStaleness)
}
