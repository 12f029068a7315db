//go:build !linux

package clock

import "time"

var start = time.Now()

// Now reads the clock. Outside Linux it may stop while the machine sleeps, which is good enough to develop on.
func Now() time.Duration { return time.Hour + time.Since(start) + Shifted() }
