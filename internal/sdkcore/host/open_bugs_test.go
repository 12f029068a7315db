package host

import (
	"maps"
	"testing"

	"berth.dev/berth/test/knownbug"
)

func TestAnAnsweredCallDoesNotRunAgainAfterALossThatNobodySaw(t *testing.T) {
	knownbug.Expect(t, "answered-call-runs-after-loss", "the answered call runs again")
	s := awakeStory(t)
	old, m := maps.Clone(s.disk), s.request("a")
	s.edit(m, "ok", "n=1")
	s.disk = old
	s.restart()
	repeat := s.request("a")
	repeat.Repeat, s.running = true, nil
	if s.hear(nodeA, repeat); s.running != nil {
		t.Error("the answered call runs again")
	}
}

func TestACallThatAnOldHostRetriedIsNotMadeAgainWithAnID(t *testing.T) {
	knownbug.Expect(t, "named-call-beside-an-old-host", "it is debited again")
	ledger, secondTry := awakeStory(t), lastOfChain(t, "- -")
	secondTry.Family = nil // release 0.1.0 sends none
	ledger.debit(secondTry)
	if ledger.ack(); ledger.debit(lastOfChain(t, "A")) {
		t.Error("it is debited again")
	}
}
