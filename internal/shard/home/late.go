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
		h.stopper.start()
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
