package actortest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/payload"
	"berth.dev/berth/internal/wire"
)

// userPrefix starts the saved key of each of a handler's, and is that of the typed state.
const userPrefix = "u"

// Actor is a key on a [Host], and whichever actor has it now.
type Actor struct {
	h   *Host
	key string

	id         string // "" if the key has no actor
	generation uint64
	awake      bool
	lost       bool
	restored   bool
	doomed     bool // it is being destroyed, and hears of no more closes
	entries    map[string][]byte
	sorted     []string // their keys and some that were deleted, or nil
	saved      struct{ generation, seq, ringAt uint64 }
	held       []func() // calls that wait for a stop to end
	conns      []*Conn
	posts      []*wire.Post // that wait for the first, which is large
}

// Call calls a method, and first creates or wakes the actor if it must.
func (a *Actor) Call(method string, body []byte) ([]byte, error) {
	return a.callMethod(&wire.Request{Method: method, Body: body})
}

func (a *Actor) callMethod(m *wire.Request) ([]byte, error) {
	if !wire.ValidName(m.Method) {
		return nil, errorOf(&wire.Reply{Error: wire.Errorf(wire.CodeBadRequest, "%q is not the name of a method", m.Method)})
	}
	m.Subject = a.h.subject
	reply := a.call(m)
	return reply.Body, errorOf(reply)
}

// Call is [Actor.Call] with in and the reply as JSON.
func Call[Out any](a *Actor, method string, in any) (out Out, _ error) {
	body, err := payload.Marshal(in)
	if err != nil {
		return out, fmt.Errorf("actortest: encoding the call of %s: %w", method, err)
	}
	if body, err = a.Call(method, body); err != nil || len(body) == 0 {
		return out, err
	}
	if err := payload.Unmarshal(body, &out); err != nil {
		return out, fmt.Errorf("actortest: decoding the reply of %s: %w", method, err)
	}
	return out, nil
}

// State returns the typed state that the actor has saved, or the zero S. It panics if that is not an S.
// Like Get, Scan and Alarms, it wakes nothing.
func State[S any](a *Actor) (state S) {
	if saved, ok := a.entries[userPrefix]; ok {
		if err := payload.Decode(bytes.Clone(saved), &state); err != nil {
			panic(fmt.Sprintf("actortest: the state of %s: %v", a.key, err))
		}
	}
	return state
}

// Get returns what the actor has saved under a key.
func (a *Actor) Get(key string) (value []byte, ok bool) {
	if key == "" || wire.InDatabase(key) {
		return nil, false
	}
	value, ok = a.entries[userPrefix+key]
	return bytes.Clone(value), ok
}

// Scan yields, in order, the saved keys that start with prefix, and their values.
func (a *Actor) Scan(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(a.entries)) {
			wanted := key != userPrefix && strings.HasPrefix(key, userPrefix+prefix) && !wire.InDatabase(key[len(userPrefix):])
			if wanted && !yield(key[len(userPrefix):], bytes.Clone(a.entries[key])) {
				return
			}
		}
	}
}

// Alarms returns those that have yet to run, ordered by the times that they were set for.
func (a *Actor) Alarms() (alarms []actor.Alarm) {
	for key, value := range a.entries {
		var saved wire.Alarm
		if key[0] == wire.AlarmPrefix && saved.UnmarshalVT(value) == nil {
			at := time.UnixMilli(int64(saved.At)).UTC()
			alarms = append(alarms, actor.Alarm{Name: key[1:], At: at, Payload: saved.Payload, Failures: int(saved.Failures)})
		}
	}
	slices.SortFunc(alarms, func(x, y actor.Alarm) int { return cmp.Or(x.At.Compare(y.At), cmp.Compare(x.Name, y.Name)) })
	return alarms
}

// ID returns the actor's ID, or "" if the key has none.
func (a *Actor) ID() string { return a.id }

// Generation returns a number that rises whenever the actor wakes.
func (a *Actor) Generation() uint64 { return a.generation }

