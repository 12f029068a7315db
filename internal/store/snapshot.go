package store

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/store/state"
)

// A snapshot travels one chunk at a time, each read, written and acknowledged before
// the next. The receiver's Raft hears of it only when it is whole and on the disk.
const (
	resendTicks  = 5
	abandonTicks = 100
)

// transferID names a transfer. A shard's later transfers have higher IDs.
type transferID struct{ term, serial uint64 }

func (a transferID) compare(b transferID) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.serial, b.serial))
}

// chunk is one piece of a snapshot.
type chunk struct {
	id     transferID
	at     raftlog.Position // of the whole snapshot
	number uint64
	last   bool
	data   kv.Batch
}

// export is a snapshot on its way to a peer.
type export struct {
	source  *state.Export
	chunk   chunk
	reading bool
	idle    int
}

// incoming is a snapshot on its way here.
type incoming struct {
	sink     *state.Import
	id       transferID
	next     uint64 // the chunks before this one are written
	writing  bool
	complete bool
	idle     int
}

// transfers is a replica's part in snapshots.
type transfers struct {
	exports    uint64 // how many it has begun
	incoming   *incoming
	installing bool // the replica hears nothing while its data is being replaced
}

func (r *replica) snapshotAt(at raftlog.Position) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &at.Term, Index: &at.Index, ConfState: r.confState()}}
}

func (r *replica) beginExport(p *peer) {
	r.endExport(p)
	if !r.leading() || r.node.broken {
		return
	}
	source, err := r.node.state.Export(r.shard, r.applied)
	if !r.node.check(err) {
		return
	}
	r.exports++
	p.export = &export{source: source, chunk: chunk{id: transferID{r.hard.Term, r.exports}, at: r.applied.Position}}
	r.node.Log.Info("sending a snapshot", "shard", r.shard, "peer", r.node.Name(p.addr), "entry", r.applied.Index)
	r.readChunk(p)
}

func (r *replica) readChunk(p *peer) {
	e := p.export
	c := e.chunk
	e.reading = true
	r.node.start(bulkLane, task{
		run: func() (err error) {
			c.data, c.last, err = e.source.Next(r.node.chunkBytes)
			return err
		},
		done: func() {
			if p.export == e {
				e.chunk, e.reading, e.idle = c, false, 0
				r.sendChunk(p.addr, c)
			}
		},
	})
}

func (r *replica) chunkAcknowledged(p *peer, id transferID, number uint64) {
	switch e := p.export; {
	case e == nil || e.reading || id != e.chunk.id || number != e.chunk.number:
	case e.chunk.last:
		r.finishExport(p, raft.SnapshotFinish)
	default:
		e.chunk.number++
		r.readChunk(p)
	}
}

func (r *replica) tickExport(p *peer) {
	e := p.export
	if e == nil || e.reading {
		return
	}
	if e.idle++; e.idle >= abandonTicks {
		r.finishExport(p, raft.SnapshotFailure)
	} else if e.idle%resendTicks == 0 {
		r.sendChunk(p.addr, e.chunk)
	}
}

func (r *replica) finishExport(p *peer, status raft.SnapshotStatus) {
	r.endExport(p)
	r.touched = true
	r.raft.ReportSnapshot(uint64(p.addr), status)
}

func (r *replica) endExport(p *peer) {
	if p.export != nil {
		r.node.start(bulkLane, task{run: p.export.source.Close})
		p.export = nil
	}
}

func (r *replica) endExports() {
	for _, p := range r.peers {
		r.endExport(p)
	}
}

func (r *replica) receiveChunk(p *peer, c chunk) {
	if !r.joined || !r.node.snapshotFits(int64(len(c.data))) || c.id.term < r.hard.Term {
		return
	}
	if c.number == 0 && !r.installing && (r.incoming == nil || c.id.compare(r.incoming.id) > 0) {
		r.endImport()
		r.incoming = &incoming{id: c.id, sink: r.node.state.Import(r.shard, r.node.tableBytes)}
	}
	switch in := r.incoming; {
	case in == nil || in.id != c.id || in.writing:
	case c.number < in.next:
		r.tell(p.packet, receiptItem).addReceipt(c.id, c.number)
	case c.number == in.next && !in.complete:
		in.writing, in.idle = true, 0
		r.node.start(bulkLane, task{
			run:  func() error { return in.sink.Write(c.data, c.last) },
			done: func() { r.chunkWritten(p, in, c) },
		})
	}
}

func (r *replica) chunkWritten(p *peer, in *incoming, c chunk) {
	if r.incoming != in {
		return
	}
	in.next, in.writing, in.complete = c.number+1, false, c.last
	r.tell(p.packet, receiptItem).addReceipt(c.id, c.number)
	if !c.last {
		return
	}
	r.catchUpWithRaft()
	if r.member() && r.peer(p.addr) == p && r.heardLeader(c.id.term) && r.agrees(c.at) {
		r.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(uint64(p.addr)), Term: &c.id.term, Snapshot: r.snapshotAt(c.at)})
		r.advance() // which installs it, if Raft still wants it
	}
	if !r.installing {
		r.node.start(bulkLane, task{run: in.sink.Close})
	}
}

// install replaces the shard's data, and then its log. A crash between the two is mended by raftlog's Resume.
func (r *replica) install(m *pb.Message) {
	r.installing = true
	var (
		sink = r.incoming.sink
		at   = raftlog.Position{Term: m.Snapshot.Metadata.GetTerm(), Index: m.Snapshot.Metadata.GetIndex()}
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
				r.persist(m)
				r.node.Log.Info("installed a snapshot", "shard", r.shard, "entry", at.Index)
			},
		})
	})
}

func (r *replica) tickImport() {
	if in := r.incoming; in != nil && !in.writing {
		if in.idle++; in.idle >= abandonTicks || !in.complete && in.id.term < r.hard.Term {
			r.endImport()
		}
	}
}

func (r *replica) endImport() {
	if r.incoming != nil {
		r.node.start(bulkLane, task{run: r.incoming.sink.Close})
		r.incoming = nil
	}
}
