package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// storeSeeds is the bit of a seed whose nodes run the real store, each on a disk of its own, in place of the
// model in store.go. Such a seed has 3 to 6 datacenters, and faults of single disks. Other seeds keep their course.
const storeSeeds = 1 << 45

// reachEvery is as in package node.
const reachEvery = 200 * time.Millisecond

// machine is what outlives a node's process.
type machine struct {
	fs        *vfs.MemFS
	slow      int              // faults that stall its disk
	retired   bool             // its node has been removed
	file      *cluster.Cluster // its node.json; nil for a founder
	throttle  time.Duration    // added to each piece of disk work
	damagedAt time.Duration    // when its disk was replaced by an old or empty one; 0 once its node has caught up
}

// nodeStore drives a node's real store, as package node does.
type nodeStore struct {
	*node
	*store.Stepper
	machine      *machine
	startedAt    time.Duration
	replicas     []replica              // by shard
	busyUntil    map[bool]time.Duration // for the log's writes, and for bulk work
	vouchedUntil time.Duration          // an operator's word is passed on to its leaders
	settling     bool

	linked   []bool          // by node of this datacenter: whether there is a connection
	silences []time.Duration // and for how many ticks' time it has been out of reach
	members  []*wire.Members
	balancer *balance.Balancer
}

// replica is what the simulator knows of one shard on one node.
type replica struct {
	applied  *commit
	proposed map[store.Position]*proposal // by this process, and not yet applied
}

// installMachines gives each of a new datacenter's nodes a founder's disk.
func (w *world) installMachines(dc *datacenter) {
	for i := range dc.nodes {
		m := &machine{fs: vfs.NewCrashableMem()}
		dc.machines = append(dc.machines, m)
		if err := store.Create(w.storeConfig(w.cluster, dc, i)); err != nil {
			panic(err)
		}
	}
	for shard := range wire.Shard(w.plan.shards) {
		dc.groups = append(dc.groups, &group{w: w, dc: dc, shard: shard, durable: durable{data: new(disk)}, history: newHistory()})
	}
}

func (w *world) storeConfig(c *cluster.Cluster, dc *datacenter, index int) store.Config {
	cfg := store.Config{
		Dir: "data", FS: dc.machines[index].fs, ClusterID: w.cluster.ID, Self: wire.NodeAddr(dc.index, index),
		Nodes: c.NodesOf(dc.index), Founders: c.Datacenters[dc.index].Founders(), CacheBytes: 1 << 20,
		Records: store.Records{Tables: lead.ActorRecords, Bytes: 16 << 10},
	}
	for shard := range wire.Shard(w.plan.shards) {
		cfg.Replicas = append(cfg.Replicas, c.Replicas(dc.index, shard))
	}
	return cfg
}

func (n *node) openStore() {
	w, index := n.w, n.addr.Index()
	s := &nodeStore{
		node: n, machine: n.dc.machines[index], startedAt: w.now, busyUntil: map[bool]time.Duration{},
		linked: make([]bool, firstHost), silences: make([]time.Duration, firstHost), balancer: balance.New(n.addr),
	}
	for range w.plan.shards {
		s.replicas = append(s.replicas, replica{proposed: map[store.Position]*proposal{}})
	}
	cfg := w.storeConfig(n.cluster, n.dc, index)
	cfg.Notify, cfg.Now = s.onEvent, n.clock
	cfg.Lives = store.Lives{Key: directory.LivesKey, Read: directory.ReadLives(n.dc.index)}
	cfg.Send = func(to wire.Addr, m *wire.Replication) bool { return n.send(w.node(to).process, wire.Frame{Body: m}) }
	if w.trace != nil {
		cfg.Log = slog.New(storeLog{n.process})
	}
	stepper, err := store.OpenStepper(cfg, store.StepperConfig{Rand: w.Rand, Observer: s, Schedule: s.schedule, LogWrites: w.plan.logWrites})
	if err != nil {
		w.failf("%s cannot open its store: %v", n.name, err)
	}
	s.Stepper, n.store, n.died = stepper, s, s.crash
	n.every(store.TickInterval, s.tick)
	n.every(reachEvery, s.watchReach)
}

// crash leaves the machine with what its disk had synced.
func (s *nodeStore) crash() {
	s.machine.fs = copyDisk(s.machine.fs)
	if err := s.Abandon(); err != nil {
		s.w.failf("%s cannot close its store: %v", s.name, err)
	}
}

