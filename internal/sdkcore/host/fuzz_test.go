package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

// fuzzed is a story in which the nodes say anything, and the disk holds anything: another program may have saved it.
type fuzzed struct {
	*story
	*wiretest.Dice
	owed map[uint64]int // replies, by seq
}

func (s *fuzzed) Run(c *Call) { s.running = c }

func (s *fuzzed) Send(f wire.Frame) {
	if f.To == 0 {
		s.t.Fatalf("a %T is for nobody", f.Body)
	}
	switch m := f.Body.(type) {
	case *wire.Save:
		s.save = m.CloneVT()
	case *wire.Recall:
		s.recall = m
	case *wire.Request:
		s.inner = m
	case *wire.Reply:
		if s.owed[m.Seq]--; s.owed[m.Seq] < 0 {
			s.t.Fatalf("nobody asked for %v", m)
		}
	}
}

func FuzzHost(f *testing.F) {
	f.Add([]byte{0, 0, 1, 0, 0, 3, 0, 1, 4, 0, 5, 0, 0, 1, 0, 0})
	f.Add([]byte{0, 0, 2, 0, 0, 0, 3, 1, 1, 4, 0, 5, 0, 0, 2, 1, 0, 0, 3, 2, 1, 4, 0, 6, 0, 0, 7, 3})
	f.Fuzz(func(t *testing.T, input []byte) {
		s := &fuzzed{story: newStory(t), owed: map[uint64]int{}}
		s.Dice = wiretest.New(input, testKey, testID, "", "a", "c", "cx", "d", "l", "o", "r", "u", "\xff", wire.OlderKey, wire.SocketMethod, AlarmMethod, HookDestroy)
		s.kind.Methods, s.kind.Alarms, s.kind.Sleeps, s.kind.Destroys = append(s.kind.Methods, wire.SocketMethod), true, true, true
		s.kind.StreamTimeout, s.kind.StreamIdle, s.shard.driver, s.deaf = time.Minute, time.Second, s, true
		s.renew()
		for move := 0; move < 64 && s.More(); move++ {
			s.move()
		}
		s.shard.Close(s.now)
		if s.shard.Busy() || s.shard.Awake() != 0 || s.shard.admitted != (usage{}) || s.shard.receipts != 0 {
			t.Fatalf("a closed shard still holds something: %+v", s.shard)
		}
	})
}

func (s *fuzzed) tell(m wire.Message) {
	m = wiretest.Spoil(s.Dice, m)
	if request, ok := m.(*wire.Request); ok {
		s.owed[request.Seq]++
	}
	s.hear(nodeA, m)
}

func (s *fuzzed) move() {
	switch s.Roll(8) {
	case 0:
		s.tell(s.state())
	case 1:
		s.tell(s.request(wiretest.Pick(s.Dice, "a", "b")))
	case 2:
		m, kind := s.request(""), wire.SocketEvent_CONNECT+wire.SocketEvent_Kind(s.Roll(4))
		m.Method, m.Body = wire.SocketMethod, wire.Marshal(wiretest.Spoil(s.Dice, &wire.SocketEvent{Kind: kind, Connection: "x", Number: 1}))
		s.tell(m)
	case 3:
		s.handle()
	case 4:
		if s.save != nil {
			s.apply()
			s.tell(&wire.Saved{Term: s.term, Id: testID, Generation: s.save.Generation, Seq: s.save.Seq})
		}
	case 5:
		s.generation++
	case 6:
		if s.recall != nil {
			s.tell(s.recalled())
			return
		}
		s.tell(wiretest.Pick[wire.Message](s.Dice,
			&wire.Ring{Key: testKey, Id: testID, Generation: s.generation, Now: wire.Millis(s.wall())},
			&wire.Order{Term: s.term, Kind: wire.Order_STOP, Key: testKey, Id: testID, Generation: s.generation},
			&wire.Lease{Term: s.term, Session: s.session, AskedAt: int64(s.now), Duration: int64(time.Second)},
			&wire.Flow{Seq: s.seq}, &wire.Reply{Seq: s.inner.GetSeq()}, new(wire.Witness),
		))
	case 7:
		s.pass(wiretest.Pick(s.Dice, TickEvery, time.Second, time.Minute, 2*time.Hour))
	}
}

func (s *fuzzed) handle() {
	c := s.running
	if c == nil {
		return
	}
	switch s.Roll(4) {
	case 0:
		c.Put("key", []byte("value"))
	case 1:
		c.Broadcast([]byte("hello"), true, nil)
		c.Attach("x", c.Attachment("x"))
	case 2:
		s.shard.SetAlarm(c, "alarm", s.wall(), nil)
	case 3:
		c.Disconnect("x", 1000, "")
	}
	if s.Roll(2) == 1 {
		s.running = nil
		s.shard.Finish(s.now, c, nil, nil)
	}
}
