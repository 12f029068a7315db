//go:build !race

package memory

import (
	"fmt"
	"os"
)

// anonymousBytes returns the resident memory that no file backs, or 0 if that cannot be read.
func anonymousBytes() int64 {
	text, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0
	}
	var size, resident, shared int64
	if _, err := fmt.Sscan(string(text), &size, &resident, &shared); err != nil {
		return 0
	}
	return (resident - shared) * int64(os.Getpagesize())
}
