package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/wakeup"
)

const (
	// Files are polled, which also sees a mounted secret that is swapped by its folder's link.
	pollEvery = time.Second
	// A certificate is warned of, this often, once it is in the last part of its life.
	warnEvery, warnBefore = time.Hour, 14 * 24 * time.Hour
)

// Files names where a node's credentials are. HTTPS uses Cert and Key, unless it has a pair of its own.
type Files struct {
	CA, Cert, Key       string
	HTTPSCert, HTTPSKey string
}

// Credentials is a node's certificate and the roots that it trusts, as last read without fault.
type Credentials struct {
	self    Identity
	files   Files
	current atomic.Pointer[reading]
	seen    string // the files' content and modes, good or bad
	refused bool   // that content is not in use
}

// reading is all the files at one time.
type reading struct {
	roots      *x509.CertPool
	own, https tls.Certificate
	expires    time.Time
	signers    sync.Map // see Credentials.Signer
}

// Load reads a node's files, and checks that they are that node's.
func Load(self Identity, files Files) (*Credentials, error) {
	c := &Credentials{self: self, files: files}
	c.seen = c.content()
	return c, c.read()
}

func (c *Credentials) content() (all string) {
	for _, path := range []string{c.files.CA, c.files.Cert, c.files.Key, c.files.HTTPSCert, c.files.HTTPSKey} {
		text, _ := os.ReadFile(path) // read says what is wrong
		all += string(text) + modeOf(path).String()
	}
	return all
}

func (c *Credentials) read() (err error) {
	r, f := &reading{roots: x509.NewCertPool()}, c.files
	if err := NeedProtected(f.CA); err != nil {
		return err
	}
	if err := addRoots(r.roots, f.CA); err != nil {
		return err
	}
	if r.own, err = loadPair(f.Cert, f.Key); err != nil {
		return fmt.Errorf("reading %s and %s: %w", f.Cert, f.Key, err)
	}
	switch _, id, err := r.parse(r.own.Certificate); {
	case err != nil:
		return fmt.Errorf("%s is not a node's certificate under %s: %w", f.Cert, f.CA, err)
	case id != c.self:
		return fmt.Errorf("%s is for %v, and this node is %v", f.Cert, id, c.self)
	}
	if r.https = r.own; f.HTTPSCert != "" {
		if r.https, err = loadPair(f.HTTPSCert, f.HTTPSKey); err != nil {
			return fmt.Errorf("reading %s and %s: %w", f.HTTPSCert, f.HTTPSKey, err)
		}
	}
	r.expires = r.firstExpiry()
	c.current.Store(r)
	return nil
}

// parse returns the first of a chain of certificates, if that is a node's.
func (r *reading) parse(chain [][]byte) (*x509.Certificate, Identity, error) {
	certs := make([]*x509.Certificate, len(chain))
	for i, der := range chain {
		var err error
		if certs[i], err = x509.ParseCertificate(der); err != nil {
			return nil, Identity{}, err
		}
	}
	id, err := verify(certs, r.roots)
	if err != nil {
		return nil, id, err
	}
	return certs[0], id, nil
}

// Reload reads the files again if they have changed. After an error, all is as it was. Only one goroutine may call it.
func (c *Credentials) Reload() (changed bool, _ error) {
	content := c.content()
	same := content == c.seen
	if same && !c.refused {
		return false, nil
	}
	err := c.read() // even of the same files, since a certificate may have become valid
	if c.seen, c.refused = content, err != nil; same && c.refused {
		return false, nil
	}
	return true, err
}

// Watch reloads until ctx ends, and calls reloaded whenever that has changed anything.
func (c *Credentials) Watch(ctx context.Context, log *slog.Logger, reloaded func()) {
	for warned := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-wakeup.After(pollEvery):
		}
		switch changed, err := c.Reload(); {
		case err != nil:
			log.Error("the certificate files have changed and cannot be used, so the old ones stay", "error", err)
		case changed:
			log.Info("reloaded the certificates", "expires", c.Expires())
			reloaded()
		}
		if time.Until(c.Expires()) < warnBefore && time.Since(warned) > warnEvery {
			log.Warn("a certificate of this node expires soon: renew it", "expires", c.Expires())
			warned = time.Now()
		}
	}
}

// Expires is when the first of the node's certificates does, or of those that vouch for them.
func (c *Credentials) Expires() time.Time { return c.current.Load().expires }

// firstExpiry goes by the chain to a root that lasts longest. Whoever checks a separate certificate for HTTPS has roots of its own.
func (r *reading) firstExpiry() time.Time {
	own, _ := x509.ParseCertificates(slices.Concat(r.own.Certificate...)) // read has verified them
	chains, _ := chainsOf(own, r.roots)
	var last time.Time
	for _, chain := range chains {
		first := slices.MinFunc(append(chain, r.https.Leaf), func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(last) {
			last = first.NotAfter
		}
	}
	return last
}

// Check says why the peer of a connection is not a node under the present roots, if it is not.
func (c *Credentials) Check(state tls.ConnectionState) error {
	_, err := verify(state.PeerCertificates, c.current.Load().roots)
	return err
}

// Listen lets in peers with no certificate, so anything that only nodes may do must check [Peer].
func (c *Credentials) Listen() *tls.Config {
	config := verifying(func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return c.Check(state)
	})
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current.Load().own, nil }
	config.ClientAuth = tls.RequestClientCert
	config.SessionTicketsDisabled = true // connections are long-lived, and nobody resumes
	return config
}

// Dial reaches one node, and no other that answers at its address.
func (c *Credentials) Dial(peer Identity) *tls.Config {
	config := verifying(func(state tls.ConnectionState) error {
		if met := Peer(state); met != peer {
			return untrusted(state.PeerCertificates, fmt.Errorf("it is for %v, not %v", met, peer))
		}
		return c.Check(state)
	})
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current.Load().own, nil }
	return config
}

// HTTPS is how the node serves that.
func (c *Credentials) HTTPS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current.Load().https, nil },
	}
}
