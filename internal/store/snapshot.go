package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

// A snapshot takes four steps:
//
//  1. The leader offers one at every tick, for as long as Raft says that the peer needs it.
//  2. The receiver asks for it when one of its snapshotSlots is free. Only then is the shard captured,
//     so a snapshot that waits its turn pins no files and does not grow old.
//  3. Chunks are read, sent and written at the same time. Receipts say how many have arrived and how many are written.
//  4. When all are on the disk, the leader confirms in its next offer that its log goes on from the
//     snapshot's last entry. Only then does the receiver's Raft hear of it.
//
// A snapshot holds only committed data, so step 3 does not depend on who leads, and outlasts an election.
// Step 4 keeps the receiver from acknowledging an entry that the present leader does not have.
const (
	// snapshotSlots is how many snapshots a node receives at once. With few, each is soon over, and needs little log and disk.
	snapshotSlots = 3

	// laneChunks is how many chunks a transfer may have queued for the disk, which is enough to keep the disk busy.
	// That work is still done if the transfer is abandoned, and the next one waits behind it. With a whole window queued,
	// a slow disk would make the next one time out too, and leave as much work again, so that none would ever finish.
	laneChunks = 4

	resendTicks  = 5   // without an arrival, before chunks are first sent again
	lapseTicks   = 20  // without progress, before a later leader's offer replaces a transfer
	abandonTicks = 100 // without progress, before either side gives up

	longestResendTicks = 16 * resendTicks
)

// transferID names a transfer. A replica's later transfers have higher IDs, since it restarts in a later term.
type transferID struct{ term, serial uint64 }

func (a transferID) compare(b transferID) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.serial, b.serial))
}

// offer is a leader's word that a replica needs a snapshot.
type offer struct {
	term   uint64
	held   raftlog.Position // of the whole snapshot that the replica has said it holds, if any
	usable bool             // the leader's log goes on from there
}

// receipt is how far a transfer has got. One with nothing received asks for it to begin.
type receipt struct {
	id                transferID
	slot              uint64
	at                raftlog.Position // of the snapshot, once a chunk has arrived
	received, written uint64           // chunks
	complete          bool
}

// chunk is one piece of a snapshot.
type chunk struct {
	id     transferID
	at     raftlog.Position // of the whole snapshot
	number uint64
	last   bool
	data   kv.Batch

	sentAt time.Duration // known only to the sender
}

// export is a snapshot on its way to a peer.
type export struct {
	source *state.Export
	lane   lane
	id     transferID
	at     raftlog.Position

	// Counts of chunks, each at most the one before.
	requested, read, sent, received, written uint64
	chunks                                   []chunk // read, and not yet received
	exhausted                                bool    // the last has been read

	window        *chunkWindow
	resent        uint64 // the chunks before this one may have been sent twice, so their receipts time nothing
	idle, unheard int    // ticks since it made progress, and since the receiver last showed that it waits
	// patience doubles with each resend, until a chunk that was sent once arrives. On a slow link the repeats would otherwise fill it.
	patience int
}

// incoming is a snapshot on its way here.
type incoming struct {
	receipt
	from wire.Addr
	sink *state.Import // nil while it waits for a slot
	lane lane

	waiting map[uint64]chunk // that have overtaken another, or wait for room on the lane
	queued  uint64           // chunks that have been given to the lane

	idle, unoffered int // ticks since it made progress, and since the last offer
	cost            importCost
}

// transfers is a replica's part in snapshots.
type transfers struct {
	imports    uint64 // how many it has begun
	incoming   *incoming
	installing bool // the replica hears nothing while its data is being replaced

	backoff     snapshotBackoff
	declinedFor int // ticks for which an offer that was declined for lack of room is taken to stand
}

func (r *replica) snapshotAt(at raftlog.Position) pb.Snapshot {
	return pb.Snapshot{Metadata: pb.SnapshotMetadata{Term: at.Term, Index: at.Index, ConfState: r.confState()}}
}

// needsSnapshot stays true until the peer acknowledges an entry that the log goes on from.
// Raft is never told that a transfer has ended: it would probe from the index that it chose, which is older than the one sent.
func (r *replica) needsSnapshot(p *peer) (needs bool) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		needs = needs || wire.Addr(id) == p.addr && pr.State == tracker.StateSnapshot
	})
	return needs && r.leading()
}

