package consensus

import (
	"os"
	"testing"
)

// The directory declares a datacenter lost without this package, so that shards which are rejoining can take part.
// These scopes check that versions in flight survive a declaration that comes while no datacenter serves.
func TestADeclarationDuringARejoinIsSafe(t *testing.T) {
	exploreDeclarations(t, map[string]scope{
		"3_proposer_lost": among(3, dcA, dcC).recovering(1).with(faults{dcC: {lost}}).withPowerCut(),
		"3_voter_lost":    among(3, dcA, dcC).with(faults{dcB: {lost}}).withPowerCut(),
		"4_proposer_lost": among(4, dcA).with(faults{dcA: {lost}}).withPowerCut(),
	})
}

func TestADeclarationDuringARejoinIsSafeSoak(t *testing.T) {
	if os.Getenv("BERTH_SOAK") != "1" {
		t.Skip("set BERTH_SOAK=1")
	}
	exploreDeclarations(t, map[string]scope{
		"4_conflict":        among(4, dcA, dcD).with(faults{dcD: {lost}}).withPowerCut(),
		"5_two_lost":        among(5, dcA).with(faults{dcA: {lost}, dcB: {lost}}).withPowerCut(),
		"5_two_in_conflict": among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {suspect, lost}, dcE: {suspect, lost}}),
		"6_two_lost":        among(6, dcA).with(faults{dcA: {suspect, lost}, dcB: {lost}, dcC: {suspect}}),
	})
}

func exploreDeclarations(t *testing.T, scopes map[string]scope) {
	t.Helper()
	for name, s := range scopes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.lostInRejoin = true
			e, err := explore(s)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", len(e.seen))
			for _, want := range append(s.marks(), markLostInRejoin) {
				if !e.reached[want] {
					t.Errorf("never reached %s", want)
				}
			}
		})
	}
}
