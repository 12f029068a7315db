package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An operator's release may also start the actors of its losses afresh. One with no state and no hook for lost state then goes on empty.
// And each is woken once, so that its hook runs with no call: an alarm is lost with the state, and nobody knows who had one.
// For that, the datacenter in which the operator asked adopts the orphans that are left.
//
// A plain release does neither, since a hook that writes shuts its actor's backup out.
//
// The waker goes through all bindings, and saves nothing until a pass has left no actor untold. So a new leader starts again.
const (
	// The actors that are being woken are looked at this often.
	wakeStep = 25 * time.Millisecond
	// A step reads at most wakePage bindings, and at most wakeWindow actors are being woken.
	wakePage   = 256
	wakeWindow = 128
	// An actor is rung after twice as long each time, for 13 s in all, as for an alarm. It is then left to the next pass.
	firstWakeRepeat = 100 * time.Millisecond
	wakeTries       = 7
	// The pause between passes doubles too, since a kind may have no host for good.
	firstWakePause, longestWakePause = 2 * time.Second, 10 * time.Minute
)

type waker struct {
	job      lead.Job
	active   bool
	release  uint64 // the version of the decision on holds when this pass began
	next     []byte // the first key of the next page
	scanning bool
	waking   []*waking
	again    bool // this pass has left an actor out
	pause    time.Duration
}

type waking struct {
	key        string
	tries      int
	at         time.Duration // of the next
	generation uint64        // that was last rung, or 0
}

// startsAfresh reports whether an operator has said so of an actor's latest loss, and has released the earlier ones.
// If this home has lost nothing of it, the order of its losses is not known, and the operator must have said so of them all.
func (h *Home) startsAfresh(b *wire.Binding) bool {
	if !h.stateLost(b) {
		return false
	}
	holds := h.dir.Holds()
	if slices.ContainsFunc(h.losses.Losses, func(loss *wire.Loss) bool { return loss.Life > b.HomeLife }) {
		if holds.Unreleased(b) || !holds.Decided.StartsAfresh(livesOfLosses(h.losses, b)) {
			return false
		}
		note := h.states.Note(states.Of(b))
		return !unchanged(note) || holds.Decided.Releases(livesToAccept(note))
	}
	lives := wire.MergeLives(holds.Losses(b), livesOfLosses(h.losses, b))
	lives = wire.MergeLives(lives, livesOfStays(b))
	// One that has failed over lacks writes only if a former home has lost them too, which its binding does not say.
	if a := lastFailover(b); a != nil {
		lives = wire.MergeLives(lives, h.lossBehind(b, a))
	}
	return len(lives) > 0 && holds.Decided.StartsAfresh(lives)
}

// lossBehind names the loss of the latest of a failover's former homes that can have had one, or is nil.
// A home that is still in the same life has lost nothing, so the actor left it before recovering from the one before.
func (h *Home) lossBehind(b *wire.Binding, a *wire.Adoption) []uint32 {
	if h.dir.DeclaredSince(a) {
		return wire.WithLife(nil, a.Home, a.FirstLife)
	}
	for i, former := range directory.FormerHomes(a) {
		met := h.t.Life(former.Home)
		life := max(met, former.HomeLife+1)
		if i == 0 { // it may have been rejoining from that loss at the time
			life = min(life, a.FirstLife)
		}
		if lives := wire.WithLife(nil, former.Home, life); met > former.HomeLife || h.dir.Holds().Decided.Releases(lives) {
			return lives
		}
	}
	return h.dir.Holds().ReportedBehind(b) // that of a home which the list has dropped
}

// lastFailover returns the adoption by which an actor left a home that nobody had declared lost, or nil.
func lastFailover(b *wire.Binding) *wire.Adoption {
	if a := cmp.Or(directory.Adoption(b), b.UntoldFailover); a.GetUndeclared() {
		return a
	}
	return nil
}

// untoldFailover is lastFailover for an actor that has yet to be told of a loss. A move keeps it, or no release would name that loss.
func untoldFailover(h *Home, b *wire.Binding) *wire.Adoption {
	if a := lastFailover(b); a != nil && (h.states.Blank(states.Of(b)) || h.olderTime(b) != 0) {
		return a
	}
	return nil
}

// awaitsWaking reports whether an actor is this datacenter's to adopt or to wake.
func (h *Home) awaitsWaking(holds directory.Holds, b *wire.Binding) bool {
	if b.Live() && holds.Orphan(b) {
		return holds.Decided.GetAfreshIn() == h.t.DC() && holds.Decided.StartsAfresh(holds.Losses(b))
	}
	return h.dir.Owns(b) && h.untold(b)
}

// untold reports whether an actor of this home starts afresh, and has yet to be told of its loss.
func (h *Home) untold(b *wire.Binding) bool {
	return h.startsAfresh(b) && (h.states.Blank(states.Of(b)) || h.olderTime(b) != 0 || unmarkedLoss(h.losses, b, h.t.Get) != nil)
}

