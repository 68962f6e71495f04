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
	"github.com/loxbridge/ringcache/internal/object"
)

type keyRecord struct {
	ID        string   `toml:"id"`
	Secret    string   `toml:"secret"`
	ReadOnly  []string `toml:"read-only"`
	ReadWrite []string `toml:"read-write"`
	Pin       []string `toml:"pin"`
	Strict    bool     `toml:"strict"`
}

// omittedTables is the omission of a file without any table.
const omittedTables = "the file has no [[key]] table, and no [[role]]"

// keysContent is what a keys file states. Removing a table, a secret, a grant or a subject never makes a file invalid.
type keysContent struct {
	// keys lacks the tables that have an error, no secret or no grant.
	keys auth.Keyring
	// omissions describes what is absent, and not just an empty array. The start of a file that is being written has the same.
	omissions []string
	// failures has the message of each error.
	failures []string
	// lastTable is the text from the last header on. Only that can be unfinished in a file that is being written.
	lastTable string
}

// LoadKeyring reads the access keys file. If path is empty, the only key is the result of LoadCredentials, with write
// access to every bucket.
func LoadKeyring(ctx context.Context, path string) (auth.Keyring, error) {
	if path != "" {
		content, err := readInitialKeys(path, issuerCache{})
		return content.keys, err
	}
	own, err := retrieveCredentials(ctx)
	if err == nil && own.SessionToken != "" {
		err = errors.New("the AWS credentials have a session token, and a temporary key cannot be a client key")
	}
	if err != nil {
		return nil, fmt.Errorf("--keys-file is not set: %w", err)
	}
	return auth.Keyring{own.AccessKeyID: auth.NewUnrestrictedKey(own.AccessKeyID, own.SecretAccessKey)}, nil
}

// readInitialKeys refuses a file with an error or without any table, since a server that starts has no access to revoke.
func readInitialKeys(path string, issuers issuerCache) (keysContent, error) {
	text, err := ReadTextFile(path)
	if err != nil {
		return keysContent{}, err
	}
	content := parseKeys(path, text, issuers)
	if len(content.failures) > 0 {
		return keysContent{}, errors.New(strings.Join(content.failures, "; "))
	}
	if slices.Contains(content.omissions, omittedTables) {
		return keysContent{}, fmt.Errorf("%s: %s", path, omittedTables)
	}
	return content, nil
}

// parseKeys returns the keys that text, the content of the file at path, states validly.
func parseKeys(path string, text []byte, issuers issuerCache) keysContent {
	var document keysDocument
	content, isIDUsed := keysContent{keys: auth.Keyring{}, lastTable: findLastTable(text)}, map[string]bool{}
	for _, err := range document.addTables(path, text, 0, tableStartPatterns) {
		content.failures = append(content.failures, err.Error())
	}
	if len(document.Keys)+len(document.Roles) == 0 {
		content.omissions = []string{omittedTables}
	}
	addTable := func(kind string, index int, record keyRecord, omittedField string, parse func() (*auth.Key, error)) {
		if omittedField != "" {
			content.omissions = append(content.omissions, fmt.Sprintf("%s %q has no %s", kind, record.ID, omittedField))
		}
		var err error
		if isIDUsed[record.ID] {
			err = errors.New("another key or role has the same id")
		} else if record.Secret != "" && len(record.ReadOnly)+len(record.ReadWrite) > 0 {
			content.keys[record.ID], err = parse()
		}
		if isIDUsed[record.ID] = record.ID != ""; err != nil {
			delete(content.keys, record.ID)
			content.failures = append(content.failures, fmt.Sprintf("%s: %s %d (id %q): %v", path, kind, index+1, record.ID, err))
		}
	}
	for index, record := range document.Keys {
		addTable("key", index, record, record.findOmittedField(), func() (*auth.Key, error) { return parseKey(record) })
	}
	for index, record := range document.Roles {
		addTable("role", index, record.keyRecord, record.findOmittedField(), func() (*auth.Key, error) { return parseRole(record, issuers) })
	}
	return content
}

// findOmittedField returns "" unless r lacks a field without which it gives no access.
func (r keyRecord) findOmittedField() string {
	switch {
	case r.Secret == "":
		return "secret"
	case r.ReadOnly == nil && r.ReadWrite == nil:
		return "read-only or read-write"
	}
	return ""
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
	case record.Secret != strings.TrimSpace(record.Secret):
		return nil, errors.New("secret starts or ends with white space")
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
		var prefix, exactPath object.Path
		if text != "*" {
			if prefix, exactPath, err = ParseScope(text); err != nil {
				return nil, err
			}
		}
		if grants = append(grants, auth.Grant{Prefix: prefix, Access: access}); exactPath != "" {
			grants = append(grants, auth.Grant{Prefix: exactPath, Access: access, IsExact: true})
		}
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
