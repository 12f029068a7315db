package state

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"berth.dev/berth/internal/wire"
)

// view is a span of a shard as it was at one moment: Pebble's keys, under those of the buffers.
type view struct {
	shard  wire.Shard
	span   span
	layers []layer // newest first
	it     *pebble.Iterator
	began  bool
	back   bool // it is visited from its end: see backward.go
}

// layer is what one buffer held, and which of its entries are yet to be visited.
type layer struct {
	writes
	views    *atomic.Int32 // the buffer's
	left     []ordered
	unsorted []stretch // all after those
	helping  int
	back     bool
}

// A scan that stops early, as one for a page of a large state does, must not pay to sort all that lies beyond.
// So a layer is sorted in helpings, which grow fast, since each looks at every stretch that is left.
const firstHelping, helpingGrowth = 256, 4

func (l *layer) refill() {
	for len(l.left) == 0 && len(l.unsorted) > 0 {
		l.helping = min(max(firstHelping, helpingGrowth*l.helping), len(l.entries))
		if l.back {
			l.left, l.unsorted = l.takeLast(l.unsorted, l.helping)
		} else {
			l.left, l.unsorted = l.take(l.unsorted, l.helping)
		}
	}
}

func (l *layer) next() []byte { return l.key(l.left[0].entry) }

// view captures a span. It does not touch the disk.
func (db *DB) view(shard wire.Shard, s span) (*view, error) {
	lower := appendKey(make([]byte, 0, 2*prefixSize+len(s.from)+len(s.to)), shard, s.from)
	upper := appendKey(lower[len(lower):], shard, s.to)
	if s.to == nil {
		upper = keyRange(shard).End
	}
	v, pending := &view{shard: shard, span: s}, &db.shards[shard]
	pending.Lock()
	defer pending.Unlock() // not before the iterator is made, or it could be newer than the layers
	for _, b := range pending.buffers() {
		if b != nil {
			b.views.Add(1)
			v.layers = append(v.layers, layer{writes: b.capture(s), views: &b.views})
		}
	}
	var err error
	v.it, err = db.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return v, err
}

// each visits keys in order until visit refuses one, which is where the next call begins.
func (v *view) each(visit func(key, value []byte) bool) (finished bool, err error) {
	if !v.began {
		v.began = true
		for i := range v.layers {
			l := &v.layers[i]
			l.unsorted, l.back = l.stretches(v.span), v.back
			l.refill()
		}
		v.start()
	}
	for {
		if err := v.it.Error(); err != nil {
			return false, err
		}
		key, newest := v.least()
		if newest < 0 {
			return true, nil
		}
		switch hidden, erased := v.erased(key, newest); {
		case newest < len(v.layers):
			l := &v.layers[newest]
			if value, ok := l.value(l.left[0].entry); ok && !erased && !visit(key, value) {
				return false, nil
			}
		case erased:
			v.skip(hidden)
			continue
		default:
			if value, err := v.it.ValueAndErr(); err != nil || !visit(key, value) {
				return false, err
			}
		}
		v.pass(key)
	}
}

// least returns the next key and the newest layer that has it, counting Pebble as the last. If there is none, that is -1.
func (v *view) least() (key []byte, newest int) {
	newest = -1
	for i := range v.layers {
		l := &v.layers[i]
		if len(l.left) == 0 {
			continue
		}
		if next := l.next(); newest < 0 || v.before(next, key) {
			key, newest = next, i
		}
	}
	if v.it.Valid() && (newest < 0 || v.before(v.it.Key()[prefixSize:], key)) {
		return v.it.Key()[prefixSize:], len(v.layers)
	}
	return key, newest
}

// erased finds the span by which a newer layer has erased a layer's key.
func (v *view) erased(key []byte, layer int) (span, bool) {
	for newer := range layer {
		if e, ok := v.layers[newer].erased.find(key); ok {
			return e.span, true
		}
	}
	return span{}, false
}

// pass moves beyond a key. The iterator goes last, since the key may be in its memory.
func (v *view) pass(key []byte) {
	for i := range v.layers {
		if l := &v.layers[i]; len(l.left) > 0 && bytes.Equal(l.next(), key) {
			l.left = l.left[1:]
			l.refill()
		}
	}
	if v.it.Valid() && bytes.Equal(v.it.Key()[prefixSize:], key) {
		v.step()
	}
}
