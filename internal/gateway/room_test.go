package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func largeCallOf(actor int) *wire.Request {
	m := callOf(actor)
	m.Body = make([]byte, 512<<10)
	return m
}

// fillRoom sends as many large calls as there is room for at first, and returns their frames.
func (c crowd) fillRoom() []wire.Frame {
	c.submit(largeCallOf(0))
	c.submit(largeCallOf(1))
	return c.take()
}

func TestLargeCallsTakeTurnsAndGiveBackTheirRoom(t *testing.T) {
	c := newCrowd(t)
	sent := c.fillRoom()
	for actor := 2; actor < 10; actor++ {
		c.submit(largeCallOf(actor))
	}
	for actor := 2; actor < 10; actor++ {
		c.answer(sent[:1], new(wire.Reply))
		if sent = append(sent[1:], c.take()...); len(sent) != 2 || sent[1].Body.(*wire.Request).Key != callOf(actor).Key {
			t.Fatalf("%d are under way at the turn of actor %d", len(sent), actor)
		}
	}
	c.answer(sent, new(wire.Reply))
	if len(c.replies) != 10 || c.g.usage != (usage{}) || len(c.fillRoom()) != 2 {
		t.Errorf("%d were answered, and %+v is left", len(c.replies), c.g.usage)
	}
}

func TestLargeCallsToSlowHandlersAreAllSent(t *testing.T) {
	c := newCrowd(t)
	for actor := range 16 {
		c.submit(largeCallOf(actor))
	}
	called := map[string]bool{}
	for range 40 {
		c.wait(50 * ms)
		for _, f := range c.take() {
			if m, ok := f.Body.(*wire.Request); ok {
				called[m.Key] = true
			}
		}
	}
	if len(called) != 16 || len(c.replies) != 0 {
		t.Errorf("in two seconds, %d were sent and %d refused", len(called), len(c.replies))
	}
}

func TestALargeCallIsRefusedForCertainOnceHalfOfItsTimeIsSpent(t *testing.T) {
	for _, unread := range []time.Duration{0, 4 * time.Second} {
		c := newCrowd(t)
		c.wait(5 * time.Second)
		c.g.RunWait = func(time.Duration) time.Duration { return 30 * ms } // so the room does not grow
		c.fillRoom()
		m := largeCallOf(2)
		m.TimeoutFrom = int64(c.now - unread)
		c.submit(m)
		for len(c.replies) == 0 {
			c.wait(50 * ms)
		}
		spent, err := c.now-time.Duration(m.TimeoutFrom), c.replies[0].Error
		if err.GetCode() != wire.CodeOverloaded || err.Maybe || spent < 4*time.Second || spent > 5*time.Second || len(c.g.awaitingRoom) > 0 {
			t.Errorf("read after %v, it ended after %v with %v", unread, spent, err)
		}
	}
}

func TestOnlyANamespacesOwnLargeCallsWaitForItsRoom(t *testing.T) {
	c := newCrowd(t)
	c.fillRoom()
	c.submit(largeCallOf(2))

	c.submit(callOf(3))
	takeSent[*wire.Request](c.stage, host2)

	byActor := largeCallOf(4)
	byActor.Chain = []string{x}
	c.submit(byActor)
	takeSent[*wire.Request](c.stage, host1)

	others := largeCallOf(5)
	others.Key = "other" + others.Key
	c.submit(others)
	c.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](c.stage, host1)

	c.mesh.Heard(c.now, nodeThere, &wire.Status{Hears: []uint32{uint32(self)}, Leads: []uint64{1}})
	c.wait(0)
	c.submit(largeCallOf(crowdSize))
	remote := runs(x, 0, 0)
	remote.Binding.Home = there
	c.leaderAnswers(remote)
	takeSent[*wire.Request](c.stage, nodeThere)
}

// sendToSlowHandlers makes 16 large calls to host1, which answers none, and counts those that are sent in 2.5 s.
// Meanwhile host2 answers each call 250 ms late, and is sent a large one that often if it is busy.
func (c crowd) sendToSlowHandlers(busy bool) int {
	for actor := range 16 {
		c.submit(largeCallOf(2 * actor))
	}
	called := map[string]bool{}
	for round := range 10 {
		if busy {
			c.submit(largeCallOf(2*round + 1))
		}
		var late []wire.Frame
		for range 5 {
			for _, f := range c.take() {
				if m, ok := f.Body.(*wire.Request); ok && f.To == host1 {
					called[m.Key] = true
				} else if ok {
					late = append(late, f)
				}
			}
			c.wait(50 * ms)
		}
		c.answer(late, new(wire.Reply))
	}
	for _, f := range c.take() {
		if m, ok := f.Body.(*wire.Request); ok && f.To == host1 {
			called[m.Key] = true
		}
	}
	return len(called)
}

