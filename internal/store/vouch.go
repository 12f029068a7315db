package store

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// VouchLasts is how long an operator's word holds, which covers the takeover and the election that it sets off.
// It must lapse, or it would also cover some later restart of which the operator knows nothing.
const VouchLasts = 15 * time.Second

// word is what an operator has said, and no node can know. Each part lifts one of a takeover's conditions, and no other.
type word struct {
	off     []wire.Addr // these nodes are off, so a takeover may leave them out
	cutOff  bool        // no disk is an old copy, so it need not wait for the other datacenters
	givenAt time.Duration
}

func (n *node) vouch(v *wire.Vouch) {
	n.word = word{cutOff: v.CutOff, givenAt: n.Now()}
	for _, node := range v.Off {
		n.word.off = append(n.word.off, wire.Addr(node))
	}
}

// vouched returns the operator's word, while it holds.
func (n *node) vouched() word {
	if n.Now()-n.word.givenAt >= VouchLasts {
		return word{}
	}
	return n.word
}

// hear ends the word that a node is off once it has answered a later question.
// Another node that has restarted since ends it too: the first may have come back unseen, and made commits that the other's disk now lacks.
// Clocks drift, so they cannot always tell whether it has. But the word is given to every node, and a restart forgets it.
func (w *word) hear(a answer, now time.Duration) {
	if a.askedAt <= w.givenAt {
		return
	}
	restarted := a.askedAt-w.givenAt > clock.Outlast(a.runningFor)
	mayHaveRestarted := clock.Outlast(now-w.givenAt) > a.runningFor
	if restarted || mayHaveRestarted && !a.hasWord {
		w.off = nil
	}
	w.endFor(a.from)
}

// endFor is for a node that has shown itself. It may make commits, and go missing again.
func (w *word) endFor(node wire.Addr) {
	w.off = slices.DeleteFunc(w.off, func(off wire.Addr) bool { return off == node })
}

// runningFor counts from when the store was opened, since it takes an operator's word from then on.
func (n *node) runningFor() time.Duration { return n.Now() - n.openedAt }

// unexplained returns the missing nodes that the operator has not named.
func (w word) unexplained(missing []wire.Addr) []wire.Addr {
	return slices.DeleteFunc(slices.Clone(missing), func(node wire.Addr) bool { return slices.Contains(w.off, node) })
}
