package hostile

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// docs/operations/limits.md: "set `connections` for [a tenant] that you do not trust".
//
// A gateway's limit is 65,536 sockets. One whose client has gone still counts until its actor has taken the close, and that is
// never given up while another socket to the actor is open. So a tenant whose host takes no closes can reach the limit.
func TestOneTenantCannotTakeEverySocket(t *testing.T) {
	w := newTenants(t)
	open := func(key string, h *host) (*visitor, func()) {
		v := new(visitor)
		w.events, w.bytes = 0, 0
		k := w.home.gateway.Sockets(w.now).Open(&wire.Request{Op: wire.Op_CALL, Key: key}, "", v)
		w.settle()
		if h.mute { // it answers a connect all the same
			h.say(h.reply())
			w.settle()
		}
		return v, func() { k.Close(1000, "") }
	}
	if v, _ := open(goodKey, w.good); !v.open {
		t.Fatal("the neighbour cannot open a socket to begin with")
	}
	outbox := w.evil.save()
	outbox.Outbox = &wire.Outbox{Epoch: 1}
	w.evil.say(outbox)
	w.settle()
	if v, _ := open(evilKey, w.evil); !v.open { // this one stays open
		t.Fatal("the tenant cannot open a socket")
	}

	w.evil.mute = true
	refuseClose := func() {
		w.settle()
		w.evil.say(&wire.Reply{Seq: w.evil.call.GetSeq(), Error: &wire.Error{Code: wire.CodeActorError}})
		w.settle()
	}
	closed := 0
	for range 70_000 {
		v, leave := open(evilKey, w.evil)
		if !v.open {
			break
		}
		leave()
		refuseClose()
		closed++
	}
	for range 120 { // a minute, in which its host answers nothing
		w.pass(step)
	}
	if v, _ := open(goodKey, w.good); !v.open {
		t.Errorf("a tenant that never had more than 2 sockets open has closed %d. A minute later the gateway counts %d, and refuses the neighbour's",
			closed, w.home.gateway.Sockets(w.now).Count())
	}
}

// A home's limit is 1,024 destroys, moves and reschedules under way. Each lasts 7 s if the actor's host ignores its order
// to stop. So with 150 requests a second a tenant stays at the limit.
func TestOneTenantCannotStopAllDestroys(t *testing.T) {
	const actors = 1100
	w := newTenants(t)
	askEach := func(op wire.Op) {
		for i := range actors {
			w.events, w.bytes = 0, 0
			w.home.gateway.Submit(w.now, &wire.Request{Op: op, Key: evilKey + strconv.Itoa(i), Method: "m"}, func(*wire.Reply) {})
			w.settle()
		}
	}
	neighbourAsks := func(op wire.Op) (reply *wire.Reply) {
		w.home.gateway.Submit(w.now, &wire.Request{Op: op, Key: goodKey}, func(m *wire.Reply) { reply = m })
		for w.settle(); reply == nil; {
			w.pass(step)
		}
		return reply
	}
	askEach(wire.Op_CALL)
	if reply := neighbourAsks(wire.Op_RESCHEDULE); reply.Error != nil {
		t.Fatalf("to begin with: %v", reply.Error)
	}
	w.evil.mute = true // it goes on with its heartbeats
	askEach(wire.Op_RESCHEDULE)
	w.pass(3 * time.Second)
	if reply := neighbourAsks(wire.Op_DESTROY); reply.Error != nil {
		t.Errorf("the neighbour's destroy gets: %v", reply.Error)
	}
}
