package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"berth.dev/berth/internal/base/durable"
	"berth.dev/berth/internal/base/typed"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/wire"
)

// Keys is the file that nodes check tokens by: a JWK Set (RFC 7517) of Ed25519 public keys (RFC 8037).
type Keys struct {
	Keys []Key `json:"keys"`
}

// Key is a public key.
type Key struct {
	ID    string `json:"kid"`
	Type  string `json:"kty"`
	Curve string `json:"crv"`
	X     string `json:"x"`
	// Namespace is the only one that it may sign for, or Everywhere.
	Namespace string `json:"namespace"`
	// Private is only here to be refused.
	Private string `json:"d,omitempty"`
}

// ReadKeys reads and checks a file of Keys.
func ReadKeys(path string) (*Keys, error) {
	if err := pki.NeedProtected(path); err != nil {
		return nil, err
	}
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keys, err := ParseKeys(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// ParseKeys decodes and checks the content of such a file.
func ParseKeys(text []byte) (*Keys, error) {
	var file, checked Keys
	if err := json.Unmarshal(text, &file); err != nil || file.Keys == nil {
		return nil, errors.New(`it is not a JWK Set, such as {"keys": [...]}`) // it may be a private key, so none of it is quoted
	}
	for _, key := range file.Keys {
		if err := checked.Add(key); err != nil {
			return nil, err
		}
	}
	return &checked, nil
}

// Add checks a key, and adds it.
func (k *Keys) Add(key Key) error {
	switch {
	case key.Private != "":
		return fmt.Errorf("key %.64q is private, and nodes hold only public keys", key.ID)
	case key.ID == "" || slices.ContainsFunc(k.Keys, func(other Key) bool { return other.ID == key.ID }):
		return fmt.Errorf("the kid %.64q is empty or used twice", key.ID)
	case key.Type != "OKP" || key.Curve != "Ed25519" || len(key.public()) != ed25519.PublicKeySize:
		return fmt.Errorf("key %.64q is not an Ed25519 key", key.ID)
	case key.Namespace != Everywhere && !wire.ValidName(key.Namespace):
		return fmt.Errorf(`key %.64q must name the namespace that it signs for, or "*"`, key.ID)
	}
	k.Keys = append(k.Keys, key)
	return nil
}

// Withdraw removes a key.
func (k *Keys) Withdraw(id string) error {
	i := slices.IndexFunc(k.Keys, func(key Key) bool { return key.ID == id })
	if i < 0 {
		return fmt.Errorf("there is no key %q", id)
	}
	k.Keys = slices.Delete(k.Keys, i, i+1)
	return nil
}

// Write replaces the file at once, so that a node never reads a part of it.
func (k *Keys) Write(path string) error {
	text, err := json.MarshalIndent(Keys{append([]Key{}, k.Keys...)}, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

func (k Key) public() ed25519.PublicKey {
	public, err := base64.RawURLEncoding.DecodeString(k.X)
	if err != nil {
		return nil
	}
	return public
}

func publicKey(public ed25519.PublicKey, namespace string) Key {
	sum := sha256.Sum256(public)
	return Key{ID: fmt.Sprintf("%x", sum[:8]), Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public), Namespace: namespace}
}

// ReadPublicKey reads one in PEM, whose private half somebody else keeps.
func ReadPublicKey(path, namespace string) (Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Key{}, err
	}
	public, err := jwt.ParseEdPublicKeyFromPEM(text)
	if err != nil {
		return Key{}, fmt.Errorf("%s holds no Ed25519 public key in PEM", path)
	}
	return publicKey(public.(ed25519.PublicKey), namespace), nil
}

// A Signer makes tokens. No node has one.
type Signer struct{ private ed25519.PrivateKey }

// NewSigner makes a key, and writes it to a file that must not exist.
func NewSigner(path string) (*Signer, error) {
	_, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &Signer{private}, errors.Join(pem.Encode(file, &pem.Block{Type: "PRIVATE KEY", Bytes: der}), file.Sync(), file.Close())
}

// ReadSigner reads what NewSigner or `openssl genpkey -algorithm ed25519` wrote.
func ReadSigner(path string) (*Signer, error) {
	if err := pki.NeedPrivate(path); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	private, err := jwt.ParseEdPrivateKeyFromPEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s holds no Ed25519 private key in PEM", path)
	}
	return &Signer{private.(ed25519.PrivateKey)}, nil
}

// Key returns the public half, to be trusted for a namespace or Everywhere.
func (s *Signer) Key(namespace string) Key {
	return publicKey(s.private.Public().(ed25519.PublicKey), namespace)
}

// Sign makes a token for the cluster with an ID. The subject may be empty, unless the scope is narrowed.
func (s *Signer) Sign(cluster, subject string, scope Scope, expires time.Time) (string, error) {
	if _, err := scope.rights(); err != nil {
		return "", err
	}
	if scope.needsSubject() && subject == "" {
		return "", errors.New("a narrowed token needs a subject, or its holders could read each other's saved replies")
	}
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{
		RegisteredClaims: jwt.RegisteredClaims{Audience: jwt.ClaimStrings{cluster}, Subject: subject, ExpiresAt: jwt.NewNumericDate(expires)},
		Berth:            scope,
	})
	token.Header["kid"] = s.Key(Everywhere).ID
	return token.SignedString(s.private)
}
