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
	if difference := findSettingsDifference(m.config.Settings, m.current.Settings); difference != "" && len(m.current.Members) > 0 {
		return fmt.Errorf("%s; %s", difference, remedy)
	}
	return nil
}

// findSettingsDifference describes the first setting that differs, or returns "".
func findSettingsDifference(own, members ring.Settings) string {
	switch {
	case own.Location.Store != members.Location.Store:
		return fmt.Sprintf("--store-endpoint (or --store-name) is %q, but %q on the ring's workers", own.Location.Store, members.Location.Store)
	case own.Location.Control != members.Location.Control:
		return fmt.Sprintf("--control is s3://%s, but s3://%s on the ring's workers", own.Location.Control, members.Location.Control)
	case own.StalenessBound != members.StalenessBound:
		return fmt.Sprintf("--staleness-bound is %v, but %v on the ring's workers", own.StalenessBound, members.StalenessBound)
	case own.OutageLease != members.OutageLease:
		return fmt.Sprintf("--outage-lease is %v, but %v on the ring's workers", own.OutageLease, members.OutageLease)
	case !slices.Equal(own.CommitMarkers, members.CommitMarkers):
		return fmt.Sprintf("--commit-markers has %q only on this worker, and %q only on the ring's workers",
			subtractPatterns(own.CommitMarkers, members.CommitMarkers), subtractPatterns(members.CommitMarkers, own.CommitMarkers))
	}
	return ""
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
	if m.settingsRefusal != nil && findSettingsDifference(m.config.Settings, document.Settings) == "" {
		m.settingsRefusal = nil
	}
}

func subtractPatterns(patterns, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return slices.Contains(excluded, pattern) })
}
