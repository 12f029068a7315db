//go:build !race

package memory

import (
	"bytes"
	"testing"
	"unsafe"
)

func TestSettingAddressesAsideTakesNoMemory(t *testing.T) {
	before := anonymousBytes()
	setAside(1 << 30)
	if grown, live := anonymousBytes()-before, readHeap().live; grown > 1<<28 || live > 1<<28 {
		t.Errorf("the process grew by %d bytes, and %d are live", grown, live)
	}
}

func TestPopulatingAPageThatIsInUseKeepsItsContent(t *testing.T) {
	used := bytes.Repeat([]byte{7}, 2*hugePage)
	populate(uintptr(roundUp(int64(uintptr(unsafe.Pointer(&used[0]))))))
	if bytes.Count(used, []byte{7}) != len(used) {
		t.Error("it has changed")
	}
}

func TestPagesAreMadeReadyOnlyAheadOfAGrowingHeap(t *testing.T) {
	p := prefaulter{size: 2048 << 20}
	for _, step := range []struct { // one after another, in MiB
		name                    string
		end, resident, from, to int64
	}{
		{"it is idle", 0, 50, 0, 0},
		{"it grows slowly", 2, 50, 2, 16},
		{"it grows fast", 102, 150, 102, 170},
		{"it grows into pages that are ready", 132, 200, 170, 200},
		{"it stops", 132, 200, 0, 0},
		{"it shrinks", 40, 150, 0, 0},
		{"it grows again", 60, 170, 60, 128},
		{"the process nears its bound", 160, 2038, 160, 170},
		{"and passes it", 260, 2100, 0, 0},
		{"the heap nears the end of the addresses", 2040, 1000, 2040, 2048},
	} {
		from, to := p.advance(step.end<<20, step.resident<<20, prefaultEvery)
		if to-from != (step.to-step.from)<<20 || to > from && from != step.from<<20 {
			t.Errorf("when %s: from %d to %d MiB", step.name, from>>20, to>>20)
		}
	}
}
