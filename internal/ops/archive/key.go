package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"filippo.io/age"
)

// Key encrypts to the first identity of an age key file, and decrypts with any of them.
type Key struct {
	recipient  age.Recipient
	identities []age.Identity
}

// ReadKey reads a file such as age-keygen writes.
func ReadKey(path string) (*Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("the archive's key cannot be read, so name its file with --key: %w", err)
	}
	identities, err := age.ParseIdentities(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	if err != nil {
		return nil, fmt.Errorf("%s is not an age key file: %w", path, err)
	}
	switch first := identities[0].(type) {
	case *age.X25519Identity:
		return &Key{first.Recipient(), identities}, nil
	case *age.HybridIdentity:
		return &Key{first.Recipient(), identities}, nil
	}
	return nil, fmt.Errorf("%s starts with a kind of key that Berth cannot encrypt to", path)
}

// MakeKey writes a new key file, unless there is one, or the place has an archive, which needs the key that it was made with.
func MakeKey(ctx context.Context, path string, place Place) (made bool, _ error) {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if names, err := seriesIn(ctx, place); err != nil || len(names) > 0 {
		return false, err
	}
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return false, err
	}
	text := fmt.Appendf(nil, "# The key of a Berth archive. Without it, nothing can be restored.\n%s\n", identity)
	if err = folder(filepath.Dir(path)).Create(ctx, filepath.Base(path), text); errors.Is(err, fs.ErrExist) { // another archive has just made it
		return false, nil
	}
	return err == nil, err
}
