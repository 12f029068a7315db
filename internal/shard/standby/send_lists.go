package standby

import (
	"encoding/binary"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An election or a cut loses the queued Saves, and sending a large state whole each time could take longer than the next one
// leaves. So each Save of a state of more than a page also stores the list of keys that it wrote. To catch up, the sender follows
// the lists from the holder's number to its own, and sends the present values of those keys as a delta in pages.
//
// Lists are filed by the period in which they were written, and erased a period at a time. So no acknowledgement, move or
// destroy has anything to delete. A list that is missing only means that the state goes whole.
const (
	listPeriod = 30 * time.Second
	// A shard keeps at most so many periods, and a leader writes at most so much in each. That bounds them in a cut of any length.
	maxListPeriods, listBytesPerPeriod = 20, 4 << 20
	// keyOverhead is about what a list takes on disk, and a key in memory, beside its own bytes.
	keyOverhead = 64
)

// lists writes and erases the lists of changed keys.
type lists struct {
	t       *lead.Term
	period  uint64
	written int // in that period
	scratch kv.Batch
}

func listPeriodAt(age time.Duration) uint64 { return uint64(max(0, age) / listPeriod) }

func listPrefix(period uint64, id string) string { return lead.Number(period) + id }

// write stores a Save's list under the number from which it starts. The value is the number at which it ends, and then the keys.
func (l *lists) write(b *wire.Binding, save states.Save) {
	if l.written >= listBytesPerPeriod || save.To == save.From || l.t.DiskSpace().RefusesGrowth() {
		return
	}
	l.scratch = append(l.scratch[:0], save.To.Encode()...)
	for _, e := range save.Entries {
		if states.CopiedFor(b, e.Key) {
			l.scratch = append(binary.AppendUvarint(l.scratch, uint64(len(e.Key))), e.Key...)
		}
		if len(l.scratch) > wire.PageBytes {
			return
		}
	}
	l.written += len(l.scratch) + keyOverhead
	l.t.Write(kv.Put, lead.KeyLists, listPrefix(l.period, b.Id), save.From.Encode(), l.scratch)
}

// trim erases, once in each period, the lists that are older than any write that the standby may lack.
func (l *lists) trim(lag time.Duration) {
	period := listPeriodAt(l.t.Age())
	if period == l.period {
		return
	}
	l.period, l.written = period, 0
	oldest := listPeriodAt(l.t.Age() - min(lag+listPeriod, (maxListPeriods-1)*listPeriod))
	l.t.Scan(lead.KeyLists, "", nil, func(key, _ []byte) bool {
		if lead.ParseNumber(key) < oldest {
			l.t.Erase(lead.KeyLists, "", lead.Number(oldest))
		}
		return false
	})
}

// changes is the keys that differ between a holder's copy and a later state. It first gathers them, and then reads their values.
type changes struct {
	base    states.SaveNumber // the holder's
	reached states.SaveNumber // by the lists that have been read
	period  uint64            // in which to look next
	keys    []string          // whose values are yet to be read
	seen    map[string]bool
	bytes   int
}

func (l *lists) changesSince(base states.SaveNumber) *changes {
	return &changes{base: base, reached: base, period: l.period - min(l.period, maxListPeriods), seen: map[string]bool{}}
}

// gather reads a page of lists. It reports false if they do not lead to the upload's number, or are too long.
func (c *changes) gather(s *sender, u *upload) bool {
	room := wire.PageBytes
	s.credit -= cursorCost
	s.t.Scan(lead.KeyLists, listPrefix(c.period, u.actor.binding.Id), c.reached.Encode(), func(from, value []byte) bool {
		if states.ParseNumber(from) != c.reached {
			return false
		}
		c.reached, room = states.ParseNumber(value), room-len(value)-keyOverhead
		for rest := value[states.NumberLength:]; len(rest) > 0; {
			length, n := binary.Uvarint(rest)
			if key := rest[n : n+int(length)]; !c.seen[string(key)] {
				c.keys, c.bytes = append(c.keys, string(key)), c.bytes+len(key)+keyOverhead
				c.seen[c.keys[len(c.keys)-1]] = true
			}
			rest, s.credit = rest[n+int(length):], s.credit-scanCost
		}
		return room > 0 && c.reached != u.to
	})
	if room > 0 {
		c.period++
	}
	return c.bytes <= s.main.window() && (c.reached == u.to || c.period <= s.lists.period)
}

// fill reads on. Each value is of whatever state the store has at the time, so the upload's overlay is made only after the last.
// It reports false if the state must go whole.
func (c *changes) fill(o *outbound, u *upload) bool {
	if c.reached != u.to {
		return c.gather(o.s, u)
	}
	a := u.actor
	for size := 0; len(c.keys) > 0 && size < o.pageBytes() && (size == 0 || o.s.credit > 0); c.keys = c.keys[1:] {
		e := &wire.Entry{Key: []byte(c.keys[0])}
		value, found := o.s.states.StoredValue(states.Of(a.binding), c.keys[0])
		if e.Deleted = !found || o.brief(a, e.Key, value); !e.Deleted {
			e.Value = value
		}
		u.omits = u.omits || found && e.Deleted
		u.page, size = append(u.page, e), size+len(e.Key)+len(e.Value)+entryOverhead
		o.s.credit -= readCost + byteCost*time.Duration(len(value))
	}
	u.read = len(c.keys) == 0
	return !u.read || u.settleNumber(o)
}
