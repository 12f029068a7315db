package host

import (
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

func TestARepeatOfACallThatChangedNothingWritesNothingOnAnOldHost(t *testing.T) {
	knownbug.Expect(t, "repeat-writes-on-an-old-host", "the repeat would write")
	s := awakeStory(t)
	m := s.request("ann")
	m.KeepReceipt = true
	s.hear(nodeA, m)
	s.finish("draft")
	s.ack()
	s.restartElsewhere()
	s.call("a read, for which the actor has woken")
	if _, found := s.shard.actors[testID].receipts.find("ann", s.now); !found { // release 0.2.0 looks for no mark
		t.Error("the repeat would write")
	}
}

func TestARepeatOfACallThatChangedNothingWritesNothingOnAnotherHostThoughRoomIsShort(t *testing.T) {
	knownbug.Expect(t, "old-clients-reads-stop-writes", `the repeat gets "bought"`)
	wantSoldOutTwice(t, (*story).restartElsewhere)
}

func TestARestoredActorKeepsAnUnsavedAnswerThoughAnotherHostHasSavedSince(t *testing.T) {
	knownbug.Expect(t, "old-clients-reads-stop-writes", "the repeat would write")
	s := awakeStory(t)
	s.edit(s.request("write"), "ok", "stock=0")
	m := s.request("order")
	wake := func(save byte) *Call {
		s.order(wire.Order_EVICT)
		s.generation += 2
		page := s.state()
		page.Lost, page.LastSave = true, append(make([]byte, saveNumberLength-1), save)
		s.hear(s.leader, page)
		return &Call{actor: s.shard.actors[testID], Request: m}
	}
	s.shard.cfg.Answers.add(wake(5), s.now)
	if _, _, answered := s.shard.cfg.Answers.find(wake(6), s.now); !answered {
		t.Error("the repeat would write")
	}
}
