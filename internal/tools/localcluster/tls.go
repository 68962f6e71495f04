package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// EnableTLS writes a self-signed certificate into DataDirectory, which must exist, for the workers and their clients.
func (o *Options) EnableTLS() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePath, keyPath := filepath.Join(o.DataDirectory, "certificate.pem"), filepath.Join(o.DataDirectory, "key.pem")
	o.WorkerArguments = slices.Concat(o.WorkerArguments,
		[]string{"--tls-ca=" + certificatePath, "--tls-cert=" + certificatePath, "--tls-key=" + keyPath})
	o.ClientEnvironment = slices.Concat(o.ClientEnvironment, []string{"RINGCACHE_TLS_CA=" + certificatePath})
	return errors.Join(certificateErr, keyErr,
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}
