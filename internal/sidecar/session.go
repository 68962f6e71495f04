package sidecar

import (
	"context"
	"io"
	"net"
	"strconv"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// session is one socket, with the write that is open on it.
type session struct {
	server *server
	ctx    context.Context
	socket net.Conn
	cache  *client.Client
	writer *client.Writer
	// writerPath is the path of writer.
	writerPath client.Path
}

// protocolVersion is _PROTOCOL_VERSION of the Python package. The package contains the binary that it starts, but after an
// upgrade in place, a running program starts the new one. The framing of messages and errors is the same in every version.
const protocolVersion = "2"

func checkProtocolVersion(callerVersion string) error {
	if callerVersion == protocolVersion {
		return nil
	}
	if _, err := strconv.Atoi(callerVersion); err != nil {
		callerVersion = "1" // Its requests start with the operation.
	}
	return object.ErrNotImplemented.Withf("the Python package in this process has sidecar protocol version %s, but the installed "+
		"ringcache binary has version %s: restart the program, or install the package again", callerVersion, protocolVersion)
}

// strictPrefix is a field before the name of an operation, which makes the stats, reads and listings of that request strict.
const strictPrefix = "strict"

const writeOperation = "write"

// operations return the fields of the last message of their response. Those that stream send the others themselves,
// and end with no fields. A change of their fields needs a new protocolVersion.
var operations = map[string]func(*session, *arguments) (message, error){
	"stat":              (*session).statPaths,
	"open":              (*session).openVersion,
	"read":              (*session).readRanges,
	"read_version":      (*session).streamVersion,
	"prefetch":          (*session).prefetchFiles,
	"list":              (*session).streamEntries,
	"list_buckets":      (*session).listBuckets,
	"sync":              callWithPath((*client.Client).Sync),
	"sync_prefix":       callWithPath((*client.Client).SyncPrefix),
	"delete_batch":      (*session).deleteObjects,
	"copy_batch":        (*session).copyObjects,
	"move_batch":        (*session).moveObjects,
	"marker_stages":     (*session).getMarkerStages,
	"plan":              (*session).planTransfer,
	"has_recent_marker": (*session).findRecentMarker,
	"list_trash":        (*session).listTrash,
	"restore":           (*session).restoreCopy,
	"create":            (*session).startWrite,
	"update":            (*session).startUpdate,
	writeOperation:      (*session).appendBytes,
	"commit":            (*session).commitWrite,
}

func callWithPath(method func(*client.Client, context.Context, client.Path) error) func(*session, *arguments) (message, error) {
	return func(s *session, a *arguments) (message, error) { return nil, method(s.cache, s.ctx, a.takePath()) }
}

// serveRequest returns only errors of the socket.
func (s *session) serveRequest(received request) error {
	fields, err := s.runOperation(&arguments{fields: received.fields, body: received.body})
	if received.body != nil {
		_, _ = io.Copy(io.Discard, received.body) // what a failed write has left; the next read repeats an error
		close(received.bodyDone)
	}
	if err != nil {
		return writeMessage(s.socket, message{formatError(err)})
	}
	return s.sendFields(fields)
}

func (s *session) runOperation(a *arguments) (fields message, err error) {
	if err := checkProtocolVersion(a.takeString()); err != nil {
		return nil, err
	}
	name := a.takeString()
	isStrict := name == strictPrefix
	if isStrict {
		name = a.takeString()
	}
	if operations[name] == nil {
		return nil, object.ErrNotImplemented.Withf("operation %q is unknown", name)
	}
	s.cache, err = s.server.getClient()
	if err != nil {
		return nil, err
	}
	if isStrict {
		s.cache = s.cache.Strict()
	}
	return operations[name](s, a)
}

func (s *session) sendFields(fields message) error {
	return writeMessage(s.socket, append(message{nil}, fields...))
}
