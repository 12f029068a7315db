package standby

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An election or a cut loses the queued Saves, and sending a large state whole each time could take longer than the next one
// leaves. So each Save of a state of more than a page also stores the list of keys that it wrote. To catch up, the sender follows
// the lists from the holder's number to its own, and sends the values that those keys have in one cursor as a delta in pages.
//
// Lists are filed by the period in which they were written, and erased a period at a time. So no acknowledgement, move or
// destroy has anything to delete. A list that is missing only means that the state goes whole.
const (
	listPeriod = 30 * time.Second
	// A shard keeps at most so many periods, and a leader writes at most so much in each. That bounds them in a cut of any length.
	maxListPeriods, listBytesPerPeriod = 20, 4 << 20
	// keyOverhead is about what a list takes on disk, and a key in memory, beside its own bytes.
	keyOverhead = 64
	// maxGathered bounds the keys that are sorted in one step.
	maxGathered = 1 << 20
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

// changes is the keys that differ between a holder's copy and what an upload's cursor sees. It gathers as many as fit in memory,
// reads their values, and gathers the next. A key that comes up again has the same value, so pages may still overtake each other.
type changes struct {
	base    states.SaveNumber // the holder's
	reached states.SaveNumber // by the lists that have been read
	period  uint64            // in which to look next

	gathered map[string]bool
	bytes    int      // of those
	keys     []string // in order, whose values are yet to be read
	sent     int64    // bytes of values
	gap      gap      // the last that the cursor has crossed
}

// gap is a range in which a cursor has no key. To cross one the store steps over each key that was deleted there,
// so to look for each of those would take time that grows as their square.
type gap struct {
	from, to string
	endless  bool
}

func (g gap) has(key string) bool { return key >= g.from && (g.endless || key < g.to) }

func (l *lists) changesSince(base states.SaveNumber) *changes {
	return &changes{base: base, reached: base, period: l.period - min(l.period, maxListPeriods), gathered: map[string]bool{}}
}

// fill reads on. It reports false if the state must go whole.
func (c *changes) fill(o *outbound, u *upload) bool {
	switch {
	case len(c.keys) > 0:
		return c.readValues(o, u)
	case c.reached != u.opened && c.bytes < min(o.window(), maxGathered):
		return c.gather(o.s, u)
	}
	c.keys, c.bytes = slices.Sorted(maps.Keys(c.gathered)), 0
	clear(c.gathered)
	o.s.effort -= cursorEffort + scanEffort*len(c.keys)
	u.read = len(c.keys) == 0
	u.cursor.Seek([]byte(wire.RestorationKey))
	open := u.cursor.Each(func(key, value []byte) bool {
		u.readNote(key, value)
		return false
	})
	// If the same keys come up again and again, the whole state is less.
	return open && !u.partial && (u.read || c.sent <= u.traits.StateBytes)
}

// gather reads a page of lists. It reports false if they do not lead to the cursor's number.
func (c *changes) gather(s *sender, u *upload) bool {
	room := min(s.main.pageBytes(), maxGathered/16) // a short key takes several times as much in memory
	s.effort -= cursorEffort
	s.t.Scan(lead.KeyLists, listPrefix(c.period, u.actor.binding.Id), c.reached.Encode(), func(from, value []byte) bool {
		if states.ParseNumber(from) != c.reached {
			return false
		}
		c.reached, room = states.ParseNumber(value), room-len(value)-keyOverhead
		for rest := value[states.NumberLength:]; len(rest) > 0; {
			length, n := binary.Uvarint(rest)
			if key := rest[n : n+int(length)]; !c.gathered[string(key)] {
				c.gathered[string(key)], c.bytes = true, c.bytes+len(key)+keyOverhead
			}
			rest, s.effort = rest[n+int(length):], s.effort-scanEffort
		}
		return room > 0 && c.reached != u.opened
	})
	if room > 0 {
		c.period++
	}
	return c.reached == u.opened || c.period <= s.lists.period
}

// readValues reads a page. Keys that follow each other, as those of a large write do, need only one seek.
func (c *changes) readValues(o *outbound, u *upload) bool {
	size := 0
	wanted := func() bool { return len(c.keys) > 0 && size < o.pageBytes() && (size == 0 || o.s.effort > 0) }
	take := func(value []byte, found bool) {
		e := &wire.Entry{Key: []byte(c.keys[0])}
		if e.Deleted = !found || o.leavesOut(u.actor, e.Key, value, &u.briefBytes); !e.Deleted {
			e.Value = bytes.Clone(value)
		}
		u.omits = u.omits || found && e.Deleted
		u.page, size, c.keys = append(u.page, e), size+len(e.Key)+len(e.Value)+entryOverhead, c.keys[1:]
		c.sent += int64(len(e.Value))
		o.s.effort -= scanEffort + len(value)/bytesPerEffort
	}
	for wanted() {
		if c.gap.has(c.keys[0]) {
			take(nil, false)
			continue
		}
		crossed := gap{endless: true}
		u.cursor.Seek([]byte(c.keys[0]))
		o.s.effort -= readEffort
		open := u.cursor.Each(func(key, value []byte) bool {
			if string(key) != c.keys[0] {
				crossed = gap{to: string(key)}
				return false
			}
			take(value, true)
			return wanted()
		})
		if !open {
			return false
		}
		if wanted() {
			crossed.from = c.keys[0]
			c.gap = crossed
		}
	}
	return true
}
