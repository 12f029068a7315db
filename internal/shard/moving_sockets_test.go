package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

// movingSocket is one socket, in a real gateway of the third datacenter, whose actor moves between the other two.
type movingSocket struct {
	*audience
	sockets.Client // the methods that no test here reaches
	gateway        *sockets.Sockets

	delay  time.Duration // of each frame between the gateway and a home
	cutOff bool          // the gateway hears only its own datacenter
	frozen bool          // it does nothing

	version       uint64 // of the actor's binding
	swept, closed bool
	followedAt    wire.DC // the home that last accepted the party
}

func newMovingSocket(t *testing.T) *movingSocket {
	m := &movingSocket{audience: newAudience(t), delay: remote, version: 1}
	self := wire.NodeAddr(2, gatewayNode)
	for _, l := range m.leaders {
		l.t.Transmit = func(f wire.Frame) {
			switch body := f.Body.(type) {
			case *wire.Push:
				m.carry(func() { m.receive(f, body) })
			case *wire.Answer:
				if f.To == self && !m.frozen {
					m.after(tick, func() { m.gateway.Rebound(body.Binding) })
				}
			case *wire.Sweep:
				m.swept = true
			default:
				m.send(f)
			}
		}
	}
	m.gateway = sockets.New(sockets.Config{
		Cluster: m.cluster, Self: self, Leader: wire.LeaderAddr,
		Now: func() time.Duration { return m.now }, Random: rand.NewPCG(1, 1).Uint64, Note: func(event.Name) {},
		Call: func(call *wire.Request, done func(*wire.Reply)) {
			var event wire.SocketEvent
			if err := event.UnmarshalVT(call.Body); err != nil || event.Kind != wire.SocketEvent_CONNECT {
				t.Fatalf("the gateway sends %v: %v", &event, err)
			}
			m.save(&wire.Outbox{Epoch: 1, Parties: []string{wire.PartyOf(event.Connection)}})
			done(&wire.Reply{Id: m.host.woken.Id, Home: m.cluster.Datacenters[0].Name, Body: wire.Marshal(&wire.Outbox{Epoch: 1})})
		},
		Send: func(dc wire.DC, follow *wire.Follow) {
			m.carry(func() { m.leaders[dc].Receive(m.now, wire.Frame{From: self, Body: follow}) })
		},
	})
	m.homeEvery(20*time.Millisecond, func() {
		if !m.frozen {
			m.gateway.Tick()
		}
	})
	m.gateway.Open(&wire.Request{Key: m.host.woken.Key}, "", m)
	m.run(time.Second)
	return m
}

func (m *movingSocket) Join(sockets.Audience) sockets.Audience { return nil }

func (m *movingSocket) Opened(*wire.Reply)   {}
func (m *movingSocket) Close(uint32, string) { m.closed = true }
func (m *movingSocket) Ended()               {}

// carry takes a frame between the gateway and a home, or loses it.
func (m *movingSocket) carry(arrive func()) {
	if !m.cutOff && !m.frozen {
		m.after(m.delay, arrive)
	}
}

func (m *movingSocket) receive(f wire.Frame, push *wire.Push) {
	if push.Answer && push.Binding == nil && !push.Gone {
		m.followedAt = f.From.DC()
	}
	m.gateway.Receive(f)
}

// keepMoving moves the actor so many times, and waits after each.
func (m *movingSocket) keepMoving(t *testing.T, moves int, period time.Duration) {
	key := m.host.woken.Key
	for range moves {
		m.leaders[m.home].Receive(m.now, wire.Frame{From: wire.NodeAddr(m.home, gatewayNode), Body: &wire.Ask{
			Op: wire.Op_MOVE, Key: key, Version: m.version, Home: 1 - m.home, Token: m.version,
		}})
		m.home, m.version = 1-m.home, m.version+1
		m.run(period)
		if b := m.leaders[m.home].dir.Binding(key); b.Version != m.version || b.Home != m.home {
			t.Fatalf("the actor has not moved: %v", b)
		}
	}
}

func TestMovesDoNotPutOffTheSweepOfAVanishedNodesSockets(t *testing.T) {
	m := newMovingSocket(t)
	m.frozen = true // for good
	m.keepMoving(t, 10, 6*time.Second)
	if !m.swept {
		t.Fatal("the connection has not been swept a minute after its node vanished")
	}
}

// For longer than a home waits for a party, no home hears from this one. Its socket can still go on, and must not be swept.
func TestALiveSocketOutlastsMovesThatItCannotFollow(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*movingSocket)
		moves   int
		period  time.Duration
	}{
		"slow":    {func(m *movingSocket) { m.delay = 600 * time.Millisecond }, 41, 500 * time.Millisecond},
		"cut off": {func(m *movingSocket) { m.cutOff = true }, 5, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMovingSocket(t)
			c.trouble(m)
			m.keepMoving(t, c.moves, c.period)
			m.delay, m.cutOff = remote, false
			m.run(15 * time.Second)
			if m.swept || m.closed || m.followedAt != m.home {
				t.Fatalf("swept: %v; closed: %v; it follows at %d, and the home is %d", m.swept, m.closed, m.followedAt, m.home)
			}
		})
	}
}
