package provision

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/tenant/auth"
)

const (
	// SignerFile is the private key that signs a cluster's first tokens. It is on no node.
	SignerFile = "token-key.pem"
	// KeysFile holds the public keys, and is on every node.
	KeysFile = "token-keys.json"
)

// ownTokenLife is that of a token which a command makes for itself.
const ownTokenLife = 5 * time.Minute

// Admin is the scope of the cluster's admin.
var Admin = auth.Scope{Role: auth.RoleAdmin, Namespace: auth.Everywhere}

// WriteTokenKeys makes dir a key for tokens, unless it has one. It writes the public half there, and into the named nodes' folders.
func WriteTokenKeys(dir string, nodes ...string) error {
	if _, err := os.Stat(filepath.Join(dir, KeysFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	signer, err := auth.NewSigner(filepath.Join(dir, SignerFile))
	if errors.Is(err, fs.ErrExist) { // an earlier attempt got that far
		signer, err = auth.ReadSigner(filepath.Join(dir, SignerFile))
	}
	if err != nil {
		return err
	}
	keys := auth.Keys{Keys: []auth.Key{signer.Key(auth.Everywhere)}}
	for _, folder := range append(nodes, ".") {
		if err := keys.Write(filepath.Join(dir, folder, KeysFile)); err != nil {
			return err
		}
	}
	return nil
}

// ChangeKeys edits the public keys in dir. It locks the folder, or another command could write back a key that this one withdraws.
func ChangeKeys(dir string, edit func(*auth.Keys) error) error {
	unlock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer unlock()
	keys, err := auth.ReadKeys(filepath.Join(dir, KeysFile))
	if err != nil {
		return err
	}
	if err := edit(keys); err != nil {
		return err
	}
	return WriteKeys(dir, keys)
}

// WriteKeys replaces the public keys in dir, and each copy in a node's folder there.
// A machine that is set up from such a folder must not trust a key that has been withdrawn.
func WriteKeys(dir string, keys *auth.Keys) error {
	copies, err := fs.Glob(os.DirFS(dir), "*/"+KeysFile)
	for _, name := range append(copies, KeysFile) {
		err = errors.Join(err, keys.Write(filepath.Join(dir, name)))
	}
	return err
}

// Sign makes a token with the Manifest's key.
func (m Manifest) Sign(subject string, scope auth.Scope, life time.Duration) (string, error) {
	signer, err := auth.ReadSigner(m.Signer)
	if err != nil {
		return "", err
	}
	return signer.Sign(m.ID, subject, scope, time.Now().Add(life))
}

// Tokens returns where a command gets its token: from the environment, or else as the admin, if it can read the Manifest's key.
// It returns nil if there is no way.
func (m Manifest) Tokens() bearer.Source {
	if given := bearer.FromEnvironment(); given != nil {
		return given
	}
	if _, err := os.Stat(m.Signer); err != nil {
		return nil
	}
	return func(context.Context) (string, error) { return m.Sign("", Admin, ownTokenLife) }
}
