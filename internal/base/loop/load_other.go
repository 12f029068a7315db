//go:build !linux

package loop

// readUsage finds no shortage on this system, where the loop reads no sockets and so has nothing to batch.
func readUsage() usage { return usage{} }
