package states

import (
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// ScanRange returns a scanner of a copy's durable entries.
func (s *Table) ScanRange(c Copy) wire.Scanner {
	start, _ := c.Span()
	return func(from, to []byte, reverse bool, visit func(key, value []byte) bool) {
		from, to = slices.Concat(start, from), slices.Concat(start, to)
		entry := func(key, value []byte) bool { return visit(key[len(start):], value) }
		if reverse {
			kv.ScanBack(s.t.Reader, from, to, entry)
		} else {
			s.t.Reader.Scan(from, to, entry)
		}
	}
}
