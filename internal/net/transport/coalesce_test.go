package transport

import (
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// coalesce offers a frame at each period for a second. It returns the writes, and the longest that a frame waited for one.
func coalesce(trips []time.Duration, period time.Duration) (writes int, longest time.Duration) {
	conn := new(Conn)
	for _, trip := range trips {
		conn.heard.Store(int64(time.Second))
		conn.notePing(&wire.Ping{Echo: true, SentAt: int64(time.Second - trip)})
	}
	c := &conn.coalescer
	for now := time.Second; now < 2*time.Second; now += period {
		if now > c.wroteAt { // or else it joins a write that is waiting
			wait := c.wait(now)
			c.wroteAt, writes, longest = now+wait, writes+1, max(longest, wait)
		}
	}
	return writes, longest
}

func TestABusyConnectionIsWrittenOnceInASlot(t *testing.T) {
	const period = 50 * time.Microsecond
	for _, trip := range []time.Duration{600 * time.Microsecond, 5 * time.Millisecond, 200 * time.Millisecond} {
		writes, longest := coalesce([]time.Duration{1, trip, trip, trip, trip}, period)
		if most := int(time.Second/min(trip/4, longestSlot)) + 3; writes > most || longest > min(trip/2, longestSlot) {
			t.Errorf("with a round trip of %v there were %d writes, and a frame waited %v", trip, writes, longest)
		}
	}
}

func TestALongWayThatIsClearHasNoSlots(t *testing.T) {
	const trip = 80 * time.Millisecond
	if _, longest := coalesce([]time.Duration{trip, trip, trip, trip, trip}, 50*time.Microsecond); longest > 0 {
		t.Errorf("a frame waited %v", longest)
	}
}

func TestALoneCallerWaitsForNoSlot(t *testing.T) {
	for trip := 20 * time.Microsecond; trip < time.Second; trip += trip / 4 {
		const pause = 50 * time.Millisecond
		if _, longest := coalesce([]time.Duration{1, trip + pause, trip, trip + pause, trip + pause}, trip); longest > 0 {
			t.Errorf("with a round trip of %v it waited %v", trip, longest)
		}
	}
}

func TestOnlyAnOrdinaryFrameWaitsForASlot(t *testing.T) {
	for name, act := range map[string]func(*Conn){
		"ordinary": func(c *Conn) { c.Send(request(1, 10)) },
		"urgent":   func(c *Conn) { c.Send(request(1, 10)); c.Send(wire.Frame{Body: new(wire.Consensus)}) },
		"large":    func(c *Conn) { c.Send(wire.Frame{Body: &wire.Replication{Data: make([]byte, fullWrite)}}) },
		"closed":   func(c *Conn) { c.closed.Store(true) },
	} {
		c, _ := drivenByHand(t)
		now := clock.Now()
		c.coalescer.slot.Store(int64(longestSlot))
		c.coalescer.wroteAt = now
		if act(c); (c.untilWrite(now) > 0) != (name == "ordinary") {
			t.Errorf("the wait is wrong in the case %q", name)
		}
	}
}

// Each frame is sent as the last one arrives, and so within the slot in which that left. Only a timer can then send it.
func TestAFrameThatWaitsForItsSlotLeaves(t *testing.T) {
	const rounds = 50
	for _, role := range []wire.Hello_Role{wire.Hello_CLIENT, wire.Hello_HOST} {
		from, to := connect(t, role)
		from.mu.Lock()
		from.pinger.Stop() // whose pings would carry a frame that was forgotten
		from.mu.Unlock()
		defer time.AfterFunc(time.Minute, to.Close).Stop()
		arrived := 0
		send(t, from, new(wire.Request))
		err := to.Run(func(wire.Frame) {
			if arrived++; arrived == rounds {
				to.Close()
			}
			from.coalescer.slot.Store(int64(longestSlot))
			from.Send(request(1, 10))
		})
		if arrived < rounds {
			t.Errorf("from a %v, %d frames came, and then: %v", role, arrived, err)
		}
	}
}

func TestAConnectionWithinAMachineHasNoSlots(t *testing.T) {
	dialled, accepted := pair(t)
	for _, c := range []*Conn{dialled, accepted} {
		for range c.coalescer.waits {
			c.coalescer.observe(time.Second)
		}
		if slot := time.Duration(c.coalescer.slot.Load()); slot != 0 {
			t.Errorf("it has slots of %v", slot)
		}
	}
}
