package hostile

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

// FuzzInterleavings is FuzzTenant with several hosts, quotas and trials, and with frames still on their way when the next move
// is made. Its input is only a seed.
func FuzzInterleavings(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		x := newMix(t, seed)
		for range 60 + x.IntN(200) {
			x.events, x.bytes = 0, 0
			x.move()
			x.deliverSome()
		}
		x.pass(25 * time.Second)
		for _, s := range x.sites {
			if count := s.gateway.Sockets(x.now).Count(); count < 0 {
				t.Fatalf("a gateway counts %d sockets", count)
			}
		}
		x.check()
	})
}

// mix is one run of FuzzInterleavings.
type mix struct {
	*tenants
	*rand.Rand
	hostile   []*host
	moves     []int // each as often as it is likely
	words     []string
	spoilOdds int

	socks                  []openSocket
	parties, conns         []string
	posted, trial, streams uint64
}

type openSocket struct {
	k *sockets.Socket
	v *strictVisitor
	s *site
}

var mixCodes = []string{
	wire.CodeStaleRoute, wire.CodeStaleActor, wire.CodeActorError, wire.CodeStateLost, wire.CodeOverloaded, wire.CodeTimeout,
	wire.CodeStreamBroken, wire.CodeOutOfOrder, wire.CodeUnknownMethod, wire.CodeConfirmActor,
}

func newMix(t *testing.T, seed uint64) *mix {
	x := &mix{tenants: newTenants(t), Rand: rand.New(rand.NewPCG(seed, 7))}
	x.hostile = []*host{x.evil, x.evil, x.newHost(x.home, "evil"), x.remote}
	x.spoilOdds = []int{2, 4, 10}[x.IntN(3)]
	x.words = append([]string{
		evilKey, longestKey, "evil", "", "", "", "a", "b", "c", "d", "l", "o", "r", "u", "\x00", "\xff", lead.Number(0), x.good.state.Id, x.evil.state.Id,
	}, mixCodes...)
	for move := range 16 {
		for range 1 + x.IntN(4)*x.IntN(3) {
			x.moves = append(x.moves, move)
		}
	}
	for _, h := range x.hostile {
		h.mute = x.IntN(4) > 0
	}
	return x
}

func (x *mix) move() {
	h, s := x.hostile[x.IntN(4)], x.sites[[]int{0, 0, 1, 2}[x.IntN(4)]]
	key, state := []string{evilKey, evilKey, evilKey, longestKey}[x.IntN(4)], new(wire.State)
	if last := len(h.states) - 1; last >= 0 {
		state = h.states[last-min(x.IntN(3)*x.IntN(3), last)]
	}
	switch x.moves[x.IntN(len(x.moves))] {
	case 0, 1, 2:
		x.answer(h)
	case 3:
		x.write(h, state)
	case 4, 5:
		x.post(h, state)
	case 6:
		x.tell(h, state)
	case 7:
		x.changeHost(h)
	case 8, 9:
		x.request(s, key)
	case 10, 11:
		x.connect(s, key, state)
	case 12, 13:
		x.useSocket()
	case 14:
		x.pass([]time.Duration{1, 30, 120, 500, 500, 1500, 4000, 13_000}[x.IntN(8)] * time.Millisecond)
	default:
		x.disturb(s, state)
	}
}

// deliverSome lets none, a few or all of the events that are waiting happen.
func (x *mix) deliverSome() {
	switch x.IntN(4) {
	case 0:
	case 1:
		for n := x.IntN(6); n > 0 && len(x.queue) > 0; n-- {
			event := x.queue[0]
			x.queue = x.queue[1:]
			event()
		}
		if x.IntN(2) == 0 {
			x.sites[x.IntN(3)].leader.Settle(x.now)
		}
	default:
		x.settle()
	}
}

// dice usually leaves a message as it is.
func (x *mix) dice() *wiretest.Dice {
	if x.IntN(x.spoilOdds) > 0 {
		return wiretest.New(nil)
	}
	rolls := make([]byte, 24)
	for i := range rolls {
		rolls[i] = byte(x.Uint32())
		if rolls[i]%24 > 12 && x.IntN(8) > 0 { // keeps most sizes small
			rolls[i] = byte(x.IntN(13))
		}
	}
	return wiretest.New(rolls, x.words...)
}

// once is expect, for a request that must not be answered twice.
func (x *mix) once() func(*wire.Reply) {
	done, called := x.expect(), false
	return func(m *wire.Reply) {
		if called {
			x.Fatal("a request was answered twice")
		}
		called = true
		done(m)
	}
}

// strictVisitor is a visitor that must not be opened twice.
type strictVisitor struct {
	visitor
	answered bool
}

func (v *strictVisitor) Opened(m *wire.Reply) {
	if v.answered {
		panic("a socket was opened twice")
	}
	v.answered = true
	v.visitor.Opened(m)
}

