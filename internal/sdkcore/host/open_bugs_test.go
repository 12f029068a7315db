package host

import (
	"testing"

	"berth.dev/berth/test/knownbug"
)

func TestACallThatAnOldHostRetriedIsNotMadeAgainWithAnID(t *testing.T) {
	knownbug.Expect(t, "named-call-beside-an-old-host", "it is debited again")
	ledger, secondTry := awakeStory(t), lastOfChain(t, "- -")
	secondTry.Family = nil // release 0.1.0 sends none
	ledger.debit(secondTry)
	if ledger.ack(); ledger.debit(lastOfChain(t, "A")) {
		t.Error("it is debited again")
	}
}
