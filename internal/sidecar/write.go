package sidecar

import (
	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

var errNoOpenWrite = object.ErrInvalidArgument.Withf("the session has no open write")

// startWrite takes a path, the value of If-None-Match, and pairs of an attribute's name and value.
func (s *session) startWrite(a *arguments) (message, error) {
	return s.createWriter(a.takePath(), client.WriteConditions{IfNoneMatch: a.takeString()}, a)
}

// startReplacement takes what startWrite does, with the value of If-Match as the condition.
func (s *session) startReplacement(a *arguments) (message, error) {
	return s.createWriter(a.takePath(), client.WriteConditions{IfMatch: a.takeString()}, a)
}

func (s *session) createWriter(path client.Path, conditions client.WriteConditions, a *arguments) (message, error) {
	headers := map[string]string{}
	for len(a.fields) > 0 {
		headers[a.takeString()] = a.takeString()
	}
	attributes, err := client.NewAttributes(headers)
	if err != nil {
		return nil, err
	}
	s.abortWrite()
	s.writerPath = path
	s.writer = s.cache.Create(s.ctx, path, client.PutOptions{Attributes: attributes, Conditions: conditions})
	return nil, path.Validate()
}

func (s *session) appendBytes(a *arguments) (message, error) {
	if s.writer == nil {
		return nil, errNoOpenWrite
	}
	_, err := s.writer.Write(a.takeBytes())
	return nil, err
}

func (s *session) commitWrite(*arguments) (message, error) {
	if s.writer == nil {
		return nil, errNoOpenWrite
	}
	err := s.writer.Close()
	s.writer = nil
	if err == nil {
		s.server.history.clearRecord(s.writerPath)
	}
	return nil, err
}

func (s *session) abortWrite() {
	if s.writer != nil {
		s.writer.Abort()
		s.writer = nil
	}
}
