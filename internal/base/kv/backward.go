package kv

import (
	"bytes"
	"slices"
)

// BackwardReader is a Reader that can scan from the end of a range.
type BackwardReader interface {
	ScanBack(from, to []byte, visit func(key, value []byte) bool)
}

// ScanBack is Reader.Scan in reverse order. Unless r is a BackwardReader, as the real store is, it copies the whole range.
func ScanBack(r Reader, from, to []byte, visit func(key, value []byte) bool) {
	if backward, ok := r.(BackwardReader); ok {
		backward.ScanBack(from, to, visit)
		return
	}
	var all [][2][]byte
	r.Scan(from, to, func(key, value []byte) bool {
		all = append(all, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	for _, e := range slices.Backward(all) {
		if !visit(e[0], e[1]) {
			return
		}
	}
}
