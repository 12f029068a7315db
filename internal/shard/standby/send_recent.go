package standby

import (
	"bytes"
	"encoding/binary"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A new leader lacks its predecessor's queue, which had about the last second's writes. To find those among the placements takes
// time that grows with the shard, and they would be lost with the home meanwhile. So each batch also stores the keys of the actors
// that it changes, under its beat, and a scan reads those first. See journal/restarting-a-stream.md.

// recentPeriod is how often the keys of the period before the last are erased.
const recentPeriod = 30 * time.Second

// recent writes, reads and erases those keys. It lists every namespace's, since this leader may not know yet that one is copied.
type recent struct {
	t     *lead.Term
	on    bool
	keys  []byte // of the open batch: how much each shares with the last, the length of the rest, and the rest
	last  string
	filed uint64 // no record has a higher beat

	reviewAt time.Duration // an age
}

// extent says how far back the records go. Once it is stored every leader keeps them, whichever version its node has heard of.
type extent struct {
	from   uint64 // no change that was made at this beat or a later one is missing
	next   uint64 // what the next erasure makes of from
	nextAt time.Duration
}

func (r *recent) open(t *lead.Term) {
	r.t, r.filed, t.BeforePropose = t, t.OwnBeat(), r.file
	_, r.on = r.extent()
}

func (r *recent) extent() (extent, bool) {
	value, found := r.t.Read(lead.Recent, "")
	if !found {
		return extent{}, false
	}
	return extent{lead.ParseNumber(value), lead.ParseNumber(value[8:]), time.Duration(lead.ParseNumber(value[16:]))}, true
}

func (r *recent) setExtent(from uint64) {
	value := lead.Number(from) + lead.Number(r.t.OwnBeat()+1) + lead.Number(uint64(r.t.Age()+recentPeriod))
	r.t.PutValue(lead.Recent, "", []byte(value))
}

// note belongs in the batch that changes an actor.
func (r *recent) note(key string) {
	if !r.on || key == r.last {
		return
	}
	shared := 0
	for shared < min(len(key), len(r.last)) && key[shared] == r.last[shared] {
		shared++
	}
	r.keys = binary.AppendUvarint(binary.AppendUvarint(r.keys, uint64(shared)), uint64(len(key)-shared))
	r.keys, r.last = append(r.keys, key[shared:]...), key
}

// file ends a batch. Only one with a Save has a beat of its own, and to raise that for another could hide a loss of data.
func (r *recent) file() {
	if len(r.keys) == 0 {
		return
	}
	key := binary.BigEndian.AppendUint64(make([]byte, 0, 16), r.t.OwnBeat())
	if r.t.OwnBeat() == r.filed {
		key = binary.BigEndian.AppendUint64(key, r.t.Random())
	}
	r.t.Write(kv.Put, lead.Recent, "", key, r.keys)
	r.keys, r.last, r.filed = r.keys[:0], "", r.t.OwnBeat()
}

// review begins the records if some namespace is copied, and erases the old ones.
func (r *recent) review(copies bool) {
	r.on = r.on || copies && r.t.ClusterVersion() >= wire.Version4
	if !r.on || r.t.Age() < r.reviewAt {
		return
	}
	r.reviewAt = r.t.Age() + recentPeriod/8
	switch e, found := r.extent(); {
	case !found:
		r.setExtent(r.t.OwnBeat() + 1)
	case r.t.Age() >= e.nextAt && r.filed >= e.from:
		r.t.Erase(lead.Recent, lead.Number(0), lead.Number(e.next))
		r.setExtent(e.next)
	}
}

// page returns a namespace's keys from one record on, up to a beat, and how many keys it has read. It also returns the record at
// which to go on, or nil at the end. It reports false if some of those records are gone.
func (r *recent) page(namespace string, from []byte, until uint64) (keys []candidate, read int, next []byte, complete bool) {
	if e, found := r.extent(); !found || e.from > lead.ParseNumber(from) {
		return nil, 0, nil, false
	}
	var key []byte
	prefix, seen := []byte(namespace+"/"), map[string]bool{}
	r.t.Scan(lead.Recent, "", from, func(stored, value []byte) bool {
		if lead.ParseNumber(stored) > until {
			return false
		}
		if read >= scanRecords {
			next = bytes.Clone(stored)
			return false
		}
		for ; len(value) > 0; read++ {
			shared, n := binary.Uvarint(value)
			length, m := binary.Uvarint(value[n:])
			key, value = append(key[:shared], value[n+m:][:length]...), value[n+m+int(length):]
			if own, is := bytes.CutPrefix(key, prefix); is && !seen[string(own)] {
				keys = append(keys, candidate{key: string(own)})
				seen[keys[len(keys)-1].key] = true
			}
		}
		return true
	})
	return keys, read, next, true
}
