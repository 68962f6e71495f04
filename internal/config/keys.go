package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"

	"github.com/loxbridge/ringcache/internal/auth"
)

type keyRecord struct {
	ID        string   `toml:"id"`
	Secret    string   `toml:"secret"`
	ReadOnly  []string `toml:"read-only"`
	ReadWrite []string `toml:"read-write"`
	Pin       []string `toml:"pin"`
	Strict    bool     `toml:"strict"`
}

// LoadKeyring reads the access keys file. If path is empty, the only key is the result of LoadCredentials, with write
// access to every bucket.
func LoadKeyring(ctx context.Context, path string) (auth.Keyring, error) {
	return loadKeyring(ctx, path, issuerCache{})
}

func loadKeyring(ctx context.Context, path string, issuers issuerCache) (auth.Keyring, error) {
	if path == "" {
		own, err := retrieveCredentials(ctx)
		if err == nil && own.SessionToken != "" {
			err = errors.New("the AWS credentials have a session token, and a temporary key cannot be a client key")
		}
		if err != nil {
			return nil, fmt.Errorf("--keys-file is not set: %w", err)
		}
		return auth.Keyring{own.AccessKeyID: auth.NewUnrestrictedKey(own.AccessKeyID, own.SecretAccessKey)}, nil
	}
	var document struct {
		Keys  []keyRecord  `toml:"key"`
		Roles []roleRecord `toml:"role"`
	}
	var literal map[string]any
	if err := decodeFile(path, &document, &literal); err != nil {
		return nil, err
	}
	if err := checkLetterCase(literal); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(document.Keys)+len(document.Roles) == 0 {
		return nil, fmt.Errorf("%s: the file has no [[key]] table, and no [[role]]", path)
	}
	keyring := auth.Keyring{}
	for index, record := range document.Keys {
		key, err := parseKey(record)
		if err == nil && keyring[key.ID] != nil {
			err = errors.New("an earlier key has the same id")
		}
		if err != nil {
			return nil, fmt.Errorf("%s: key %d (id %q): %w", path, index+1, record.ID, err)
		}
		keyring[key.ID] = key
	}
	for index, record := range document.Roles {
		key, err := parseRole(record, issuers)
		if err == nil && keyring[key.ID] != nil {
			err = errors.New("a key or an earlier role has the same id")
		}
		if err != nil {
			return nil, fmt.Errorf("%s: role %d (id %q): %w", path, index+1, record.ID, err)
		}
		keyring[key.ID] = key
	}
	return keyring, nil
}

// checkLetterCase rejects two names in table, or in one of its array elements, that differ only in letter case. The decoder
// assigns both to one field, where the second replaces the first.
func checkLetterCase(table map[string]any) error {
	spellings := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if other, isDuplicate := spellings[strings.ToLower(name)]; isDuplicate {
			return fmt.Errorf("%q and %q differ only in letter case, expected one spelling", other, name)
		}
		spellings[strings.ToLower(name)] = name
		elements, isArray := table[name].([]any)
		if !isArray {
			elements = []any{table[name]}
		}
		for index, element := range elements {
			nested, _ := element.(map[string]any)
			if err := checkLetterCase(nested); err != nil {
				return fmt.Errorf("%s %d: %w", name, index+1, err)
			}
		}
	}
	return nil
}

func parseKey(record keyRecord) (*auth.Key, error) {
	switch {
	case record.ID == "" || strings.ContainsFunc(record.ID,
		func(r rune) bool { return r <= ' ' || r > '~' || r == '/' || r == ',' }):
		return nil, errors.New("id must be printable ASCII without spaces, slashes or commas")
	case record.Secret == "" || record.Secret != strings.TrimSpace(record.Secret):
		return nil, errors.New("secret is empty, or starts or ends with white space")
	case len(record.ReadOnly)+len(record.ReadWrite) == 0:
		return nil, errors.New("the key has neither read-only nor read-write grants")
	}
	key := &auth.Key{ID: record.ID, Secret: record.Secret, IsStrict: record.Strict}
	readGrants, readErr := parseGrants(record.ReadOnly, auth.Read)
	writeGrants, writeErr := parseGrants(record.ReadWrite, auth.Write)
	pinGrants, pinErr := parseGrants(record.Pin, 0)
	key.Grants, key.PinGrants = append(readGrants, writeGrants...), pinGrants
	if err := cmp.Or(readErr, writeErr, pinErr); err != nil {
		return nil, err
	}
	return key, nil
}

func parseGrants(texts []string, access auth.Access) (grants []auth.Grant, err error) {
	for _, text := range texts {
		grant := auth.Grant{Access: access}
		if text != "*" {
			if strings.Contains(text, "*") {
				return nil, fmt.Errorf("grant %q has a wildcard: a grant is s3://BUCKET, s3://BUCKET/PREFIX or \"*\" alone", text)
			}
			if grant.Prefix, err = ParseRemotePath(text); err != nil {
				return nil, err
			}
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

// LoadCredentials returns the access key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in the AWS profile.
// It never asks the instance metadata service, whose temporary keys no worker knows.
func LoadCredentials(ctx context.Context) (id, secret string, err error) {
	credentials, err := retrieveCredentials(ctx)
	return credentials.AccessKeyID, credentials.SecretAccessKey, err
}

func retrieveCredentials(ctx context.Context) (aws.Credentials, error) {
	// The variables precede the profile. Loading that would also parse every certificate of AWS_CA_BUNDLE.
	if environment, err := awsconfig.NewEnvConfig(); err == nil && environment.Credentials.HasKeys() {
		return environment.Credentials, nil
	}
	awsConfig, err := awsconfig.LoadDefaultConfig(ctx, awsconfig.WithEC2IMDSClientEnableState(imds.ClientDisabled))
	if err != nil {
		return aws.Credentials{}, err
	}
	credentials, err := awsConfig.Credentials.Retrieve(ctx)
	if err != nil {
		return aws.Credentials{}, errors.New("no access key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
	}
	return credentials, nil
}
