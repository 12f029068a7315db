package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
)

// These stories use the probes' live kind: see probe/live.go.

// goLive replaces the first host with one of that kind, and returns its environment.
func (s *story) goLive(variant string) string {
	s.first.stop()
	s.first = s.host(s.firstLanguage, s.dc, "PROBE_LIVE="+variant)
	s.serves(s.first, s.dc, "k")
	s.call("k", "get", "", "0")
	return "PROBE_LIVE=" + variant
}

// openFrom opens a socket to the actor k through a datacenter.
func (s *story) openFrom(dc string) probeSocket {
	s.Helper()
	v := probeSocket{story: s}
	url := s.processes("node", dc)[0].URL + "/v1/namespaces/default/actors/" + s.kind + "/k/connect"
	s.until("a socket is admitted", func() bool {
		conn, response, err := websocket.Dial(s.ctx, url, nil) //nolint:bodyclose // Dial does
		if v.conn = conn; err != nil && (response == nil || response.StatusCode != http.StatusTooManyRequests) {
			s.Fatal(err)
		}
		return err == nil
	})
	v.conn.SetReadLimit(-1)
	s.Cleanup(func() { _ = v.conn.CloseNow() })
	return v
}

// hearsInOrder reads up to an ordinary message. Those before it must be some of the ephemeral ones, in order. It returns how many came.
func (v probeSocket) hearsInOrder(last string, ephemeral ...string) (count int) {
	v.Helper()
	for ; ; count++ {
		got, err := v.read()
		if v.must(err); got == last {
			return count
		}
		for len(ephemeral) > 0 && ephemeral[0] != got {
			ephemeral = ephemeral[1:]
		}
		if len(ephemeral) == 0 {
			v.Fatalf("heard %q out of turn", got)
		}
	}
}

// A socket whose last messages were never saved goes on in the next generation.
func tellCursors(s *story) {
	env := s.goLive("unbound")
	ada := s.openFrom(euWest)
	s.until("ephemeral messages arrive on both sides of an ordinary one", func() bool {
		ada.say("mixed")
		ada.say("end")
		return ada.hearsInOrder("2", "1")+ada.hearsInOrder("end", "3") == 2
	})
	ada.say("cursor 1")
	ada.say("cursor 2")
	s.second(env)
	s.first.kill()
	ada.say("cursor 3")
	ada.say("saved")
	ada.hearsInOrder("saved", "cursor 1", "cursor 2", "cursor 1", "cursor 2", "cursor 3") // the host may have died before it answered
}

// What a timer sends follows what it has saved. A client that only listens hears of its host's death.
func tellTimers(s *story) {
	env := s.goLive("bound")
	ada := s.openFrom(s.dc)
	ada.say("fail")
	ada.closes(1012)

	s.second(env)
	bob := s.openFrom(euWest)
	bob.say("tick")
	heard := 0
	for {
		got, err := bob.read()
		if websocket.CloseStatus(err) == 1012 && heard >= 10 {
			break
		}
		if heard++; got != strconv.Itoa(heard) {
			s.Fatalf("heard %q, %v; want %d", got, err, heard)
		}
		if heard == 10 {
			s.first.kill()
		}
	}
	if saved, _ := strconv.Atoi(s.call("k", "get", "", "").Body); saved < heard {
		s.Errorf("it heard %d, and only %d is saved", heard, saved)
	}
}

// The largest message goes up and comes down whole, in its place among small ones.
func tellLarge(s *story) {
	s.goLive("unbound")
	ada, bob := s.openFrom(s.dc), s.openFrom(euWest)
	largest := make([]byte, wire.MaxMessage)
	_, _ = rand.Read(largest) // it never fails
	began := time.Now()
	ada.say("before")
	s.must(ada.conn.Write(s.ctx, websocket.MessageBinary, largest))
	ada.say("after")
	for _, v := range []probeSocket{ada, bob} {
		allHear("before", v)
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		kind, got, err := v.conn.Read(ctx)
		if cancel(); kind != websocket.MessageBinary || !bytes.Equal(got, largest) {
			s.Fatalf("heard %d other bytes: %v", len(got), err)
		}
		allHear("after", v)
		s.Log("there and back after", time.Since(began))
	}
	text := fmt.Sprintf("%s!", bytes.Repeat([]byte("€"), wire.MaxPost/2)) // pieces end inside characters
	bob.say(text)
	allHear(text, ada, bob)
	_ = ada.conn.Write(s.ctx, websocket.MessageBinary, append(largest, 0)) // the close may come first
	ada.closes(websocket.StatusMessageTooBig)
}

// A schedule goes on with no call after its host has died.
func tellSchedules(s *story) {
	second := s.second(s.goLive("scheduled"))
	s.until("the schedule repeats", func() bool { return s.first.said("beat of k") >= 3 })
	s.ask("PUT", "uncalled", "", unique())
	s.until("that of an actor that was only created does too", func() bool {
		return s.first.said("beat of uncalled")+second.said("beat of uncalled") >= 2
	})
	s.first.kill()
	s.until("it goes on elsewhere", func() bool { return second.said("beat of k") >= 3 })
	count, _ := strconv.Atoi(s.call("k", "get", "", "").Body)
	if runs := s.first.said("beat of k") + second.said("beat of k"); count < 4 || count > runs+1 { // the last line may be in the pipe
		s.Errorf("%d runs have added %d", runs, count)
	}
}
