package report

import "testing"

func TestTheLagOfCopiesIsNeverUnderstated(t *testing.T) {
	one, other := CopyLags{"0.25": 500, "1": 990, "30": 990, "+Inf": 990}, CopyLags{"0.25": 0, "1": 0, "30": 10, "+Inf": 10}
	if got := *one.plus(other).p99(); got != 1 {
		t.Errorf("with 1 write in 100 late, the p99 is %v s", got)
	}
	if got := *one.plus(other).plus(other).p99(); got != 30 {
		t.Errorf("with 2 writes in 100 late, the p99 is %v s", got)
	}
	if got := (CopyLags{"1": 0, "+Inf": 0}).p99(); got != nil {
		t.Errorf("with nothing copied, the p99 is %v s", *got)
	}
}
