package sim

import (
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// wakeTime is how long a leader's goroutine may take to be scheduled, while its inbox fills.
const wakeTime = 200 * time.Microsecond

// leader runs one shard's leader whenever the store says that its node is it.
type leader struct {
	node  *node
	shard wire.Shard
	term  *term         // the last that the store announced
	core  *shard.Leader // nil unless it believes that it leads

	inbox  []wire.Frame
	events []func(now time.Duration)
	roused bool
	work   uint64        // see balance.Shard
	probed *wire.Binding // while probeHolders asks it
	alarm  timer.Timer

	heldUp     bool   // see stall.go
	unfinished func() // the turn that it had begun
}

// cacheBytes gives every other shard room for only a few bindings. The default would hold all of a run's, so a leader would
// never read back one that it had written.
func cacheBytes(s wire.Shard) int {
	if s%2 == 0 {
		return 300
	}
	return 0
}

func newLeader(n *node, s wire.Shard) *leader {
	l := &leader{node: n, shard: s}
	run := l.run
	l.alarm.Fire = func() { n.do(run) }
	return l
}

func (l *leader) post(f wire.Frame) {
	l.inbox = append(l.inbox, f)
	l.rouse()
}

func (l *leader) notify(event func(now time.Duration)) {
	l.events = append(l.events, event)
	l.rouse()
}

func (l *leader) rouse() {
	if w := l.node.w; !l.roused {
		l.roused = true
		w.events.Set(&l.alarm, w.now+w.upTo(wakeTime))
	}
}

func (l *leader) run() {
	if !l.heldUp && l.unfinished == nil {
		l.takeTurn()()
	}
}

// takeTurn empties the inbox and reads the clock, and returns the rest of the turn.
func (l *leader) takeTurn() func() {
	frames, events, now := l.inbox, l.events, l.node.clock()
	l.inbox, l.events, l.roused = nil, nil, false
	return func() { l.handle(now, events, frames) }
}

func (l *leader) handle(now time.Duration, events []func(time.Duration), frames []wire.Frame) {
	for _, event := range events {
		l.duringTerm(func() { event(now) })
	}
	if l.core != nil {
		l.duringTerm(func() { l.receive(now, frames) })
	}
}

// duringTerm drops the core if work finds, by reading the store, that the term is over.
func (l *leader) duringTerm(work func()) {
	if !kv.DuringTerm(work) {
		l.node.note("sim: a read ended the turn of a deposed leader")
		l.core = nil
	}
}

func (l *leader) receive(now time.Duration, frames []wire.Frame) {
	n := l.node
	l.core.Regroup(n.cluster)
	l.work += uint64(len(frames))
	for _, f := range frames {
		if n.pressure == memory.Exhausted && f.Payload() {
			continue
		}
		l.core.Waited(now, f.Body, n.runWait(now))
		l.core.Receive(now, f)
	}
	if next := l.core.Settle(now); !l.roused {
		n.w.events.Set(&l.alarm, n.w.now+n.lasts(next-now))
	}
}

func (l *leader) begin(t *term, elected uint64, suspect bool) {
	if l.term != nil {
		l.term.depose()
	}
	l.term = t
	n := l.node
	l.notify(func(now time.Duration) {
		n.logf("leads shard %d in term %d, suspect: %v", l.shard, elected, suspect)
		l.core = shard.Lead(lead.Config{
			Cluster: n.cluster, Self: n.addr, Shard: l.shard, Elected: elected, Suspect: suspect, Lost: t.lost, LostEpochEnd: t.lostEpochEnd, Epoch: t.epoch,
			Incomplete: t.incomplete, Reader: t.reader, Random: n.w.Uint64, Wall: n.wall, PeerLists: n.lists, Budget: n.budget,
			Propose: func(b kv.Batch) {
				if len(b) > store.MaxBatch {
					n.w.failf("too large: a batch of shard %d has %d bytes", l.shard, len(b))
				}
				n.w.costs.countCommit(len(b))
				t.submit(b)
			},
			Silent:             func(dc wire.DC) bool { return n.mesh.View().Silent(dc) },
			Linked:             func(dc wire.DC) bool { return n.mesh.View().Linked(dc, l.shard) },
			IdleHosts:          n.idleHosts,
			Note:               n.noteEvent,
			Aside:              func(work func()) { n.after(n.w.spread(50*time.Millisecond), func() { kv.DuringTerm(work) }) },
			Beside:             l.readers(),
			Secret:             []byte(lead.Number(uint64(now))),
			Elsewhere:          noQuotas,
			Standby:            n.standbySettings,
			StandbyAsOf:        n.settingsAsOf,
			PrecopyBytes:       n.w.evacuation.precopyBytes,
			CopiedReceiptBytes: n.w.copiedReceiptBytes,
			StandbyQueueBytes:  n.w.plan.standby.queueBytes, StandbyTimeout: n.w.plan.standby.timeout,
			CacheBytes:     cacheBytes(l.shard),
			CopyCacheBytes: cacheBytes(l.shard),
			OutOfMemory:    func() bool { return n.pressure >= memory.Tight },
			Space:          func() *wire.Space { return n.dc.space },
			Transmit: func(f wire.Frame) {
				if t.group.current != t {
					n.w.note("sim: a deposed leader spoke")
				}
				t.inspectFrame(f)
				n.transmit(f)
			},
		}, now)
		n.mesh.Lead(l.shard, elected)
		n.settleMesh()
	})
	if suspect && n.w.oneIn(3) {
		n.after(n.w.upTo(6*time.Second), func() { l.vouch(t) })
	}
}

func hasColdDisks(seed uint64) bool { return seed%11 == 10 }

// readers returns a lead.Config.Beside, or nil unless the run has cold disks. Each read sees the store at one moment, and is
// finished at a later one. Most are quick, and they overtake each other.
func (l *leader) readers() func(*lead.Read) {
	n := l.node
	if !n.w.plan.coldDisks {
		return nil
	}
	delay := func() time.Duration { return n.w.upTo(pick(n.w, wakeTime, wakeTime, wakeTime, n.w.plan.commitTime)) }
	return func(r *lead.Read) {
		n.after(delay(), func() {
			if !kv.DuringTerm(func() { r.Run(n.clock()) }) {
				return
			}
			n.after(delay(), func() {
				l.notify(func(now time.Duration) {
					if l.core != nil {
						l.core.Fetched(now, r)
					}
				})
			})
		})
	}
}

// vouch is an operator who is right: the datacenter has lost no data.
func (l *leader) vouch(t *term) {
	l.notify(func(time.Duration) {
		if l.core != nil && t.group.current == t && !l.node.dc.damaged {
			l.node.logf("is vouched for in shard %d", l.shard)
			l.core.Vouch()
		}
	})
}

func (l *leader) committed() {
	l.notify(func(now time.Duration) {
		if l.core != nil {
			l.core.Committed(now)
		}
	})
}

func (l *leader) end() {
	l.notify(func(time.Duration) {
		l.node.logf("no longer leads shard %d", l.shard)
		l.core = nil
		l.node.mesh.Lead(l.shard, 0)
		l.node.settleMesh()
	})
}
