package home

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A large actor is copied to its next home while it runs. The first round sends all of its entries, each as it is at the time.
// Each later round sends those that were written during the last, and begins only once that is durable there, so no page overtakes
// one that it replaces. The actor stops for the final round alone. See journal/moves-that-copy-first.md.
const (
	// PrecopyBytes is the usual least size for that. A smaller actor is stopped for at most 64 ms more than a round trip.
	PrecopyBytes = 4 << 20
	// The actor stops once no more than finalBytes are left, or after maxRounds, since it may write as fast as it is copied.
	finalBytes, maxRounds = 1 << 20, 8
	// The copy is named by a generation above all that the actor has here, so that leaves room for so many wakes meanwhile.
	precopyWakes = 1 << 14
	// precopyKeys start the keys, in the table Progress, that have the last such generation of each actor.
	precopyKeys = "precopy/"
	// Reading a changed entry takes about 20 µs.
	changesPerPage = 128
	// A caller with less time left is told how far the copy has come, since it would otherwise get only a timeout.
	lastWord = 2 * time.Second
)

// precopy is the part of an outgoing copy that is made before its actor stops.
type precopy struct {
	h      *Home
	c      *change
	watch  *states.Watch
	rounds int
	sent   wire.Size // by which the next home would count an entry as often as it came
}

func precopyBytes(t *lead.Term) int64 { return int64(cmp.Or(t.PrecopyBytes, PrecopyBytes)) }

// beginPrecopy reports whether a change that has been marked is a move that copies first.
// A node of the first release would let a late duplicate of a page overwrite a later round.
func beginPrecopy(h *Home, c *change) bool {
	if c.Op != wire.Op_MOVE || c.Target == h.t.DC() || h.t.ClusterVersion() < wire.Version2 {
		return false
	}
	_, last := h.placement(c.Binding)
	if last.size.State+last.size.Receipts < precopyBytes(h.t) || h.states.Note(states.Of(c.Binding)).Partial {
		return false
	}
	generation := max(last.generation+precopyWakes, lastPrecopy(h.t, c.Binding.Key)+1)
	if h.needGenerations(c.Binding, generation, 0) != nil {
		return false
	}
	h.t.Note("began to copy an actor before its move stopped it")
	h.t.PutValue(lead.Progress, precopyKeys+c.Binding.Key, []byte(lead.Number(generation)))
	p := &precopy{h: h, c: c, watch: h.states.Watch(states.Of(c.Binding))}
	c.copy = outgoing{generation: generation, life: h.t.Life(c.Target), next: []byte(states.FirstWatched), precopy: p}
	h.enter(c, precopying)
	c.sendOnceDurable(h)
	return true
}

// lastPrecopy returns the highest generation that may name pages of an actor at another home, and be above its placement's.
// If a later move took that again, or a lower one, the next home would mix their pages, or ignore the later move's.
func lastPrecopy(t *lead.Term, key string) uint64 {
	if value, ok := t.Read(lead.Progress, precopyKeys+key); ok {
		return lead.ParseNumber(value)
	}
	return 0
}

// forgetPrecopy follows a key's next version, at which every other home erases those pages.
func forgetPrecopy(t *lead.Term, key string) {
	if lastPrecopy(t, key) != 0 {
		t.Delete(lead.Progress, precopyKeys+key)
	}
}

// nextRound follows the last answer of a round while the actor runs.
func (p *precopy) nextRound() {
	h, c := p.h, p.c
	switch p.rounds++; {
	case p.watch.Broken():
		p.giveUp()
	case p.watch.Bytes() <= min(finalBytes, cmp.Or(h.t.PrecopyBytes, finalBytes)) || p.rounds == maxRounds:
		h.stop(c)
	default:
		h.t.Note("sent what an actor wrote before its move stopped it")
		c.copy.changed = p.watch.Take()
		c.sendOnceDurable(h)
	}
}

// finalRound is given the actor's last generation, once it has stopped. It reports false if the move has been given up.
func (p *precopy) finalRound(last uint64) bool {
	out := &p.c.copy
	if p.watch.Broken() || last >= out.generation {
		p.giveUp()
		return false
	}
	out.next, out.until, out.changed = []byte{wire.PostsPrefix}, states.FirstWatched, p.watch.Take()
	return true
}

func (p *precopy) giveUp() {
	p.c.giveUpMove(p.h, wire.Errorf(wire.CodeUnavailable, "the actor, or its next home, changed too much while it was being copied"))
}

// count is given each page. The last corrects the next home's count of the actor's size.
func (p *precopy) count(page *wire.Copy, last bool) {
	if p.sent = p.sent.Plus(wire.SizeOf(page.Entries)); last {
		_, placed := p.h.placement(p.c.Binding)
		page.ExcessStateBytes, page.ExcessReceiptBytes = p.sent.State-(placed.size.State-placed.size.Surcharge), p.sent.Receipts-placed.size.Receipts
	}
}

// progress is the answer to a caller that cannot wait for the end.
func (p *precopy) progress() *wire.Error {
	_, placed := p.h.placement(p.c.Binding)
	err := wire.Errorf(wire.CodeUnavailable, "%s: %d of %d MiB are in %s", wire.StillMoving,
		min(p.sent.State, placed.size.State)>>20, placed.size.State>>20, p.h.t.NameOf(p.c.Target))
	err.Maybe, err.CutOff = true, true // no gateway retries it
	return err
}
