package store

import pb "go.etcd.io/raft/v3/raftpb"

// replay paces the applying of the log that a node started with. Full write buffers hold back only new entries, and that log
// may have been written under a larger budget. Raft hands over more entries only once it hears that the last were applied.
// A disk with no room for a flush waits too. That costs nothing, since such a node takes no entries and leads nothing.
type replay struct {
	end    uint64       // the last entry of that log
	untold []pb.Message // what Raft has yet to hear
}

// reportApplied tells Raft that entries have been applied, now or once the buffers have room.
func (r *replica) reportApplied(responses []pb.Message) {
	if r.applied.Index < r.replay.end && r.node.state.Full() {
		r.replay.untold = append(r.replay.untold, responses...)
	} else {
		r.deliver(responses)
	}
}

func (n *node) resumeReplays() {
	if n.state.Full() {
		return
	}
	for _, r := range n.replicas {
		if !r.installing {
			r.deliver(r.replay.untold)
			r.replay.untold = nil
		}
	}
}
