package home

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A task's output is entries of its actor's state, which the home sends to readers without waking the actor. A reader asks from
// some batch on, and then follows: for a short while it is sent each further batch as that commits. Nothing here need be reliable,
// since the reader asks again every second, and checks that each batch follows its last. See journal/task-output.md.
const (
	followFor = 3 * time.Second
	// A follower is sent about tailWindow bytes for each question, and a frame counts for at least tailFrameBytes.
	tailWindow, tailFrameBytes = wire.PageBytes, 1 << 10
	// Beyond these, for one actor and for the namespaces together, a reader gets only the answers to its questions.
	maxActorFollowers, maxFollowers = 1 << 10, 32 << 10
	// One namespace's readers may have the leader read this fast, and be so far ahead of that.
	tailBytesPerSecond, tailBurst = 32 << 20, 100 * time.Millisecond
)

// Tails sends tasks' output to its readers.
type Tails struct {
	h       *Home
	byKey   map[string][]*follower
	byName  map[readerName]*follower
	shares  limiter.Shares
	readsAt map[string]time.Duration // by namespace: when its reads so far will have been paid for
}

type readerName struct {
	node wire.Addr
	seq  uint64
}

type follower struct {
	readerName
	key, id, task string
	next, follows uint64 // the next batch, and the generation of the one before
	window        int
	salt          uint64 // see batch
	expiry        timer.Timer
}

func newTails(h *Home) *Tails {
	return &Tails{h: h, byKey: map[string][]*follower{}, byName: map[readerName]*follower{}, readsAt: map[string]time.Duration{}}
}

// Tail answers a reader of a live actor of this home.
func (k *Tails) Tail(node wire.Addr, b *wire.Binding, m *wire.Tail) {
	t, namespace := k.h.t, wire.NamespaceOf(m.Key)
	if k.readsAt[namespace] > t.Now+tailBurst {
		t.SendNow(node, &wire.Tailed{Seq: m.Seq, Error: wire.Errorf(wire.CodeUnavailable, "the namespace's readers are taking output too fast")})
		return
	}
	f := &follower{readerName: readerName{node, m.Seq}, key: m.Key, id: b.Id, task: m.Task, window: tailWindow}
	if b.Import != nil {
		f.salt = wire.HashKey(b.Id) | 1<<63
	}
	k.drop(k.byName[f.readerName])
	answer := k.read(b, m, f)
	k.readsAt[namespace] = max(k.readsAt[namespace], t.Now) + time.Duration(answer.SizeVT())*time.Second/tailBytesPerSecond
	if answer.More() && len(k.byKey[m.Key]) < maxActorFollowers && k.shares.Admits(namespace, maxFollowers) {
		k.byKey[m.Key], k.byName[f.readerName] = append(k.byKey[m.Key], f), f
		k.shares.Add(namespace, 1)
		f.expiry.Fire = func() { k.drop(f) }
		t.Timers.Set(&f.expiry, t.Now+followFor)
	}
	// A deposed leader would say that a task or a batch is missing, or keep its reader waiting for ever.
	t.AtNextTick(func() { t.Confirm(k.sender(f, b, answer)) })
}

func (k *Tails) read(b *wire.Binding, m *wire.Tail, f *follower) *wire.Tailed {
	own := states.Of(b)
	switch c := k.h.changes[b.Key]; {
	case c != nil && c.restore != nil, k.h.heldForRestore(b): // the task may come back
		return &wire.Tailed{Error: k.h.errHeld(b)}
	case k.h.stateLost(b) && k.h.states.Blank(own): // a part of a restore may have a task's record, and lack its result
		return &wire.Tailed{Error: wire.Errorf(wire.CodeNotFound, "the actor has no such task: it has lost its state, and any tasks with that")}
	}
	stored := func(key string) []byte {
		value, _ := k.h.states.StoredValue(own, key)
		return bytes.Clone(value)
	}
	record := parseTask(stored(wire.TaskKey(m.Task)))
	if record == nil {
		return &wire.Tailed{Error: wire.NoSuchTask()}
	}
	if m.SeenGeneration != 0 && wire.OutputGeneration(f.batch(m.SeenBatch, stored)) != m.SeenGeneration {
		return &wire.Tailed{LostGeneration: m.SeenGeneration}
	}
	f.next, f.follows = m.From, m.SeenGeneration
	return f.take(record, stored)
}

