//go:build !linux

package punctual

import "time"

// Sleep uses the runtime's timers, which kqueue does not round to milliseconds.
func Sleep(d time.Duration) { time.Sleep(d) }

// Nap is Sleep for a fraction of a millisecond.
func Nap(d time.Duration) { time.Sleep(d) }
