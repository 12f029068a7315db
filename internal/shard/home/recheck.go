package home

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// An awake actor of a replicated kind answers reads with no word from its home, on the strength of its last confirmed copy.
// Once the standby is out of reach that copy may be gone. So the home has each such actor copied elsewhere, and stops those that cannot be.
// It finds them by their placements, since a new leader knows only the actors that it has been asked about.
const (
	recheckStep = 20 * time.Millisecond
	// A step reads at most recheckPage placements, and at most recheckWindow actors wait for their copies.
	recheckPage, recheckWindow = 1024, 256
	// Neighbours are each other's standby, so a pass begins just as the lost one's actors fail over, in the datacenter that has
	// their copies. Its whole states would queue ahead of theirs, for which callers wait. So until that rush is over it has less room.
	yieldingWindow = 16
)

type recheck struct {
	kinds *ReplicatedKinds
	job   lead.Job

	doubt   uint64   // Standby.Doubt, when the last pass began
	left    []string // the kinds that are left of that pass
	from    []byte   // the next key of the first
	waiting int
}

func (r *recheck) open(k *ReplicatedKinds) {
	r.kinds, r.job.Step = k, r.step
	r.job.Debt = 1 // until it is done, reads rest on one copy
	k.h.t.Every(lead.ConfirmEvery, r.watch)
}

func (r *recheck) watch() {
	k := r.kinds
	if len(k.hosts) == 0 {
		return
	}
	if doubt := k.Standby.Doubt(); doubt == 0 {
		r.doubt, r.left = 0, nil
	} else if doubt != r.doubt && len(r.left) == 0 {
		r.doubt, r.left, r.from = doubt, slices.Sorted(maps.Keys(k.hosts)), nil
		k.h.t.Background(&r.job, 0)
	}
}

func (r *recheck) step() {
	h := r.kinds.h
	if len(r.left) == 0 {
		return
	}
	h.t.Background(&r.job, recheckStep)
	window := recheckWindow
	if h.Recovery.Rush() {
		window = yieldingWindow
	}
	if r.waiting > window/2 { // even the shortest scan is dear
		return
	}
	prefix, from, read := r.left[0]+"/", r.from, 0
	var placed []string
	r.from = nil
	h.t.Scan(lead.Placements, prefix, from, func(key, value []byte) bool {
		if read++; read > recheckPage || r.waiting+len(placed) >= window {
			r.from = append([]byte{}, key...)
			return false
		}
		var p wire.Placement
		if lead.Decode(value, &p); h.sessions[p.Session] != nil && p.ReservedIn == 0 {
			placed = append(placed, prefix+string(key))
		}
		return true
	})
	if r.from == nil {
		r.left = r.left[1:]
	}
	for _, key := range placed {
		r.copyAgain(h.dir.Binding(key))
		h.t.FlushIfFull()
	}
}

func (r *recheck) copyAgain(b *wire.Binding) {
	k, h := r.kinds, r.kinds.h
	if !h.dir.Owns(b) {
		return
	}
	a, _ := h.placement(b)
	if a == nil || a.inherited {
		return
	}
	began := h.t.Now
	r.waiting++
	k.Standby.Await(b, func(copied bool) {
		switch r.waiting--; {
		case copied, h.awake[b.Key] != a, k.endIfStuck(a):
		case h.t.Now-began >= wire.MaxTimeout:
			h.refuseSaves(a)
		default:
			r.doubt = 0 // for another pass
		}
	})
}
