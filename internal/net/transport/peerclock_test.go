package transport

import (
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

func TestThePeersClockIsKnownThroughAFreezeAndDespiteDrift(t *testing.T) {
	const ahead, latency = time.Hour, 5 * time.Millisecond
	for frozeAt := time.Second; frozeAt < 3*wire.MaxFrameAge; frozeAt += pingEvery {
		var p peerClock
		thawedAt := frozeAt + wire.MaxFrameAge - pingEvery
		for sent := pingEvery; sent < thawedAt; sent += pingEvery {
			read := sent + latency
			if sent > frozeAt {
				read = thawedAt
			}
			p.observe(int64(sent+ahead), read)
			if got := time.Duration(p.translate(int64(sent + ahead))); got != sent+latency {
				t.Fatalf("frozen at %v, it takes %v for %v", frozeAt, sent, got)
			}
		}
	}

	var p peerClock
	slow := func(ours time.Duration) int64 { return int64(ours - ours/1000) }
	for now := time.Second; now < time.Hour; now += pingEvery {
		p.observe(slow(now), now)
		if early := now - time.Duration(p.translate(slow(now))); early > 10*time.Millisecond {
			t.Fatalf("after %v of drift, a fresh request seems %v old", now, early)
		}
	}
}

func TestDeadlinesArriveOnTheReceiversClock(t *testing.T) {
	const ahead = 1000 * time.Hour
	a, b := pair(t)
	before := clock.Now()
	reading := int64(before + ahead)
	a.Send(wire.Frame{Body: &wire.Ping{SentAt: reading}})
	messages := []wire.Message{&wire.Request{TimeoutFrom: reading}, &wire.Ask{Deadline: reading}, &wire.Sealed{Deadline: reading}}
	for _, m := range messages {
		a.Send(wire.Frame{Body: m})
	}
	left := len(messages)
	_ = b.Run(func(f wire.Frame) {
		if got := time.Duration(*wire.ClockReading(f.Body)); got < before || got > clock.Now() {
			t.Errorf("a %T arrives with a time that is off by %v", f.Body, got-before)
		}
		left--
		if left == 0 {
			b.Close()
		}
	})
	if left > 0 {
		t.Errorf("%d frames never came", left)
	}
}