// answer answers one of a host's calls, perhaps not for the first time.
func (x *mix) answer(h *host) {
	if len(h.calls) == 0 {
		return
	}
	i := x.IntN(len(h.calls))
	call := h.calls[i]
	if x.IntN(5) > 0 {
		h.calls = append(h.calls[:i:i], h.calls[i+1:]...)
	}
	h.call = call
	m := h.reply()
	var e wire.SocketEvent
	if call.Method == wire.SocketMethod && e.UnmarshalVT(call.Body) == nil {
		x.parties, x.conns = append(x.parties, wire.PartyOf(e.Connection)), append(x.conns, e.Connection)
		if e.Kind == wire.SocketEvent_CONNECT {
			m.Body = wire.Marshal(wiretest.Spoil(x.dice(), &wire.Outbox{Epoch: 1, Next: x.posted - uint64(x.IntN(2)*x.IntN(2))}))
		}
	}
	switch x.IntN(8) {
	case 0:
		m.Error = &wire.Error{
			Code: mixCodes[x.IntN(len(mixCodes))], Maybe: x.IntN(2) == 0, CutOff: x.IntN(6) == 0, Quarantined: x.IntN(9) == 0,
		}
	case 1:
		m.Home = []string{"a", "b", "c", "x"}[x.IntN(4)]
		if x.IntN(2) == 0 {
			m.Id = ""
		}
	}
	h.say(wiretest.Spoil(x.dice(), m))
	if call.Stream {
		for range x.IntN(3) {
			h.say(wiretest.Spoil(x.dice(), &wire.Part{Seq: call.Seq, Kind: wire.Part_Kind(x.IntN(3))}))
		}
	}
}

// write saves entries.
func (x *mix) write(h *host, state *wire.State) {
	m := h.nextSave(state)
	slot := make(kv.Batch, wire.ReceiptHeader)
	slot.Add(kv.Put, []byte("once"), make([]byte, x.IntN(2)*600+1))
	all := []*wire.Entry{
		{Key: []byte("r" + lead.Number(uint64(x.IntN(2)))), Value: slot},
		{Key: []byte(wire.DueKey), Value: []byte(lead.Number(uint64(x.now.Milliseconds()) + uint64(x.IntN(3000)) - 500))},
		{Key: []byte(fmt.Sprint("u", x.IntN(5))), Value: make([]byte, x.IntN(4)/3*wire.PageBytes)},
		{Key: []byte(wire.OlderKey), Value: []byte(lead.Number(x.Uint64()))},
		{Key: []byte(wire.DueKey), Deleted: true},
	}
	for _, e := range all {
		if x.IntN(3) == 0 {
			m.Entries = append(m.Entries, e)
		}
	}
	size := wire.SizeOf(m.Entries)
	m.StateBytes, m.ReceiptBytes = size.State, size.Receipts
	h.say(wiretest.Spoil(x.dice(), m))
}

// post saves an outbox.
func (x *mix) post(h *host, state *wire.State) {
	m := h.nextSave(state)
	m.Outbox, m.ReceiptBytes = &wire.Outbox{Epoch: 1}, 1000
	for range x.IntN(3) {
		p := &wire.Post{Number: x.posted, Data: make([]byte, x.IntN(8)/7*200+x.IntN(30)/29*(2<<20)), Code: uint32(x.IntN(6) / 5 * 1011)}
		if len(x.conns) > 0 && x.IntN(2) == 0 {
			p.To = x.conns[x.IntN(len(x.conns))]
		} else if len(x.conns) > 0 && x.IntN(2) == 0 {
			p.Except = []string{x.conns[x.IntN(len(x.conns))]}
		}
		m.Outbox.Posts, x.posted = append(m.Outbox.Posts, p), x.posted+1
	}
	m.Outbox.Next = x.posted
	if x.IntN(12) == 0 {
		x.posted = []uint64{0, x.posted - 2, 1<<64 - 2, x.posted + 5}[x.IntN(4)]
	}
	for range min(len(x.parties), x.IntN(3)) {
		m.Outbox.Parties = append(m.Outbox.Parties, x.parties[x.IntN(len(x.parties))])
	}
	m.Outbox = wiretest.Spoil(x.dice(), m.Outbox)
	h.say(m)
}

