//go:build !linux

package node

import "time"

// contention would add up how long the process has computed, and how long it had no core. Only Linux tells.
type contention struct{}

// read returns zeros.
func (*contention) read() (computed, denied time.Duration) { return 0, 0 }
