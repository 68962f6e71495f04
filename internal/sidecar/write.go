package sidecar

import (
	"io"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

var errNoOpenWrite = object.ErrInvalidArgument.Withf("the session has no open write")

// startWrite takes a path, a flag that the object must not exist, and pairs of an attribute's name and value.
func (s *session) startWrite(a *arguments) (_ message, err error) {
	path, options, headers := a.takePath(), client.PutOptions{}, map[string]string{}
	if a.takeFlag() {
		options.Conditions.IfNoneMatch = "*"
	}
	for len(a.fields) > 0 {
		headers[a.takeString()] = a.takeString()
	}
	if options.Attributes, err = client.NewAttributes(headers); err != nil {
		return nil, err
	}
	return s.createWriter(path, options)
}

// startUpdate takes a path, and the version that the new bytes derive from. The write replaces only an object with that
// ETag, and keeps its metadata.
func (s *session) startUpdate(a *arguments) (message, error) {
	path, base := a.takePath(), a.takeVersion()
	if a.err != nil {
		return nil, a.err
	}
	if err := s.cache.Sync(s.ctx, path); err != nil { // A copy onto itself changes the attributes, and keeps the ETag.
		return nil, err
	}
	current, err := s.cache.Head(s.ctx, path)
	if err != nil {
		return nil, err
	} else if current.ETag != base.ETag {
		return nil, object.ErrPreconditionFailed
	}
	conditions := client.WriteConditions{IfMatch: base.ETag.Quoted()}
	return s.createWriter(path, client.PutOptions{Attributes: current.Attributes, Conditions: conditions, KeepsMetadata: true})
}

func (s *session) createWriter(path client.Path, options client.PutOptions) (message, error) {
	s.abortWrite()
	s.writerPath = path
	s.writer = s.cache.Create(s.ctx, path, options)
	return nil, path.Validate()
}

func (s *session) appendBytes(a *arguments) (message, error) {
	if s.writer == nil {
		return nil, errNoOpenWrite
	}
	if a.body == nil {
		return nil, object.ErrInvalidArgument.Withf("a write has %d fields, expected 1", len(a.fields))
	}
	_, err := s.writer.ReadFrom(a.body)
	if err == nil && a.body.N > 0 {
		s.abortWrite()
		err = io.ErrUnexpectedEOF
	}
	return nil, err
}

// commitWrite takes a flag that the write ends in a bare close, which keeps the replaced version in the trash.
func (s *session) commitWrite(a *arguments) (message, error) {
	if s.writer == nil {
		return nil, errNoOpenWrite
	}
	store := s.writer.Commit
	if a.takeFlag() {
		store = s.writer.Close
	}
	err := store()
	s.writer = nil
	if err == nil {
		s.server.history.RecordWrite(s.writerPath, object.ETag{})
	}
	return nil, err
}

func (s *session) abortWrite() {
	if s.writer != nil {
		s.writer.Abort()
		s.writer = nil
	}
}
