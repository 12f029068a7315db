package pki

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"os"
	"runtime"
)

// NeedPrivate returns an error if every user of the machine may read or change a private key. Its group may, which is how
// Kubernetes hands over a secret.
func NeedPrivate(path string) error {
	if mode := modeOf(path); mode&0o006 != 0 {
		return fmt.Errorf("%s is a private key that any user can read or change (its mode is %04o): run `chmod o-rw` on it, "+
			"and replace the key if others use this machine", path, mode)
	}
	return nil
}

// NeedProtected returns an error if every user of the machine may change a file that says whom to trust.
func NeedProtected(path string) error {
	if mode := modeOf(path); mode&0o002 != 0 {
		return fmt.Errorf("%s says whom to trust, and any user can change it (its mode is %04o): check it, and run `chmod o-w` on it", path, mode)
	}
	return nil
}

// modeOf returns 0 if it cannot tell. Whoever reads the file then says what is wrong.
func modeOf(path string) fs.FileMode {
	info, err := os.Stat(path)
	if err != nil || runtime.GOOS == "windows" { // where the mode is made up
		return 0
	}
	return info.Mode().Perm()
}

func loadPair(certFile, keyFile string) (tls.Certificate, error) {
	if err := NeedPrivate(keyFile); err != nil {
		return tls.Certificate{}, err
	}
	return tls.LoadX509KeyPair(certFile, keyFile)
}
