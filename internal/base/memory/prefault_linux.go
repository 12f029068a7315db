//go:build !race

package memory

import (
	"runtime/debug"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"berth.dev/berth/internal/base/wakeup"
)

const (
	hugePage = 2 << 20
	// maxPrefaulted bounds the addresses that are set aside, since the runtime keeps 1 MiB of records for each GiB of them.
	maxPrefaulted = 4 << 30
	// Memory is made ready for this long at the rate at which the heap is growing, but no further than maxLead.
	leadTime = 250 * time.Millisecond
	maxLead  = 64 << 20
	// prefaultEvery is how often a heap that is growing is looked at.
	prefaultEvery = 50 * time.Millisecond
)

var prefaulting sync.Once

// Prefault keeps huge pages ready just beyond the end of a heap that is growing, while the process holds less than so many bytes.
// That spares the threads that serve calls most page faults and misses in the TLB. Only a process's first call has any effect.
//
// The kernel may take long to find and clear a huge page, so only a goroutine that nobody waits for asks for one, and only where
// the heap has yet to reach. See journal/prefaulting-the-heap.md.
func Prefault(bytes int64) {
	prefaulting.Do(func() {
		if readHeap().mapped < maxLead { // or setting the addresses aside would take a long collection
			go setAside(min(bytes, maxPrefaulted)).run()
		}
	})
}

// prefaulter follows the end of the heap. The runtime uses the lowest free addresses first, so that is about as far from
// the heap's start as the heap is large. A wrong guess costs only time, since making a page ready never changes its content.
type prefaulter struct {
	start, size int64
	below       int64 // the heap's size when it reached start
	end         int64 // how far from start the heap reached at the last look
	ready       int64 // and how far pages have been made ready
}

// setAside has the runtime map the addresses that the heap will grow into. It touches none of them.
func setAside(size int64) *prefaulter {
	below := readHeap().mapped
	var room strings.Builder // make would clear all of it, if any part had been used before
	room.Grow(int(size))
	room.WriteByte(0)
	start := uintptr(unsafe.Pointer(unsafe.StringData(room.String())))
	room.Reset()
	debug.FreeOSMemory()
	return &prefaulter{start: roundUp(int64(start)), size: size - hugePage, below: below}
}

func roundUp(bytes int64) int64 { return (bytes + hugePage - 1) &^ (hugePage - 1) }

func (p *prefaulter) run() {
	for last := time.Now(); ; {
		before, now := p.end, time.Now()
		from, to := p.advance(readHeap().mapped-p.below, anonymousBytes(), now.Sub(last))
		for last = now; from < to; from += hugePage {
			populate(uintptr(p.start + from))
		}
		if p.end-before >= hugePage {
			time.Sleep(prefaultEvery)
		} else {
			<-wakeup.After(maxPause)
		}
	}
}

// advance takes the heap's new end, and returns the range to make ready, which may be empty.
func (p *prefaulter) advance(end, resident int64, elapsed time.Duration) (from, to int64) {
	growth := end - p.end
	if p.end = end; growth <= -hugePage { // the runtime gives back the highest addresses first
		p.ready = 0
	}
	lead := min(growth*leadTime.Milliseconds()/max(elapsed, prefaultEvery).Milliseconds(), maxLead, p.size/16)
	if lead < hugePage {
		return 0, 0
	}
	// What the heap never reaches stays resident, since only the runtime could tell that it is unused.
	from = roundUp(max(p.ready, end))
	p.ready = max(from, min(end+lead+2*hugePage, p.size, from+p.size-resident)&^(hugePage-1))
	return from, p.ready
}

// populate withdraws its advice, so that no other thread waits for a huge page if the runtime gives this one back and needs it again.
// A kernel that refuses any of it supplies small pages as they are used.
func populate(page uintptr) {
	for _, advice := range [...]uintptr{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_NOHUGEPAGE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, advice)
	}
}
