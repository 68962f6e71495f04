package membership

import (
	"fmt"
	"slices"
)

// checkSettings returns an error if the members have other settings (S10). Such a joiner can only replace all of them,
// once they have stopped.
func (m *Machine) checkSettings() error {
	const remedy = "all workers need the same value: correct it, or stop every worker and then start them with the new one"
	own, current := m.config.Settings, m.current.Settings
	switch {
	case len(m.current.Members) == 0:
	case own.StalenessBound != current.StalenessBound:
		return fmt.Errorf("--staleness-bound is %v, but %v on the ring's workers; %s", own.StalenessBound, current.StalenessBound, remedy)
	case !slices.Equal(own.CommitMarkers, current.CommitMarkers):
		return fmt.Errorf("--commit-markers has %q only on this worker, and %q only on the ring's workers; %s",
			subtractPatterns(own.CommitMarkers, current.CommitMarkers), subtractPatterns(current.CommitMarkers, own.CommitMarkers), remedy)
	}
	return nil
}

func subtractPatterns(patterns, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return slices.Contains(excluded, pattern) })
}
