package provision

import (
	"crypto/tls"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/net/pki"
)

func TestCertificatesThatAreIssuedAtOnceLeaveAPair(t *testing.T) {
	dir := t.TempDir()
	signer, err := NewSigner(dir)
	for round := 0; err == nil && round < 10; round++ {
		var issuing errgroup.Group
		for range 4 {
			issuing.Go(func() error { return signer.Certify(dir, pki.Subject{Datacenter: "a", Node: "a1"}, pki.Life) })
		}
		if err = issuing.Wait(); err == nil {
			_, err = tls.LoadX509KeyPair(filepath.Join(dir, "a1", CertFile), filepath.Join(dir, "a1", KeyFile))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
