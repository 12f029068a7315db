package standby

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	heldKey = "default/counter/k"
	heldID  = "aaaaaaaaaaaaaaaaaaaa"

	holderDC, homeDC, thirdDC wire.DC = 0, 1, 2
)

// heldDisk is a store.
type heldDisk map[string][]byte

func (m heldDisk) Get(key []byte) ([]byte, bool) {
	value, ok := m[string(key)]
	return bytes.Clone(value), ok
}

func (m heldDisk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if string(from) <= key && key < string(to) && !visit([]byte(key), m[key]) {
			return
		}
	}
}

func (m heldDisk) write(op kv.Op, key, value []byte) {
	switch op {
	case kv.Put:
		m[string(key)] = bytes.Clone(value)
	case kv.Delete:
		delete(m, string(key))
	case kv.DeleteRange:
		maps.DeleteFunc(m, func(k string, _ []byte) bool { return string(key) <= k && k < string(value) })
	}
}

// holderRig is one Holder on a disk that commits only when it is told to. The test plays the homes.
type holderRig struct {
	testing.TB
	*Holder
	disk     heldDisk
	proposed []kv.Batch
	sent     []wire.Message
	settings *wire.StandbySettings
	space    *wire.Space
	binding  *wire.Binding
	frame    *wire.Deltas // the next is a copy of this, with a higher beat
}

func newHolderRig(t testing.TB) *holderRig {
	r := &holderRig{
		TB: t, disk: heldDisk{}, binding: &wire.Binding{Key: heldKey, Id: heldID, Version: 1, Home: homeDC},
		frame: &wire.Deltas{Beat: 100, Stream: 7, CompleteUntil: 1000, Settings: []*wire.SettingVersion{{Namespace: "default", Version: 1}}},
	}
	r.setStandby(true, 1)
	r.elect()
	return r
}

func (r *holderRig) setStandby(on bool, version uint64) {
	r.settings = wire.NewStandbySettings(&wire.Namespace{Name: "default", Standby: wire.ChooseStandby(on), StandbyVersion: version})
}

// elect begins another term, and loses what has not committed.
func (r *holderRig) elect() {
	r.proposed = nil
	c := &cluster.Cluster{Shards: 1}
	for rank, name := range []string{"a", "b", "c"} {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: name, Rank: rank, Nodes: make([]cluster.Node, 1)})
	}
	t := lead.Begin(lead.Config{
		Cluster: c, Self: wire.NodeAddr(holderDC, 0), Elected: 1, Reader: r.disk,
		Propose:  func(b kv.Batch) { r.proposed = append(r.proposed, b) },
		Transmit: func(f wire.Frame) { r.sent = append(r.sent, f.Body) },
		Wall:     func() time.Time { return time.UnixMilli(1) }, Random: func() uint64 { return 1 }, Note: func(event.Name) {},
		Standby: func() *wire.StandbySettings { return r.settings }, Space: func() *wire.Space { return r.space },
	}, 0)
	dir := directory.Open(t)
	r.Holder = NewHolder(t, dir, states.Open(t))
	dir.Changed = func(was *wire.Record, next *wire.Binding) { r.OnBinding(was.Binding, next) }
	dir.Failover.Behind = func(uint64) []string { return nil }
	dir.Newest, dir.LateLosses = func() []*wire.Newest { return nil }, func() []*wire.Loss { return nil }
	dir.Failover.Home = noHome{}
}

// noHome stands in for the home, which the rig leaves out.
type noHome struct{ directory.FailoverHome }

func (noHome) Wanted() bool { return false }

// commitOne reports whether there was a batch to commit.
func (r *holderRig) commitOne() bool {
	r.t.Now += lead.Linger
	if r.t.Flush(); len(r.proposed) == 0 {
		return false
	}
	if err := r.proposed[0].Each(r.disk.write); err != nil {
		r.Fatal(err)
	}
	r.proposed = r.proposed[1:]
	r.t.Committed()
	return true
}

func (r *holderRig) commit() {
	for r.commitOne() {
	}
}

// pass lets time go by, in so many ticks.
func (r *holderRig) pass(d time.Duration, ticks int) {
	for range ticks {
		r.t.Now += d / time.Duration(ticks)
		r.t.RunTimers()
		r.commit()
	}
}

