package admin

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// crowd has readers take a page each, until they hold all the room that there is.
func crowd(b *outputInboxes, now time.Time) (readers []*outputInbox, hungUp *[]func()) {
	hungUp = new([]func())
	page := [][]byte{make([]byte, wire.PageBytes)}
	for seq := range uint64(maxUnread / wire.PageBytes) {
		var in *outputInbox
		var closeIt func()
		in, closeIt = b.open(1+seq, "default/agent/a", func() { *hungUp = append(*hungUp, closeIt) })
		b.receive(&wire.Tailed{Seq: 1 + seq, Batches: page}, now)
		b.take(in, now)
		readers = append(readers, in)
	}
	return readers, hungUp
}

func getsAFrame(b *outputInboxes, now time.Time) bool {
	in, closeIt := b.open(0, "default/agent/b", nil)
	defer closeIt()
	b.receive(new(wire.Tailed), now)
	return len(b.take(in, now)) == 1
}

func TestOutputThatHasBeenShownTakesNoRoom(t *testing.T) {
	b, now := new(outputInboxes), time.Now()
	readers, hungUp := crowd(b, now)
	for _, in := range readers {
		b.shown(in)
	}
	if !getsAFrame(b, now.Add(time.Minute)) || len(*hungUp) > 0 {
		t.Fatal("readers that have kept up shut out another")
	}
}

func TestStalledReadersMakeRoomForOthers(t *testing.T) {
	b, now := new(outputInboxes), time.Now()
	_, hungUp := crowd(b, now)
	if getsAFrame(b, now) || len(*hungUp) > 0 {
		t.Fatal("unread output is not bounded, or a reader has had no time")
	}
	now = now.Add(stalledAfter)
	getsAFrame(b, now)
	for _, closeIt := range *hungUp {
		closeIt()
	}
	if !getsAFrame(b, now) {
		t.Fatal("stalled readers shut out another")
	}
}
