package health

import "time"

const (
	// A turn is taken for hung after firstPatience. Each time doubles that, up to mostPatience, since the turn may only be
	// long: it would then be begun again by each new leader, and never end.
	firstPatience, mostPatience = time.Second, time.Minute
	// A term's first turn reads the shard's tables, and has at least this long. The next leader would have to read them too.
	openingPatience = 5 * time.Second
	// patienceKept is for how long after a hang the doubling lasts.
	patienceKept = 10 * time.Minute
)

// TurnWatch tells when one shard's leader is stuck in a turn. Raft cannot, since its heartbeats do not depend on the turns.
// It counts time in its own checks, so a pause of the whole process is not held against the leader. The zero value is ready to use.
type TurnWatch struct {
	turn           uint64
	lasted         time.Duration
	hung           bool
	extra, wellFor time.Duration // added to firstPatience; since the last hang
}

// Check is called once a period with a number for the turn that is under way, or 0, and with whether that opens a term.
// It reports whether the turn is hung.
func (w *TurnWatch) Check(turn uint64, opening bool, period time.Duration) bool {
	if w.lasted += period; turn == 0 || turn != w.turn {
		w.turn, w.lasted, w.hung = turn, 0, false
	}
	if w.wellFor += period; w.wellFor > patienceKept {
		w.extra = 0
	}
	if patience := firstPatience + w.extra; !w.hung && w.lasted >= patience && (!opening || w.lasted >= openingPatience) {
		w.hung, w.extra, w.wellFor = true, min(2*patience, mostPatience)-firstPatience, 0
	}
	return w.hung
}
