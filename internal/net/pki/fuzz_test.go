package pki

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func spliced(good []byte, at, cut uint16, splice []byte) []byte {
	from := min(int(at), len(good))
	return slices.Concat(good[:from], splice, good[min(from+int(cut), len(good)):])
}

// fuzzedNode returns a node's credentials, and the paths and contents of their three files.
func fuzzedNode(f *testing.F) (_ *Credentials, paths []string, contents [][]byte) {
	ca, err := NewAuthority()
	if err != nil {
		f.Fatal(err)
	}
	root, _ := ca.PEM()
	cert, key, err := ca.Issue(Subject{Datacenter: "a", Node: "a1"}, Life)
	contents = [][]byte{root, cert, key}
	for i, text := range contents {
		paths = append(paths, filepath.Join(f.TempDir(), "file.pem"))
		err = errors.Join(err, os.WriteFile(paths[i], text, 0o600))
	}
	c, unread := Load(Identity{"a", "a1"}, Files{CA: paths[0], Cert: paths[1], Key: paths[2]})
	if err = errors.Join(err, unread); err != nil {
		f.Fatal(err)
	}
	return c, paths, contents
}

// FuzzFiles damages one of a running node's files. Whether or not it reloads, it must still be itself.
func FuzzFiles(f *testing.F) {
	c, paths, contents := fuzzedNode(f)
	for file := range byte(len(paths)) {
		f.Add(file, uint16(100), uint16(1), []byte("A"))
	}
	f.Fuzz(func(t *testing.T, file byte, at, cut uint16, splice []byte) {
		for i, text := range contents {
			if i == int(file)%len(paths) {
				text = spliced(text, at, cut, splice)
			}
			if err := os.WriteFile(paths[i], text, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		before := c.current.Load()
		if _, err := c.Reload(); err != nil && c.current.Load() != before {
			t.Fatalf("it uses what it has refused: %v", err)
		} else if c.current.Load() == before {
			return
		}
		chain, signature, _ := c.Sign(nil)
		if id, err := c.Signer(nil, chain, signature); err != nil || id != c.self {
			t.Fatalf("it now signs as %v, %v", id, err)
		}
	})
}

// FuzzSeal changes what a relay passes on. No other message may be believed, and no other signer.
func FuzzSeal(f *testing.F) {
	c, _, _ := fuzzedNode(f)
	message := []byte("a vote")
	chain, signature, _ := c.Sign(message)
	for part := range byte(3) {
		f.Add(part, uint16(2), uint16(1), []byte{0})
	}
	f.Fuzz(func(t *testing.T, part byte, at, cut uint16, splice []byte) {
		parts := [][]byte{message, chain[0], signature}
		parts[part%3] = spliced(parts[part%3], at, cut, splice)
		if id, err := c.Signer(parts[0], parts[1:2], parts[2]); err == nil && (id != c.self || !bytes.Equal(parts[0], message)) {
			t.Fatalf("%q is taken for the word of %v", parts[0], id)
		}
	})
}
