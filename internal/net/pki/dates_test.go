package pki_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/net/pki"
)

// redate has an authority sign the certificate in a file again, for another time.
func (f folder) redate(a *pki.Authority, path string, from, until time.Time) {
	signer, err := tls.X509KeyPair(a.PEM())
	f.must(err)
	text, err := os.ReadFile(path)
	f.must(err)
	block, _ := pem.Decode(text)
	cert, err := x509.ParseCertificate(block.Bytes)
	f.must(err)
	cert.NotBefore, cert.NotAfter = from, until
	block.Bytes, err = x509.CreateCertificate(rand.Reader, cert, signer.Leaf, cert.PublicKey, signer.PrivateKey)
	f.must(err)
	f.must(os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
}

func (f folder) certified() *pki.Authority {
	a := f.authority()
	f.trust(a)
	f.certify(a, self, pki.Life)
	return a
}

func TestACertificateEndsWithItsRoot(t *testing.T) {
	f, end := newFolder(t), time.Now().Add(time.Hour).Truncate(time.Second)
	f.redate(f.certified(), f.CA, time.Unix(0, 0), end)
	credentials, err := pki.Load(self, f.Files)
	if f.must(err); !credentials.Expires().Equal(end) {
		t.Errorf("it is said to last until %v", credentials.Expires())
	}
}

func TestACertificateThatCameEarlyIsTakenOnceItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, end := newFolder(t), time.Now().Add(time.Hour)
		authority := f.certified()
		credentials, err := pki.Load(self, f.Files)
		f.must(err)
		f.redate(authority, f.Cert, time.Now().Add(time.Minute), end)
		if _, err := credentials.Reload(); err == nil {
			t.Fatal("it was taken too soon")
		}
		time.Sleep(2 * time.Minute)
		if changed, err := credentials.Reload(); !changed || err != nil || !credentials.Expires().Equal(end) {
			t.Errorf("it is not taken: %v", err)
		}
	})
}
