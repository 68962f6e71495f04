package clustertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// Authority is a certificate authority whose certificate is in the file Path.
type Authority struct {
	Path        string
	t           testing.TB
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
}

// NewAuthority returns an authority that is valid for an hour.
func NewAuthority(t testing.TB) *Authority { return NewAuthorityWithLifetime(t, time.Hour) }

// NewAuthorityWithLifetime returns an authority that expires lifetime from now.
func NewAuthorityWithLifetime(t testing.TB, lifetime time.Duration) *Authority {
	a := &Authority{t: t, key: must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test authority"}, NotBefore: time.Now().Add(-time.Hour),
		NotAfter: time.Now().Add(lifetime),
		IsCA:     true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	encoded := must.Get(x509.CreateCertificate(rand.Reader, template, template, a.key.Public(), a.key))
	a.Path, a.certificate = a.writePEM("authority.pem", "CERTIFICATE", encoded), must.Get(x509.ParseCertificate(encoded))
	return a
}

func (a *Authority) writePEM(name, blockType string, content []byte) string {
	path := filepath.Join(a.t.TempDir(), name)
	if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600); err != nil {
		a.t.Fatal(err)
	}
	return path
}

// WriteCertificate writes a server certificate for 127.0.0.1 and dnsNames, and returns a server's TLS flags.
func (a *Authority) WriteCertificate(lifetime time.Duration, dnsNames ...string) (arguments []string) {
	encoded := must.Get(x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: "worker"}, NotBefore: a.certificate.NotBefore, NotAfter: time.Now().Add(lifetime),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, DNSNames: dnsNames,
	}, a.certificate, a.key.Public(), a.key))
	return []string{
		"--tls-ca=" + a.Path,
		"--tls-cert=" + a.writePEM("server.pem", "CERTIFICATE", encoded),
		"--tls-key=" + a.writePEM("server.key", "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(a.key))),
	}
}

// WriteCertificates writes an authority and a server certificate for 127.0.0.1 and dnsNames. It returns the
// authority's path and a server's TLS flags.
func WriteCertificates(t testing.TB, dnsNames ...string) (authorityPath string, arguments []string) {
	authority := NewAuthority(t)
	return authority.Path, authority.WriteCertificate(time.Hour, dnsNames...)
}
