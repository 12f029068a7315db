package state

import (
	"bytes"
	"math"
	"slices"
)

// ScanBack implements kv.BackwardReader.
func (r *reader) ScanBack(from, to []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, to) >= 0 {
		return
	}
	v, err := r.db.view(r.shard, span{from, to})
	r.check(err)
	defer func() { r.check(v.finish()) }()
	v.back = true
	_, err = v.each(visit)
	r.check(err)
}

// before reports whether a is visited before b.
func (v *view) before(a, b []byte) bool {
	if v.back {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

func (v *view) start() {
	if v.back {
		v.it.Last()
	} else {
		v.it.First()
	}
}

func (v *view) step() {
	if v.back {
		v.it.Prev()
	} else {
		v.it.Next()
	}
}

func (v *view) skip(erased span) {
	if v.back {
		v.it.SeekLT(appendKey(nil, v.shard, erased.from))
	} else {
		v.it.SeekGE(appendKey(nil, v.shard, erased.to))
	}
}

// takeLast is take for the greatest keys, and returns the greatest first.
func (w *writes) takeLast(stretches []stretch, most int) (found []ordered, left []stretch) {
	var least []byte // of the keys that are taken
	for _, s := range stretches {
		if s.end-s.entry > most && bytes.Compare(w.key(s.end-most), least) > 0 {
			least = w.key(s.end - most)
		}
	}
	tails := make([]stretch, 0, len(stretches))
	left = stretches[:0]
	for _, s := range stretches {
		cut := w.seek(s, least)
		if cut < s.end {
			tails = append(tails, stretch{s.head, cut, s.end})
		}
		if s.entry < cut {
			left = append(left, stretch{s.head, s.entry, cut})
		}
	}
	found, _ = w.take(tails, math.MaxInt)
	slices.Reverse(found)
	return found, left
}
