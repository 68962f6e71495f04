package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// Promise names one of the cache's promises.
type Promise string

// The promises.
const (
	P1 Promise = "P1" // an acknowledged write is in the store
	P2 Promise = "P2" // no path goes back to a version older than one acknowledged or served
	P3 Promise = "P3" // a direct write is visible within its path's staleness, after a sync, or to a strict read
	P4 Promise = "P4" // a read returns the bytes of the version that its metadata names
	P5 Promise = "P5" // no answer is guessed or mixed
	P6 Promise = "P6" // a first lookup finds a new path, and a commit marker publishes its directory

	Immutability Promise = "immutability" // no write through the cache replaces a file under an immutable rule
)

// Kind is the kind of an Event.
type Kind string

// The kinds of event.
const (
	KindInitial     Kind = "initial state"
	KindWrite       Kind = "write-through"
	KindDirectWrite Kind = "store write"
	KindSync        Kind = "sync"
	KindPrefixSync  Kind = "prefix sync"
	KindRead        Kind = "read"
	KindList        Kind = "listing"
	KindStoreRead   Kind = "store read"
	// KindMarker runs from the start of a commit marker's write until the marker was served or acknowledged.
	KindMarker Kind = "commit marker"

	kindListedDirectory Kind = "listing has the directory"
)

// Event is one request.
type Event struct {
	Start    time.Duration `json:"start_ns"`
	End      time.Duration `json:"end_ns"`
	Client   string        `json:"client"`
	Kind     Kind          `json:"kind"`
	Version  Version       `json:"version"`
	IsStrict bool          `json:"is_strict,omitempty"`
	// Marker is the path of a KindMarker.
	Marker object.Path `json:"marker,omitempty"`

	// commonPrefix is the name under which a listing has or omits the path, unless that is the path itself.
	commonPrefix object.Path
}

func (e Event) String() string {
	end, result := fmt.Sprintf("%.6f", e.End.Seconds()), " "+e.Version.String()
	if e.End == never {
		end = "unknown"
	}
	switch e.Kind {
	case KindSync, KindPrefixSync, kindListedDirectory:
		result = ""
	case KindMarker:
		result = fmt.Sprintf(" %q%s", e.Marker, result)
	}
	return fmt.Sprintf("%11.6f to %11s s  %-20s %s%s", e.Start.Seconds(), end, e.Client, e.Kind, result)
}

// Violation is a broken promise, with the requests on one path that prove it.
type Violation struct {
	Promise  Promise     `json:"promise"`
	Path     object.Path `json:"path"`
	Summary  string      `json:"summary"`
	Timeline []Event     `json:"timeline"`
}

func (v Violation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s violated on %q: %s", v.Promise, v.Path, v.Summary)
	for _, event := range v.Timeline {
		text.WriteString("\n  " + event.String())
	}
	return text.String()
}
