package memory

import (
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const adviseEvery = 5 * time.Second

// hugePages asks the kernel to back Go's heap with huge pages. Under a hypervisor that saves about an eighth of the CPU
// time, and many distributions do it only on request. See journal/heavy-writes.md.
//
// A huge page is resident whole, even if the runtime has released most of it. So the request is withdrawn when memory is
// no longer ample.
type hugePages struct {
	on        bool
	advisedAt time.Time
	// anchor is some object on the heap, by which the heap is told from the process's other mappings.
	anchor *[64]byte
}

// step repeats its advice now and then, since that does not apply to memory which the runtime maps later.
func (h *hugePages) step(ample bool) {
	if !ample && !h.on || ample && time.Since(h.advisedAt) < adviseEvery {
		return
	}
	h.on, h.advisedAt = ample, time.Now()
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil || !hugePagesOnRequest() {
		return
	}
	if h.anchor == nil {
		h.anchor = new([64]byte)
	}
	start, end := regionAround(string(maps), uintptr(unsafe.Pointer(h.anchor)))
	advice := []uintptr{unix.MADV_NOHUGEPAGE}
	if ample {
		advice = []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE}
	}
	for _, a := range advice {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, a) // the kernel may be old, or have no huge page free
	}
}

// hugePagesOnRequest is false if the administrator has turned huge pages on or off for every process.
func hugePagesOnRequest() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && strings.Contains(string(setting), "[madvise]")
}

// regionAround finds, in the text of /proc/self/maps, the adjoining writable mappings of which one holds an address.
func regionAround(maps string, address uintptr) (start, end uintptr) {
	for line := range strings.Lines(maps) {
		var from, to uintptr
		var access string
		_, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access)
		if err != nil || access != "rw-p" {
			continue
		}
		if from != end {
			if end > address {
				break
			}
			start = from
		}
		end = to
	}
	if address < start || address >= end {
		return 0, 0
	}
	return start, end
}
