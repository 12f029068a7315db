package admin

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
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

func TestAStalledReaderHoldsLittleMoreThanItIsChargedFor(t *testing.T) {
	const count = 1 << 20
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	batch := wire.Marshal(&wire.Output{Generation: 1, Events: slices.Repeat([]*wire.OutputEvent{{Data: []byte("a")}}, count)})
	r := &outputReader{output: stream.ResumeOutput(stream.Position{})}
	before, held, shown := live(), 0, 0
	r.take([]*wire.Tailed{{Batches: [][]byte{batch}}}, func(events []stream.Event) {
		if shown == 0 {
			held = live() - before
		}
		shown += len(events)
	})
	if shown != count || held > 4*len(batch) {
		t.Errorf("it showed %d events, and held %d bytes for a frame of %d", shown, held, len(batch))
	}
}

func TestAPinnedReaderReachesNoOtherActor(t *testing.T) {
	gone := &wire.Reply{Error: wire.Errorf(wire.CodeNotFound, "the key has no actor")}
	for _, c := range []struct {
		routine, authoritative *wire.Reply
		want                   string
	}{
		{&wire.Reply{Id: "pin"}, nil, ""},
		{&wire.Reply{Id: "last"}, &wire.Reply{Id: "pin"}, ""},
		{&wire.Reply{Id: "next"}, &wire.Reply{Id: "next"}, wire.CodeStaleActor},
		{gone, gone, wire.CodeStaleActor},
	} {
		a := &Admin{cfg: Config{Submit: func(m *wire.Request, done func(*wire.Reply)) {
			done(map[wire.Op]*wire.Reply{wire.Op_LOOKUP: c.routine, wire.Op_LOOKUP_AUTHORITATIVE: c.authoritative}[m.Op])
		}}}
		r := &outputReader{a: a, pin: "pin", lookup: wire.Op_LOOKUP}
		if found := r.find(time.Second); r.failed.GetCode() != c.want || found && r.actor.Id != "pin" {
			t.Errorf("with %v and %v it found %v, %v", c.routine, c.authoritative, r.actor, r.failed)
		}
	}
}
