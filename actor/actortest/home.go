package actortest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// This file is the home and the gateway of docs/host-protocol.md, for a host that never loses a frame.

const datacenter = "test"

// After a Save of more entries, an actor's keys are sorted afresh.
const fewEntries = 256

func (h *Host) receive(body wire.Message) {
	switch m := body.(type) {
	case *wire.Request: // a handler's
		seq := m.Seq
		h.actor(m.Key).send(m, func(reply *wire.Reply) {
			reply.Seq = seq
			h.tell(reply)
		})
	case *wire.Reply:
		h.onReply(m)
	case *wire.Part:
		h.onPart(m)
	case *wire.Save:
		h.actor(m.Key).onSave(m)
	case *wire.Ephemeral:
		h.actor(m.Key).post(m.Posts)
	case *wire.ReadPage:
		page, _, _ := m.Answer(h.actor(m.Key).scan)
		h.tell(page)
	case *wire.Recall:
		entry := &wire.Entry{Key: m.EntryKey, Value: h.actor(m.Key).entries[string(m.EntryKey)]}
		h.tell(&wire.Recalled{Id: m.Id, Generation: m.Generation, Entry: entry})
	case *wire.AwaitCopy:
		h.tell(&wire.CopyConfirmed{Id: m.Id, Generation: m.Generation, LastSave: m.LastSave})
	case *wire.Stopped:
		if a := h.actor(m.Key); a.awake && a.generation == m.Generation {
			a.evict()
		}
	}
}

func (h *Host) onReply(m *wire.Reply) {
	if m.Opened {
		h.stream.flow.Seq = m.Seq
		h.flow()
	} else if done := h.answers[m.Seq]; done != nil {
		delete(h.answers, m.Seq)
		done(m)
	}
}

// call is send for the test itself.
func (a *Actor) call(m *wire.Request) (reply *wire.Reply) {
	m.Op, m.Key, m.IdempotencyKey = wire.Op_CALL, a.key, fmt.Sprint("test-", a.h.number())
	a.h.settle(func() { a.send(m, func(r *wire.Reply) { reply = r }) })
	return reply
}

// send takes a call to the actor, which it creates and wakes if it must.
func (a *Actor) send(m *wire.Request, done func(*wire.Reply)) {
	if err := a.refuse(m); err != nil {
		done(&wire.Reply{Error: err, Binding: &wire.Binding{Destroyed: a.id == ""}}) // nothing is imported here
		return
	}
	if a.id == "" {
		a.id, a.entries = fmt.Sprintf("%0*d", wire.IDLength, a.h.number()), map[string][]byte{}
	}
	a.wake()
	attempt := m.CloneVT()
	attempt.Seq, attempt.Id, attempt.Generation = a.h.number(), a.id, a.generation
	a.h.answers[attempt.Seq] = func(reply *wire.Reply) {
		switch {
		case reply.Error.GetFence() != 0: // the call has had no answer, so it may pass
			m.Fence = reply.Error.Fence
			a.send(m, done)
		case reply.Error.GetCode() != wire.CodeStaleRoute:
			done(reply)
		case a.awake && a.generation == attempt.Generation: // and stopping
			a.held = append(a.held, func() { a.send(m, done) })
		default:
			a.send(m, done)
		}
	}
	a.h.tell(attempt)
}

func (a *Actor) refuse(m *wire.Request) *wire.Error {
	_, _, key := wire.SplitKey(a.key)
	i := slices.IndexFunc(a.h.host.Kinds, func(k *host.Kind) bool { return k.Name == wire.KindOf(a.key) })
	switch {
	case !wire.ValidKey(key):
		return wire.Errorf(wire.CodeBadRequest, "a key is 1 to %d bytes of UTF-8", wire.MaxKey)
	case len(m.Body) > wire.MaxBody && m.Method != wire.SocketMethod:
		return wire.Errorf(wire.CodeTooLarge, "a body is at most %d bytes", wire.MaxBody)
	case m.Method == wire.SocketMethod && m.Id != "" && m.Id != a.id:
		return wire.Errorf(wire.CodeStaleActor, "the actor has been destroyed")
	case i < 0:
		return wire.Errorf(wire.CodeUnknownName, "the host does not run %s", wire.KindOf(a.key))
	case m.NoCreate && a.id == "":
		return wire.Errorf(wire.CodeNotFound, "the key has no actor")
	case m.Method != wire.OwedMethod && !slices.Contains(a.h.host.Kinds[i].Methods, m.Method):
		return wire.Errorf(wire.CodeUnknownMethod, "%s has no method %q", wire.KindOf(a.key), m.Method)
	}
	return nil
}

