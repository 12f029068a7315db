package store

import pb "go.etcd.io/raft/v3/raftpb"

// replay paces the applying of the log that a node started with. Full write buffers hold back only new entries, and that log
// may have been written under a larger budget. Raft hands over more entries only once it hears that the last were applied.
type replay struct {
	end    uint64       // the last entry of that log
	untold []pb.Message // what Raft has yet to hear
}

// reportApplied tells Raft that entries have been applied, now or once the buffers have room.
func (r *replica) reportApplied(responses []pb.Message) {
	if r.applied.Index < r.replay.end && r.node.awaitsFlush() {
		r.replay.untold = append(r.replay.untold, responses...)
	} else {
		r.deliver(responses)
	}
}

// awaitsFlush is false on a disk that has no room for one, where the wait would have no end.
func (n *node) awaitsFlush() bool { return n.state.Full() && n.space.canFlush() }

func (n *node) resumeReplays() {
	if n.awaitsFlush() {
		return
	}
	for _, r := range n.replicas {
		if !r.installing {
			r.deliver(r.replay.untold)
			r.replay.untold = nil
		}
	}
}
