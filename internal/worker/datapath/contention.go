package datapath

import "github.com/loxbridge/ringcache/internal/object"

// contention lets requests finish on a path that changes faster than one store request. While it exists, every
// observation of the path fetches the attributes and the bytes together, and is kept for the requests that it can
// answer. Without it, each observation would answer only the request that started it, and the others would sync again.
type contention struct {
	path        object.Path
	readerCount int
	needed      readOptions
	recent      [4]*response
}

func (s *Service) joinContention(path object.Path, needed *readOptions) *contention {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.contentions[path]
	if c == nil {
		c = &contention{path: path.Clone()}
		s.contentions[c.path] = c
	}
	c.readerCount++
	if needed.NeedsData || !c.needed.NeedsData {
		c.needed = *needed
	}
	return c
}

func (s *Service) leaveContention(c *contention) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.readerCount--
	if c.readerCount == 0 {
		delete(s.contentions, c.path)
	}
}

// findResponse returns the latest observation of version, or nil.
func (s *Service) findResponse(c *contention, version object.Fingerprint) *response {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, candidate := range c.recent {
		if candidate != nil && candidate.info.Fingerprint == version {
			return candidate
		}
	}
	return nil
}
