package host

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A call's writes that do not fit one Save go through a journal among the actor's own entries, in three phases:
//
//  1. Each part of the keys is saved as one entry. Those count for nothing yet.
//  2. The call's usual Save, with its receipt, typed state and messages, adds the entry wire.JournalKey. That is the commit.
//  3. A Save for each part writes its keys and deletes it. The last deletes wire.JournalKey.
//
// Every state on the way is valid, so homes copy, move and back it up as any other. A generation that loads a committed journal
// finishes it, and one that loads only parts deletes them. See journal/large-writes.md.

const (
	// A part ends once it has so many bytes, or keys. Each key costs its home far more than its bytes.
	partBytes, partKeys = MaxWrites / 2, 8 << 10

	markBytes = 8 // the mark's value is the actor's size once the journal is gone
)

// journal is the Saves that an actor owes for its large writes. It is nil if there are none.
type journal struct {
	steps []journalStep // that come before the backlog's Save

	// If the backlog's Save is to commit a journal: its parts, their size, and how much their writes add to the actor's.
	parts         [][]*wire.Entry
	bytes, growth int64
	// tolerated means that the latest journal was begun on a full disk, within its tolerance. It frees nothing until it is applied.
	tolerated bool
}

// journalStep is one Save.
type journalStep struct {
	entries []*wire.Entry
	kind    stepKind
	size    int64 // that it declares for the actor
}

// stepKind says what a Save does for a journal.
type stepKind uint8

const (
	noStep   stepKind = iota
	staging           // its entries are saved as a part
	clearing          // it applies or deletes parts
)

// acknowledged returns the number of the last Save that the home has committed.
func (a *actor) acknowledged() uint64 {
	w := a.work
	if n := len(w.uncopied.saves); n > 0 {
		return w.uncopied.saves[n-1].seq + w.staged
	}
	return a.saved + w.staged
}

// ahead counts the Saves that come before the backlog's, and behind those that will follow it.
func (j *journal) ahead() uint64 {
	if j == nil {
		return 0
	}
	return uint64(len(j.steps))
}

func (j *journal) behind() uint64 {
	if j == nil {
		return 0
	}
	return uint64(len(j.parts))
}

// keyWrites returns the size of the call's writes to keys, without the typed state.
func (c *Call) keyWrites() int {
	if typed, ok := c.writes.get(""); ok {
		return c.writes.size - len(typed) - entryOverhead
	}
	return c.writes.size
}

// checkLargeWrites returns the limit that a call has broken, if it has written more than one Save holds.
func (c *Call) checkLargeWrites() *wire.Error {
	switch {
	case c.written()-c.keyWrites() > MaxWrites:
		return wire.Errorf(wire.CodeTooLarge, "the call wrote more than the limit of %d bytes beside its keys and values%s", MaxWrites, c.sharedAdvice())
	case c.writes.keyBytes > MaxWrittenKeys:
		return wire.Errorf(wire.CodeTooLarge, "the keys that the call wrote, with %d bytes more for each, are over the limit of %d bytes", entryOverhead, MaxWrittenKeys)
	case c.keyWrites()-c.writes.keyBytes > MaxWrittenValues:
		return wire.Errorf(wire.CodeTooLarge, "the values that the call wrote are over the limit of %d bytes", MaxWrittenValues)
	}
	return nil
}

// mayJournal returns why a call that needs a journal cannot have one now, or nil.
func (s *Shard) mayJournal(c *Call) *wire.Error {
	namespace := wire.NamespaceOf(c.actor.key)
	switch q := s.quotas[namespace]; {
	case !s.tasks.allowed: // a node of release 0.1.0 could give the actor to a host that ignores journals
		return wire.Errorf(wire.CodeTooLarge, "the call wrote more than %d bytes, which is the limit until `berth upgrade finish`", MaxWrites)
	case q == nil, c.Hook && c.actor.work.parting && q.limitsHooks:
	case q.disk != nil && !q.toleratesJournal(s.now, c):
		return &wire.Error{Code: wire.CodeDiskFull, Detail: q.disk.Detail}
	}
	return nil
}

// toleratesJournal reports whether a call only deletes from its database, and may stage that in the room that hooks have on a full disk.
// The namespace must not be ahead of its rate, or the home could refuse a part.
func (q *quota) toleratesJournal(now time.Duration, c *Call) bool {
	return q != nil && q.disk.GetNoGrowth() && now >= q.pausedUntil && c.relievesDatabase()
}

func (s *Shard) partBytes() int { return cmp.Or(s.cfg.JournalPart, partBytes) }

func (s *Shard) needsJournal(c *Call) bool { return c.written() > 2*s.partBytes() && c.keyWrites() > 0 }

// typedState returns the writes without those to keys.
func (w *writes) typedState() (typed writes) {
	if value, ok := w.get(""); ok {
		typed.set("", value)
	}
	return typed
}

// beginJournal queues the Saves that stage a large call's keys.
func (s *Shard) beginJournal(c *Call) {
	a := c.actor
	if a.journal == nil {
		a.journal = new(journal)
	}
	j, w := a.journal, a.work
	j.tolerated = s.quotas.of(a).toleratesJournal(s.now, c)
	typed := c.writes.typedState()
	j.parts, j.bytes = splitIntoParts(&c.writes, s.partBytes()), 0
	j.growth = c.growth() - typed.growthOver(a.state)
	for _, part := range j.parts {
		j.bytes += wire.EntrySize(len(part[len(part)-1].Key)-1, 0)
		for _, e := range part {
			j.bytes += wire.EntrySize(len(e.Key), len(e.Value))
		}
		j.steps = append(j.steps, journalStep{part, staging, w.declared + j.bytes})
	}
	// No handler may start before the commit, or its writes would be saved first, and the parts would then undo them.
	w.backlog.journalBytes = maxBacklog
}

