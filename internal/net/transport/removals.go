package transport

import (
	"crypto/tls"
	"errors"
	"sync"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/wire"
)

var errRemoved = errors.New("it is that of a node which has been removed")

// Removals is the nodes whose certificates a host or client no longer trusts. A node's name is never used again.
type Removals struct{ names sync.Map }

// Learn takes the names in a welcome. The caller must then close each connection that Bars.
func (r *Removals) Learn(welcome *wire.Welcome) {
	for _, name := range welcome.Removed {
		r.names.Store(name, true)
	}
}

// Bars reports whether a connection leads to the holder of such a certificate.
func (r *Removals) Bars(c *Conn) bool { return r.has(c.peer) }

func (r *Removals) has(peer pki.Identity) bool {
	_, removed := r.names.Load(peer.Node)
	return removed
}

// Guard returns a config whose handshakes fail with such a certificate, so that its holder is shown no token.
func (r *Removals) Guard(config *tls.Config) *tls.Config {
	guarded := config.Clone()
	guarded.VerifyConnection = func(state tls.ConnectionState) error {
		if r.has(pki.Peer(state)) {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: errRemoved}
		}
		if config.VerifyConnection == nil {
			return nil
		}
		return config.VerifyConnection(state)
	}
	return guarded
}
