package directory

import (
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Each shard decides who its voters are, under a key that no actor can have. With no record, the founders vote.
//
// A change takes two versions. The first names both sets, and whoever knows it needs a majority of each for everything.
// So its quorums overlap those of a datacenter that has yet to hear of it, and those of one that knows the second version,
// which names only the new set. The second is proposed once every datacenter has passed the barrier (barrier.go), so the old
// set and the new are never in use alone at once. Going back to the old set needs no barrier. See journal/changing-the-voters.md.
const votersKey = "/voters"

// Voters is one shard's record of its voters, and its part in changing them.
type Voters struct {
	d       *Directory
	record  *wire.Voting // replaced, and never changed
	barrier *barrier     // nil unless the voters are changing, and this leader has begun on that
	lineage lineage
}

func newVoters(d *Directory) *Voters {
	v := &Voters{d: d, lineage: lineage{d: d}}
	v.adopt(&wire.Roster{Voting: &wire.Voting{Voters: uint32(d.t.Cluster.FoundingVoters().Present)}})
	if b := d.Binding(votersKey); b != nil {
		v.adopt(b.Roster)
	}
	return v
}

// adopt is part of the batch that saves the record, so nothing that follows it on disk was counted without it.
func (v *Voters) adopt(r *wire.Roster) {
	v.record, v.barrier, v.d.consensus.Voters = r.Voting, nil, cluster.VotersIn(r.Voting)
	v.lineage.decided = r.Lineage
}

// Record returns the last version that is known here.
func (v *Voters) Record() *wire.Voting { return v.record }

// OnceCurrent is as for a Closure.
func (v *Voters) OnceCurrent(refusal *wire.Error, answer func(*wire.Error)) {
	v.d.onceCurrent(votersKey, refusal, answer)
}

// Change proposes the next step toward a set of voters, if version is that of the record. The asker sees the outcome when it asks again.
func (v *Voters) Change(wanted quorum.Set, version uint64) *wire.Error {
	d, now := v.d, v.d.consensus.Voters
	if wanted == 0 || version != v.record.Version || now == (quorum.Voters{Present: wanted}) {
		return nil
	}
	if err := d.t.Cluster.CheckVoters(wanted); err != nil && wanted != now.Present {
		return wire.Errorf(wire.CodeBadRequest, "%v", err)
	}
	switch lost := wanted & d.peersThat(d.lost); {
	case wanted == now.Present:
		d.t.Note("called off a change of voters")
		v.propose(quorum.Voters{Present: wanted})
	case lost != 0 && wanted != now.Next:
		return wire.Errorf(wire.CodeBadRequest, "%s has been declared lost, and cannot vote until it is replaced", d.t.Cluster.List(wire.Within(lost)))
	case wanted&d.Closure.leaving() != 0 && wanted != now.Next:
		return wire.Errorf(wire.CodeBadRequest, "%s is being retired, and cannot vote", d.t.Cluster.List(wire.Within(wanted&d.Closure.leaving())))
	case !now.Changing():
		// A change that could not end would slow every create meanwhile, or stop them if the new voters are out of reach.
		if err := d.needEveryone(); err != nil {
			return err
		}
		v.propose(quorum.Voters{Present: now.Present, Next: wanted})
	}
	return nil
}

func (v *Voters) propose(next quorum.Voters) {
	if !v.d.InFlight(votersKey) && v.d.NeedMajority() == nil {
		record := &wire.Voting{Version: v.record.Version + 1, Voters: uint32(next.Present), Next: uint32(next.Next)}
		v.d.Propose(&wire.Binding{Key: votersKey, Version: record.Version, Destroyed: true, Roster: &wire.Roster{Voting: record, Lineage: v.lineage.forRecord()}})
	}
}

// Awaited returns the datacenters that have yet to learn the record, or to pass its barrier. If some of them are silent, the rest
// only wait for those, and are left out.
func (v *Voters) Awaited() quorum.Set {
	behind := v.behind()
	if silent := behind & v.d.silent(); silent != 0 {
		return silent
	}
	if v.d.InFlight(votersKey) {
		return behind.With(v.d.t.DC())
	}
	return behind
}

// behind compares versions, or word of a change that was called off could end the next.
func (v *Voters) behind() quorum.Set {
	d, changing := v.d, v.d.consensus.Voters.Changing()
	behind := d.peersThat(func(p *peer) bool {
		return !d.lost(p) && (p.votersKnown < v.record.Version || changing && p.votersPassed != v.record.Version)
	})
	if changing && v.passed() == 0 {
		behind = behind.With(d.t.DC())
	}
	return behind
}

// passed returns the record's version if this shard has passed its barrier, and otherwise 0.
func (v *Voters) passed() uint64 {
	if v.barrier == nil || !v.barrier.passed {
		return 0
	}
	return v.record.Version
}

// advance runs twice a second while the shard serves. A change needs nothing more from its operator.
func (v *Voters) advance() {
	d := v.d
	switch now := d.consensus.Voters; {
	case d.consensus.Alone():
		v.enlistSecond()
	case now.Changing():
		if v.barrier == nil {
			v.barrier = newBarrier(d, v.record.Version)
		}
		if v.barrier.advance(); v.behind() == 0 {
			d.t.Note("ended a change of voters")
			v.propose(quorum.Voters{Present: now.Next})
		}
	}
}

// enlistSecond gives a vote to the second datacenter as soon as that serves. A sole voter could decide a destroy, and lose
// its disks before the other had heard, which would bring that actor back.
func (v *Voters) enlistSecond() {
	d := v.d
	for dc := range (d.peersThat(d.hears) &^ d.silent()).All() {
		d.t.Note("gave an added datacenter the second vote")
		v.propose(quorum.Voters{Present: quorum.Of(d.t.DC()), Next: quorum.Of(d.t.DC(), dc)})
	}
}

// onLifeEnded follows a new life or a declared loss. Answers from before that may show nothing of a version which the life
// that has ended went on to decide, and its own answer would not either. So a barrier that is not passed starts again.
func (v *Voters) onLifeEnded() {
	if v.barrier != nil && !v.barrier.passed {
		v.barrier = nil
	}
}
