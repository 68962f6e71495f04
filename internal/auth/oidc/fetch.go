package oidc

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

const (
	fetchTimeout     = 5 * time.Second
	maxDocumentSize  = 1 << 20
	maxRedirectCount = 5
)

// Config locates the keys of an issuer. The tags are the names in the keys file.
type Config struct {
	// Name is the "iss" claim of the tokens.
	Name string `toml:"issuer"`
	// KeysURL defaults to the one in the discovery document under Name.
	KeysURL string `toml:"jwks-url"`
	// AuthorityPath names PEM certificates that replace the system's, and TokenPath a bearer token for the requests. Either may be
	// empty. Each fetch reads them, because Kubernetes replaces both.
	AuthorityPath string `toml:"issuer-ca-file"`
	TokenPath     string `toml:"issuer-token-file"`
}

func (c Config) validate() error {
	if c.Name == "" {
		return errors.New("issuer is empty")
	}
	return checkURL(cmp.Or(c.KeysURL, c.Name))
}

// checkURL refuses a URL whose response another host could replace, and with it the keys.
func checkURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil {
		return err
	}
	isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
	if (parsed.Scheme == "https" && parsed.Host != "") || (parsed.Scheme == "http" && isLoopback) {
		return nil
	}
	return fmt.Errorf("the issuer's URL is %q, expected https, or http on loopback", text)
}

// fetchKeys returns the public keys of the types that are supported.
func (c Config) fetchKeys() (keys []jose.JSONWebKey, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	keysURL := c.KeysURL
	if keysURL == "" {
		var discovery struct {
			KeysURL string `json:"jwks_uri"`
		}
		if err := c.fetchDocument(ctx, strings.TrimSuffix(c.Name, "/")+"/.well-known/openid-configuration", &discovery); err != nil {
			return nil, err
		}
		keysURL = discovery.KeysURL
	}
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := c.fetchDocument(ctx, keysURL, &set); err != nil {
		return nil, err
	}
	// Only an empty array withdraws every key. Another document, such as a proxy's error, is a failed fetch.
	if set.Keys == nil {
		return nil, fmt.Errorf(`GET %s: the document has no member "keys", expected a JSON Web Key Set`, keysURL)
	}
	for _, text := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (c Config) fetchDocument(ctx context.Context, documentURL string, document any) error {
	if err := checkURL(documentURL); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, documentURL, nil)
	if err != nil {
		return err
	}
	if c.TokenPath != "" {
		token, err := os.ReadFile(c.TokenPath)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d", documentURL, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(document); err != nil {
		return fmt.Errorf("GET %s: %w", documentURL, err)
	}
	return nil
}

func (c Config) newClient() (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if c.AuthorityPath != "" {
		authorityPEM, err := os.ReadFile(c.AuthorityPath)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authorityPEM) {
			return nil, fmt.Errorf("issuer-ca-file %s holds no PEM certificate", c.AuthorityPath)
		}
	}
	return &http.Client{Transport: transport, CheckRedirect: func(next *http.Request, previous []*http.Request) error {
		if len(previous) > maxRedirectCount {
			return fmt.Errorf("more than %d redirects", maxRedirectCount)
		}
		return checkURL(next.URL.String())
	}}, nil
}