func (r *replica) offerSnapshot(p *peer) {
	if !r.needsSnapshot(p) {
		return
	}
	o := offer{term: r.hard.Term}
	if at := p.receipt.at; p.receipt.complete && at.Index <= r.commit {
		term, err := r.log.Term(at.Index)
		o.held, o.usable = at, err == nil && term == at.Term
	}
	r.tell(p.packet, offerItem).addOffer(o)
}

// receiveReceipt may be given the receipt for another node's export, which a new leader needs in order to keep the log for it.
func (r *replica) receiveReceipt(p *peer, got receipt) {
	r.catchUpWithRaft()
	last := p.receipt
	switch order := got.id.compare(last.id); {
	case order < 0:
		return
	case order == 0 && got.received+got.written <= last.received+last.written:
		if e := p.export; e != nil && e.id == got.id { // only the receiver knows that repeats still arrive, and it gives up otherwise
			e.unheard = 0
			p.advanceTo(e.at.Index)
		}
		return
	case got.received > 0:
		p.receipt = got
		p.advanceTo(got.at.Index)
	case r.needsSnapshot(p):
		p.receipt = got
		r.beginExport(p)
		return
	}
	if e := p.export; e != nil && (e.id != got.id || got.complete) {
		r.endExport(p)
	} else if e != nil {
		e.acknowledge(got, r.node.Now(), r.node.snapshotChunks)
		r.driveExport(p)
	}
	if got.complete {
		r.offerSnapshot(p)
	}
}

func (r *replica) beginExport(p *peer) {
	r.endExport(p)
	source, err := r.node.state.Export(r.shard, r.applied)
	if !r.node.check(err) {
		return
	}
	p.export = &export{
		source: source, lane: exportLane + lane(p.receipt.slot%snapshotSlots),
		id: p.receipt.id, at: r.applied.Position, window: &p.packet.chunkWindow, patience: resendTicks,
	}
	p.export.window.begin(r.node.Now())
	p.advanceTo(r.applied.Index)
	r.node.snapshots.Sent++
	r.node.Log.Info("sending a snapshot", "shard", r.shard, "peer", r.node.Name(p.addr), "entry", r.applied.Index)
	r.driveExport(p)
}

// driveExport sends the chunks that the network has room for, and reads those that the receiver's memory has room for.
func (r *replica) driveExport(p *peer) {
	e := p.export
	for ; e.sent-e.received < min(e.window.size, uint64(len(e.chunks))); e.sent++ {
		c := &e.chunks[e.sent-e.received]
		c.sentAt = r.node.Now()
		r.sendChunk(p.addr, *c)
		r.node.snapshots.SentBytes += uint64(len(c.data))
	}
	for ; !e.exhausted && e.requested < min(e.written+r.node.snapshotChunks, e.read+laneChunks); e.requested++ {
		c := chunk{id: e.id, at: e.at, number: e.requested}
		r.node.start(e.lane, task{
			run: func() (err error) {
				c.data, c.last, err = e.source.Next(r.node.chunkBytes)
				return err
			},
			done: func() {
				if p.export == e && !e.exhausted {
					e.chunks, e.exhausted, e.idle = append(e.chunks, c), c.last, 0
					e.read++
					r.driveExport(p)
				}
			},
		})
	}
}

func (e *export) acknowledge(got receipt, now time.Duration, mostChunks uint64) {
	e.written, e.idle, e.unheard = got.written, 0, 0
	arrived := min(got.received-e.received, uint64(len(e.chunks)))
	if arrived == 0 {
		return
	}
	if got.received > e.resent {
		took := now - e.chunks[arrived-1].sentAt
		e.window.observe(took, now, mostChunks)
		e.patience = min(max(resendTicks, int(2*took/tickInterval)), longestResendTicks)
	}
	e.chunks = slices.Delete(e.chunks, 0, int(arrived))
	e.received += arrived
	e.sent = max(e.sent, e.received)
}

func (r *replica) tickExport(p *peer) {
	r.offerSnapshot(p)
	e := p.export
	if e == nil {
		return
	}
	e.idle++
	if e.unheard++; min(e.idle, e.unheard) >= abandonTicks {
		r.endExport(p)
	} else if e.idle%e.patience == 0 {
		e.patience = min(2*e.patience, longestResendTicks)
		e.resent, e.sent, e.window.size = max(e.resent, e.sent), e.received, 1
		r.driveExport(p)
		e.window.size = leastChunks
	}
}