// tell sends one of a host's other frames.
func (x *mix) tell(h *host, state *wire.State) {
	session := h.lease.GetSession()
	x.trial += uint64(x.IntN(2))
	var m wire.Message
	switch x.IntN(7) {
	case 0:
		m = wiretest.Spoil(x.dice(), &wire.Load{Session: session, Key: state.Key, Id: state.Id, Generation: state.Generation, From: [][]byte{nil, state.Next, state.From, []byte("u1")}[x.IntN(4)]})
	case 1:
		m = wiretest.Spoil(x.dice(), &wire.Stopped{Session: session, Key: state.Key, Id: state.Id, Generation: state.Generation + uint64(x.IntN(2)), ReadyToDestroy: x.IntN(2) == 0})
	case 2:
		m = wiretest.Spoil(x.dice(), &wire.Recall{Key: state.Key, Id: state.Id, Generation: state.Generation, EntryKey: []byte("r" + lead.Number(0))})
	case 3:
		m = wiretest.Spoil(x.dice(), &wire.Trial{Key: state.Key, Id: state.Id, Generation: state.Generation, Number: x.trial, Method: "m", Ended: x.IntN(3) == 0, Passed: x.IntN(2) == 0})
	case 4:
		m = &wire.Witness{Beat: h.saved.GetBeat(), Seal: h.saved.GetSeal()}
	default:
		if len(h.orders) == 0 {
			return
		}
		o := h.orders[x.IntN(len(h.orders))]
		m = wiretest.Spoil(x.dice(), &wire.Stopped{Session: session, Key: o.Key, Id: o.Id, Generation: o.Generation, ReadyToDestroy: x.IntN(2) == 0})
	}
	h.say(m)
}

// changeHost ends, revives or alters a host, or changes its quota.
func (x *mix) changeHost(h *host) {
	switch x.IntN(8) {
	case 0:
		h.say(&wire.Heartbeat{Gone: true})
	case 1:
		h.heartbeat = wiretest.Spoil(x.dice(), h.heartbeat)
	case 2, 3:
		h.dead = !h.dead
	case 4:
		h.mute = !h.mute
	case 5:
		h.heartbeat = h.heartbeat.CloneVT()
		h.heartbeat.Draining, h.heartbeat.Full, h.heartbeat.HostVersion, h.heartbeat.Lease = x.IntN(4) == 0, x.IntN(4) == 0, uint64(x.IntN(2)), int64(x.IntN(2))
	case 6:
		x.quota, x.nsVersion = int64(x.IntN(3))*1000, x.nsVersion+1
	default:
		h.say(h.heartbeat)
	}
}

// request makes a request, which may stream.
func (x *mix) request(s *site, key string) {
	m := &wire.Request{Key: key, Method: "m", IdempotencyKey: []string{"", "once", "twice"}[x.IntN(3)], FailsOver: x.IntN(4) == 0, KeepReceipt: x.IntN(3) == 0}
	m.Op = []wire.Op{wire.Op_CALL, wire.Op_CALL, wire.Op_CALL, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP_AUTHORITATIVE, wire.Op_DESTROY, wire.Op_RESCHEDULE, wire.Op_MOVE, wire.Op_INQUEST}[x.IntN(9)]
	m.Home = []string{"", "a", "b", "c"}[x.IntN(4)]
	if m = wiretest.Spoil(x.dice(), m); within("evil", m.Key) && m.Op != wire.Op_DECLARE_LOST {
		if m.Stream || x.IntN(5) == 0 {
			x.streams += uint64(x.IntN(2))
			m.Seq, m.Stream = x.streams, true
			s.gateway.Stream(x.now, m, gateway.Caller{ID: reader, Send: func(*wire.Part) {}}, x.once())
		} else {
			s.gateway.Submit(x.now, m, x.once())
		}
	}
}

// connect opens a socket.
func (x *mix) connect(s *site, key string, state *wire.State) {
	v := new(strictVisitor)
	m := &wire.Request{Op: wire.Op_CALL, Key: key, Home: []string{"", "a", "b"}[x.IntN(3)]}
	if x.IntN(6) == 0 {
		m.Id = state.Id
	}
	x.socks = append(x.socks, openSocket{s.gateway.Sockets(x.now).Open(m, "", v), v, s})
}

// useSocket closes a socket, or sends on it.
func (x *mix) useSocket() {
	if len(x.socks) == 0 {
		return
	}
	k := x.socks[x.IntN(len(x.socks))]
	k.s.gateway.Sockets(x.now)
	switch {
	case !k.v.open:
	case x.IntN(4) == 0:
		k.k.Close(1000, "")
	default:
		for range 1 + x.IntN(3) {
			k.k.Say([]byte("x"), false)
		}
	}
}

// disturb does what the tenant cannot, but may meet with.
func (x *mix) disturb(s *site, state *wire.State) {
	switch x.IntN(8) {
	case 0:
		x.elect(x.sites[x.IntN(2)])
	case 1:
		s.gateway.HangUp(reader)
	case 2:
		s.gateway.Flow(reader, wiretest.Spoil(x.dice(), &wire.Flow{Seq: x.streams}))
	case 3:
		s.gateway.Tick(x.now)
	case 4:
		x.sites[x.IntN(2)].leader.Receive(x.now, wire.Frame{From: wire.NodeAddr(0, 1), Body: &wire.Inspect{Key: state.Key, Id: state.Id, Limit: 5}})
	case 5:
		x.sites[x.IntN(2)].leader.Receive(x.now, wire.Frame{From: wire.NodeAddr(0, 1), Body: &wire.Backup{RoundSeconds: 100}})
	}
}
