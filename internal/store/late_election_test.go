package store

import (
	"fmt"
	"slices"
	"testing"
)

// After a power cut, the first leader freezes before it has read that its first entry is acknowledged. It thaws when another
// has long been serving, and is Elected as Suspect. No disk is old, so the ledger must pass whether or not it allows a loss.
func TestSuspectTermThatIsElectedLateCommitsNothing(t *testing.T) {
	t.Parallel()
	for _, mayLose := range []bool{false, true} {
		t.Run(fmt.Sprint("mayLose=", mayLose), func(t *testing.T) {
			s, l := settled(t)
			s.reach, l.mayLose = always, mayLose
			s.powerOff(a, b, c)
			s.startAll(a, b, c)
			first := s.machines[a].node.replicas[0]
			s.until("a leads", first.leading)
			for _, follower := range []int{b, c} {
				s.machines[follower].stall[logLane] = s.now + stepsPerTick
			}
			s.until("a has synced its first entry", first.quiescent)
			s.machines[a].frozen = true
			s.run(2)
			acknowledgements := slices.DeleteFunc(slices.Clone(s.flying), func(f flight) bool { return f.to != a })
			l.write(5)

			s.flying, s.machines[a].frozen = acknowledgements, false
			s.step()
			s.isolate(a)
			s.until("a is Elected too", func() bool { return len(l.terms) == 2 })
			current, late := l.terms[0], l.terms[1]
			if l.suspects != 2 || late.number >= current.number {
				t.Fatalf("term %d was Elected after term %d, and %d were Suspect", late.number, current.number, l.suspects)
			}
			l.propose(late, false)
			l.propose(current, false)
			if s.converge(); len(late.pending) == 0 || l.losses > 0 {
				t.Fatalf("the late term has %d batches uncommitted, and a loss was reported %d times", len(late.pending), l.losses)
			}
		})
	}
}