func (r *replica) endExport(p *peer) {
	if e := p.export; e != nil {
		r.node.start(e.lane, task{run: e.source.Close})
		p.export = nil
	}
}

func (r *replica) endExports() {
	for _, p := range r.peers {
		r.endExport(p)
	}
}

func (r *replica) receiveOffer(p *peer, o offer) {
	r.catchUpWithRaft()
	if !r.joined || r.installing || !r.member() || r.peer(p.addr) != p || o.term < r.hard.Term {
		return
	}
	in := r.incoming
	holds := in != nil && in.complete && in.at == o.held
	switch {
	case o.usable && (holds || o.held.Index <= r.commit): // in the second case, the acknowledgement was lost
		r.acceptSnapshot(p, o)
	case in != nil && !holds && !in.superseded(o):
		// This holds even with no room, or a shard would lose its turn whenever another's snapshot had filled the disk.
		in.unoffered = 0
		if in.sink != nil && (in.received > 0 || in.from == p.addr) {
			r.tell(p.packet, receiptItem).addReceipt(in.receipt)
		}
	case !r.hasRoomToImport():
		r.declinedFor = lapseTicks
	default:
		if holds {
			r.node.Log.Warn("a snapshot begins again, since its leader had no room to keep the log that follows it", "shard", r.shard)
		}
		r.endImport()
		r.imports++
		r.declinedFor = 0
		r.incoming = &incoming{receipt: receipt{id: transferID{o.term, r.imports}}, from: p.addr}
		r.node.active.add(r.shard)
		r.node.assignSlots()
	}
}

// superseded reports whether a later leader's offer is better than waiting for a sender that may have gone.
func (in *incoming) superseded(o offer) bool {
	return o.term > in.id.term && !in.complete && (in.received == 0 || in.idle >= lapseTicks)
}

// usableSlots is one while space is short. Two snapshots could each take the room that the other needs, and never end.
func (n *node) usableSlots() uint64 {
	if n.space.short() {
		return 1
	}
	return snapshotSlots
}

// assignSlots asks for the snapshots that have been offered, as far as there are slots for them.
func (n *node) assignSlots() {
	for i := range n.replicas {
		r := n.replicas[(n.firstToImport+i)%len(n.replicas)]
		in := r.incoming
		if in == nil || in.sink != nil || n.receivingFrom(in.from) {
			continue
		}
		slot := slices.Index(n.slots[:n.usableSlots()], nil)
		if slot < 0 {
			return
		}
		n.slots[slot], in.slot, in.lane = in, uint64(slot), importLane+lane(slot)
		in.sink, in.waiting = n.state.Import(r.shard, n.tableBytes), map[uint64]chunk{}
		in.cost.roomAtStart = n.space.writeRoom()
		r.sendReceipt()
	}
}

// receivingFrom spreads the work over the senders: each is asked for one snapshot at a time.
func (n *node) receivingFrom(sender wire.Addr) bool {
	return slices.ContainsFunc(n.slots[:], func(in *incoming) bool { return in != nil && in.from == sender })
}

func (r *replica) sendReceipt() {
	r.tell(r.node.packetTo(r.incoming.from), receiptItem).addReceipt(r.incoming.receipt)
}

func (r *replica) receiveChunk(from wire.Addr, c chunk) {
	in := r.incoming
	if in == nil || in.sink == nil || in.id != c.id || in.from != from || in.complete {
		return
	}
	in.cost.outOfRoom = !r.node.snapshotFits(int64(len(c.data)))
	if in.cost.outOfRoom {
		return
	}
	// A sender that has restarted may answer a delayed request with another snapshot.
	if in.at != c.at && in.at != (raftlog.Position{}) {
		return
	}
	in.at, in.idle = c.at, 0
	if c.number >= in.received && c.number < in.written+r.node.snapshotChunks {
		in.waiting[c.number] = c
	}
	for in.has(in.received) {
		in.received++
	}
	r.writeChunks(in)
	r.sendReceipt()
}

func (in *incoming) has(number uint64) bool {
	_, ok := in.waiting[number]
	return ok
}