func (a *Actor) wake() {
	if a.awake {
		return
	}
	a.awake, a.generation = true, a.generation+1
	m := &wire.State{Term: term, Session: session, Key: a.key, Id: a.id, Generation: a.generation, Lost: a.lost, Restored: a.restored, Accepted: a.restored}
	var size wire.Size
	lazy := slices.ContainsFunc(a.h.host.Kinds, func(k *host.Kind) bool { return k.Lazy && k.Name == wire.KindOf(a.key) })
	if lazy {
		m.Keys = wire.State_FEW
	}
	a.sorted = slices.Sorted(maps.Keys(a.entries))
	for _, key := range a.sorted {
		size.Add([]byte(key), a.entries[key])
		if lazy && wire.FirstLazyKey <= key && key < wire.LazyEnd {
			m.Keys = wire.State_NONE
		} else if key[0] != wire.OutputPrefix {
			m.Entries = append(m.Entries, &wire.Entry{Key: []byte(key), Value: a.entries[key]})
		}
	}
	m.StateBytes = size.State
	a.h.tell(m)
}

// scan is a wire.Scanner.
func (a *Actor) scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) {
	if a.sorted == nil {
		a.sorted = slices.Sorted(maps.Keys(a.entries))
	}
	start, _ := slices.BinarySearch(a.sorted, string(from))
	end, _ := slices.BinarySearch(a.sorted, string(to))
	keys := slices.All(a.sorted[start:end])
	if reverse {
		keys = slices.Backward(a.sorted[start:end])
	}
	for _, key := range keys {
		if value, ok := a.entries[key]; ok && !visit([]byte(key), value) {
			return
		}
	}
}

func (a *Actor) order(kind wire.Order_Kind, destroying bool) {
	a.h.tell(&wire.Order{Term: term, Kind: kind, Destroying: destroying, Key: a.key, Id: a.id, Generation: a.generation})
}

func (a *Actor) evict() {
	a.order(wire.Order_EVICT, false)
	held := a.held
	a.awake, a.held, a.saved.ringAt = false, nil, 0
	for _, again := range held {
		again()
	}
}

func (a *Actor) onSave(m *wire.Save) {
	if m.Seq > a.saved.seq || m.Generation != a.saved.generation { // a slow test makes the host repeat itself
		a.saved.seq, a.saved.generation, a.saved.ringAt = m.Seq, m.Generation, m.RingAt
		for _, e := range m.Entries {
			if i, listed := slices.BinarySearch(a.sorted, string(e.Key)); !listed && a.sorted != nil && len(m.Entries) < fewEntries {
				a.sorted = slices.Insert(a.sorted, i, string(e.Key))
			} else if !listed {
				a.sorted = nil
			}
			if a.entries[string(e.Key)] = e.Value; e.Deleted {
				delete(a.entries, string(e.Key))
			}
		}
		if m.Outbox != nil {
			a.deliver(m.Outbox)
		}
	}
	a.h.tell(&wire.Saved{Term: term, Id: m.Id, Generation: m.Generation, Seq: m.Seq})
}

// due returns when the earliest alarm is, if there is one that can run.
func (a *Actor) due() (time.Time, bool) {
	accepts := func(k *host.Kind) bool { return k.Name == wire.KindOf(a.key) && k.Restores }
	if _, older := a.entries[wire.OlderKey]; older && !a.restored && !slices.ContainsFunc(a.h.host.Kinds, accepts) {
		return time.Time{}, false
	}
	if at := a.saved.ringAt; at != 0 {
		return time.UnixMilli(int64(at)), at != wire.NeverDue
	}
	if value, ok := a.entries[wire.DueKey]; ok {
		return time.UnixMilli(int64(binary.BigEndian.Uint64(value))), true
	}
	return time.Time{}, false
}

func (a *Actor) ring() {
	a.h.settle(func() {
		a.wake()
		a.h.tell(&wire.Ring{Key: a.key, Id: a.id, Generation: a.generation, Now: wire.Millis(a.h.Now())})
	})
}

func errorOf(reply *wire.Reply) error {
	if e := reply.Error; e != nil {
		return &client.Error{Code: e.Code, Detail: e.Detail, Retryable: e.Retryable(), Maybe: e.Maybe, ID: reply.Id}
	}
	return nil
}
