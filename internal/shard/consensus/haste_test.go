package consensus

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// A haste is a commit for which datacenter a's leader does not wait. That leader may then be deposed, and the write lost.
type haste int

const (
	// It sends its claim first. The next leader knows nothing of it, and is kind enough to make no other.
	claimsEarly haste = iota + 1
	// It answers its caller first. The next leader finds the claim in flight, and is unsure.
	answersEarly
	// The same, but the next leader also asks for ties to go its way.
	answersEarlyAndInsists
)

func (s scope) hasty(h haste) scope { s.haste = h; return s }

func (e *explorer) appendElection(turns []turn, w world, dc wire.DC, decisions []*wire.Binding) []turn {
	s := e.sites[w[dc]]
	if e.haste == 0 || dc != dcA || s.deposed || !s.in.owns(s.in.voted) || s.in.promised != noBallot {
		return turns
	}
	var disk *wire.Vote
	what := "loses its leader, and its claim"
	if e.haste != claimsEarly {
		what = "loses its leader, and any decision that it has told"
		disk = Rejoin(s.in.cfg, s.saved, nil, e.haste == answersEarlyAndInsists)
		disk = intern(e.votes, string(wire.Marshal(disk)), disk)
		if len(decisions) > 0 {
			s.forgotten = decisions[0]
		}
	}
	s.local, s.deposed = e.local(s.from(disk)), true
	return e.appendTurns(turns, w, turn{dc: dc, what: what}, e.siteID(s))
}

// TestEachCommitIsNeeded shows why a create waits for the proposer's disk twice. Run it with -v for the stories.
func TestEachCommitIsNeeded(t *testing.T) {
	race := among(5, dcA, dcE)
	twoLost := faults{dcD: {lost}, dcE: {lost}}
	for name, s := range map[string]scope{
		"the_claim":                       race.recovering(1, dcC).hasty(claimsEarly),
		"the_decision":                    race.with(twoLost).hasty(answersEarly),
		"the_decision_whoever_wins_a_tie": race.with(twoLost).hasty(answersEarlyAndInsists),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := explore(s)
			if err == nil || !strings.HasPrefix(err.Error(), "agreement:") {
				t.Fatalf("want two decisions, got %v", err)
			}
			t.Log(err)
		})
	}
	for name, s := range map[string]scope{
		"safe_without_haste":      race.with(twoLost),
		"safe_with_just_one_lost": race.with(faults{dcE: {lost}}).hasty(answersEarly),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := explore(s); err != nil {
				t.Fatal(err)
			}
		})
	}
}