// writeChunks gives the lane the chunks that have arrived in order, as far as it has room.
func (r *replica) writeChunks(in *incoming) {
	for ; in.queued < min(in.received, in.written+laneChunks); in.queued++ {
		r.writeChunk(in, in.waiting[in.queued])
		delete(in.waiting, in.queued)
	}
}

func (r *replica) writeChunk(in *incoming, c chunk) {
	r.node.snapshots.ReceivedBytes += uint64(len(c.data))
	in.cost.bytes += int64(len(c.data))
	r.node.start(in.lane, task{
		run: func() error { return in.sink.Write(c.data, c.last) },
		done: func() {
			if r.incoming == in {
				in.written, in.complete, in.idle = c.number+1, c.last, 0
				r.writeChunks(in)
				r.sendReceipt()
			}
		},
	})
}

// acceptSnapshot gives Raft a snapshot that the leader has confirmed. Raft installs it, or acknowledges that it has no need to.
func (r *replica) acceptSnapshot(p *peer, o offer) {
	if r.heardLeader(o.term) && r.agrees(o.held) {
		r.step(&pb.Message{Type: pb.MsgSnap, From: uint64(p.addr), Term: o.term, Snapshot: new(r.snapshotAt(o.held))})
		r.advance()
	}
	if !r.installing {
		r.endImport()
	}
}

// install replaces the shard's data, and then its log. A crash between the two is repaired by raftlog's Resume.
func (r *replica) install(m pb.Message) {
	r.installing = true
	r.incoming.lane = bulkLane // so that a halt closes the sink after Install, and not during it
	var (
		sink = r.incoming.sink
		at   = raftlog.Position{Term: m.Snapshot.Metadata.Term, Index: m.Snapshot.Metadata.Index}
		mark state.Mark
	)
	// The term goes first, so that no crash leaves data on a disk whose log has never heard of the shard.
	r.log.SetHard(r.hard)
	r.whenDurable(func() {
		r.node.start(bulkLane, task{
			run: func() (err error) {
				if mark, err = sink.Install(); err == nil && mark.Position != at {
					err = fmt.Errorf("a snapshot of shard %d at %v holds %v", r.shard, at, mark.Position)
				}
				return err
			},
			done: func() {
				r.installing, r.applied, r.flushed = false, mark, at.Index
				r.log.Reset(at)
				r.hard.Reported = mark.Reported
				r.forgetProposedLife()
				r.noteLivesOfData()
				r.persist(&m)
				r.endImport()
				r.backoff = snapshotBackoff{}
				r.node.snapshots.Installed++
				r.node.Log.Info("installed a snapshot", "shard", r.shard, "entry", at.Index)
			},
		})
	})
}

func (r *replica) tickImport() {
	r.backoff.tick()
	// A suspended replica gets no offers. If it forgot the last, it would be taken back only to be dropped again.
	if r.hard.Members.Absent != r.node.Self || r.hasRoomToImport() {
		r.declinedFor = max(0, r.declinedFor-1)
	}
	in := r.incoming
	if in == nil {
		return
	}
	in.unoffered++
	if in.sink != nil {
		in.idle++
		in.cost.ticks++
	}
	unwanted := in.unoffered >= lapseTicks && in.at.Index <= r.commit // it has not begun, or the log has overtaken it
	droppedForRoom := in.cost.outOfRoom && !r.member()                // it must still count as a failure
	switch {
	case unwanted && !droppedForRoom || !in.complete && in.slot >= r.node.usableSlots():
		r.endImport()
	case in.idle >= abandonTicks:
		r.node.firstToImport = int(r.shard) + 1 // or else shards that never fit would keep the slots among themselves
		if in.cost.outOfRoom {
			r.backoff.fail(in.cost)
			r.declinedFor = lapseTicks
			r.node.Log.Warn("a snapshot does not fit on the disk", "shard", r.shard, "received_bytes", in.cost.bytes,
				"retry_in", time.Duration(r.backoff.ticksLeft)*tickInterval)
		}
		r.endImport()
	case in.received > 0:
		r.sendReceipt() // the last may have been lost
	}
}

func (r *replica) endImport() {
	in := r.incoming
	r.incoming = nil
	if in != nil && in.sink != nil {
		r.node.slots[in.slot] = nil
		r.node.start(in.lane, task{run: in.sink.Close})
	}
}