func TestALateReplyLongAgoHoldsBackNoLargeCalls(t *testing.T) {
	c := newCrowd(t)
	c.submit(largeCallOf(0))
	c.wait(300 * ms)
	c.answer(c.take(), new(wire.Reply))
	for range 40 {
		c.wait(50 * ms)
	}
	if sent := c.sendToSlowHandlers(false); sent != 16 {
		t.Errorf("only %d were sent", sent)
	}
}

func TestABusyHostHoldsBackNoLargeCallsToAnother(t *testing.T) {
	c := newCrowd(t)
	c.submit(largeCallOf(crowdSize - 1))
	c.wait(250 * ms)
	c.answer(c.take(), new(wire.Reply))
	if sent := c.sendToSlowHandlers(true); sent != 16 {
		t.Errorf("only %d were sent", sent)
	}
}

func TestALargeCallWithLittleTimeWaitsForRoomOnlyIfSomethingLags(t *testing.T) {
	for runWait, want := range map[time.Duration]int{0: 1, 30 * ms: 0} {
		c := newCrowd(t)
		c.g.RunWait = func(time.Duration) time.Duration { return runWait }
		c.fillRoom()
		m := largeCallOf(2)
		m.TimeoutMs = 500
		if c.submit(m); len(c.sent) != want {
			t.Errorf("with a wait of %v for a processor, %d were sent", runWait, len(c.sent))
		}
	}
}

func TestALargeCallThatRunsShortOfTimeIsRefusedOnlyIfSomethingLags(t *testing.T) {
	for runWait, want := range map[time.Duration]int{0: 0, 30 * ms: 30} {
		c := newCrowd(t)
		c.g.RunWait = func(time.Duration) time.Duration { return runWait }
		for actor := range 32 {
			m := largeCallOf(actor)
			m.TimeoutMs = 2200 // too short for the room to grow to fit them all
			c.submit(m)
		}
		for range 24 {
			c.wait(50 * ms)
		}
		if len(c.replies) != want || len(c.g.awaitingRoom) > 0 {
			t.Errorf("with a wait of %v for a processor, %d were refused, and %d still wait", runWait, len(c.replies), len(c.g.awaitingRoom))
		}
	}
}

func TestSlowUploadsHoldBackNoLargeCalls(t *testing.T) {
	c := newCrowd(t)
	c.wait(time.Second)
	called := map[string]bool{}
	for step := range 50 {
		m := callOf(16)
		if step < 16 {
			m = largeCallOf(step)
		}
		m.TimeoutFrom = int64(c.now - 120*ms) // as on a client's slow link
		c.submit(m)
		c.wait(50 * ms)
		for _, f := range c.take() {
			if m, ok := f.Body.(*wire.Request); ok && len(m.Body) >= 512<<10 {
				called[m.Key] = true
			} else if ok {
				c.answer([]wire.Frame{f}, &wire.Reply{HeldUs: 50_000})
			}
		}
	}
	if len(called) != 16 {
		t.Errorf("only %d were sent", len(called))
	}
}

// Each call takes 0.2 s to upload, and 0.4 s in its handler. Nothing is behind.
func TestSlowUploadsAreNotTakenForOverload(t *testing.T) {
	if refused := refusalsOfUploads(t, 200*ms, true); refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}

func TestQuickUploadsToSlowHandlersAreServed(t *testing.T) {
	if refused := refusalsOfUploads(t, ms, false); refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}

// refusalsOfUploads sends 40 calls of 200 KB in each of 12 seconds.
func refusalsOfUploads(t *testing.T, upload time.Duration, deducted bool) (refused int) {
	const calls, every, handler = 480, 25 * ms, 400 * ms
	c := newCrowd(t)
	c.wait(time.Second)
	due := map[time.Duration][]wire.Frame{}
	for step := range 2 * calls {
		if step < calls {
			m := callOf(step % crowdSize)
			m.Body, m.TimeoutFrom = make([]byte, 200_000), int64(c.now-upload)
			if deducted {
				m.DeductUpload(upload, defaultTimeout) // as a connection does
			}
			c.submit(m)
		}
		c.wait(every)
		for _, f := range c.take() {
			if m, ok := f.Body.(*wire.Request); ok && len(m.Body) > 0 {
				due[c.now+handler] = append(due[c.now+handler], f)
			}
		}
		c.answer(due[c.now], &wire.Reply{HeldUs: wire.Microseconds(handler)})
	}
	for _, reply := range c.replies {
		if reply.Error != nil {
			refused++
		}
	}
	if len(c.replies) != calls {
		t.Fatalf("%d of %d calls have ended", len(c.replies), calls)
	}
	return refused
}
