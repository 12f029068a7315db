package hostile

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// A job destroys an actor, and is run again some seconds later. Meanwhile the key has had other actors.
func TestARepeatedDestroySparesTheKeysActorHoweverManyCameBetween(t *testing.T) {
	w := newTenants(t)
	do := func(op wire.Op, idempotencyKey string) (reply *wire.Reply) {
		request := &wire.Request{Op: op, Key: evilKey, IdempotencyKey: idempotencyKey, KeepReceipt: idempotencyKey != ""}
		w.home.gateway.Submit(w.now, request, func(m *wire.Reply) { reply = m })
		for w.settle(); reply == nil; {
			w.pass(100 * time.Millisecond)
		}
		return reply
	}
	first := do(wire.Op_DESTROY, "job")
	for between := range 17 {
		live := do(wire.Op_GET_OR_CREATE, "")
		if again := do(wire.Op_DESTROY, "job"); again.Error != nil || again.Id != first.Id {
			t.Fatalf("after %d later destroys the repeat gets {%v}. The first ended %s, and the key's actor was %s", between, again, first.Id, live.Id)
		}
		do(wire.Op_DESTROY, fmt.Sprint("other", between))
	}
}

// A key that is destroyed faster than it may forget refuses the excess, and takes destroys again once the others are old.
func TestADestroyIsRefusedWhileItsKeyHasNoRoomToRememberIt(t *testing.T) {
	for name, between := range map[string]func(*tenants){
		"one leader":     func(*tenants) {},
		"another leader": func(w *tenants) { w.elect(w.home) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTenants(t)
			do := func(op wire.Op, home, idempotencyKey string) (reply *wire.Reply) {
				request := &wire.Request{Op: op, Key: evilKey, Home: home, IdempotencyKey: idempotencyKey, KeepReceipt: idempotencyKey != ""}
				w.home.gateway.Submit(w.now, request, func(m *wire.Reply) { reply = m })
				for w.settle(); reply == nil; {
					w.pass(100 * time.Millisecond)
				}
				return reply
			}
			destroyNext := func(home, idempotencyKey string) *wire.Reply {
				do(wire.Op_GET_OR_CREATE, home, "")
				return do(wire.Op_DESTROY, "", idempotencyKey)
			}
			first := destroyNext("", "job")
			for i := range 127 {
				if reply := destroyNext("", fmt.Sprint("other", i)); reply.Error != nil {
					t.Fatalf("destroy %d: %v", i, reply.Error)
				}
			}
			between(w)
			w.pass(9 * time.Minute)
			if err := destroyNext("", "excess").Error; err.GetCode() != wire.CodeOverloaded || err.Maybe {
				t.Fatalf("a destroy that there is no room to remember gets: %v", err)
			}
			if again := do(wire.Op_DESTROY, "", "job"); again.Error != nil || again.Id != first.Id {
				t.Fatalf("the repeat gets {%v}, and the first ended %s", again, first.Id)
			}
			if err := do(wire.Op_DESTROY, "", "").Error; err != nil {
				t.Fatalf("a destroy that need not be remembered gets: %v", err)
			}
			// Another datacenter has no entry to tell the time by, so it may add one, and no more.
			remote := w.sites[1].gateway.Cluster.Datacenters[1].Name
			if err := destroyNext(remote, "abroad").Error; err != nil {
				t.Fatalf("the first destroy in another datacenter gets: %v", err)
			}
			if err := destroyNext(remote, "abroad again").Error; err.GetCode() != wire.CodeOverloaded {
				t.Fatalf("the second destroy in another datacenter gets: %v", err)
			}
			do(wire.Op_DESTROY, "", "")
			w.pass(2 * time.Minute)
			if err := destroyNext("", "excess").Error; err != nil {
				t.Fatalf("once the others are old, a destroy gets: %v", err)
			}
		})
	}
}
