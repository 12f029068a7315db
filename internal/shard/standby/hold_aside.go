package standby

import (
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// A copy that is set aside may be all that is left of some answered writes, and no disk says whether it is.
// So it goes only with its actor, or when an operator discards it. The status counts such copies.

// earlierExpiry is how long after its setting aside release 0.3.0 erases a copy. Records date a copy by that time.
const earlierExpiry = 7 * 24 * time.Hour

// stamp dates a copy that is being set aside.
func (s *records) stamp(old *wire.CopySetAside) {
	old.Expires = s.age() + uint64(earlierExpiry.Milliseconds())
	s.setAsideChanged = true
}

// setAsideFor never overstates how long ago a copy was set aside, since a shard's age never gains on real time.
func (s *records) setAsideFor(old *wire.CopySetAside) time.Duration {
	return s.since(old.Expires - min(old.Expires, uint64(earlierExpiry.Milliseconds())))
}

// dropSetAside erases the copies that are due. The caller saves the record.
func (s *records) dropSetAside(r *wire.CopyRecord, due func(*wire.CopySetAside) bool) {
	r.SetAside = slices.DeleteFunc(r.SetAside, func(old *wire.CopySetAside) bool {
		drop := due(old)
		if drop {
			s.states.Erase(setAsideCopy(r, old))
			s.setAsideChanged = true
		}
		return drop
	})
}

// setAsideTally counts the copies that are set aside, in each pass of the sweep. A saved count would go wrong under a leader of 0.3.0.
type setAsideTally struct {
	last, sofar copyCount
	counted     bool // a pass has ended
}

type copyCount struct{ copies, bytes uint64 }

func (c *copyCount) add(old *wire.CopySetAside) {
	c.copies++
	c.bytes += uint64(max(0, old.Traits.GetStateBytes()))
}

func (t *setAsideTally) visit(r *wire.CopyRecord) {
	for _, old := range r.SetAside {
		t.sofar.add(old)
	}
}

func (t *setAsideTally) endPass() { *t = setAsideTally{last: t.sofar, counted: true} }

// SetAside counts the copies that are set aside, as of the sweep's last pass or, if the present one has found more, of that.
func (h *Holder) SetAside() *wire.SetAsideReport {
	t := &h.sweep.tally
	return &wire.SetAsideReport{Copies: max(t.last.copies, t.sofar.copies), Bytes: max(t.last.bytes, t.sofar.bytes), Counting: !t.counted}
}

// Discard erases the copies that an operator has given up, in one page of records. Its answer must wait for that to commit.
func (h *Holder) Discard(m *wire.Discard) *wire.Discarded {
	prefix := ""
	if m.Namespace != "" {
		prefix = m.Namespace + "/"
	}
	var keys []string
	next := h.records.scan(max(m.From, prefix), MaxSpares, func(key string, r *wire.CopyRecord) {
		if len(r.SetAside) > 0 && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	})
	var erased copyCount
	due := func(old *wire.CopySetAside) bool {
		if uint64(h.records.setAsideFor(old).Milliseconds()) < m.OlderThanMs {
			return false
		}
		erased.add(old)
		return true
	}
	for _, key := range keys {
		if r := h.records.get(key); r != nil { // the scan missed what is yet to commit
			h.records.dropSetAside(r, due)
			h.records.put(key, r)
			h.t.FlushIfFull()
		}
	}
	answer := &wire.Discarded{Seq: m.Seq, Copies: erased.copies, Bytes: erased.bytes}
	if strings.HasPrefix(next, prefix) {
		answer.Next = next
	}
	return answer
}
