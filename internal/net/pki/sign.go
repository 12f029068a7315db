package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
)

// purpose starts all that a node signs, so that none of it can pass for a handshake or a certificate.
const purpose = "Berth relays this frame\x00"

// Sign returns the node's certificates, and its signature of a message.
func (c *Credentials) Sign(message []byte) (chain [][]byte, signature []byte, err error) {
	own := c.current.Load().own
	_, hash := scheme(own.Leaf)
	signature, err = crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(purpose), message...), hash)
	return own.Certificate, signature, err
}

// Signer says which node signed a message. Each certificate is verified once until the next reload,
// so like a connection's it is good past its expiry, and not past the removal of its root.
func (c *Credentials) Signer(message []byte, chain [][]byte, signature []byte) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errors.New("the signature comes with no certificate")
	}
	r := c.current.Load()
	known, _ := r.signers.Load(string(chain[0]))
	leaf, ok := known.(*x509.Certificate)
	if !ok {
		var err error
		if leaf, _, err = r.parse(chain); err != nil {
			return Identity{}, err
		}
		r.signers.Store(string(chain[0]), leaf)
	}
	algorithm, _ := scheme(leaf)
	return identityOf(leaf), leaf.CheckSignature(algorithm, append([]byte(purpose), message...), signature)
}

func scheme(leaf *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch leaf.PublicKeyAlgorithm {
	case x509.Ed25519:
		return x509.PureEd25519, 0
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	default:
		return x509.ECDSAWithSHA256, crypto.SHA256
	}
}