func copyDisk(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

// closeStores ends Pebble's goroutines once a run is over.
func (w *world) closeStores() {
	w.eachNode(func(n *node) {
		if n != nil && n.store != nil && n.state != dead {
			_ = n.store.Abandon() // the run has its outcome already
		}
	})
}

// schedule gives disk work its duration.
func (s *nodeStore) schedule(bulk bool, finish func()) {
	w := s.w
	takes := w.upTo(w.plan.commitTime) + s.machine.throttle
	if s.machine.slow > 0 {
		takes += w.spread(3 * time.Second)
	}
	s.busyUntil[bulk] = max(s.busyUntil[bulk], w.now) + takes
	w.after(s.busyUntil[bulk]-w.now, func() {
		s.do(func() {
			if !bulk {
				w.costs.countSync()
				s.readings.Syncs.Add(takes)
			}
			finish()
			s.settleSoon()
		})
	})
}

// settleSoon lets other inputs arrive first, as they do while the store's task waits for a thread.
func (s *nodeStore) settleSoon() {
	if s.settling {
		return
	}
	s.settling = true
	s.after(s.w.upTo(wakeTime), func() {
		s.settling = false
		if err := s.Settle(); err != nil {
			s.w.failf("the store of %s fails: %v", s.name, err)
		}
	})
}

func (s *nodeStore) onPacket(from wire.Addr, m *wire.Replication) {
	s.Receive(from, m)
	s.settleSoon()
}

func (s *nodeStore) onEvent(e store.Event) {
	g, l := s.dc.groups[e.Shard], s.leaders[e.Shard]
	switch e.Kind {
	case store.Elected:
		t := &term{group: g, leader: l, lost: e.Lost, lostEpochEnd: e.LostEpochEnd, incomplete: e.Incomplete, epoch: e.Epoch, reader: e.Reader, submit: func(b kv.Batch) {
			s.Propose(e.Shard, e.Term, b)
			s.settleSoon()
		}}
		if g.inspectElection(s, e) {
			g.current, g.suspect = t, g.suspect || e.Suspect
		}
		l.begin(t, e.Term, e.Suspect)
	case store.Committed:
		l.term.report()
	case store.Deposed:
		l.term.depose()
	}
}

func (s *nodeStore) tick() {
	s.watchLinks()
	for _, l := range s.leaders {
		s.SetRecovering(l.shard, l.core != nil && l.core.Waiting() != nil)
		if s.w.now < s.vouchedUntil {
			l.notify(func(time.Duration) {
				if l.core != nil {
					l.core.Vouch()
				}
			})
		}
	}
	s.Tick()
	s.balance()
	s.seeOut()
	s.settleSoon()
	if s.machine.damagedAt != 0 && s.caughtUp() {
		s.logf("has made up for its damaged disk")
		s.machine.damagedAt = 0
	}
}

// caughtUp reports whether the store is ready, and every shard has committed since it started.
func (s *nodeStore) caughtUp() bool {
	return s.Ready() == nil && !slices.ContainsFunc(s.dc.groups, func(g *group) bool {
		last := g.history.last
		return last.proposal == nil || last.proposal.when < s.startedAt
	})
}

// watchLinks tells the store of connections that have timed out.
func (s *nodeStore) watchLinks() {
	for i, peer := range s.dc.nodes {
		linked := s.connected(peer.process)
		if s.linked[i] && !linked {
			s.Lost(peer.addr)
		}
		s.linked[i] = linked
	}
}

// hungUp is for a connection that the other end has closed.
func (s *nodeStore) hungUp(peer wire.Addr) {
	if peer.DC() == s.dc.index {
		s.linked[peer.Index()] = false
		s.Lost(peer)
		s.settleSoon()
	}
}

// watchReach tells the store whether other datacenters are in reach.
func (s *nodeStore) watchReach() { s.SetInReach(s.mesh.View().ReachesMajority()) }

// balance moves replicas off dead nodes, evens them out, and places leaders.
func (s *nodeStore) balance() {
	if len(s.dc.nodes) == 1 {
		return
	}
	view := s.mesh.View()
	s.members = s.Members()
	var nodes []balance.Node
	for _, addr := range s.cluster.NodesOf(s.dc.index) {
		i, peer := addr.Index(), s.w.node(addr)
		s.silences[i] += store.TickInterval
		if view.Via(peer.addr) != 0 {
			s.silences[i] = 0
		}
		health := balance.Unfit
		switch {
		case s.silences[i] >= s.w.plan.rebuildAfter:
			health = balance.Dead
		case s.cluster.Node(addr).Standing == cluster.Leaving:
			health = balance.Leaving
		case view.Via(peer.addr) == peer.addr && peer.state != dead && peer.store.Willing() && peer.introduced() && !slices.Contains(view.SlowNeighbours(), peer.addr):
			health = balance.Fit
		}
		nodes = append(nodes, balance.Node{Addr: peer.addr, Health: health, Told: s.mesh.Health(addr), NoRoom: health == balance.Fit && peer.store.NoRoomForReplica()})
	}
	var shards []balance.Shard
	for shard, m := range s.members {
		known := balance.Shard{Members: m, Leader: view.Leader(s.dc.index, wire.Shard(shard))}
		if known.Leader != 0 {
			known.Work = s.w.node(known.Leader).leaders[shard].work
		}
		shards = append(shards, known)
	}
	for _, move := range s.balancer.Step(s.w.now, nodes, shards) {
		s.Reseat(move.Shard, move.Members)
	}
}

// storesReady reports whether all of a datacenter's nodes run and have caught up. Without the real store they always have.
func (dc *datacenter) storesReady() bool { return dc.storeProblem() == "" }

func (dc *datacenter) storeProblem() string {
	for i, m := range dc.machines {
		n := dc.nodes[i]
		if m.retired {
			continue
		}
		if n.state != running {
			return n.name + " is not running"
		}
		if err := n.store.Ready(); err != nil {
			return fmt.Sprintf("%s is not ready: %v", n.name, err)
		}
		if m.damagedAt != 0 {
			return n.name + " has not made up for its damaged disk"
		}
	}
	return ""
}

// storeLog puts a store's log in the trace.
type storeLog struct{ p *process }

func (storeLog) Enabled(context.Context, slog.Level) bool { return true }
func (l storeLog) WithAttrs([]slog.Attr) slog.Handler     { return l }
func (l storeLog) WithGroup(string) slog.Handler          { return l }

func (l storeLog) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "pebble" { // these come from its own goroutines, in no fixed order
		return nil
	}
	line := r.Message
	r.Attrs(func(a slog.Attr) bool {
		line += " " + a.String()
		return true
	})
	l.p.logf("store: %s", line)
	return nil
}
