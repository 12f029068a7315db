package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestACrowdOfLargeCallsOnASlowMachineIsServedOrRefused(t *testing.T) { serveLargeCalls(t, 64) }

// These are more than the way can carry in time, even with no repeats, and they all come before any reply can shut a limiter.
func TestMoreLargeCallsThanCanBeServedInTimeAreRefused(t *testing.T) {
	serveLargeCalls(t, 96)
}

// The way to the host carries seven large calls a second. Each writer calls again as soon as it has any answer.
func serveLargeCalls(t *testing.T, writers int) {
	const each, span = time.Second / 7, 4 * wire.MaxTimeout
	var (
		c     = newCrowd(t)
		body  = make([]byte, 512<<10)
		idle  = writers
		made  int
		way   []wire.Frame
		codes = map[string]int{}
	)
	for end := c.now + span; c.now < end; {
		for range idle {
			idle, made = idle-1, made+1
			m := callOf(made)
			m.Body = body
			c.g.Submit(c.now, m, func(reply *wire.Reply) { idle++; codes[reply.Error.GetCode()]++ })
		}
		for len(c.sent) > 0 {
			for _, f := range c.take() {
				switch m := f.Body.(type) {
				case *wire.Ask:
					answer := runs(x, host1, 1)
					answer.Seq = m.Seq
					c.g.Receive(c.now, wire.Frame{From: f.To, Body: answer})
				case *wire.Request:
					if len(way) < 96 { // a connection's queue holds 48 MiB
						way = append(way, f)
					}
				}
			}
		}
		if c.wait(each); len(way) > 0 {
			c.answer(way[:1], &wire.Reply{})
			way = way[1:]
		}
	}
	if could := int(span / each); codes[""] < could/2 || codes[wire.CodeTimeout] > 0 {
		t.Errorf("the way could carry %d calls; by code: %v", could, codes)
	}
}

// sendLargeCalls sends 16 calls of 512 KiB to host1, and returns their frames.
func (c crowd) sendLargeCalls(first int) []wire.Frame {
	for _, own := range c.g.byNamespace {
		own.large.Least = 16 << 20 // as if its limit had grown
	}
	for i := range 16 {
		m := callOf(first + 2*i)
		m.Body = make([]byte, 512<<10)
		c.submit(m)
	}
	return c.take()
}

// afterASecond has the leader answer all that it is then asked, and returns the calls that are sent again.
func (c crowd) afterASecond(questions int, like *wire.Answer) (calls []wire.Frame) {
	c.Helper()
	c.wait(wire.HostTimeout)
	asked := 0
	for len(c.sent) > 0 {
		for _, f := range c.take() {
			ask, ok := f.Body.(*wire.Ask)
			if !ok {
				calls = append(calls, f)
				continue
			}
			if ask.UnansweredBy != 1 || ask.Id != x || ask.Create {
				c.Fatalf("asked %v", ask)
			}
			answer := like.CloneVT()
			asked, answer.Seq = asked+1, ask.Seq
			c.g.Receive(c.now, wire.Frame{From: self, Body: answer})
		}
	}
	if asked < questions {
		c.Fatalf("the home was told of %d unanswered calls, want %d", asked, questions)
	}
	return calls
}

func TestLargeCallsAreRepeatedOnlyForAReason(t *testing.T) {
	same := runs(x, host1, 1)
	begin := func(t *testing.T) (crowd, []wire.Frame) {
		c := newCrowd(t)
		sent := c.sendLargeCalls(0)
		if again := c.afterASecond(16, same); len(again) > 0 {
			t.Fatalf("%d large calls were repeated after a second", len(again))
		}
		return c, sent
	}
	t.Run("another generation", func(t *testing.T) {
		c, _ := begin(t)
		again := c.afterASecond(16, runs(x, host2, 2))
		if len(again) != 16 || again[0].To != host2 || !again[0].Body.(*wire.Request).Repeat {
			t.Fatalf("%d calls followed their actors", len(again))
		}
	})
	t.Run("a later call is answered", func(t *testing.T) {
		c, _ := begin(t)
		c.answer(c.sendLargeCalls(50), new(wire.Reply))
		if again := c.afterASecond(16, same); len(again) != 16 {
			t.Fatalf("%d calls were repeated", len(again))
		}
	})
	t.Run("none is answered", func(t *testing.T) {
		c, _ := begin(t)
		var again []wire.Frame
		for range 4 {
			again = append(again, c.afterASecond(16, same)...)
		}
		if c.answer(again, new(wire.Reply)); len(again) != 16 || len(c.replies) != 16 {
			t.Fatalf("%d calls were repeated in half of their time, and %d answered", len(again), len(c.replies))
		}
	})
	t.Run("it is alone", func(t *testing.T) {
		c, sent := begin(t)
		c.answer(sent[1:], new(wire.Reply))
		if again := c.afterASecond(1, same); len(again) != 1 {
			t.Fatalf("%d calls were repeated", len(again))
		}
	})
	t.Run("the time is up", func(t *testing.T) {
		c, _ := begin(t)
		c.wait(wire.MaxTimeout)
		if len(c.replies) != 16 || !c.replies[0].Error.GetMaybe() {
			t.Fatalf("replied %v", c.replies)
		}
	})
}
