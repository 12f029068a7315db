//go:build !linux

package memory

// hugePages does nothing outside Linux.
type hugePages struct{}

func (*hugePages) step(bool) {}
