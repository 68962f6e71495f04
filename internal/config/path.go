package config

import (
	"fmt"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

const remoteScheme = "s3://"

// IsRemotePath reports whether text starts with s3://, in any letter case.
func IsRemotePath(text string) bool {
	return len(text) >= len(remoteScheme) && strings.EqualFold(text[:len(remoteScheme)], remoteScheme)
}

// ParseRemotePath parses s3://BUCKET or s3://BUCKET/KEY. The key is taken as it is, with no unescaping or cleaning.
func ParseRemotePath(text string) (object.Path, error) {
	if !IsRemotePath(text) {
		return "", fmt.Errorf("remote path %q is not valid: expected s3://BUCKET/KEY", text)
	}
	bucket, key, _ := strings.Cut(text[len(remoteScheme):], "/")
	path := object.NewPath(bucket, key)
	if err := path.ValidatePrefix(); err != nil {
		return "", fmt.Errorf("remote path %q: %w", text, err)
	}
	return path, nil
}

// ParseScope parses the paths to which a grant or an exemption applies: those that start with prefix, and exactPath unless it is
// empty. s3://b/run-1 is that key and the directory run-1/. Only s3://b/run-1* also covers run-10/.
func ParseScope(text string) (prefix, exactPath object.Path, err error) {
	start, isTextPrefix := strings.CutSuffix(text, "*")
	if prefix, err = ParseRemotePath(start); err != nil {
		return "", "", err
	}
	switch {
	case strings.Contains(start, "*") || (isTextPrefix && !strings.Contains(start[len(remoteScheme):], "/")):
		return "", "", fmt.Errorf("%q has a misplaced wildcard: expected at most one, at the end of the key", text)
	case isTextPrefix || strings.HasSuffix(string(prefix), "/"):
		return prefix, "", nil
	}
	return prefix + "/", prefix, nil
}

// FormatRemotePath is the inverse of ParseRemotePath.
func FormatRemotePath(path object.Path) string { return remoteScheme + string(path) }

// ToDirectory returns path with a trailing slash.
func ToDirectory(path object.Path) object.Path {
	return object.Path(strings.TrimSuffix(string(path), "/") + "/")
}
