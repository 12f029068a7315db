//go:build !linux

package durable

// birthTime is of no use on macOS, whose copies keep it.
func birthTime(string) int64 { return 0 }
