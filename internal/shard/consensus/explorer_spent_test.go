package consensus

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"berth.dev/berth/internal/wire"
)

// floor is the lowest ballot for which a datacenter still has a use for votes and promises.
func (l *local) floor() uint64 { return max(l.saved.GetPromised(), l.saved.GetAccepted()+1) }

// floor drops all votes and promises for a datacenter that rejoins: they are addressed to its earlier life.
func (s *site) floor() uint64 {
	if s.survey != nil {
		return math.MaxUint64
	}
	return s.local.floor()
}

func (l *letter) spentFor(dc wire.DC, floor uint64) bool {
	return l.To == dc && l.Body.Kind != wire.Consensus_OFFER && l.Body.Ballot < floor
}

type pruning struct {
	sender   siteID
	receiver wire.DC
	floor    uint64
}

// withoutSpent forgets the votes and promises, to or from a datacenter that has
// just moved, that are under their receiver's floor. Unlike the other reductions
// this one assumes something of the code, which auditSpent then checks.
func (e *explorer) withoutSpent(w world, moved wire.DC) world {
	before := w
	for dc := range wire.DC(e.datacenters) {
		w[dc] = e.prune(pruning{w[dc], moved, e.sites[before[moved]].floor()})
	}
	if sent := e.sites[w[moved]].sent; sent != nil && sent.letter.To != Everyone {
		to := sent.letter.To
		w[moved] = e.prune(pruning{w[moved], to, e.sites[w[to]].floor()})
	}
	return w
}

func (e *explorer) prune(p pruning) siteID {
	id, ok := e.pruned[p]
	if !ok {
		s := e.sites[p.sender]
		s.sent = e.without(s.sent, func(l *letter) bool { return l.spentFor(p.receiver, p.floor) })
		id = e.siteID(s)
		e.pruned[p] = id
	}
	return id
}

func (e *explorer) without(m *mail, drop func(*letter) bool) *mail {
	if m == nil {
		return nil
	}
	rest := e.without(m.before, drop)
	if drop(m.letter) {
		return rest
	}
	return intern(e.mail, mail{m.letter, rest}, &mail{m.letter, rest})
}

// auditSpent checks that no floor ever fell, and that no letter that was ever
// sent has any effect in any state whose floor it is under.
func (e *explorer) auditSpent() error {
	states := map[*local]bool{}
	for ev, r := range e.steps {
		if r.floor() < ev.at.floor() {
			return fmt.Errorf("a floor fell from %v to %v", ev.at.saved, r.saved)
		}
		states[ev.at] = true
	}
	for _, l := range slices.Collect(maps.Values(e.letters)) {
		for at := range states {
			if !l.spentFor(at.in.cfg.Self, at.floor()) {
				continue
			}
			if r := e.step(event{at: at, deliver: l}); r.local != at || r.loud {
				return fmt.Errorf("%s still has an effect after %v", describe(l.Body), at.saved)
			}
		}
	}
	return nil
}
