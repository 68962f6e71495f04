package config

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/auth/oidc"
)

const (
	// minRoleSecretSize keeps the holder of a temporary key from finding the role's secret by a search.
	minRoleSecretSize                = 32
	minRoleDuration, maxRoleDuration = time.Second, 12 * time.Hour
)

// roleIDPattern is that of an IAM role's name, without the comma.
var roleIDPattern = regexp.MustCompile(`^[\w+=.@-]{1,64}$`)

type roleRecord struct {
	keyRecord
	oidc.Config
	Audience string   `toml:"audience"`
	Subjects []string `toml:"subjects"`
	Duration string   `toml:"duration"`
}

func (r roleRecord) findOmittedField() string {
	if r.Subjects == nil {
		return "subjects"
	}
	return r.keyRecord.findOmittedField()
}

// issuerCache lets roles, and the versions of a keys file, share the public keys that have been fetched.
type issuerCache map[oidc.Config]*oidc.Issuer

func (c issuerCache) getIssuer(config oidc.Config) (_ *oidc.Issuer, err error) {
	if c[config] == nil {
		c[config], err = oidc.NewIssuer(config)
	}
	return c[config], err
}

func parseRole(record roleRecord, issuers issuerCache) (*auth.Key, error) {
	duration, err := time.ParseDuration(cmp.Or(record.Duration, "1h"))
	switch {
	case !roleIDPattern.MatchString(record.ID):
		return nil, errors.New("id must have 1 to 64 letters, digits or characters of _+=.@-")
	case len(record.Secret) < minRoleSecretSize:
		return nil, fmt.Errorf("secret has %d bytes, expected at least %d", len(record.Secret), minRoleSecretSize)
	case record.Audience == "":
		return nil, errors.New("audience is empty")
	case err != nil || duration < minRoleDuration || duration > maxRoleDuration:
		return nil, fmt.Errorf("duration is %q, expected %s to %s", record.Duration, minRoleDuration, maxRoleDuration)
	}
	for _, pattern := range record.Subjects {
		if pattern == "" || strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return nil, fmt.Errorf(`subject %q is empty, or has a "*" before its end`, pattern)
		}
	}
	issuer, err := issuers.getIssuer(record.Config)
	if err != nil {
		return nil, err
	}
	key, err := parseKey(record.keyRecord)
	if err == nil {
		key.SetRole(&auth.Role{
			Secret: record.Secret, Issuer: issuer, Audience: record.Audience, Subjects: record.Subjects, MaxDuration: duration,
		})
	}
	return key, err
}
