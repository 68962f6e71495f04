package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// LoadServerTLS loads a PEM certificate chain and its private key. It returns nil if both paths are empty.
func LoadServerTLS(certificatePath, keyPath string) (*tls.Config, error) {
	if certificatePath == "" && keyPath == "" {
		return nil, nil
	}
	if certificatePath == "" || keyPath == "" {
		return nil, errors.New("--tls-cert and --tls-key must be set together")
	}
	certificatePEM, certificateErr := ReadTextFile(certificatePath)
	keyPEM, keyErr := ReadTextFile(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert %s and --tls-key %s: %w", certificatePath, keyPath, err)
	}
	if expiry := certificate.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, fmt.Errorf("--tls-cert %s expired at %s", certificatePath, expiry.Format(time.RFC3339))
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// LoadClientTLS trusts the PEM certificates at authorityPath, or the system's authorities if the path is empty.
func LoadClientTLS(authorityPath string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authorityPath == "" {
		return config, nil
	}
	authorityPEM, err := ReadTextFile(authorityPath)
	if err != nil {
		return nil, err
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("--tls-ca %s holds no PEM certificate", authorityPath)
	}
	return config, nil
}

// GetCertificateExpiry returns the time from which client rejects the certificate of server: the first expiry in the chain
// that lasts longest. Without a chain to an authority of client, that is the leaf's. It fails if the chain has expired.
func GetCertificateExpiry(server, client *tls.Config) (expiry time.Time, err error) {
	served, err := parseServedChain(server)
	if err != nil {
		return expiry, err
	}
	leaf, intermediates := served[0], x509.NewCertPool()
	for _, intermediate := range served[1:] {
		intermediates.AddCert(intermediate)
	}
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: client.RootCAs, Intermediates: intermediates})
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && time.Now().After(invalid.Cert.NotAfter) {
		return expiry, fmt.Errorf("%q in the chain of --tls-cert and --tls-ca expired at %s", invalid.Cert.Subject, invalid.Cert.NotAfter.Format(time.RFC3339))
	}
	for _, chain := range chains {
		if first := findFirstExpiry(chain); first.After(expiry) {
			expiry = first
		}
	}
	return cmp.Or(expiry, leaf.NotAfter), nil
}

// GetServedChainExpiry returns the first expiry among the certificates that server sends. Whether a client rejects the
// server from then on depends on the authorities that it trusts.
func GetServedChainExpiry(server *tls.Config) (time.Time, error) {
	served, err := parseServedChain(server)
	if err != nil {
		return time.Time{}, err
	}
	return findFirstExpiry(served), nil
}

func parseServedChain(server *tls.Config) ([]*x509.Certificate, error) {
	chain, err := x509.ParseCertificates(slices.Concat(server.Certificates[0].Certificate...))
	if err != nil {
		return nil, fmt.Errorf("--tls-cert: %w", err)
	}
	return chain, nil
}

func findFirstExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
