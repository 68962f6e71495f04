package auth

import (
	"os"
	"strings"
)

// LookupWebIdentity returns AWS_ROLE_ARN, and a function that reads AWS_WEB_IDENTITY_TOKEN_FILE. role is empty unless both are
// set, and also if AWS_ACCESS_KEY_ID is, which has precedence as in the AWS SDKs.
func LookupWebIdentity() (role string, getToken func() (string, error)) {
	role, path := strings.TrimSpace(os.Getenv("AWS_ROLE_ARN")), os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE")
	if role == "" || path == "" || strings.TrimSpace(os.Getenv("AWS_ACCESS_KEY_ID")) != "" {
		return "", nil
	}
	return role, func() (string, error) {
		token, err := os.ReadFile(path)
		return string(token), err
	}
}
