package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/wire"
)

// The way to the host carries seven large calls a second. Each writer calls again as soon as it has any answer.
func TestACrowdOfLargeCallsOnASlowMachineIsServedOrRefused(t *testing.T) {
	knownbug.Expect(t, "large-calls-crowd-out-work")
	const writers, each, span = 64, time.Second / 7, 4 * wire.MaxTimeout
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
