package s3server

import (
	"errors"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// readChecksum asks the store for the checksum of path, if the request is a strict read of a whole object that enables the
// checksum mode. SDKs enable it for every GET, so any other read has none: it must not cost a store request.
func (c *call) readChecksum(path object.Path, selected object.Range) (object.VersionChecksum, error) {
	if c.checksumReader == nil || selected.IsSet || !c.hasChecksumMode() {
		return object.VersionChecksum{}, nil
	}
	stored, err := c.checksumReader.ReadChecksum(c.ctx, path)
	if err == nil || errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrThrottled) {
		return stored, err
	}
	// The read itself reports an absent key. Under SSE-KMS, S3 can deny the checksum of an object whose HEAD it allows.
	return object.VersionChecksum{}, nil
}

func (c *call) hasChecksumMode() bool {
	return strings.EqualFold(c.request.Headers.Get(object.HeaderChecksumMode), "ENABLED")
}

func (c *call) addChecksumHeaders(checksum object.Checksum) {
	for name, value := range checksum.Headers() {
		c.exchange.AddHeader(name, value)
	}
}
