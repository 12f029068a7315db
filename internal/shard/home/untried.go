package home

import (
	"cmp"
	"strings"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Trials are short, so that harmless suspects do not wait for each other. Work that is slower to kill outlasts its trial, and
// runs on untried beside other such work. But it never finishes, so no work has lost more hosts in a row than it has.
// A death that falls in no trial is therefore blamed on the untried work that has lost most.

// sureLosses is how many hosts untried work must have lost to be blamed though other work has lost as many,
// or though it is a stream that has run for so long that any death would have fallen in it.
const sureLosses = 3

// noteUntried takes what a host says of a suspect that it runs.
func (h *Home) noteUntried(a *actor, record *wire.Suspect, m *wire.Trial) {
	if m.Running {
		h.suspects.untried[record.Key] = trial{actor: a, method: strings.Clone(methodOf(m)), heardAt: h.t.Now, long: m.Passed}
		a.unansweredAt, record.Expires = h.t.Now, max(record.Expires, int64(h.t.Age()+suspectLife))
		return
	}
	delete(h.suspects.untried, record.Key)
	if m.Passed && record.UntriedLosses > 0 && record.UntriedMethod == methodOf(m) {
		record.UntriedLosses, record.UntriedMethod = 0, ""
		h.t.Put(lead.Suspects, record.Key, record)
	}
}

// countLoss is called once for each generation of a suspect that loses its host. A death in a trial counts against no other work.
func (k *suspects) countLoss(record *wire.Suspect) {
	if t, ok := k.untried[record.Key]; ok && t.actor.generation == record.Generation && t.actor.session.mayBlame(t.heardAt) && !t.actor.session.inTrial() {
		record.UntriedLosses, record.UntriedMethod = record.UntriedLosses+1, t.method
	}
}

// candidate is untried work that may have killed its host.
type candidate struct {
	trial
	losses      uint32 // with that host
	quarantines int
}

// outranks prefers, among equals, work that is no long stream, and then that which has been blamed least often.
// Whichever is put off misses the next death, and so drops behind unless the deaths stop.
func (c candidate) outranks(other candidate) bool {
	if c.losses == other.losses && c.long != other.long {
		return other.long
	}
	return cmp.Or(cmp.Compare(other.losses, c.losses), cmp.Compare(c.quarantines, other.quarantines), cmp.Compare(c.actor.binding.Key, other.actor.binding.Key)) < 0
}

// likeliest returns the untried work to blame if a silent host is dead. Its actor is nil if there is none.
func (k *suspects) likeliest(s *session) trial {
	var best candidate
	withLosses := map[uint32]int{}
	for key, t := range k.untried {
		if t.actor.session != s || !s.mayBlame(t.heardAt) {
			continue
		}
		record := k.byKey[key]
		c := candidate{t, record.UntriedLosses, len(record.LostHosts)}
		if record.Generation != t.actor.generation { // or it has been revoked, and counted then
			c.losses++
		}
		if withLosses[c.losses]++; best.actor == nil || c.outranks(best) {
			best = c
		}
	}
	if best.losses < sureLosses && (best.long || withLosses[best.losses] > 1) {
		return trial{}
	}
	return best.trial
}
