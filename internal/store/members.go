package store

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

// Every node knows every shard's members, whether or not it is one, and keeps them beside its term and vote.
// Within an epoch it takes newer ones from its log or from any message, since each carries its sender's; Raft's quorums follow.
// It refuses requests that carry other ones. journal/members.md says why rejoin.go needs that.

// lingerTicks is how long a node keeps the data of a shard that it has left. The shard's last leader here may still be reading it.
const lingerTicks = 50

// membersEntry starts the data of an entry that changes the members. No batch starts this way.
var membersEntry = []byte{0, 'm'}

func (r *replica) member() bool { return r.hard.Members.Has(r.node.Self) }

func (r *replica) votes() bool { return r.hard.Members.Votes(r.node.Self) }

func (r *replica) confState() (state pb.ConfState) {
	for _, voter := range r.hard.Members.Voting() {
		state.Voters = append(state.Voters, uint64(voter))
	}
	if learner := r.hard.Members.Learner; learner != 0 {
		state.Learners = []uint64{uint64(learner)}
	}
	return state
}

// compare takes another node's members if they are newer, and tells it if they are older.
// Members of different epochs cannot be compared: see followEpoch.
func (r *replica) compare(from wire.Addr, theirs raftlog.Members) {
	switch ours := r.hard.Members; {
	case epochOf(theirs.At.Term) != r.epoch():
	case theirs.At.Before(ours.At):
		r.tell(r.node.packetTo(from), membersItem)
	case ours.At.Before(theirs.At) && !r.installing:
		r.node.Log.Debug("heard of newer members", "shard", r.shard)
		r.leap(theirs)
	}
}

// leap takes members that may be several changes away, through quorums that nothing must be counted by.
func (r *replica) leap(to raftlog.Members) {
	r.catchUpWithRaft()
	if to.At.Before(r.hard.Members.At) || to == r.hard.Members { // Raft had them ready
		return
	}
	// A leader with a slow disk hears of its own change from a follower. A new order of the voters changes no quorum, and is not worth an election.
	if ownChange := r.leading() && to.At.Term == r.hard.Term; !ownChange || !to.Reorders(r.hard.Members) {
		r.stepDown()
	}
	r.adopt(to)
}

// stepDown makes a leader or a candidate a follower. The caller has caught up with Raft.
func (r *replica) stepDown() {
	if r.raft.BasicStatus().RaftState != raft.StateFollower {
		r.depose()
		r.raiseTerm(r.hard.Term + 1)
	}
}

// applyMembers reports whether an entry changes the members, and if so acts on it.
func (r *replica) applyMembers(e pb.Entry) bool {
	data, ok := bytes.CutPrefix(e.Data, membersEntry)
	if ok {
		d := decoder{rest: data}
		next := raftlog.ReadMembers(d.uint)
		if next.At = (raftlog.Position{Term: e.Term, Index: e.Index}); r.hard.Members.At.Before(next.At) {
			r.adopt(next)
		}
	}
	return ok
}

func (r *replica) adopt(next raftlog.Members) {
	was := r.hard.Members
	change := func(kind pb.ConfChangeType, node wire.Addr) {
		r.raft.ApplyConfChange(pb.ConfChange{Type: kind, NodeID: uint64(node)})
	}
	for _, voter := range next.Voting() {
		if !was.Votes(voter) {
			change(pb.ConfChangeAddNode, voter)
		}
	}
	if next.Learner != 0 && next.Learner != was.Learner {
		change(pb.ConfChangeAddLearnerNode, next.Learner)
	}
	for _, node := range was.All() {
		if !next.Has(node) {
			change(pb.ConfChangeRemoveNode, node)
		}
	}
	r.hard.Members, r.node.regrouped = next, true
	r.touch()
	r.seatPeers()
	if !r.votes() {
		r.depose()
		r.stepDown() // Raft would let a candidate go on to win
	}
	if r.joined && !r.member() {
		r.leave()
	}
	r.log.SetHard(r.hard)
	if r.leading() {
		r.node.Log.Info("changed a shard's members", "shard", r.shard, "voters", r.node.names(next.Voting()), "learner", r.node.names(next.All()[len(next.Voting()):]))
	}
}

// seatPeers makes the peers those of the members, in their order.
func (r *replica) seatPeers() {
	m := r.hard.Members
	var peers []*peer
	r.rank = m.Rank(r.node.Self)
	for _, addr := range m.All() {
		if addr == r.node.Self {
			continue
		}
		p := r.peer(addr)
		if p == nil {
			p = &peer{addr: addr, since: m.At, packet: r.node.packetTo(addr)}
		}
		p.rank, peers = m.Rank(addr), append(peers, p)
	}
	for _, p := range r.peers {
		if !slices.Contains(peers, p) {
			r.endExport(p)
		}
	}
	r.peers = peers
}

// admits reports whether a peer's message is for Raft, by the members that it carries. A response from
// before the last change is as good as ever, unless its sender has left since, and dropped its log.
func (r *replica) admits(p *peer, theirs raftlog.Members, kind pb.MessageType) bool {
	if p == nil || !r.member() || epochOf(theirs.At.Term) != r.epoch() {
		return false
	}
	return theirs == r.hard.Members || raft.IsResponseMsg(kind) && !theirs.At.Before(p.since)
}

// tickOutsider drops the data of a shard that this node has left, once the shard is seen to do well without it.
func (r *replica) tickOutsider() {
	r.silence++
	if r.hard.Members.Absent == r.node.Self {
		r.silence = 0
		if r.mayEraseStaleCopy() {
			r.node.Log.Warn("erasing a stale replica to make room for a smaller one", "shard", r.shard)
			r.drop()
		}
	}
	if r.silence >= lingerTicks && r.stuck == 0 && r.lacksRoom == 0 && r.log.End().Index > 0 {
		r.drop()
	}
}

// drop empties the replica. Whatever Raft had under way is lost, as in a crash.
func (r *replica) drop() {
	r.depose()
	r.endExports()
	r.endImport()
	for _, p := range r.peers {
		p.queue = nil // with no log to fill them from, appends would be sent with blank entries
	}
	r.held, r.touched, r.answering = nil, false, nil
	r.installing, r.applied, r.commit, r.hard.Commit, r.everywhere = true, state.Mark{}, 0, 0, 0
	r.hard.Lives, r.hard.Reported = raftlog.Lives{}, raftlog.Witnessed{}
	r.hard.Dropping = true
	r.log.SetHard(r.hard)
	// The log goes first: data without a log is a snapshot, but a log without its data is corruption.
	r.log.Reset(raftlog.Position{})
	r.whenDurable(func() {
		r.node.start(bulkLane, task{
			run: func() error { return r.node.state.Erase(r.shard) },
			done: func() {
				r.installing, r.flushed, r.leader, r.weighed = false, 0, 0, false
				r.hard.Dropping = false
				r.log.SetHard(r.hard)
				r.node.check(r.startRaft())
				r.node.Log.Info("dropped a replica", "shard", r.shard)
			},
		})
	})
}

// members describes every shard's, for the store's caller.
func (n *node) members() (all []*wire.Members) {
	for _, r := range n.replicas {
		m := r.hard.Members
		described := &wire.Members{Term: m.At.Term, Index: m.At.Index, Learner: uint32(m.Learner), Absent: uint32(m.Absent)}
		for _, voter := range m.Places() {
			described.Voters = append(described.Voters, uint32(voter))
		}
		all = append(all, described)
	}
	return all
}