// Awake reports whether the actor is in the host's memory.
func (a *Actor) Awake() bool { return a.awake }

// Sleep stops the actor in good order, as idleness, a reschedule or a move does. OnSleep runs, and connections stay open.
func (a *Actor) Sleep() {
	if a.awake {
		a.h.settle(func() { a.order(wire.Order_STOP, false) })
	}
}

// Crash drops the actor from memory, as the death of its host does. No hook runs, and connections stay open.
func (a *Actor) Crash() {
	a.h.host.Do(func(core *host.Shard, _ time.Duration) { core.ForgetAnswers() })
	if a.awake {
		a.h.settle(a.evict)
	}
}

// FailOver has another datacenter take the actor over. That is a crash after which it has all that it has saved, and its
// connections close with 1012, for which OnClose runs. It panics unless the kind has AutoFailover.
func (a *Actor) FailOver() {
	if name := wire.KindOf(a.key); !slices.ContainsFunc(a.h.host.Kinds, func(k *host.Kind) bool { return k.Name == name && k.FailsOver }) {
		panic("actortest: " + name + " does not have AutoFailover")
	}
	a.Crash()
	conns := slices.Clone(a.conns)
	a.dropConns(wire.CloseLost, wire.Errorf(wire.CodeUnavailable, "messages from the actor may have been lost"))
	for _, c := range conns {
		event := &wire.SocketEvent{Kind: wire.SocketEvent_CLOSE, Code: wire.CloseLost, Reason: c.reason}
		a.h.settle(func() { a.send(c.request(event), func(*wire.Reply) {}) })
	}
}

// LoseState is a crash that also loses all that the actor has saved, with its alarms and connections.
// Its next call runs OnStateLost, or fails with [client.ErrStateLost].
func (a *Actor) LoseState() {
	a.Crash()
	a.dropConns(wire.CloseLost, wire.Errorf(wire.CodeUnavailable, "messages from the actor may have been lost"))
	clear(a.entries)
	a.lost = a.id != ""
}

// Backup is what an actor had saved at some time, less its connections.
type Backup struct {
	id      string
	taken   time.Time
	entries map[string][]byte
}

// Backup takes one, as `berth backup` does.
func (a *Actor) Backup() Backup {
	b := Backup{id: a.id, taken: a.h.Now(), entries: maps.Clone(a.entries)}
	maps.DeleteFunc(b.entries, func(key string, _ []byte) bool { return !wire.BackedUpEntry([]byte(key)) })
	return b
}

// RollBack is a crash after which the home's disks have gone back to the moment of a backup. The actor keeps
// what it had saved by then, less its connections. Its next call or alarm runs OnStateLost, which can ask for [actor.Context.StateAsOf].
func (a *Actor) RollBack(to Backup) {
	a.LoseState()
	a.Restore(to)
	a.restored = false
}

// Restore does as `berth restore` does, and reports whether that was anything: it gives a backup
// only to the actor of which it was taken, after [Actor.LoseState], and if that has saved nothing since.
// The next call or alarm runs OnStateLost, which can ask for [actor.Context.StateAsOf].
func (a *Actor) Restore(b Backup) bool {
	if b.id != a.id || !a.lost || len(a.entries) > 0 || len(b.entries) == 0 {
		return false
	}
	a.Crash()
	a.entries[wire.OlderKey] = binary.BigEndian.AppendUint64(nil, wire.Millis(b.taken))
	maps.Copy(a.entries, b.entries)
	a.restored = true
	return true
}

// Destroy runs OnDestroy and ends the actor, if the key has one. The key's next call creates another.
func (a *Actor) Destroy() {
	if a.id == "" {
		return
	}
	a.h.settle(func() {
		a.wake()
		a.doomed = true
		a.order(wire.Order_STOP, true)
	})
	a.dropConns(wire.CloseDestroyed, wire.Errorf(wire.CodeStaleActor, "the actor has been destroyed"))
	*a = Actor{h: a.h, key: a.key}
}
