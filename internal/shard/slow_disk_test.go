package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	sdk "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// writer is a real host, whose every handler overwrites one large value.
type writer struct {
	*sdk.Shard
	s     *stage
	addr  wire.Addr
	value []byte
}

func newWriter(s *stage, addr wire.Addr, value []byte) *writer {
	w := &writer{s: s, addr: addr, value: value}
	kind := &sdk.Kind{Name: homeOtherKind[:len(homeOtherKind)-1], Methods: []string{"do"}, SleepAfter: time.Hour, CallTimeout: time.Second}
	w.Shard = sdk.NewShard(&sdk.Config{Addr: addr, Name: "writer", Wall: s.leaders[0].t.Wall, Kinds: []*sdk.Kind{kind}}, 0, w)
	return w
}

func (w *writer) Heartbeat() {
	w.Send(wire.Frame{Body: &wire.Heartbeat{Methods: []string{homeOtherKind + "do"}, AskedAt: int64(w.s.now), Load: uint64(w.Awake())}})
}

func (w *writer) Send(f wire.Frame) {
	if _, reply := f.Body.(*wire.Reply); !reply {
		w.s.deliver(wire.Frame{From: w.addr, To: wire.LeaderAddr(0), Body: f.Body}, tick)
	}
}

func (w *writer) Run(c *sdk.Call) {
	w.s.after(tick, func() {
		c.Put("value", w.value)
		w.Finish(w.s.now, c, nil, nil)
	})
}

// Every actor writes again as soon as it has been answered, as one does whose alarm sets itself. No gateway holds that back.
func TestEverySaveIsAnsweredThoughTheDiskIsSlow(t *testing.T) {
	for _, c := range []struct {
		hosts, actors int
		commit        time.Duration
		shed          bool
	}{
		{hosts: 1, actors: 40, commit: 300 * time.Millisecond},
		{hosts: 120, actors: 120, commit: 130 * time.Millisecond, shed: true},
		{hosts: 60, actors: 60, commit: 330 * time.Millisecond, shed: true},
	} {
		t.Run(fmt.Sprint(c.hosts, " hosts"), func(t *testing.T) {
			s := newBackupStage(t)
			value, writers := make([]byte, 512<<10), map[wire.Addr]*writer{}
			for i := range c.hosts {
				w := newWriter(s.stage, wire.HostAddr(uint64(100+i)), value)
				writers[w.addr] = w
				s.after(time.Duration(1+3*i)*tick, func() {
					s.homeEvery(sdk.HeartbeatEvery, w.Heartbeat)
					s.homeEvery(sdk.TickEvery, func() { w.Tick(s.now) })
				})
			}
			term := s.leaders[0].t
			shed, keys, answeredAt := false, map[string]string{}, map[string]time.Duration{}
			term.Note = func(e event.Name) { shed = shed || e == event.Shed }
			call := func(w *writer, id string, generation uint64) {
				answeredAt[id] = s.now
				m := &wire.Request{Op: wire.Op_CALL, Key: keys[id], Id: id, Generation: generation, Method: "do"}
				w.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: m})
			}
			term.Transmit = func(f wire.Frame) {
				w := writers[f.To]
				if w == nil {
					s.send(f)
					return
				}
				s.after(tick, func() {
					switch w.Receive(s.now, f); m := f.Body.(type) {
					case *wire.State:
						keys[m.Id] = m.Key
						s.after(time.Second, func() { call(w, m.Id, m.Generation) })
					case *wire.Saved:
						call(w, m.Id, m.Generation)
					}
				})
			}
			s.run(2 * time.Second)
			for i := range c.actors {
				ask := &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: fmt.Sprint(homeOtherKind, i), Create: true}
				s.send(wire.Frame{From: wire.NodeAddr(0, 2), To: wire.LeaderAddr(0), Body: ask})
			}
			s.run(500 * time.Millisecond)
			s.commitDelay = c.commit
			for range 40 {
				s.run(time.Second)
				for id, at := range answeredAt {
					if s.now-at > 25*time.Second {
						t.Fatalf("starved: a Save of %s has had no answer for %v", keys[id], s.now-at)
					}
				}
			}
			if len(answeredAt) != c.actors || shed != c.shed {
				t.Errorf("%d actors ran; some Saves were dropped: %v", len(answeredAt), shed)
			}
		})
	}
}
