package main

import "testing"

// The checker once panicked here, when an inner call had been held for a restore.
func TestAHeldAnswerWithNoKeyIsJudged(t *testing.T) {
	if f := (&fault{Kind: lost, DC: "east"}); !f.holds(&op{End: 1}) {
		t.Error("a loss that was never released does not explain the hold")
	}
}
