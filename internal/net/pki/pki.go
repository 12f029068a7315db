// Package pki makes and reads the certificates that Berth's processes know each other by.
//
// A cluster trusts one or more roots, under which each node has a certificate. That is a node's if it has
// [ServerName], may serve TLS, and names the node as its common name and the datacenter as its
// one organizational unit. Hosts and clients present no certificate.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

// ServerName is in every node's certificate. Nodes are verified under it and
// not by address, because links may pass through proxies.
const ServerName = "node.berth.internal"

// Life is how long a certificate lasts, unless its authority ends sooner.
const Life = 10 * 365 * 24 * time.Hour

// Subject is what a node's certificate says.
type Subject struct {
	Datacenter, Node string
	// Hosts are the names and addresses by which its HTTPS is reached.
	Hosts []string
}

func (s Subject) template() *x509.Certificate {
	t := &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.Node, OrganizationalUnit: []string{s.Datacenter}},
		DNSNames:    []string{ServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range s.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

// Request draws a node's key, and asks for its certificate from an authority that is kept elsewhere.
func (s Subject) Request() (requestPEM, keyPEM []byte, err error) {
	key, t := newKey(), s.template()
	der, err := x509.CreateCertificateRequest(rand.Reader,
		&x509.CertificateRequest{Subject: t.Subject, DNSNames: t.DNSNames, IPAddresses: t.IPAddresses}, key)
	if err != nil {
		return nil, nil, fmt.Errorf("asking for %s's certificate: %w", s.Node, err)
	}
	return encode("CERTIFICATE REQUEST", der), encodeKey(key), nil
}

// Authority signs the certificates of one cluster.
type Authority struct {
	cert  *x509.Certificate
	chain [][]byte // from that up to the root
	key   crypto.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, template := newKey(), &x509.Certificate{
		// The name tells it from the one that it replaces, while both are trusted.
		Subject:               pkix.Name{CommonName: "Berth cluster authority " + rand.Text()[:8]},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Now().Add(Life),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("making an authority: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{cert: cert, chain: [][]byte{der}, key: key}, err
}

// LoadAuthority reads one. If it is an intermediate, its file goes on with each issuer in turn, up to the root.
func LoadAuthority(certFile, keyFile string) (*Authority, error) {
	pair, err := loadPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("reading the authority in %s and %s: %w", certFile, keyFile, err)
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is not an authority's certificate: it lacks CA:TRUE", certFile)
	}
	return &Authority{cert: pair.Leaf, chain: pair.Certificate, key: pair.PrivateKey}, nil
}

// PEM returns the root that every process trusts, and the authority's secret key.
func (a *Authority) PEM() (root, key []byte) {
	return encode("CERTIFICATE", a.chain[len(a.chain)-1]), encodeKey(a.key)
}

// Issue makes a node's secret key, and its certificate followed by any intermediates.
func (a *Authority) Issue(s Subject, life time.Duration) (certPEM, keyPEM []byte, err error) {
	key, template := newKey(), s.template()
	// A wall clock that jumps back must not lock its machine out.
	template.NotBefore, template.NotAfter = a.cert.NotBefore, time.Now().Add(min(life, time.Until(a.cert.NotAfter)))
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
	if err != nil {
		return nil, nil, fmt.Errorf("issuing a certificate to %s: %w", s.Node, err)
	}
	certPEM = encode("CERTIFICATE", der)
	for _, intermediate := range a.chain[:len(a.chain)-1] {
		certPEM = append(certPEM, encode("CERTIFICATE", intermediate)...)
	}
	return certPEM, encodeKey(key), nil
}

func newKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		panic(err) // the system's randomness does not fail
	}
	return key
}

func encodeKey(key crypto.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // it takes every key that crypto/tls does
	}
	return encode("PRIVATE KEY", der)
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}
