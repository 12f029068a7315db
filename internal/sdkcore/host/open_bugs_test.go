package host

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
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

func TestWorkThatHasMetAnOldNodeFindsItsReceiptAfterAnHour(t *testing.T) {
	knownbug.Expect(t, "chain-charges-again", "it is charged again")
	s := walletStory(t)
	throughOldNode := func() *wire.Request {
		m := s.callOfWork(1)
		m.Work = nil // release 0.2.0 drops it
		return m
	}
	s.edit(throughOldNode(), "paid", "n=1")
	s.pass(time.Hour)
	s.edit(s.request("another"), "ok", "n=2")
	s.running = nil
	if s.hear(nodeA, throughOldNode()); s.running != nil {
		t.Error("it is charged again")
	}
}

// The home takes one Save a second, as it does while their copy is late. Its pause has yet to come.
func TestALargeWriteIsRefusedIfItsSaveCouldNotHaveItsTurnInTime(t *testing.T) {
	knownbug.Expect(t, "slowed-large-writes-time-out", `of the calls that it ran were saved after their deadline`)
	c, value := newCrowd(t), "k="+strings.Repeat("v", 400<<10)
	deadlines, late := map[string]time.Duration{}, 0
	for second := 0; second < 6 || len(c.asked) > 0; second++ {
		for i := 0; i < 5 && second < 6; i++ {
			id := fmt.Sprint(second, "-", i)
			c.running = nil
			if c.load(id, "", ""); c.running != nil {
				c.finish("", value)
				deadlines[id] = c.now + 8*time.Second
			}
		}
		c.pass(time.Second)
		id := c.asked[0]
		c.asked = slices.DeleteFunc(c.asked, func(other string) bool { return other == id })
		c.hear(c.leader, &wire.Saved{Term: c.term, Id: id, Generation: c.generation, Seq: 1})
		if c.now > deadlines[id] {
			late++
		}
	}
	if late > 0 {
		t.Errorf("%d of the calls that it ran were saved after their deadline", late)
	}
}
