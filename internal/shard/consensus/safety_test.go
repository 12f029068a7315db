package consensus

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

func TestEveryStateIsSafe(t *testing.T) {
	exploreAll(t,
		scope{datacenters: 3, proposers: []wire.DC{0, 1, 2}, recoveries: 1},
		scope{datacenters: 3, proposers: []wire.DC{0, 2}, recoveries: 2, dropSpent: true},
		scope{datacenters: 4, proposers: []wire.DC{0, 3}, recoveries: 1, dropSpent: true},
		scope{datacenters: 5, proposers: []wire.DC{0, 4}},
		scope{datacenters: 5, proposers: []wire.DC{0, 2, 4}, dropSpent: true},
		scope{datacenters: 5, proposers: []wire.DC{0, 4}, recoveries: 1, recoverers: []wire.DC{2}, dropSpent: true},
		scope{datacenters: 6, proposers: []wire.DC{0, 5}, dropSpent: true},
	)
}

func TestEveryStateIsSafeWithFewerVoters(t *testing.T) {
	for name, s := range map[string]scope{
		"two that both vote":          {datacenters: 2, proposers: []wire.DC{0, 1}, recoveries: 2},
		"a ballot against a claim":    {datacenters: 4, nonVoters: quorum.Of(3), proposers: []wire.DC{0, 3}, dropSpent: true},
		"a ballot against two claims": {datacenters: 4, nonVoters: quorum.Of(0), proposers: []wire.DC{0, 1, 3}, dropSpent: true},
		"an offer that is recovered": {
			datacenters: 4, nonVoters: quorum.Of(3), proposers: []wire.DC{0, 3}, offersTo: []wire.DC{2}, recoveries: 1, dropSpent: true,
		},
		"two offers": {datacenters: 5, nonVoters: quorum.Of(3, 4), proposers: []wire.DC{3, 4}, offersTo: []wire.DC{0, 2}, dropSpent: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, err := explore(s)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", len(e.seen))
		})
	}
}

func TestEveryStateIsSafeSoak(t *testing.T) {
	if os.Getenv("BERTH_SOAK") != "1" {
		t.Skip("set BERTH_SOAK=1")
	}
	exploreAll(t,
		scope{datacenters: 3, proposers: []wire.DC{0, 1, 2}, recoveries: 2},
		scope{datacenters: 3, proposers: []wire.DC{0, 1, 2}, recoveries: 3, dropSpent: true},
		scope{datacenters: 5, proposers: []wire.DC{0, 1, 2, 3, 4}, dropSpent: true},
		scope{datacenters: 5, proposers: []wire.DC{0, 2, 4}, recoveries: 1, dropSpent: true},
		scope{datacenters: 5, proposers: []wire.DC{0, 4}, recoveries: 2, recoverers: []wire.DC{1, 2}, dropSpent: true},
		scope{datacenters: 6, proposers: []wire.DC{0, 5}, recoveries: 1, recoverers: []wire.DC{2}, dropSpent: true},
	)
}

func exploreAll(t *testing.T, scopes ...scope) {
	t.Helper()
	for _, s := range scopes {
		name := fmt.Sprintf("%d_datacenters_%d_claims_%d_recoveries", s.datacenters, len(s.proposers), s.recoveries)
		t.Run(name, s.requireSafe)
	}
}

func (s scope) requireSafe(t *testing.T) {
	t.Parallel()
	e, err := explore(s)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d states", len(e.seen))
	for _, want := range s.marks() {
		if !e.reached[want] {
			t.Errorf("never reached %s", want)
		}
	}
}

// check holds a state to the package's guarantees, as if every decision on offer were made.
func (e *explorer) check(w world, next []*options) error {
	var forgotten, offered []*wire.Binding
	unaware := 0
	for dc, o := range next {
		s := &e.sites[w[dc]]
		offered = append(offered, o.decisions...)
		if s.forgotten != nil {
			forgotten = append(forgotten, s.forgotten)
		}
		if !e.nonVoters.Has(wire.DC(dc)) && s.survey == nil && s.decided == nil && (s.in.Claim() == nil || s.saved.GetClaim() == nil) {
			unaware++
		}
	}
	decisions := append(offered, forgotten...)
	if err := agree(decisions); err != nil {
		return err
	}
	switch {
	case len(decisions) == 0:
	case !e.proposed(w, decisions[0]):
		return fmt.Errorf("validity: %s is decided but was never proposed", decisions[0].Id)
	case unaware > (e.datacenters-e.nonVoters.Len())/2:
		return errors.New("visibility: a majority knows nothing of a decided version")
	}
	return e.checkFinish(w, forgotten)
}

func agree(decisions []*wire.Binding) error {
	for _, claim := range decisions {
		if claim != decisions[0] {
			return fmt.Errorf("agreement: both %s and %s are decided", decisions[0].Id, claim.Id)
		}
	}
	return nil
}

// The branches that an exploration must reach to mean anything.
const (
	markFast     = "a fast decision"
	markSlow     = "a slow decision"
	markAdopted  = "a ballot that must carry another's claim"
	markFallback = "a recovery from a fallback"
	markRejoined = "a rejoin of a version in flight"
	markForgot   = "a forgotten decision"
	markQuorum   = "a rejoin without everyone"

	markLostInRejoin = "the loss of a datacenter that was rejoining"
)

func (s scope) marks() []string {
	switch {
	case s.quorum && s.datacenters > 3:
		return []string{markFast, markRejoined, markQuorum}
	case s.faults.loseData():
		return []string{markFast, markRejoined, markForgot}
	case s.faults != nil || s.powerCut:
		return []string{markFast, markRejoined}
	case s.recoveries == 0:
		return []string{markFast, markSlow, markAdopted}
	}
	return []string{markFast, markSlow, markAdopted, markFallback}
}

func (e *explorer) mark(ev event, out Output) {
	switch {
	case out.Fast:
		e.reached[markFast] = true
	case out.Decided != nil:
		e.reached[markSlow] = true
	case out.Send == nil:
	case ev.recover && ev.at.in.Claim() == nil:
		e.reached[markFallback] = true
	case out.Send[0].Body.Kind == wire.Consensus_ACCEPT && out.Send[0].Body.Claim != ev.at.in.Claim():
		e.reached[markAdopted] = true
	}
}
