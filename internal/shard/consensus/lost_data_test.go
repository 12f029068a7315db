package consensus

import (
	"os"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

const dcA, dcB, dcC, dcD, dcE wire.DC = 0, 1, 2, 3, 4

func among(datacenters int, proposers ...wire.DC) scope {
	return scope{datacenters: datacenters, proposers: proposers, dropSpent: true}
}

func (s scope) recovering(times int, by ...wire.DC) scope {
	s.recoveries, s.recoverers = times, by
	return s
}

func (s scope) with(f faults) scope { s.faults = f; return s }

func (s scope) withPowerCut() scope { s.powerCut = true; return s }

func (s scope) withTornSurveys() scope { s.tornSurveys = true; return s }

func TestLostDataIsSafe(t *testing.T) {
	for name, s := range map[string]scope{
		"3_rollback":              among(3, dcA, dcC).recovering(1).with(faults{dcA: {rollback}}),
		"3_wipe_two_recoveries":   among(3, dcB, dcC).recovering(2, dcB, dcC).with(faults{dcA: {wipe}}),
		"3_unnoticed_power_cut":   among(3, dcA, dcC).with(faults{dcA: {unnoticed}}).withPowerCut(),
		"4_two_wiped":             among(4, dcA, dcD).with(faults{dcC: {wipe}, dcD: {wipe}}),
		"5_rollback_and_lost":     among(5, dcA, dcE).with(faults{dcA: {rollback}, dcC: {lost}}),
		"5_two_lost_and_suspect":  among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {lost}, dcE: {lost}}),
		"5_lost_wipe_recovery":    among(5, dcA).recovering(1, dcC).with(faults{dcA: {lost}, dcB: {wipe}}),
		"5_lost_wipe_and_suspect": among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {lost}, dcE: {wipe}}),
		"5_disk_of_an_older_life": among(5, dcA).with(faults{dcA: {wipe, wipe}, dcB: {wipe, rollback}}),
	} {
		t.Run(name, s.requireSafe)
	}
}

func TestLostDataIsSafeSoak(t *testing.T) {
	if os.Getenv("BERTH_SOAK") != "1" {
		t.Skip("set BERTH_SOAK=1")
	}
	for name, s := range map[string]scope{
		"3_two_recoveries":         among(3, dcA, dcC).recovering(2).with(faults{dcA: {rollback}}),
		"3_twice_and_suspect":      among(3, dcA, dcC).recovering(1).with(faults{dcA: {rollback, rollback}, dcB: {suspect}}),
		"3_unnoticed_power_cut":    among(3, dcA, dcB, dcC).recovering(1, dcA).with(faults{dcB: {unnoticed}}).withPowerCut(),
		"4_two_wiped_and_recovery": among(4, dcA, dcD).recovering(1, dcB).with(faults{dcC: {wipe}, dcD: {wipe}}),
		"4_two_back_and_suspect":   among(4, dcA, dcD).with(faults{dcA: {suspect}, dcC: {rollback}, dcD: {rollback}}),
		"5_power_cut":              among(5, dcA, dcE).withPowerCut(),
		"5_two_lost_power_cut":     among(5, dcA, dcE).with(faults{dcD: {lost}, dcE: {lost}}).withPowerCut(),
		"5_lost_wipe_power_cut":    among(5, dcA).with(faults{dcA: {lost}, dcB: {wipe}}).withPowerCut(),
		"5_two_back_and_suspect":   among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {rollback}, dcE: {rollback}}),
		"5_two_replaced":           among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {replaced}, dcE: {replaced}}),
		"5_two_back_twice":         among(5, dcA).recovering(1, dcC).with(faults{dcA: {rollback, rollback}, dcB: {rollback, rollback}}),
		"5_two_recoveries":         among(5, dcA).recovering(2, dcB, dcC).with(faults{dcA: {lost}, dcB: {wipe}}),
		"5_conflict_and_recovery":  among(5, dcA, dcE).recovering(1, dcC).with(faults{dcA: {lost}, dcB: {wipe}}),

		// Each lacks one of the three things that break agreement in TestEachAssumptionIsNeeded.
		"5_unnoticed_none_suspect":   among(5, dcA, dcE).with(faults{dcD: {unnoticed}, dcE: {unnoticed}}),
		"5_unnoticed_no_second_loss": among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {suspect}, dcE: {unnoticed}}),
		"5_unnoticed_only_at_voter":  among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {unnoticed}, dcE: {rollback}}),
	} {
		t.Run(name, s.requireSafe)
	}
}

func TestARaceHasOneWinnerThoughThatForgetsItUnnoticed(t *testing.T) {
	knownbug.Expect(t, "winner-forgets-its-race", "(agreement|visibility):")
	among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {lost}, dcE: {unnoticed}}).requireSafe(t)
}

// TestEachAssumptionIsNeeded steps just outside what the package assumes. Run it with -v for the stories.
func TestEachAssumptionIsNeeded(t *testing.T) {
	for name, s := range map[string]scope{
		"a_majority_loses_data": among(3, dcA).with(faults{dcA: {wipe}, dcB: {wipe}}),
		"torn_by_a_wipe":        among(5, dcA).with(faults{dcA: {wipe}, dcB: {wipe}}).withTornSurveys(),
		"torn_by_a_declaration": among(5, dcA).with(faults{dcA: {lost}, dcB: {wipe}}).withTornSurveys(),
		"unnoticed_at_winner":   among(5, dcA, dcE).with(faults{dcA: {suspect}, dcD: {lost}, dcE: {unnoticed}}),
		"unnoticed_older_life":  among(5, dcA).with(faults{dcA: {wipe, wipe}, dcB: {wipe, unnoticed}}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := explore(s)
			if err == nil || !strings.HasPrefix(err.Error(), "agreement:") && !strings.HasPrefix(err.Error(), "visibility:") {
				t.Fatalf("want a decision to be lost, got %v", err)
			}
			t.Log(err)
		})
	}
}
