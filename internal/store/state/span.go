package state

import (
	"bytes"
	"slices"
	"sort"
)

// span is the keys from one up to, and not including, another. If that is nil, it has no end.
type span struct{ from, to []byte }

func (s span) contains(key []byte) bool { return bytes.Compare(s.from, key) <= 0 && s.endsAfter(key) }

func (s span) endsAfter(key []byte) bool { return s.to == nil || bytes.Compare(s.to, key) > 0 }

// erasure hides, within a span that has an end, a buffer's first entries and all that is older than the buffer.
type erasure struct {
	span
	before int // entry
}

// erasures are in order, and do not overlap.
type erasures []erasure

func (es erasures) find(key []byte) (erasure, bool) {
	i := sort.Search(len(es), func(i int) bool { return es[i].endsAfter(key) })
	if i == len(es) || !es[i].contains(key) {
		return erasure{}, false
	}
	return es[i], true
}

func (es erasures) overlapping(s span) (first, end int) {
	first = sort.Search(len(es), func(i int) bool { return es[i].endsAfter(s.from) })
	end = sort.Search(len(es), func(i int) bool { return !s.endsAfter(es[i].from) })
	return first, end
}

// hideAllBefore returns the entry before which all that is in a span has been erased at once, or 0. A table that is cleared now and
// then, as that of votes is, would otherwise have all its dead writes sorted by a new leader's scan.
func (es erasures) hideAllBefore(s span) int {
	if e, ok := es.find(s.from); ok && s.to != nil && bytes.Compare(s.to, e.to) <= 0 {
		return e.before
	}
	return 0
}

// add lays a later erasure over the others.
func (es *erasures) add(e erasure) {
	if bytes.Compare(e.from, e.to) >= 0 {
		return
	}
	first, end := es.overlapping(e.span)
	pieces := erasures{e}
	if first < end {
		if left := (*es)[first]; bytes.Compare(left.from, e.from) < 0 {
			pieces = erasures{{span{left.from, e.from}, left.before}, e}
		}
		if right := (*es)[end-1]; right.endsAfter(e.to) {
			pieces = append(pieces, erasure{span{e.to, right.to}, right.before})
		}
	}
	*es = slices.Replace(*es, first, end, pieces...)
}
