package home

import (
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A loss is late if its witness was away during the rejoin that lost the writes. The shard has served since, and some of the
// actors that have older state may have moved away. Moves cannot wait for the witness, which may never return.
//
// So an actor's binding lists its stays: the homes that rejoined while it was there. Every datacenter tells every other of all
// the late losses that it knows. A home marks an actor's state for each loss that falls within one of its stays, just as for a
// loss of its own, and first stops the actor if that is running.

// A step reads stopPage placements, and looks up at most stopReads of them.
const stopPage, stopReads = 256, 24

// stopper searches the placements for actors that are running, and have yet to be told of a late loss,
// or that an operator has accepted their older state.
type stopper struct {
	job     lead.Job
	losses  int    // how many were known when this pass began
	release uint64 // and the version of the decision on holds
	next    []byte // the first key of the next page
	found   bool   // in this pass
}

// LateLosses lists those that this shard knows of, in any datacenter. The caller must not change them.
func (h *Home) LateLosses() []*wire.Loss { return h.losses.Late }

// OnLateLosses saves any that are new.
func (h *Home) OnLateLosses(losses []*wire.Loss) {
	var news []*wire.Loss
	for _, loss := range losses {
		same := func(known *wire.Loss) bool {
			return known.Datacenter == loss.Datacenter && known.FoundIn == loss.FoundIn &&
				known.SecondCopyOf == loss.SecondCopyOf && (loss.SecondCopyOf == "" || known.FoundAt == loss.FoundAt)
		}
		if !slices.ContainsFunc(h.losses.Late, same) {
			news = append(news, loss)
		}
	}
	if len(news) > 0 {
		h.t.Note("learned of a late loss")
		h.changeLosses(func(all *wire.Losses) { all.Late = append(all.Late, news...) })
		h.startStopping()
		h.wakeAgain()
	}
}

// lateLoss returns, merged into one, those of the losses that affect an actor and that no earlier home has marked it for, or nil.
func lateLoss(losses []*wire.Loss, b *wire.Binding) (merged *wire.Loss) {
	for _, loss := range losses {
		if isSecondCopyOf(loss, b) && !slices.Contains(b.SecondCopies, loss.FoundAt) {
			merged = mergeLosses(merged, loss)
		}
	}
	for _, stay := range b.Stays {
		for _, loss := range losses {
			livedThrough := stay.CameIn < loss.Life && stay.LeftIn >= loss.EarliestLife
			if loss.Datacenter == stay.Datacenter && livedThrough && loss.FoundIn > stay.MarkedUntil {
				merged = mergeLosses(merged, loss)
			}
		}
	}
	return merged
}

// unmarkedLateLoss is lateLoss less those that this home has marked the actor for.
func unmarkedLateLoss(all *wire.Losses, b *wire.Binding, read reader) *wire.Loss {
	if lateLoss(all.Late, b) == nil {
		return nil
	}
	var marked wire.Loss
	read(lead.Losses, b.Key, &marked)
	return lateLoss(all.Late[min(int(marked.Number), len(all.Late)):], b)
}

// noteLateMarks saves how many late losses were known when an actor's state was marked. That cannot be in its placement, which
// is also written while the actor runs unmarked.
func (h *Home) noteLateMarks(b *wire.Binding) {
	h.t.Put(lead.Losses, b.Key, &wire.Loss{Number: uint32(len(h.losses.Late))})
}

func (h *Home) forgetLateMarks(b *wire.Binding) {
	if lateLoss(h.losses.Late, b) != nil {
		h.t.Delete(lead.Losses, b.Key)
	}
}

// staysAfterLeaving returns the stays of an actor that is about to be copied, to another home or to a backup, in the given life
// of its home. The copy must be marked for all the given losses.
func staysAfterLeaving(b *wire.Binding, life uint32, marked *wire.Losses) (stays []*wire.Stay) {
	here := &wire.Stay{Datacenter: b.Home, CameIn: b.HomeLife, LeftIn: life, MarkedUntil: life}
	for _, stay := range b.Stays {
		if stay.Datacenter == here.Datacenter && here.CameIn < life {
			here.CameIn = min(here.CameIn, stay.CameIn)
			continue
		}
		stay = stay.CloneVT()
		for _, loss := range marked.Late {
			if loss.Datacenter == stay.Datacenter && loss.SecondCopyOf == "" {
				stay.MarkedUntil = max(stay.MarkedUntil, loss.FoundIn)
			}
		}
		stays = append(stays, stay)
	}
	if here.CameIn < life {
		stays = append(stays, here)
	}
	return stays
}

// startStopping begins a search if one is due. It waits for a commit, since the search sees only placements that are durable.
// An actor that wakes from now on is marked as it does.
func (h *Home) startStopping() {
	count, release := len(h.losses.Late), h.dir.Holds().Decided.GetVersion()
	if int(h.losses.LateStopped) == count && h.losses.ReleaseStopped == release {
		return
	}
	h.t.Then(func() {
		s := &h.stopper
		s.losses, s.release, s.next, s.found = count, release, nil, false
		h.t.Background(&s.job, 0)
	})
}

// stopUntold reads a page of placements. Passes are repeated until one finds nothing, since an order may be lost.
func (h *Home) stopUntold() {
	s := &h.stopper
	from, read := s.next, 0
	var placed []string
	s.next = nil
	h.t.Scan(lead.Placements, "", from, func(key, value []byte) bool {
		if read == stopPage || len(placed) == stopReads {
			s.next = slices.Clone(key)
			return false
		}
		read++
		var p wire.Placement
		lead.Decode(value, &p)
		if a := h.awake[string(key)]; a != nil && lateLoss(h.losses.Late, a.binding) == nil && !h.stateLost(a.binding) {
			return true
		}
		if h.sessions[p.Session] != nil && p.ReservedIn != h.t.Number() {
			placed = append(placed, string(key))
		}
		return true
	})
	for _, key := range placed {
		b := h.dir.Binding(key)
		if !h.dir.Owns(b) || unmarkedLateLoss(h.losses, b, h.t.Get) == nil && !h.newlyAccepted(b) {
			continue
		}
		if a, _ := h.placement(b); a != nil {
			h.t.Note("stopped an actor to tell it of a late loss")
			h.order(wire.Order_STOP, a)
			s.found = true
		}
	}
	switch {
	case s.next != nil:
		h.t.Background(&s.job, 0)
	case s.found:
		s.found = false
		h.t.Background(&s.job, resendEvery)
	default:
		h.changeLosses(func(all *wire.Losses) { all.LateStopped, all.ReleaseStopped = uint32(s.losses), s.release })
	}
}
