package object

import "strings"

// Check returns nil, ErrPreconditionFailed or ErrNotModified for an existing version, with S3's precedence:
// If-Match overrides If-Unmodified-Since, and If-None-Match overrides If-Modified-Since.
func (c ReadConditions) Check(version Fingerprint) error {
	switch {
	case c.IfMatch != "" && !MatchETag(c.IfMatch, version.ETag),
		c.IfMatch == "" && c.IfUnmodifiedSince != 0 && version.LastModified > c.IfUnmodifiedSince:
		return ErrPreconditionFailed
	case c.IfNoneMatch != "" && MatchETag(c.IfNoneMatch, version.ETag),
		c.IfNoneMatch == "" && c.IfModifiedSince != 0 && version.LastModified <= c.IfModifiedSince:
		return ErrNotModified
	}
	return nil
}

// MatchETag reports whether header, which is "*" or a comma-separated list of ETags, matches etag.
func MatchETag(header string, etag ETag) bool {
	for candidate := range strings.SplitSeq(header, ",") {
		if candidate = strings.TrimSpace(candidate); candidate == "*" || ParseETag(candidate) == etag {
			return true
		}
	}
	return false
}
