package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

// slowWakes is a real gateway in front of a real leader, which takes its frames in turns as a node does.
// Every call needs an Ask, and each Ask holds the leader up as a read from the disk would.
type slowWakes struct {
	*stage
	gateway *gateway.Gateway
	mesh    *mesh.Mesh
	perAsk  time.Duration

	inbox    []queuedAsk
	turnEnds time.Duration
	answers  []wire.Message // that leave when the turn ends
}

type queuedAsk struct {
	wire.Frame
	at time.Duration
}

func newSlowWakes(t *testing.T) *slowWakes {
	w := &slowWakes{stage: newStage(t, 1)}
	self := wire.NodeAddr(0, gatewayNode)
	w.mesh = mesh.New(w.cluster, self, 0)
	w.mesh.Lead(0, 1)
	w.gateway = gateway.New(gateway.Config{
		Cluster: w.cluster, Self: self, View: w.mesh.View, Random: rand.NewPCG(1, 0).Uint64,
		Transmit: w.fromGateway, Connected: func(wire.Addr) bool { return true }, Note: func(event.Name) {},
	})
	w.onAnswer = func(m wire.Message) { w.answers = append(w.answers, m) }
	return w
}

func (w *slowWakes) fromGateway(f wire.Frame) bool {
	switch m := f.Body.(type) {
	case *wire.Ask:
		w.inbox = append(w.inbox, queuedAsk{f, w.now})
	case *wire.Request:
		m = m.CloneVT()
		w.after(tick, func() {
			// The first frame retires the route, as when the actor goes to sleep.
			w.gateway.Receive(w.now, wire.Frame{From: f.From, Body: &wire.Answer{Binding: &wire.Binding{Key: m.Key}}})
			w.gateway.Receive(w.now, wire.Frame{From: f.To, Body: &wire.Reply{Seq: m.Seq, Id: m.Id}})
		})
	}
	return true
}

// step lasts one tick. Unlike stage.run, it does not let the first leader settle in the middle of a turn.
func (w *slowWakes) step() {
	w.now += tick
	for _, fn := range w.inFlight[w.now] {
		fn()
	}
	delete(w.inFlight, w.now)
	for _, l := range w.leaders[1:] {
		l.Settle(w.now)
	}
	w.mesh.Settle(w.now)
	w.gateway.Tick(w.now)
	if w.now >= w.turnEnds {
		w.takeTurn()
	}
}

func (w *slowWakes) takeTurn() {
	for _, m := range w.answers {
		w.gateway.Receive(w.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: m})
	}
	w.answers = nil

	l, frames := w.leaders[0], len(w.inbox)
	if w.perAsk > 0 {
		frames = min(frames, 1+int(loop.Turn/w.perAsk))
	}
	for _, m := range w.inbox[:frames] {
		l.Waited(w.now, m.Body, w.now-m.at)
		l.Receive(w.now, m.Frame)
	}
	l.Settle(w.now)
	took := time.Duration(frames) * w.perAsk
	w.inbox, w.turnEnds = w.inbox[frames:], w.now+took
}

// offer makes a call at every tick, and returns how many ended with each error code. A success has none.
func (w *slowWakes) offer(calls, keys int) map[string]int {
	codes, ended := map[string]int{}, 0
	for i := 0; ended < calls; i++ {
		if i < calls {
			call := &wire.Request{Op: wire.Op_CALL, Key: fmt.Sprint(kind, i%keys), Method: "add"}
			w.gateway.Submit(w.now, call, func(r *wire.Reply) {
				codes[r.Error.GetCode()]++
				ended++
			})
		}
		w.step()
	}
	return codes
}

// With turns of a fixed 256 frames, this leader's backlog was never reported, and nothing was refused.
func TestWakesThatWaitForTheDiskAreRefusedAndDoNotTimeOut(t *testing.T) {
	t.Parallel()
	const keys, calls = 500, 10_000
	w := newSlowWakes(t)
	if codes := w.offer(keys, keys); codes[""] != keys {
		t.Fatalf("creating the actors ended with %v", codes)
	}
	w.perAsk = 2 * tick // so the calls are twice what the leader can carry
	codes := w.offer(calls, keys)
	if answered := codes[""]; answered+codes[wire.CodeOverloaded] != calls || answered < calls/2*4/5 {
		t.Fatalf("the calls ended with %v, want at least 80%% of capacity answered, and the rest refused", codes)
	}
}

func TestAShardWithNoRoomToCreateServesTheActorsThatItHas(t *testing.T) {
	t.Parallel()
	const keys = 20
	w := newSlowWakes(t)
	w.offer(keys, keys)
	w.gateway.Transmit = func(f wire.Frame) bool {
		if ask, ok := f.Body.(*wire.Ask); ok {
			ask.NoRoomToCreate = ask.Create
		}
		return w.fromGateway(f)
	}
	if codes := w.offer(3*keys, 3*keys); codes[""] != keys || codes[wire.CodeOverloaded] != 2*keys {
		t.Fatalf("calls to %d actors and %d new keys ended with %v", keys, 2*keys, codes)
	}
}
