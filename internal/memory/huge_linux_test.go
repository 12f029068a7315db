package memory

import "testing"

func TestTheHeapIsTheWritableRegionAroundAnAddress(t *testing.T) {
	const maps = `1000-2000 rw-p 00000000 00:00 0
2000-4000 ---p 00000000 00:00 0
4000-5000 rw-p 00000000 00:00 0 [anon: Go: heap]
5000-7000 rw-p 00000000 00:00 0 [anon: Go: heap]
7000-9000 ---p 00000000 00:00 0
9000-a000 rw-p 00000000 00:00 0
`
	for address, want := range map[uintptr][2]uintptr{
		0x4800: {0x4000, 0x7000}, 0x6000: {0x4000, 0x7000}, 0x9000: {0x9000, 0xa000}, 0x3000: {}, 0xb000: {},
	} {
		start, end := regionAround(maps, address)
		if got := [2]uintptr{start, end}; got != want {
			t.Errorf("around %x: got %x, want %x", address, got, want)
		}
	}
}
