package object

import (
	"errors"
	"strings"
)

// Check returns nil, ErrPreconditionFailed or ErrNotModified for an existing version, with S3's precedence:
// If-Match overrides If-Unmodified-Since, and If-None-Match overrides If-Modified-Since. Only If-None-Match accepts a
// weak ETag, which a compressing proxy makes of the one it was sent.
func (c ReadConditions) Check(version Fingerprint) error {
	switch {
	case c.IfMatch != "" && !MatchETag(c.IfMatch, version.ETag),
		c.IfMatch == "" && c.IfUnmodifiedSince != 0 && version.LastModified > c.IfUnmodifiedSince:
		return ErrPreconditionFailed
	case c.IfNoneMatch != "" && matchETag(c.IfNoneMatch, version.ETag, "W/"),
		c.IfNoneMatch == "" && c.IfModifiedSince != 0 && version.LastModified <= c.IfModifiedSince:
		return ErrNotModified
	}
	return nil
}

// IsContradictedBy reports whether err, the result of a read under c, says that the version which the client expects is not current.
func (c ReadConditions) IsContradictedBy(err error) bool {
	return errors.Is(err, ErrPreconditionFailed) || (c.IfMatch != "" && c.IfMatch != "*" && errors.Is(err, ErrNotFound))
}

// ValidateETagLists returns ErrInvalidArgument if one of lists cannot be sent to the store as the value of a header.
func ValidateETagLists(lists ...string) error {
	for _, list := range lists {
		if strings.ContainsFunc(list, isInvalidInValue) {
			return ErrInvalidArgument.Withf("the condition %q has a control character", list)
		}
	}
	return nil
}

// MatchETag reports whether header, which is "*" or a comma-separated list of ETags, matches etag.
func MatchETag(header string, etag ETag) bool { return matchETag(header, etag, "") }

func matchETag(header string, etag ETag, ignoredPrefix string) bool {
	for candidate := range strings.SplitSeq(header, ",") {
		candidate = strings.TrimSpace(candidate)
		if candidate == "*" || ParseETag(strings.TrimPrefix(candidate, ignoredPrefix)) == etag {
			return true
		}
	}
	return false
}
