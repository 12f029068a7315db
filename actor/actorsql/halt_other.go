//go:build !unix

package actorsql

func forbid([]byte) bool { return false }