// lastSent takes the last message of a kind that the holder has sent, or returns nil.
func lastSent[M wire.Message](r *holderRig) (last M) {
	r.sent = slices.DeleteFunc(r.sent, func(m wire.Message) bool {
		found, is := m.(M)
		if is {
			last = found
		}
		return is
	})
	return last
}

// at is a revision under the present binding.
func (r *holderRig) at(generation, seq uint64) *wire.Revision {
	return &wire.Revision{Arrival: r.binding.Generation, Generation: r.binding.Generation + generation, Seq: seq}
}

// delta is given entries as "key=value", or as "key" to delete one. With no base it is a whole state.
func (r *holderRig) delta(base, revision *wire.Revision, entries ...string) *wire.Delta {
	d := &wire.Delta{Key: heldKey, Id: r.binding.Id, Base: base, Revision: revision}
	if base.GetArrival() != revision.Arrival || base == nil {
		d.Binding = r.binding
	}
	for _, text := range entries {
		key, value, put := strings.Cut(text, "=")
		d.Entries = append(d.Entries, &wire.Entry{Key: []byte(key), Value: []byte(value), Deleted: !put})
	}
	return d
}

func asPage(d *wire.Delta, transfer uint64, page uint32, more bool) *wire.Delta {
	d.Transfer, d.Page, d.More = transfer, page, more
	return d
}

func (r *holderRig) nextFrame(deltas ...*wire.Delta) *wire.Deltas {
	r.frame.Beat++
	m := r.frame.CloneVT()
	m.Deltas = deltas
	return m
}

func (r *holderRig) deliver(from wire.DC, m *wire.Deltas, want wire.DeltaRefusal_Reason) {
	r.Helper()
	r.Receive(from, m)
	r.commit()
	ack, got := lastSent[*wire.DeltasAck](r), taken
	if len(ack.GetRefusals()) > 0 {
		got = ack.Refusals[0].Reason
	}
	if ack.GetBeat() != m.Beat || got != want {
		r.Fatalf("the answer is {%v}, want %v", ack, want)
	}
}

func (r *holderRig) expect(want wire.DeltaRefusal_Reason, d *wire.Delta) {
	r.Helper()
	r.deliver(r.binding.Home, r.nextFrame(d), want)
}

// moveTo makes the actor's next binding, and does not tell the holder.
func (r *holderRig) moveTo(home wire.DC, generation uint64) {
	r.binding = directory.Successor(r.binding)
	r.binding.Home, r.binding.Generation = home, generation
}

func (r *holderRig) learn() {
	r.dir.Learn(r.binding)
	r.commit()
}

func (r *holderRig) ask(q *wire.CopyQuery) *wire.Found {
	q.Binding = r.binding
	r.Receive(r.binding.Home, &wire.FindCopy{Queries: []*wire.CopyQuery{q}, InlineBytes: 1 << 10})
	r.commit()
	if answer := lastSent[*wire.FoundCopy](r); answer != nil {
		return answer.Found[0]
	}
	return nil
}

// holds requires that a recovery would get these entries, at this revision.
func (r *holderRig) holds(revision *wire.Revision, want ...string) {
	r.Helper()
	found := r.ask(new(wire.CopyQuery))
	var got []string
	for _, e := range found.GetEntries() {
		got = append(got, fmt.Sprintf("%s=%s", e.Key, e.Value))
	}
	if found == nil || found.Record.GetRevision().Compare(revision) != 0 || !slices.Equal(got, want) {
		r.Fatalf("wrong copy: %q with {%v}, want %q at {%v}", got, found.GetRecord(), want, revision)
	}
}

// stores requires that the disk has so many entries of the actor, in all of its copies.
func (r *holderRig) stores(want int) {
	r.Helper()
	got := 0
	for key := range r.disk {
		if states.ActorOfKey([]byte(key)) == heldID {
			got++
		}
	}
	if record := r.records.get(heldKey); record != nil {
		eachInlined(record, func(key, _ []byte) {
			if _, also := r.states.StoredValue(copyOf(record), string(key)); !also {
				got++
			}
		})
	}
	if got != want {
		r.Fatalf("the disk has %d entries of the actor, want %d", got, want)
	}
}
