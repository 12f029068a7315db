package hostile

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/shard"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

const (
	step = 500 * time.Millisecond
	// maxBatch is under store.MaxBatch, at which the store ends a term.
	maxBatch = 12 << 20
	// maxKey is more than any key that Berth or an honest host makes.
	maxKey = 4 << 10
	// Nothing that a tenant has said may keep the nodes as busy as this for a step.
	maxEvents, maxBytes = 1 << 17, 128 << 20
)

// A world is three datacenters of one shard, in which all takes no time.
type world struct {
	*testing.T
	now     time.Duration
	cluster *cluster.Cluster
	sites   []*site
	hosts   []*host
	queue   []func()
	// These count from the start of a step.
	events, bytes int
	// The hostile tenant's quota of state, or 0 for none, and the version of its record.
	quota     int64
	nsVersion uint64
}

// A site is the one node of a datacenter that is up.
type site struct {
	self    wire.Addr
	mesh    *mesh.Mesh
	gateway *gateway.Gateway
	leader  *shard.Leader
	term    uint64
	disk    disk
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, cluster: &cluster.Cluster{ID: "test", Shards: 1}}
	for rank, name := range []string{"a", "b", "c"} {
		nodes := []cluster.Node{{Name: name + "1"}, {Name: name + "2"}, {Name: name + "3"}}
		w.cluster.Datacenters = append(w.cluster.Datacenters, cluster.Datacenter{Name: name, Rank: rank, Nodes: nodes})
	}
	for dc := range wire.DC(3) {
		s := &site{self: wire.NodeAddr(dc, 0), mesh: mesh.New(w.cluster, wire.NodeAddr(dc, 0), 0)}
		s.gateway = gateway.New(gateway.Config{
			Cluster: w.cluster, Self: s.self, View: s.mesh.View, Transmit: w.transmit, Random: rand.NewPCG(uint64(dc), 0).Uint64,
			Connected: func(wire.Addr) bool { return true }, Note: func(event.Name) {},
		})
		w.sites = append(w.sites, s)
		w.elect(s)
	}
	return w
}

// elect starts a leader, which knows only what is on the disk.
func (w *world) elect(s *site) {
	s.term++
	term := s.term
	s.mesh.Lead(0, term)
	s.leader = shard.Lead(lead.Config{
		Cluster: w.cluster, Self: s.self, Elected: term, Reader: &s.disk, Suspect: term > 1 && len(s.disk) == 0, Secret: []byte("secret"),
		Propose: func(b kv.Batch) {
			if w.bytes += len(b); len(b) > maxBatch {
				w.Fatalf("the store is given a batch of %d bytes", len(b))
			}
			w.later(func() {
				if s.term == term {
					s.disk.apply(w.T, b)
					s.leader.Committed(w.now)
				}
			})
		},
		Transmit:         func(f wire.Frame) { w.transmit(f) },
		Random:           rand.NewPCG(uint64(s.self), term).Uint64,
		Wall:             func() time.Time { return time.UnixMilli(0).Add(w.now) },
		AbsentPartyBytes: 1 << 20,
		Aside:            w.later,
		Elsewhere: func(ns string) wire.Standing {
			if ns == "evil" && w.quota != 0 {
				return wire.Standing{Quotas: wire.Quotas{Actors: 100, Keys: 100, StateBytes: w.quota, ActorBytes: w.quota}, Version: w.nsVersion}
			}
			return wire.Standing{Quotas: wire.Quotas{Actors: wire.Unlimited, Keys: wire.Unlimited, StateBytes: wire.Unlimited, ActorBytes: wire.Unlimited}}
		},
		Note: func(event.Name) {},
	}, w.now)
}

func (w *world) later(event func()) {
	if w.events++; w.events > maxEvents || w.bytes > maxBytes {
		w.Fatalf("in one step there have been %d events, and %d bytes were sent or written", w.events, w.bytes)
	}
	w.queue = append(w.queue, event)
}

func (w *world) transmit(f wire.Frame) bool {
	f = wiretest.Keep(f)
	size := f.Body.SizeVT()
	if w.bytes += size; size > wire.MaxFrame && !f.From.IsHost() {
		w.Fatalf("a %T is too long to send", f.Body)
	}
	w.later(func() {
		switch {
		case f.To.IsHost():
			w.hosts[f.To-wire.HostAddr(0)].receive(f.Body)
		case f.To.Index() > 0:
		case gateway.Takes(f.Body):
			w.sites[f.To.DC()].gateway.Receive(w.now, f)
		default:
			w.sites[f.To.DC()].leader.Receive(w.now, f)
		}
	})
	return true
}

// settle runs until nothing more happens at this moment.
func (w *world) settle() {
	for again := true; again; again = len(w.queue) > 0 {
		for ; len(w.queue) > 0; w.queue = w.queue[1:] {
			w.queue[0]()
		}
		for _, s := range w.sites {
			s.leader.Settle(w.now)
		}
	}
}

func (w *world) pass(d time.Duration) {
	for ; d > 0; d -= step {
		w.now, w.events, w.bytes = w.now+min(d, step), 0, 0
		for _, s := range w.sites {
			for _, other := range w.sites {
				if other != s {
					s.mesh.Heard(w.now, other.self, &wire.Status{Hears: []uint32{uint32(s.self)}, Leads: []uint64{other.term}})
				}
			}
			if changed, _ := s.mesh.Settle(w.now); changed {
				s.gateway.Reconsider(w.now)
			}
			s.gateway.Tick(w.now)
		}
		for _, h := range w.hosts {
			if !h.dead {
				h.say(h.heartbeat)
			}
		}
		w.settle()
	}
}

// disk is a store that takes only what the real one can.
type disk []pair

type pair struct{ key, value []byte }

func (d *disk) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(*d, key, func(p pair, key []byte) int { return bytes.Compare(p.key, key) })
}

func (d *disk) Get(key []byte) ([]byte, bool) {
	if i, ok := d.find(key); ok {
		return bytes.Clone((*d)[i].value), true
	}
	return nil, false
}

func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for i, _ := d.find(from); i < len(*d) && bytes.Compare((*d)[i].key, to) < 0 && visit((*d)[i].key, (*d)[i].value); {
		i++
	}
}

func (d *disk) apply(t *testing.T, b kv.Batch) {
	err := b.Each(func(op kv.Op, key, value []byte) {
		switch i, found := d.find(key); {
		case len(key) > maxKey:
			t.Fatalf("the store is given a key of %d bytes", len(key))
		case op == kv.DeleteRange:
			end, _ := d.find(value)
			*d = slices.Delete(*d, i, max(i, end))
		case op == kv.Put && found:
			(*d)[i].value = value
		case op == kv.Put:
			*d = slices.Insert(*d, i, pair{key, value})
		case found:
			*d = slices.Delete(*d, i, i+1)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
