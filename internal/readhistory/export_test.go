package readhistory

import "time"

// SetMaxComparisonAge replaces maxComparisonAge, which a test with real processes cannot wait for.
func (h *History) SetMaxComparisonAge(age time.Duration) { h.maxComparisonAge = age }
