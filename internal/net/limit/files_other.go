//go:build !unix

package limit

import "math"

func openFiles() int { return math.MaxInt32 }
