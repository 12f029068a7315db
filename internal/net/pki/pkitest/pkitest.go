// Package pkitest gives tests a throwaway authority.
package pkitest

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/net/pki"
)

// Authority is a cluster's authority that lasts as long as a test.
type Authority struct {
	// File holds its certificate.
	File string

	t      testing.TB
	signer *pki.Authority
}

// New makes an authority.
func New(t testing.TB) *Authority {
	signer, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	cert, _ := signer.PEM()
	return &Authority{File: write(t, cert), t: t, signer: signer}
}

// Credentials issues a node its certificate.
func (a *Authority) Credentials(datacenter, node string) *pki.Credentials {
	cert, key, err := a.signer.Issue(pki.Subject{Datacenter: datacenter, Node: node}, pki.Life)
	if err != nil {
		a.t.Fatal(err)
	}
	files := pki.Files{CA: a.File, Cert: write(a.t, cert), Key: write(a.t, key)}
	credentials, err := pki.Load(pki.Identity{Datacenter: datacenter, Node: node}, files)
	if err != nil {
		a.t.Fatal(err)
	}
	return credentials
}

// Node issues a certificate, and returns how its node would listen, or dial any other.
func (a *Authority) Node(datacenter, node string) *tls.Config {
	credentials := a.Credentials(datacenter, node)
	config := credentials.Listen()
	config.GetClientCertificate = credentials.Dial(pki.Identity{}).GetClientCertificate
	return config
}

// Client returns how a host or client would dial.
func (a *Authority) Client() *tls.Config {
	config, err := pki.ClientTLS(a.File)
	if err != nil {
		a.t.Fatal(err)
	}
	return config
}

func write(t testing.TB, text []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
