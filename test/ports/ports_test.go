package ports

import (
	"errors"
	"syscall"
	"testing"
)

func TestARangeHasOneHolder(t *testing.T) {
	first := Take(t)
	if _, err := reserve(first); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Errorf("a second claim on a range that is held got %v", err)
	}
	if second := Take(t); second == first {
		t.Errorf("both were given the ports from %d", first)
	}
}
