//go:build unix

package limit

import (
	"math"
	"syscall"
)

// openFiles is how many the process may have. The store needs some, and stops if it gets none.
func openFiles() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
