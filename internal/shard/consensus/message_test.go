package consensus

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"berth.dev/berth/internal/wire"
)

func TestNonsenseNeverPanicsOrBreaksAPromise(t *testing.T) {
	cfg := configs(5)[1]
	ballots := []uint64{0, 1, 1<<16 | 200, math.MaxUint64, math.MaxUint64 &^ 0xff}
	for _, c := range configs(6) {
		ballots = append(ballots, uint64(c.ballot(1)), uint64(c.ballot(2)))
	}
	claim := &wire.Binding{Id: "A"}
	anyBallot, anyClaim := rapid.SampledFrom(ballots), rapid.SampledFrom([]*wire.Binding{claim, claim, nil})
	anySender := rapid.SampledFrom([]wire.DC{0, 1, 2, 3, 4, 5, 200, Everyone})

	rapid.Check(t, func(t *rapid.T) {
		in := New(cfg, nil)
		if rapid.Bool().Draw(t, "proposes") {
			in.Propose(claim)
		}
		in.Step(0, nil)
		for range 200 {
			promised := in.promised
			if rapid.IntRange(0, 30).Draw(t, "recovers") == 30 {
				in.hearOf(anyClaim.Draw(t, "heard of"))
				in.Recover()
			}
			out := in.Step(anySender.Draw(t, "from"), &wire.Consensus{
				Kind:   wire.Consensus_Kind(rapid.Int32Range(-1, 7).Draw(t, "kind")),
				Ballot: anyBallot.Draw(t, "ballot"), Claim: anyClaim.Draw(t, "claim"),
				Voted: anyBallot.Draw(t, "voted"), Accepted: anyBallot.Draw(t, "accepted"),
			})
			if in.promised < promised || out.Save != nil && out.Save.Claim == nil {
				t.Fatalf("promised %x, then saved %v", promised, out.Save)
			}
			if out.Decided != nil {
				return
			}
		}
	})
}

func TestWhichMessagesAskAndOpen(t *testing.T) {
	for kind, want := range map[wire.Consensus_Kind]struct{ asks, opens bool }{
		wire.Consensus_KIND_UNSPECIFIED: {},
		wire.Consensus_CLAIM:            {asks: true, opens: true},
		wire.Consensus_VOTED:            {},
		wire.Consensus_PREPARE:          {asks: true, opens: true},
		wire.Consensus_PROMISED:         {},
		wire.Consensus_ACCEPT:           {asks: true, opens: true},
		wire.Consensus_ACCEPTED:         {opens: true},
	} {
		m := &wire.Consensus{Kind: kind, Claim: &wire.Binding{}}
		if WantsAnswer(m) != want.asks || MayOpen(m) != want.opens {
			t.Errorf("%v: asks %v and opens %v, want %+v", kind, WantsAnswer(m), MayOpen(m), want)
		}
	}
}

// BenchmarkFastPath is one create's work at all five datacenters.
func BenchmarkFastPath(b *testing.B) {
	all, claim := configs(5), &wire.Binding{Id: "A"}
	b.ReportAllocs()
	for b.Loop() {
		proposer := New(all[0], nil)
		m := proposer.Propose(claim).Send[0].Body
		var decided *wire.Binding
		for _, cfg := range all[1:] {
			vote := New(cfg, nil).Step(0, m).Send[0].Body
			if decided == nil {
				decided = proposer.Step(cfg.Self, vote).Decided
			}
		}
	}
}
