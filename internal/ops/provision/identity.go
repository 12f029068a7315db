package provision

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
)

// Signer names an authority's files. With no Key it is kept elsewhere, and nodes get requests in place of certificates.
type Signer struct{ Cert, Key string }

// SignerIn names the authority that was made for the cluster in dir.
func SignerIn(dir string) Signer {
	return Signer{Cert: filepath.Join(dir, CAFile), Key: filepath.Join(dir, caKeyFile)}
}

// NewSigner makes an authority in dir, unless that has one.
func NewSigner(dir string) (Signer, error) {
	s := SignerIn(dir)
	unlock, err := lockNewFolder(dir)
	if err != nil {
		return s, err
	}
	defer unlock()
	if _, err := os.Stat(s.Cert); err == nil {
		return s, fmt.Errorf("%s exists, and an authority is never overwritten", s.Cert)
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return s, err
	}
	root, key := authority.PEM()
	if err := writeFile(s.Key, key); err != nil {
		return s, err
	}
	return s, writeFile(s.Cert, root)
}

// roots returns what must be trusted for its certificates to be.
func (s Signer) roots() ([]byte, error) {
	if s.Key == "" {
		if _, err := pki.ClientTLS(s.Cert); err != nil {
			return nil, err
		}
		return os.ReadFile(s.Cert)
	}
	authority, err := pki.LoadAuthority(s.Cert, s.Key)
	if err != nil {
		return nil, err
	}
	root, _ := authority.PEM()
	return root, nil
}

// Certify gives a node of the cluster in dir a new key and certificate, and a copy of the cluster's roots.
func (s Signer) Certify(dir string, node pki.Subject, life time.Duration) error {
	roots, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return err
	}
	proofFile, proof, key, err := s.prove(node, life)
	if err != nil {
		return err
	}
	unlock, err := lockNewFolder(filepath.Join(dir, node.Node)) // or else the key could be another command's
	if err != nil {
		return err
	}
	defer unlock()
	for name, content := range map[string][]byte{CAFile: roots, KeyFile: key, proofFile: proof} {
		if err := writeFile(filepath.Join(dir, node.Node, name), content); err != nil {
			return err
		}
	}
	return nil
}

func (s Signer) prove(node pki.Subject, life time.Duration) (file string, proof, key []byte, err error) {
	if s.Key == "" {
		proof, key, err = node.Request()
		return RequestFile, proof, key, err
	}
	authority, err := pki.LoadAuthority(s.Cert, s.Key)
	if err != nil {
		return "", nil, nil, err
	}
	proof, key, err = authority.Issue(node, life)
	return CertFile, proof, key, err
}

// WriteIdentities makes a new authority in dir, and issues every node its certificate.
func WriteIdentities(dir string, c *cluster.Cluster) error {
	signer, err := NewSigner(dir)
	if err != nil {
		return err
	}
	for _, dc := range c.Datacenters {
		for _, node := range dc.Nodes {
			if err := signer.Certify(dir, pki.Subject{Datacenter: dc.Name, Node: node.Name}, pki.Life); err != nil {
				return err
			}
		}
	}
	return nil
}

// Subject returns what a listed node's certificate must say.
func (m Manifest) Subject(node string) (_ pki.Subject, listed bool) {
	s := pki.Subject{Node: node, Hosts: slices.Clone(m.Hosts)}
	p, _ := m.Find(node)
	if p.Role != RoleNode {
		return s, false
	}
	s.Datacenter = p.DC
	if u, err := url.Parse(p.URL); err == nil && u.Scheme == "https" {
		s.Hosts = append(s.Hosts, u.Hostname())
	}
	return s, true
}

// certifyAll has the signer, or else a new one, certify every listed node.
func (m Manifest) certifyAll(dir string, signer Signer) (err error) {
	if signer == (Signer{}) {
		if signer, err = NewSigner(dir); err != nil {
			return err
		}
	}
	roots, err := signer.roots()
	if err != nil {
		return err
	}
	if err := writeFile(filepath.Join(dir, CAFile), roots); err != nil {
		return err
	}
	for _, p := range m.Processes {
		subject, _ := m.Subject(p.Name)
		if err := signer.Certify(dir, subject, pki.Life); err != nil {
			return err
		}
	}
	return nil
}
