package prefixpolicy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"

	"github.com/loxbridge/ringcache/internal/object"
)

// Up to release 0.1.0, each worker had its own copy of the pins in a file, and the copies could differ. Workers upgrade at
// different times, so the Document keeps the merge of the files that it has imported. Their order then does not matter.

// maxOverrideCount bounds pinImport.Overrides.
const maxOverrideCount = 2 * MaxPinCount

// ErrImportClosed means that a pins file is too old to be compared with the Document.
var ErrImportClosed = fmt.Errorf("over %d prefixes have been pinned or unpinned since the upgrade, so its pins may have been removed", maxOverrideCount)

// pinImport is the state of the migration.
type pinImport struct {
	// Changes has the latest pin or unpin of each prefix in any file.
	Changes map[escapedPrefix]pinChange `json:"changes,omitempty"`
	// SeenRevisions has the highest revision of each writer that a file has merged. A file that has seen a pin and lacks it
	// has seen its removal, even if it has forgotten that.
	SeenRevisions map[uint64]uint64 `json:"seen_revisions,omitempty"`
	// Overrides are the prefixes that SetPinned has named. No file changes them.
	Overrides map[escapedPrefix]bool `json:"overrides,omitempty"`
	// IsClosed replaces the other fields once there are too many Overrides.
	IsClosed bool `json:"is_closed,omitempty"`
}

type pinChange struct {
	IsPinned bool   `json:"is_pinned"`
	Revision uint64 `json:"revision"`
	// WriterID is the process that has made a pin, or 0 if that is unknown.
	WriterID uint64 `json:"origin,omitempty"`
}

func (c pinChange) supersedes(other pinChange) bool {
	if c.Revision != other.Revision {
		return c.Revision > other.Revision
	}
	return c.IsPinned && (!other.IsPinned || c.WriterID > other.WriterID)
}

func newPinImport() pinImport {
	return pinImport{Changes: map[escapedPrefix]pinChange{}, SeenRevisions: map[uint64]uint64{}, Overrides: map[escapedPrefix]bool{}}
}

func (p pinImport) clone() pinImport {
	copied := newPinImport()
	copied.IsClosed = p.IsClosed
	maps.Copy(copied.Changes, p.Changes)
	maps.Copy(copied.SeenRevisions, p.SeenRevisions)
	maps.Copy(copied.Overrides, p.Overrides)
	return copied
}

func (p *pinImport) override(prefix escapedPrefix) {
	if p.IsClosed {
		return
	}
	if p.Overrides[prefix] = true; len(p.Overrides) > maxOverrideCount {
		*p = pinImport{IsClosed: true}
	}
}

// hasRemoved reports whether change is a pin that p has merged and no longer has.
func (p pinImport) hasRemoved(prefix escapedPrefix, change pinChange) bool {
	return change.WriterID != 0 && change.Revision <= p.SeenRevisions[change.WriterID] && !p.Changes[prefix].IsPinned
}

func decodePinsFile(content []byte) (pinImport, error) {
	var entries []struct {
		Prefix []byte `json:"prefix"`
		pinChange
	}
	file, err := newPinImport(), json.Unmarshal(content, &entries)
	for _, entry := range entries {
		if !entry.IsPinned && entry.WriterID != 0 { // the file's encoding of SeenRevisions
			file.SeenRevisions[entry.WriterID] = entry.Revision
		} else if prefix := object.Path(entry.Prefix); prefix.ValidatePrefix() == nil {
			file.Changes[escapePrefix(prefix)] = entry.pinChange
		}
	}
	return file, err
}

func (d *Document) importPins(file pinImport) error {
	if d.PinImport.IsClosed {
		return ErrImportClosed
	}
	previous, merged := d.PinImport, newPinImport()
	merged.Overrides = previous.Overrides
	for _, pair := range [...][2]pinImport{{previous, file}, {file, previous}} {
		for prefix, change := range pair[0].Changes {
			if !pair[1].hasRemoved(prefix, change) && change.supersedes(merged.Changes[prefix]) {
				merged.Changes[prefix] = change
			}
		}
		for writerID, revision := range pair[0].SeenRevisions {
			merged.SeenRevisions[writerID] = max(merged.SeenRevisions[writerID], revision)
		}
	}
	for _, changes := range [...]map[escapedPrefix]pinChange{previous.Changes, merged.Changes} {
		for prefix := range changes {
			if !merged.Overrides[prefix] {
				d.setPinField(prefix, merged.Changes[prefix].IsPinned)
			}
		}
	}
	d.PinImport = merged
	return nil
}

// ImportPinsFile adds the pins of release 0.1.0 or an earlier one to the Document, and then renames their file to
// path.migrated. It does nothing if the file is absent. Only an *object.Error is worth another attempt.
func (s *Store) ImportPinsFile(ctx context.Context, path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	file, err := decodePinsFile(content)
	if err == nil {
		err = s.Update(ctx, func(document *Document) error { return document.importPins(file) })
	}
	if err != nil {
		return err
	}
	return os.Rename(path, path+".migrated")
}
