package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// spreadSockets runs for an hour after the last node's start. A closed socket connects to whichever node choose says.
func spreadSockets(t *testing.T, counts []int, choose func(from int) int) (closed int, lastAt time.Duration) {
	spreaders := make([]Spreader, len(counts))
	for now := time.Second; now < time.Hour; now += time.Second {
		told := slices.Clone(counts)
		for self := range counts {
			var neighbours []*wire.SocketCount
			for i, count := range told {
				if started := i < len(told)-1 || now > time.Second; i != self && started {
					neighbours = append(neighbours, &wire.SocketCount{Count: uint32(count), Newcomer: i == len(told)-1 && now < Newcomer})
				}
			}
			toClose := spreaders[self].Step(now, told[self], neighbours)
			if toClose*100 > told[self] {
				t.Fatalf("a node closes %d of %d sockets in a second", toClose, told[self])
			}
			for range toClose {
				counts[self]--
				counts[choose(self)]++
				closed, lastAt = closed+1, now
			}
		}
	}
	return closed, lastAt
}

func TestSocketsSpreadToANodeThatHasRestarted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, counts := range [][]int{{25_000, 25_000, 0}, {30_000, 14_000, 6000, 0}, {3000, 3000, 0}} {
		total := 0
		for _, count := range counts {
			total += count
		}
		closed, lastAt := spreadSockets(t, counts, func(int) int { return random.IntN(len(counts)) })
		if mean := total / len(counts); slices.Max(counts) > mean*13/10 || closed > total || lastAt > Newcomer*3/4 {
			t.Errorf("the nodes end with %v, after closing %d in %v", counts, closed, lastAt)
		}
	}
}

func TestFewSocketsAreClosedForNothing(t *testing.T) {
	for name, c := range map[string]struct {
		counts []int
		most   int
	}{
		"clients go back to their own node": {[]int{50_000, 0, 5000}, int(Newcomer / tryEvery)},
		"there are few":                     {[]int{700, 700, 0}, 0},
		"the others can bear them":          {[]int{9000, 9000, 9000, 9000, 9000, 9000, 9000, 0}, 0},
		"the newcomer has its share":        {[]int{20_000, 0, 10_000}, 0},
	} {
		if closed, _ := spreadSockets(t, c.counts, func(from int) int { return from }); closed > c.most {
			t.Errorf("when %s, %d are closed; want at most %d", name, closed, c.most)
		}
	}
}

func TestSocketsThatChoseTheirNodeAreLeftAlone(t *testing.T) {
	var s Spreader
	for second := range 100 {
		neighbours := []*wire.SocketCount{{Newcomer: true}, {Newcomer: true}} // the whole cluster has just started
		if toClose := s.Step(time.Duration(second)*time.Second, second*5000, neighbours); toClose > 0 {
			t.Fatalf("%d are closed after %d s", toClose, second)
		}
	}
}
