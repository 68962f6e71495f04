package membership

import (
	"fmt"
	"slices"

	"github.com/loxbridge/ringcache/internal/ring"
)

// checkSettings returns an error if the members have other settings (S10). Such a joiner can only replace all of them,
// once they have stopped, and only if none has refused its process.
func (m *Machine) checkSettings() error {
	const remedy = "all workers need the same value: correct it, or stop every worker, this one too, and then start them with the new one"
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

// recordSettingsRefusal keeps this process from starting a ring, once a member with other settings has answered it.
// Otherwise it would take the ring during a restart or a pause of the members, and keep all of them out.
func (m *Machine) recordSettingsRefusal(reply *Message) {
	if err := m.checkSettings(); err != nil && !reply.IsTokenMissing {
		m.settingsRefusal = err
	}
}

// clearSettingsRefusal ends the refusal if document has this worker's settings.
func (m *Machine) clearSettingsRefusal(document ring.Document) {
	own, stored := m.config.Settings, document.Settings
	if m.settingsRefusal != nil && own.StalenessBound == stored.StalenessBound && slices.Equal(own.CommitMarkers, stored.CommitMarkers) {
		m.settingsRefusal = nil
	}
}

func subtractPatterns(patterns, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return slices.Contains(excluded, pattern) })
}
