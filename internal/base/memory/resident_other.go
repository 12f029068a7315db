//go:build !linux || race

package memory

// anonymousBytes is not known here. Under the race detector it would mostly measure the detector.
func anonymousBytes() int64 { return 0 }