// startWaking begins a pass if one is due. It waits for a commit, since a pass sees only bindings that are durable.
func (h *Home) startWaking() {
	decided := h.dir.Holds().Decided
	if len(decided.GetAfreshLives()) == 0 || h.losses.AfreshWoken == decided.GetVersion() {
		return
	}
	h.waker.again, h.waker.pause = true, 0 // a pass that is under way must not be the last
	h.t.Then(func() {
		if w := &h.waker; w.active {
			w.again = true
		} else {
			h.t.Background(&w.job, 0)
		}
	})
}

// wakeAgain is for an actor, a late loss or news of an orphan that has come here, perhaps behind the pass or after it.
func (h *Home) wakeAgain() {
	if h.losses.AfreshWoken != 0 {
		h.changeLosses(func(all *wire.Losses) { all.AfreshWoken = 0 })
	}
	h.startWaking()
}

// OnDeclared begins another pass if a release here has named a loss before this shard knew of its declaration.
func (h *Home) OnDeclared() {
	if h.dir.Holds().Decided.GetAfreshIn() == h.t.DC() {
		h.wakeAgain()
	}
}

func (h *Home) stepWaker() {
	w, holds := &h.waker, h.dir.Holds()
	if holds.Decided.GetHolds() { // a hook could shut out a backup that is yet to be restored. The release begins another pass.
		w.active, w.next, w.waking = false, nil, nil
		return
	}
	if h.dir.Waiting() != nil {
		h.t.Background(&w.job, firstWakeRepeat)
		return
	}
	if !w.active {
		w.active, w.scanning, w.again, w.release = true, true, false, holds.Decided.GetVersion()
	}
	if w.scanning && len(w.waking) < wakeWindow {
		h.findUntold(holds)
	}
	w.waking = slices.DeleteFunc(w.waking, func(k *waking) bool { return k.at <= h.t.Now && !h.tryWaking(holds, k) })
	switch w.active = w.scanning || len(w.waking) > 0; {
	case w.scanning && len(w.waking) == 0:
		h.t.Background(&w.job, 0)
	case w.active:
		h.t.Background(&w.job, wakeStep)
	case w.again:
		w.pause = min(max(firstWakePause, 2*w.pause), longestWakePause)
		h.t.Background(&w.job, w.pause)
	default:
		h.changeLosses(func(all *wire.Losses) { all.AfreshWoken = w.release })
	}
}

// findUntold reads a page of bindings.
func (h *Home) findUntold(holds directory.Holds) {
	w := &h.waker
	var page []*wire.Binding
	w.next = h.dir.ScanLive(w.next, func(b *wire.Binding) bool {
		page = append(page, b)
		return len(page) < wakePage
	})
	for _, b := range page {
		if len(w.waking) == wakeWindow {
			w.next = []byte(b.Key)
			break
		}
		if h.awaitsWaking(holds, b) {
			w.waking = append(w.waking, &waking{key: b.Key})
		}
	}
	w.scanning = w.next != nil
}

// tryWaking makes one try, and reports whether another must follow. It wakes the actor only where a call would.
func (h *Home) tryWaking(holds directory.Holds, k *waking) bool {
	b := h.dir.Binding(k.key)
	switch {
	case !h.awaitsWaking(holds, b):
		return false
	case k.tries == wakeTries || h.alarmsWait(k.key):
		h.waker.again = true
		return false
	}
	k.at, k.tries = h.t.Now+firstWakeRepeat<<k.tries, k.tries+1
	switch {
	case h.dir.InFlight(k.key) || h.changes[k.key] != nil:
	case holds.Orphan(b):
		h.dir.Resolve(&directory.Query{Key: k.key, Need: directory.Routable, ID: b.Id, Expires: k.at, Done: func(directory.Result) {}})
	case !h.tellOfLoss(b, k):
		h.waker.again = true
		return false
	}
	return true
}

// tellOfLoss rings an actor's host, and reports whether it has one.
func (h *Home) tellOfLoss(b *wire.Binding, k *waking) bool {
	if k.generation != 0 {
		h.NoteUnanswered(b, k.generation) // or a hook that kills its hosts would never be quarantined
	}
	route, err := h.wake(b, nil, 0)
	if err != nil {
		return false
	}
	if a := h.awake[k.key]; !a.afresh && h.states.Blank(states.Of(b)) { // it was woken before the release, and may be refusing its calls
		h.order(wire.Order_STOP, a)
		return true
	}
	k.generation = route.Generation
	m := &wire.Ring{Key: k.key, Id: b.Id, Generation: route.Generation, TellsOfLoss: true}
	h.OncePlaced(k.key, func() { h.t.SendNow(route.Host, m) })
	return true
}