// parseTask returns nil for a task whose output is not all there.
func parseTask(saved []byte) *wire.TaskRecord {
	record := new(wire.TaskRecord)
	if len(saved) == 0 || record.UnmarshalVT(saved) != nil || record.Expired {
		return nil
	}
	return record
}

// batch returns one from among some entries, as readers get it. They know an event by its batch's number and generation.
// An imported actor starts its generations again, so one of its batches could pass for another that its source saved after the backup.
func (f *follower) batch(number uint64, entry func(key string) []byte) []byte {
	saved := entry(wire.OutputKey(f.task, number))
	generation := wire.OutputGeneration(saved)
	if f.salt == 0 || generation == 0 {
		return saved
	}
	_, length := binary.Uvarint(saved[1:])
	return append(binary.AppendUvarint(saved[:1:1], generation^f.salt), saved[1+length:]...)
}

// take returns the follower's next batches, from among some entries.
func (f *follower) take(record *wire.TaskRecord, entry func(key string) []byte) *wire.Tailed {
	m := &wire.Tailed{From: f.next, Follows: f.follows}
	for ; f.next < record.Batches && f.window > 0; f.next++ {
		batch := f.batch(f.next, entry)
		if batch == nil {
			break
		}
		m.Batches, f.follows = append(m.Batches, batch), wire.OutputGeneration(batch)
		f.window -= max(len(batch), tailFrameBytes/4) // which bounds the reads of one step
	}
	switch f.window -= tailFrameBytes; {
	case f.next != record.Batches, f.window <= 0 && !record.Ended():
		m.Paused = true
	case record.Status == wire.TaskRecord_COMPLETED:
		m.Outcome = &wire.TaskOutcome{Ended: true, Result: entry(wire.TaskValueKey(f.task, wire.TaskResult))}
	case record.Ended():
		m.Outcome = &wire.TaskOutcome{Ended: true, Error: record.Failure()}
	}
	return m
}

// onSaved is called once a Save has committed. A task's result is in the same Save as its end, so this seldom reads.
func (k *Tails) onSaved(m *wire.Save) {
	followers := k.byKey[m.Key]
	if len(followers) == 0 {
		return
	}
	b := k.h.dir.Binding(m.Key)
	if !k.h.dir.Owns(b) { // it has failed over, and goes on without this Save
		return
	}
	entries := map[string][]byte{}
	for _, e := range m.Entries {
		if e.Key[0] != wire.UserPrefix && !e.Deleted {
			entries[string(e.Key)] = e.Value
		}
	}
	for _, f := range slices.Clone(followers) {
		record := parseTask(entries[wire.TaskKey(f.task)])
		if f.id != m.Id || record == nil || record.Batches == f.next && !record.Ended() {
			continue
		}
		if result := wire.TaskValueKey(f.task, wire.TaskResult); record.Ended() && entries[result] == nil { // it may have ended in another home
			stored, _ := k.h.states.StoredValue(states.Of(b), result)
			entries[result] = bytes.Clone(stored)
		}
		news := f.take(record, func(key string) []byte { return entries[key] })
		room := k.h.MayInspect(f.key)
		if room {
			k.sender(f, b, news)()
		}
		if !room || !news.More() {
			k.drop(f)
		}
	}
}

// sender returns what sends a frame by the rules of an inspection: once the actor's host is a witness of what it shows,
// and a second datacenter has that if the kind is replicated.
func (k *Tails) sender(f *follower, b *wire.Binding, m *wire.Tailed) func() {
	h, namespace, weight := k.h, wire.NamespaceOf(f.key), m.SizeVT()+tailFrameBytes/4
	h.showing.Add(namespace, weight)
	send := func(err *wire.Error) {
		if h.showing.Add(namespace, -weight); err != nil {
			m = &wire.Tailed{Error: err}
		}
		m.Seq = f.seq
		h.t.SendNow(f.node, m)
	}
	return func() { h.onceWitnessed(f.key, func() { h.Replicated.onceInspectable(b, send) }) }
}

func (k *Tails) drop(f *follower) {
	if f == nil {
		return
	}
	k.h.t.Timers.Stop(&f.expiry)
	k.shares.Add(wire.NamespaceOf(f.key), -1)
	delete(k.byName, f.readerName)
	if k.byKey[f.key] = slices.DeleteFunc(k.byKey[f.key], func(other *follower) bool { return other == f }); len(k.byKey[f.key]) == 0 {
		delete(k.byKey, f.key)
	}
}
