package pki_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/pki/pkitest"
)

func TestEachSideLearnsWhoTheOtherIs(t *testing.T) {
	ca := pkitest.New(t)
	for want, config := range map[string]*tls.Config{"eu-west/n2": ca.Node("eu-west", "n2"), "": ca.Client()} {
		a, b := net.Pipe()
		dialler, listener := tls.Client(a, config), tls.Server(b, ca.Node("us-east", "n1"))
		shaken := make(chan error, 2)
		go func() { shaken <- dialler.Handshake() }()
		shaken <- listener.Handshake()
		for range 2 {
			if err := <-shaken; err != nil {
				t.Fatal(err)
			}
		}
		if got := peer(dialler); got != "us-east/n1" {
			t.Errorf("the dialler reached %q", got)
		}
		if got := peer(listener); got != want {
			t.Errorf("the listener met %q, want %q", got, want)
		}
	}
}

func peer(c *tls.Conn) string {
	if id := pki.Peer(c.ConnectionState()); id != (pki.Identity{}) {
		return id.Datacenter + "/" + id.Node
	}
	return ""
}

// shake returns both sides' errors. It needs a real socket, since a side that refuses writes before it has read all.
func shake(dial, listen *tls.Config) error {
	l, err := tls.Listen("tcp", "127.0.0.1:0", listen)
	if err != nil {
		return err
	}
	defer l.Close()
	accepted := make(chan error, 1)
	go func() {
		c, err := l.Accept()
		if err == nil {
			defer c.Close()
			err = c.(*tls.Conn).Handshake()
		}
		accepted <- err
	}()
	c, err := tls.Dial("tcp", l.Addr().String(), dial)
	if err == nil {
		defer c.Close()
	}
	return errors.Join(err, <-accepted)
}

var self = pki.Identity{Datacenter: "us-east", Node: "n1"}

// folder is a node's files.
type folder struct {
	*testing.T
	pki.Files
}

func newFolder(t *testing.T) folder {
	dir := t.TempDir()
	return folder{t, pki.Files{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}}
}

func (f folder) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f folder) authority() *pki.Authority {
	a, err := pki.NewAuthority()
	f.must(err)
	return a
}

func (f folder) trust(authorities ...*pki.Authority) (roots []byte) {
	for _, a := range authorities {
		root, _ := a.PEM()
		roots = append(roots, root...)
	}
	f.must(os.WriteFile(f.CA, roots, 0o600))
	return roots
}

func (f folder) certify(a *pki.Authority, id pki.Identity, life time.Duration) {
	cert, key, err := a.Issue(pki.Subject{Datacenter: id.Datacenter, Node: id.Node}, life)
	f.must(errors.Join(err, os.WriteFile(f.Cert, cert, 0o600), os.WriteFile(f.Key, key, 0o600)))
}

func TestABadFileChangesNothing(t *testing.T) {
	f := newFolder(t)
	ours, other := f.authority(), f.authority()
	mend := func() { f.trust(ours); f.certify(ours, self, pki.Life) }
	mend()
	credentials, err := pki.Load(self, f.Files)
	f.must(err)
	client, err := pki.ClientTLS(f.CA)
	f.must(err)
	for want, spoil := range map[string]func(){
		"unknown authority": func() { f.certify(other, self, pki.Life) },
		"has expired":       func() { f.certify(ours, self, -time.Hour) },
		"is for n1 of mars": func() { f.certify(ours, pki.Identity{Datacenter: "mars", Node: "n1"}, pki.Life) },
		"no such file":      func() { f.must(os.Remove(f.Key)) },
		"is no certificate": func() { f.must(os.Rename(f.Key, f.CA)) },
		"cut short":         func() { f.must(os.Truncate(f.CA, int64(len(f.trust(ours, other))-40))) },
	} {
		spoil()
		if _, err := credentials.Reload(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
		if changed, _ := credentials.Reload(); changed {
			t.Errorf("%q is said more than once", want)
		}
		f.must(shake(client, credentials.Listen()))
		mend()
	}
}

func TestTheAuthorityIsReplacedWithoutARestart(t *testing.T) {
	f, g := newFolder(t), newFolder(t)
	old, next, straggler := f.authority(), f.authority(), pki.Identity{Datacenter: "eu-west", Node: "n2"}
	f.trust(old)
	f.certify(old, self, pki.Life)
	g.trust(old, next)
	g.certify(old, straggler, pki.Life)
	node, err1 := pki.Load(self, f.Files)
	other, err2 := pki.Load(straggler, g.Files)
	client, err3 := pki.ClientTLS(f.CA)
	f.must(errors.Join(err1, err2, err3))
	listen := node.Listen()
	chain, signature, err := other.Sign([]byte("vote"))
	f.must(err)

	for i, step := range []func(){func() { f.trust(old, next) }, func() { f.certify(next, self, pki.Life) }, func() { f.trust(next) }} {
		step()
		_, err := node.Reload()
		f.must(errors.Join(err, shake(client, listen)))
		_, unsigned := node.Signer([]byte("vote"), chain, signature)
		if unmet := shake(other.Dial(self), listen); (unmet != nil) != (i == 2) || (unsigned != nil) != (i == 2) {
			t.Errorf("after step %d a node under the old root gets %v, and its signature %v", i, unmet, unsigned)
		}
	}
}

func TestANodeDoesNotAnswerForAnother(t *testing.T) {
	ca := pkitest.New(t)
	err := shake(ca.Credentials("eu-west", "n2").Dial(self), ca.Node("us-west", "n3"))
	if err == nil || !strings.Contains(err.Error(), "not n1 of us-east") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkSeal(b *testing.B) {
	node, message := pkitest.New(b).Credentials("us-east", "n1"), make([]byte, 200)
	chain, signature, _ := node.Sign(message)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = node.Sign(message)
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			_, _ = node.Signer(message, chain, signature)
		}
	})
}