func splitIntoParts(all *writes, most int) (parts [][]*wire.Entry) {
	size := most
	for key, value := range all.all() {
		if key == "" {
			continue
		}
		if size >= most || len(parts[len(parts)-1]) == partKeys {
			parts, size = append(parts, nil), 0
		}
		last := &parts[len(parts)-1]
		*last, size = append(*last, &wire.Entry{Key: entryKey(key), Value: value, Deleted: value == nil}), size+len(key)+len(value)
	}
	return parts
}

// commit makes the backlog's Save commit the parts that have been staged, if any have.
func (j *journal) commit(m *wire.Save) {
	if j == nil || j.parts == nil {
		return
	}
	final := m.StateBytes
	m.Entries = slices.Insert(m.Entries, 0, &wire.Entry{Key: []byte(wire.JournalKey), Value: binary.BigEndian.AppendUint64(nil, uint64(final))})
	m.StateBytes += j.bytes + wire.EntrySize(0, markBytes) - j.growth
	j.queueApplying(m.StateBytes, final)
}

// queueApplying queues the Saves that move the parts into place. All but the last declare the size that the actor has
// before them. That is too much, but only the sum of what a lazy actor's writes replace is known.
func (j *journal) queueApplying(size, final int64) {
	for i, part := range j.parts {
		step := journalStep{kind: clearing, entries: append(part[:len(part):len(part)], &wire.Entry{Key: wire.JournalPartKey(part), Deleted: true}), size: size}
		if i == len(j.parts)-1 {
			step.entries, step.size = append(step.entries, &wire.Entry{Key: []byte(wire.JournalKey), Deleted: true}), final
		}
		j.steps = append(j.steps, step)
	}
	j.parts = nil
}

// flushJournal makes the journal's next step the actor's Save if it may, and reports whether the backlog must wait.
func (s *Shard) flushJournal(a *actor) bool {
	j, w, q := a.journal, a.work, s.quotas.of(a)
	switch short := q != nil && q.disk != nil && !j.tolerated; {
	case len(j.steps) == 0:
		if j.parts == nil {
			a.journal = nil
		}
		return false
	case a.phase > stopping || !w.uncopied.admits(0):
	case short && j.waitsOut(q.pausedUntil-s.now):
	case w.backlog.empty() && (short || a.lost): // reads need no Save, and an actor that has saved can no longer be restored
	default:
		step := j.steps[0]
		if j.steps[0], j.steps = (journalStep{}), j.steps[1:]; step.kind == staging {
			step.entries = []*wire.Entry{wire.JournalPart(step.entries)}
		}
		w.saving = &wire.Save{
			Key: a.key, Id: a.id, Generation: a.generation, Seq: a.acknowledged() + 1, LastSave: a.lastSave,
			Entries: step.entries, StateBytes: step.size, ReceiptBytes: w.declaredReceipts,
		}
		if step.kind != w.savingStep {
			w.phaseBegan = s.now
		}
		w.savingBytes, w.savingStep, w.askAt = w.saving.SizeVT(), step.kind, 0
	}
	return true
}

// waitsOut reports whether the next step obeys the pause of a disk that is short of space. Only staging is charged for, and no
// handler runs until that is done. If it would outlast any call, it goes on: the home then ends the generation, which undoes it.
func (j *journal) waitsOut(pause time.Duration) bool {
	return j.steps[0].kind == staging && pause > 0 && pause <= wire.MaxTimeout/time.Duration(len(j.steps))
}

// loadJournal takes up the journal that an earlier generation has left, if it has left one.
func (a *actor) loadJournal(own []*wire.Entry) {
	var (
		j     journal
		mark  []byte
		stale journalStep
	)
	for _, e := range own {
		switch {
		case len(e.Key) == 0 || e.Key[0] != wire.JournalPrefix:
		case len(e.Key) == 1:
			mark = e.Value
		default:
			part, _ := wire.ParseJournalPart(e)
			j.parts, j.bytes = append(j.parts, part), j.bytes+wire.EntrySize(len(e.Key)-1, len(e.Value))
			stale.entries = append(stale.entries, &wire.Entry{Key: bytes.Clone(e.Key), Deleted: true})
		}
	}
	switch {
	case j.parts == nil:
		return
	case mark == nil:
		a.size.State -= j.bytes
		stale.kind, stale.size = clearing, a.size.State
		a.journal = &journal{steps: []journalStep{stale}}
		return
	}
	var all writes
	for _, part := range j.parts {
		for _, e := range part {
			if e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value); e.Deleted { // or one value would keep its whole part in memory
				e.Value = nil
			}
			all.set(string(e.Key[1:]), e.Value)
		}
	}
	final := int64(binary.BigEndian.Uint64(mark))
	j.queueApplying(a.size.State, final)
	if a.journal, a.size.State = new(j), final; a.cache == nil {
		all.applyTo(a.state)
	} else {
		a.cache.apply(&all, j.ahead())
	}
}

func garbledJournal(e *wire.Entry) bool {
	if len(e.GetKey()) == 0 || e.Key[0] != wire.JournalPrefix {
		return false
	}
	if len(e.Key) == 1 {
		return len(e.Value) != markBytes
	}
	_, ok := wire.ParseJournalPart(e)
	return !ok
}
