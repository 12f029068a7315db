package consensus

import (
	"os"
	"strings"
	"testing"
)

func (s scope) byQuorum() scope { s.quorum = true; return s }

func (s scope) taking(short shortcut) scope { s.shortcut = short; return s.byQuorum() }

func TestRejoiningByQuorumIsSafe(t *testing.T) {
	for name, s := range map[string]scope{
		"3_unnoticed":          among(3, dcA, dcC).recovering(1).with(faults{dcA: {unnoticed}}),
		"4_unnoticed":          among(4, dcA, dcD).with(faults{dcA: {unnoticed}}),
		"4_unnoticed_recovery": among(4, dcA).recovering(1, dcB).with(faults{dcA: {unnoticed}}),
		"5_unnoticed_voter":    among(5, dcE).with(faults{dcA: {unnoticed}}),
		"6_unnoticed_voter":    among(6, dcE).with(faults{dcA: {unnoticed}}),
	} {
		t.Run(name, s.byQuorum().requireSafe)
	}
}

func TestRejoiningByQuorumIsSafeSoak(t *testing.T) {
	if os.Getenv("BERTH_SOAK") != "1" {
		t.Skip("set BERTH_SOAK=1")
	}
	for name, s := range map[string]scope{
		"4_conflict_and_recovery": among(4, dcA, dcD).recovering(1, dcB).with(faults{dcA: {unnoticed}}),
		"4_twice":                 among(4, dcA).with(faults{dcA: {unnoticed, suspect}}),
		"4_unnoticed_and_suspect": among(4, dcA).with(faults{dcA: {unnoticed}, dcB: {suspect}}),
		"5_conflict":              among(5, dcA, dcE).with(faults{dcA: {unnoticed}}),
		"5_recovery":              among(5, dcA).recovering(1, dcB).with(faults{dcA: {unnoticed}}),
		"5_conflict_and_recovery": among(5, dcA, dcE).recovering(1, dcC).with(faults{dcA: {unnoticed}}),
		"5_two_voters":            among(5, dcE).with(faults{dcA: {unnoticed}, dcB: {unnoticed}}),
		"5_unnoticed_and_wipe":    among(5, dcE).with(faults{dcA: {unnoticed}, dcB: {wipe}}),
		"6_proposer":              among(6, dcA).with(faults{dcA: {unnoticed}}),
	} {
		t.Run(name, s.byQuorum().requireSafe)
	}
}

// TestEachPartOfTheQuorumRuleIsNeeded leaves out one part at a time. Run it with -v for the stories.
func TestEachPartOfTheQuorumRuleIsNeeded(t *testing.T) {
	voter := among(5, dcE).with(faults{dcA: {unnoticed}})
	proposer := among(5, dcA).recovering(1, dcB).with(faults{dcA: {unnoticed}})
	for name, s := range map[string]scope{
		"the_third_answer":      voter.taking(oneAnswerFewer),
		"answers_from_serving":  among(5, dcE).with(faults{dcA: {unnoticed}, dcB: {unnoticed}}).taking(countsRejoiningPeers),
		"lives_in_promises":     voter.taking(hidesLives),
		"leaving_the_fast_path": proposer.taking(keepsFastPath),
		"the_late_votes":        proposer.taking(ignoresLateVotes),
	} {
		t.Run(name, func(t *testing.T) {
			if len(s.faults) > 1 && os.Getenv("BERTH_SOAK") != "1" {
				t.Skip("set BERTH_SOAK=1")
			}
			t.Parallel()
			e, err := explore(s)
			if err == nil || !strings.HasPrefix(err.Error(), "agreement:") && !strings.HasPrefix(err.Error(), "visibility:") {
				t.Fatalf("want a decision to be lost, got %v", err)
			}
			t.Log(len(e.seen), "states:", err)
		})
	}
}
