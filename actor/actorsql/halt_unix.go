//go:build unix

package actorsql

import "golang.org/x/sys/unix"

// forbid makes any use of mapped memory a fault, and reports whether it may have.
func forbid(mapped []byte) bool {
	_ = unix.Mprotect(mapped, unix.PROT_NONE) // if it fails, SQLite stops after its present instruction
	return true
}
