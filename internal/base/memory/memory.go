// Package memory keeps a process inside one memory budget.
//
// It does so in two ways. A Plan divides a node's budget into named shares, from which the bound of each large queue and
// cache follows. A Monitor measures what the process really holds, which covers all that no share counts. It paces the
// garbage collector, and reports the pressure at which a node or a host stops taking on work.
//
// # Who uses it
//
// Each share is a pool that all shards and connections draw from, and the queue that it pays for refuses or drops when
// it is used up (node/memory.go, net/transport/queue.go). Pressure stops first wakes and connections, and then
// requests. A host has only the monitor, and puts its least recently used actors to sleep (actor/memory.go,
// sdkcore/host/memory.go).
package memory

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// The smallest budgets. Below them, a few of the largest frames would not fit.
const (
	MinNode Size = 512 << 20
	MinHost Size = 256 << 20
)

// Size is a number of bytes. As text it is a number and a unit, such as "4GiB" or "512MiB".
type Size int64

var units = []struct {
	name  string
	bytes Size
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}}

// UnmarshalText implements encoding.TextUnmarshaler. The empty text is 0, which picks a default.
func (s *Size) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*s = 0
		return nil
	}
	for _, unit := range units {
		number, found := strings.CutSuffix(string(text), unit.name)
		amount, err := strconv.ParseFloat(number, 64)
		bytes := amount * float64(unit.bytes)
		if found && err == nil && bytes >= 0 && bytes < math.MaxInt64/1024 {
			*s = Size(bytes)
			return nil
		}
	}
	return fmt.Errorf("%q is not an amount of memory: want one such as 4GiB or 512MiB", text)
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// String rounds down to whole MiB.
func (s Size) String() string {
	if s != 0 && s%(1<<30) == 0 {
		return fmt.Sprintf("%dGiB", s>>30)
	}
	return fmt.Sprintf("%dMiB", s>>20)
}

// Available returns the limit of the process's cgroup, or the machine's memory if that is less. It is 0 if neither is known.
func Available() Size {
	machine, _ := memlimit.FromSystem() // 0 after an error
	cgroup, err := memlimit.FromCgroup()
	if err == nil && (machine == 0 || cgroup < machine) {
		return Size(cgroup)
	}
	return Size(machine)
}

// Choose returns the budget that was asked for, or an error if that is below least. Given 0 it returns three quarters of
// what is Available. The rest is for the kernel, whose socket buffers and dirty pages count against a cgroup too.
func Choose(asked, least Size) (Size, error) {
	switch {
	case asked == 0:
		return max(Available()/4*3, least), nil
	case asked < least:
		return 0, fmt.Errorf("a memory budget of %v is too small: want at least %v", asked, least)
	}
	return asked, nil
}
