package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const (
	usEast wire.DC = iota
	usWest
	euWest
	euCentral
	apNortheast
)

// The default geography of berth dev, in milliseconds, and its ranks by centrality.
var (
	roundTrips = [5][5]float64{
		{0, 65, 75, 90, 150},
		{65, 0, 130, 145, 100},
		{75, 130, 0, 40, 150},
		{90, 145, 40, 0, 150},
		{150, 100, 150, 150, 0},
	}
	centrality = []int{4, 1, 3, 2, 0}
	everywhere = quorum.Set(0b11111)
)

func TestLoneClaimTakesOneRoundTripToAMajority(t *testing.T) {
	for dc, floor := range []float64{75, 100, 75, 90, 150} {
		if got := slowest(t, everywhere, []start{{dc: wire.DC(dc)}}); got != floor {
			t.Errorf("datacenter %d waited %v ms, want %v", dc, got, floor)
		}
	}
	for _, up := range subsets(3) {
		for _, s := range together(up) {
			farthest := 0.0
			for _, other := range together(up) {
				farthest = max(farthest, roundTrips[s.dc][other.dc])
			}
			if got := slowest(t, up, []start{s}); got != farthest {
				t.Errorf("with %05b up, datacenter %d waited %v ms, want %v", up, s.dc, got, farthest)
			}
		}
	}
}

func TestSimultaneousClaims(t *testing.T) {
	for _, c := range []struct {
		absent wire.DC
		want   float64
	}{{apNortheast, 177.5}, {euCentral, 177.5}, {euWest, 177.5}, {usWest, 157.5}, {usEast, 170}} {
		if got := slowest(t, everywhere, together(everywhere&^(1<<c.absent))); got != c.want {
			t.Errorf("all but datacenter %d: the slowest waited %v ms, want %v", c.absent, got, c.want)
		}
	}
}

// The model has no timers, so a conflict that needed one would never end.
func TestConflictsNeedNoTimer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for alive := 5; alive >= 3; alive-- {
		var waits []float64
		for _, up := range subsets(alive) {
			for range 1000 {
				starts := together(up)
				for i := range starts {
					starts[i].at = float64(random.IntN(100))
				}
				waits = append(waits, slowest(t, up, starts))
			}
		}
		slices.Sort(waits)
		median, worst := waits[len(waits)/2], waits[len(waits)-1]
		t.Logf("%d up, all racing: the slowest waits %v ms at the median, %v at worst", alive, median, worst)
		if worst > 3*150 {
			t.Errorf("%d up: that is over three of the longest round trips", alive)
		}
	}
}

// A start is when a datacenter's caller asks for the key.
type start struct {
	dc wire.DC
	at float64
}

// An arrival is a caller's request, a message or a decision reaching a datacenter.
type arrival struct {
	at       float64
	from, to wire.DC
	message  *wire.Consensus
	decision *wire.Binding
}

// slowest runs a race on a network that costs only its round trips, and returns the longest wait of any caller.
func slowest(t *testing.T, up quorum.Set, starts []start) (longest float64) {
	t.Helper()
	var queue []arrival
	for _, s := range starts {
		queue = append(queue, arrival{at: s.at, to: s.dc})
	}
	var instances [5]*Instance
	for dc := range instances {
		instances[dc] = New(&Config{Self: wire.DC(dc), Ranks: centrality, Voters: quorum.Voters{Present: quorum.First(len(centrality))}}, nil)
	}
	decidedAt := map[wire.DC]float64{}
	for len(queue) > 0 {
		slices.SortStableFunc(queue, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
		a := queue[0]
		queue = queue[1:]
		if _, decided := decidedAt[a.to]; decided {
			continue
		}
		out := a.handle(instances[a.to])
		if out.Decided != nil {
			decidedAt[a.to] = a.at
		}
		for _, peer := range together(up &^ (1 << a.to)) {
			at := a.at + roundTrips[a.to][peer.dc]/2
			for _, m := range out.Send {
				if m.To == peer.dc || m.To == Everyone {
					queue = append(queue, arrival{at: at, from: a.to, to: peer.dc, message: m.Body})
				}
			}
			if out.Decided != nil && a.decision == nil {
				queue = append(queue, arrival{at: at, to: peer.dc, decision: out.Decided})
			}
		}
	}
	for _, s := range starts {
		at, decided := decidedAt[s.dc]
		if !decided {
			t.Fatalf("with %05b up and callers at %v, datacenter %d never decided", up, starts, s.dc)
		}
		longest = max(longest, at-s.at)
	}
	return longest
}

func (a arrival) handle(in *Instance) Output {
	switch {
	case a.message != nil:
		return in.Step(a.from, a.message)
	case a.decision == nil && in.Claim() == nil:
		return in.Propose(&wire.Binding{Home: a.to})
	}
	return Output{Decided: a.decision}
}

func together(datacenters quorum.Set) (starts []start) {
	for dc := range wire.DC(len(roundTrips)) {
		if datacenters.Has(dc) {
			starts = append(starts, start{dc: dc})
		}
	}
	return starts
}

func subsets(size int) (all []quorum.Set) {
	for s := range everywhere + 1 {
		if s.Len() == size {
			all = append(all, s)
		}
	}
	return all
}
