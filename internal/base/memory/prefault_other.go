//go:build !linux || race

package memory

// Prefault does nothing on this system, or under the race detector, whose own records would grow with the addresses set aside.
func Prefault(int64) {}
