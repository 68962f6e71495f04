package prefixpolicy

import (
	"encoding/json"
	"os"

	"github.com/google/renameio/v2"
)

// A snapshot is a worker's file with the pins, quotas and reserves of the latest Document. It keeps their blocks through a restart
// while the Document is unreadable. It has no freshness rule, because only the ring and the store know which are current.

// SnapshotSuffix completes the path of an earlier release's pins file to that of the snapshot.
const SnapshotSuffix = ".snapshot"

// EncodeSnapshot returns nil until the store's Document has been read.
func (s *Store) EncodeSnapshot() []byte {
	latest := s.latest.Load()
	if !latest.isFromStore {
		return nil
	}
	snapshot := Document{FormatVersion: FormatVersion, Rules: latest.Rules}.clone()
	for prefix := range snapshot.Rules {
		snapshot.setFreshnessField(prefix, nil)
	}
	snapshot.PinImport = pinImport{}
	data, _ := json.Marshal(snapshot) // Every field has an encoding.
	return data
}

// WriteSnapshot replaces the file at path atomically.
func WriteSnapshot(path string, data []byte) error { return renameio.WriteFile(path, data, 0o600) }

// LoadSnapshot makes GetLatest return the file at path until the store's Document is read. It must precede concurrent calls.
func (s *Store) LoadSnapshot(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	document, err := decodeDocument(data)
	if err == nil {
		s.latest.Store(&storedDocument{Document: document})
	}
	return err
}
