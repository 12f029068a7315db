package hostile

import (
	"bytes"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

const maxMoves = 24

// The moves of an attack. Their numbers are in the corpus.
const (
	save = iota
	post
	hostSays
	heartbeat
	request
	stream
	socket
	mute
	wait
	elect
	moves
)

var reader = wire.HostAddr(99) // of the hostile tenant's streams

type attack struct {
	*tenants
	*wiretest.Dice
	sockets []*sockets.Socket
	party   string
	posted  uint64
}

func FuzzTenant(f *testing.F) {
	for move := range byte(moves) {
		f.Add([]byte{move})
	}
	f.Add([]byte{socket, 0, 0, 0, post, 0, 0, wait, 3, post, 0, 0, request, 0, 5, 0, 0, post, 1, 0, wait, 4})
	f.Add([]byte{save, 0, 0, mute, request, 1, 0, 0, 0, save, 0, 0, mute, request, 0, 3, 0, 0, wait, 2, request, 0, 6, 0, 0})
	f.Add([]byte{socket, 0, 0, 0, post, 14, 0, post, 14, 0, post, 0, 0, wait, 2, socket, 0, 1, 0, 0, 0, 0, socket, 0, 1, 0, 3, 0})
	f.Add([]byte{save, 14, 0, 0, request, 0, 5, 0, 0, wait, 2, stream, 0, 0, 0, request, 0, 3, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		a := &attack{tenants: newTenants(t)}
		a.Dice = wiretest.New(input,
			evilKey, longestKey, "evil", "evil/", "evil/a/"+wire.MethodDestroy, goodKey, wire.NamespacePrefix+"good",
			a.good.state.Id, a.evil.state.Id, "", "a", "b", "c", "d", "l", "o", "r", "u", "\x00", "\xff", lead.Number(0), wire.SocketMethod,
			wire.CodeStaleRoute, wire.CodeStaleActor, wire.CodeConfirmActor, wire.CodeUnknownMethod, wire.CodeStateLost, wire.CodeOverloaded)
		for range maxMoves {
			if a.More() {
				a.move()
			}
		}
		a.check()
	})
}

func (a *attack) move() {
	switch move := a.Roll(moves); move {
	case mute:
		a.evil.mute, a.remote.mute = !a.evil.mute, !a.evil.mute
	case wait:
		a.pass(wiretest.Pick(a.Dice, time.Millisecond, 120*time.Millisecond, step, 3*time.Second, 21*time.Second))
	case elect:
		a.elect(a.sites[a.Roll(2)])
		a.pass(4 * time.Second)
	case request, stream, socket:
		s := a.sites[a.Roll(3)]
		a.amidNeighboursCall(func() { a.asClient(s, move) })
	default:
		roll := a.Roll(16)
		h, bulk := []*host{a.evil, a.remote}[roll%2], make([]byte, roll/14*wire.PageBytes) // which makes for pages, and fills windows
		a.amidNeighboursCall(func() { a.asHost(h, move, bulk) })
	}
}

func (a *attack) asHost(h *host, move int, bulk []byte) {
	m := h.save()
	switch move {
	case save:
		slot := make(kv.Batch, wire.ReceiptHeader)
		slot.Add(kv.Put, []byte("once"), []byte("reply"))
		m.Entries = []*wire.Entry{
			{Key: []byte{wire.ReceiptPrefix}, Value: slot}, {Key: []byte(wire.DueKey), Value: []byte(lead.Number(6000))}, {Key: []byte("e"), Value: bulk},
		}
		h.say(wiretest.Spoil(a.Dice, m))
	case post:
		a.posted++
		m.Outbox = wiretest.Spoil(a.Dice, &wire.Outbox{Epoch: 1, Next: a.posted, Parties: []string{a.party}, Posts: []*wire.Post{{Number: a.posted - 1}}})
		for _, post := range m.Outbox.Posts[:min(len(m.Outbox.Posts), 1)] {
			post.Data = append(post.Data, bytes.Repeat(bulk, 8)...)
		}
		h.say(m)
	case heartbeat:
		h.say(&wire.Heartbeat{Gone: a.Roll(2) == 0})
		h.heartbeat = wiretest.Spoil(a.Dice, h.heartbeat)
		h.say(h.heartbeat)
	default:
		forged := a.good.reply()
		forged.Body = nil
		h.say(wiretest.Spoil(a.Dice, wiretest.Pick[wire.Message](a.Dice,
			h.reply(), forged, &wire.Reply{Seq: h.call.GetSeq(), Error: &wire.Error{Code: wire.CodeTimeout}},
			&wire.Part{Seq: h.call.GetSeq()}, &wire.Witness{Beat: h.saved.GetBeat(), Seal: h.saved.GetSeal()},
			&wire.Stopped{Key: m.Key, Id: m.Id, Generation: m.Generation, LastSave: h.saved.GetLastSave()},
			&wire.Load{Session: h.lease.GetSession(), Key: m.Key, Id: m.Id, Generation: m.Generation},
			&wire.Stopped{Session: h.lease.GetSession(), Key: m.Key, Id: m.Id, Generation: m.Generation},
			&wire.ReadPage{Session: 1, Key: m.Key, Id: m.Id, Generation: m.Generation, LastSave: m.LastSave, From: []byte("ua"), To: []byte("v")},
			&wire.Recall{Key: m.Key, Id: m.Id, Generation: m.Generation, EntryKey: []byte{wire.ReceiptPrefix}},
		)))
	}
}

func (a *attack) asClient(s *site, move int) {
	m := &wire.Request{Op: wire.Op_CALL, Key: evilKey, Method: "m", IdempotencyKey: "once"}
	switch {
	case move == request:
		m.Op = wiretest.Pick(a.Dice,
			wire.Op_CALL, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP_AUTHORITATIVE, wire.Op_DESTROY, wire.Op_RESCHEDULE, wire.Op_MOVE, wire.Op_INQUEST)
		m.Home = wiretest.Pick(a.Dice, "b", "a", "")
	case move == stream && a.Roll(2) == 1:
		s.gateway.Flow(reader, wiretest.Spoil(a.Dice, new(wire.Flow)))
		return
	case move == socket && a.Roll(2) == 1 && len(a.sockets) > 0:
		a.useSocket(wiretest.Pick(a.Dice, a.sockets...))
		return
	}
	switch m = wiretest.Spoil(a.Dice, m); {
	case !within("evil", m.Key) || m.Op == wire.Op_DECLARE_LOST: // see allows in package node
	case move == request:
		a.ask(s, m)
	case move == stream:
		s.gateway.Stream(a.now, m, gateway.Caller{ID: reader, Send: func(part *wire.Part) { a.overhear(part) }}, a.expect())
	default:
		v := new(visitor)
		k := s.gateway.Sockets(a.now).Open(m, "", v)
		a.settle()
		if event := new(wire.SocketEvent); v.open && event.UnmarshalVT(a.evil.call.GetBody()) == nil {
			a.sockets, a.party = append(a.sockets, k), wire.PartyOf(event.Connection)
			a.Words = append(a.Words, event.Connection)
		}
	}
}

func (a *attack) useSocket(k *sockets.Socket) {
	if a.Roll(4) == 3 {
		k.Close(uint32(a.Roll(256)), "")
	} else {
		k.Say(a.Bytes(nil), false)
	}
}

// visitor is the client of a socket. It is too slow for a long message.
type visitor struct{ open bool }

func (*visitor) Join(sockets.Audience) sockets.Audience { return audience{} }
func (*visitor) Subscribe()                             {}
func (*visitor) Unsubscribe()                           {}

type audience struct{}

func (audience) Takes(m *wire.Post) bool { return len(m.Data) < 50 }
func (audience) Deliver(*wire.Post)      {}
func (audience) Offer(*wire.Post)        {}

func (v *visitor) Opened(m *wire.Reply)    { v.open = m.Error == nil }
func (*visitor) Deliver(m *wire.Post) bool { return len(m.Data) < 100 }
func (*visitor) Offer(*wire.Post)          {}
func (*visitor) Hold(*wire.Post) func()    { return func() {} }
func (*visitor) Skipped()                  {}
func (*visitor) Handled(int)               {}
func (*visitor) Close(uint32, string)      {}
func (*visitor) Dropped()                  {}
func (*visitor) Ended()                    {}
