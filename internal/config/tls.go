package config

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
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
