package sidecar

import (
	"fmt"

	"github.com/loxbridge/ringcache/client"
)

// formatTrashEntry returns two fields: the path, and "SIZE RETAINED_AT EXPIRES_AT REASON ID" with times in Unix seconds.
func formatTrashEntry(entry client.TrashEntry) message {
	details := fmt.Appendf(nil, "%d %d %d %s %s", entry.Size, entry.RetainedAt.Unix(), entry.ExpiresAt.Unix(), entry.Reason, entry.ID)
	return message{[]byte(entry.Path), details}
}

// listTrash takes the path of a key or a directory. It returns the fields of each entry.
func (s *session) listTrash(a *arguments) (fields message, err error) {
	entries, err := s.cache.ListTrash(s.ctx, a.takePath())
	for _, entry := range entries {
		fields = append(fields, formatTrashEntry(entry)...)
	}
	return fields, err
}

// restoreCopy takes a path, an ID and a destination, of which the last two can be empty, and a flag to replace an object.
// It returns the fields of the restored entry.
func (s *session) restoreCopy(a *arguments) (message, error) {
	path, options := a.takePath(), client.RestoreOptions{ID: a.takeString(), Destination: a.takePath(), Replace: a.takeFlag()}
	if a.err != nil {
		return nil, a.err
	}
	entry, err := s.cache.RestoreFromTrash(s.ctx, path, options)
	return formatTrashEntry(entry), err
}
