package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
)

// ClientTLS is how hosts and clients dial nodes. It reads the file again for each connection,
// and goes by the last good one if that fails.
func ClientTLS(caFile string) (*tls.Config, error) {
	var roots atomic.Pointer[x509.CertPool]
	read := func() error {
		pool := x509.NewCertPool()
		err := addRoots(pool, caFile)
		if err == nil {
			roots.Store(pool)
		}
		return err
	}
	if err := read(); err != nil {
		return nil, err
	}
	return verifying(func(state tls.ConnectionState) error {
		unread := read()
		if _, err := verify(state.PeerCertificates, roots.Load()); err != nil {
			return errors.Join(err, unread)
		}
		return nil
	}), nil
}

// WebTLS is how a node's HTTPS is dialled. That may be under the cluster's roots, or the system's.
func WebTLS(caFile string) (*tls.Config, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	return &tls.Config{RootCAs: roots}, addRoots(roots, caFile)
}

// verifying replaces crypto/tls's own check, whose roots could never change.
func verifying(check func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, ServerName: ServerName, InsecureSkipVerify: true, VerifyConnection: check}
}

// addRoots takes all of a file or fails: one that was cut short must not quietly drop a root.
func addRoots(pool *x509.CertPool, caFile string) error {
	text, err := os.ReadFile(caFile)
	if err != nil {
		return fmt.Errorf("reading the cluster's authority: %w", err)
	}
	left := bytes.Count(text, []byte("-----BEGIN"))
	if left == 0 {
		return fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	for ; left > 0; left-- {
		var block *pem.Block
		if block, text = pem.Decode(text); block == nil {
			return fmt.Errorf("%s holds a PEM block that is damaged or cut short", caFile)
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return fmt.Errorf("%s holds a %s that is no certificate: %w", caFile, block.Type, err)
		}
		pool.AddCert(cert)
	}
	return nil
}

// Identity is which node a certificate is for.
type Identity struct{ Datacenter, Node string }

func (id Identity) String() string { return id.Node + " of " + id.Datacenter }

// Peer says which node is at the other end of a connection that this package configured, or else nobody.
func Peer(state tls.ConnectionState) Identity {
	if len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	return identityOf(state.PeerCertificates[0])
}

func identityOf(leaf *x509.Certificate) Identity {
	if len(leaf.Subject.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{Datacenter: leaf.Subject.OrganizationalUnit[0], Node: leaf.Subject.CommonName}
}

// verify asks for ServerName of diallers too, since an operator's authority certifies more than nodes.
func verify(chain []*x509.Certificate, roots *x509.CertPool) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, untrusted(chain, errors.New("there is none"))
	}
	if _, err := chainsOf(chain, roots); err != nil {
		return Identity{}, untrusted(chain, err)
	}
	id := identityOf(chain[0])
	if id.Datacenter == "" {
		return id, untrusted(chain, errors.New("its subject must have one OU, which is the node's datacenter"))
	}
	return id, nil
}

// chainsOf returns each valid way from a node's certificate to a root.
func chainsOf(chain []*x509.Certificate, roots *x509.CertPool) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), DNSName: ServerName}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	return chain[0].Verify(options)
}

func untrusted(chain []*x509.Certificate, why error) error {
	return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: why}
}
