package hostile

import (
	"fmt"
	"math"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// saveOutbox reports whether the home has taken the Save.
func (h *host) saveOutbox(state *wire.State, outbox *wire.Outbox) bool {
	h.w.events, h.w.bytes = 0, 0
	m := h.nextSave(state)
	m.Outbox, h.saved = outbox, nil
	h.say(m)
	h.w.settle()
	return h.saved != nil
}

func (w *tenants) wake(key string) *wire.State {
	w.ask(w.home, &wire.Request{Op: wire.Op_CALL, Key: key, Method: "m"})
	w.settle()
	return w.evil.state
}

// Posts are no part of a namespace's usage, because they are soon trimmed.
func TestNoPostIsKeptForEver(t *testing.T) {
	post := func(w *tenants, epoch, number uint64) {
		w.evil.saveOutbox(w.evil.state, &wire.Outbox{Epoch: epoch, Next: number + 1, Posts: []*wire.Post{{Number: number}}})
	}
	for name, attack := range map[string]func(*tenants){
		"the numbers go back": func(w *tenants) { post(w, 1, 1000); post(w, 1, 0) },
		"a new leader is told lower numbers": func(w *tenants) {
			post(w, 1, 1000)
			w.elect(w.home)
			w.pass(4 * time.Second)
			post(w, 1, 0)
		},
		"the numbers run out": func(w *tenants) { post(w, 1, math.MaxUint64-1) },
		"the leader changes":  func(w *tenants) { post(w, 1, 0); w.elect(w.home) },
		"the actor moves away": func(w *tenants) {
			post(w, 0, 0)
			w.ask(w.home, &wire.Request{Op: wire.Op_MOVE, Key: evilKey, Home: "b"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTenants(t)
			attack(w)
			w.pass(45 * time.Second)
			const prefix = 1 + wire.IDLength + 8 // the table, the ID and the copy
			for _, s := range w.sites {
				for _, p := range s.disk {
					table := lead.Table(p.key[0])
					if table == lead.Audiences || table == lead.States && len(p.key) > prefix && p.key[prefix] == wire.PostsPrefix {
						t.Fatalf("posts are kept: %q", p.key)
					}
				}
			}
		})
	}
}

func TestAbsentPartiesAreBounded(t *testing.T) {
	w := newTenants(t)
	few, many := w.evil.state, numbered("", 4096)
	if !w.evil.saveOutbox(few, &wire.Outbox{Epoch: 1, Parties: many[:1]}) {
		t.Fatal("the first party is not taken")
	}
	var taken []*wire.State
	for i := range 20 {
		if state := w.wake(fmt.Sprint(evilKey, i)); w.evil.saveOutbox(state, &wire.Outbox{Epoch: 1, Parties: many}) {
			taken = append(taken, state)
		}
	}
	if len(taken) == 0 || len(taken) > 3 {
		t.Fatalf("%d parties are kept", len(taken)*len(many))
	}
	one := &wire.Outbox{Epoch: 1, Parties: many[:1]}
	w.elect(w.home)
	w.pass(4 * time.Second)
	switch {
	case w.evil.saveOutbox(w.wake(evilKey+"new"), one):
		t.Error("a new leader takes more")
	case !w.evil.saveOutbox(few, one):
		t.Error("a Save that adds no party is refused")
	case w.evil.saveOutbox(few, &wire.Outbox{Epoch: 1, Parties: many[:2]}):
		t.Error("an actor that has a party can have more")
	case !w.good.saveOutbox(w.good.state, one):
		t.Error("the neighbour cannot save a party")
	}

	w.ask(w.sites[1], &wire.Request{Op: wire.Op_CALL, Key: longestKey, Method: "m"})
	w.settle()
	w.remote.saveOutbox(w.remote.state, &wire.Outbox{Epoch: 1, Parties: many})
	var moved *wire.Reply
	w.sites[1].gateway.Submit(w.now, &wire.Request{Op: wire.Op_MOVE, Key: longestKey, Home: "a"}, func(m *wire.Reply) { moved = m })
	if w.pass(wire.MaxTimeout + step); moved.GetError().GetCode() != wire.CodeOverloaded {
		t.Errorf("a move that brings more gets {%v}", moved)
	}

	for _, state := range taken {
		w.evil.saveOutbox(state, &wire.Outbox{Epoch: 1})
	}
	if !w.evil.saveOutbox(w.wake(evilKey+"new"), one) {
		t.Error("closing the parties has made no room")
	}
}
