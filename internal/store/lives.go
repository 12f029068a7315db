package store

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/raftlog"
)

// Epochs count the takeovers that some disks remember, so empty disks begin again from the first, and a disk from before them
// may have a higher one. A life is given out by the other datacenters, and never goes back. So a takeover compares lives first.
//
// A replica notes a life when it logs the batch that begins it. After a power cut it applies nothing until it has a leader.

// Lives says where the store's caller keeps a shard's lives.
type Lives struct {
	Key []byte
	// Read is given that key's value. First is the life in which the shard began again from nothing, and reported the loss of
	// all before, or 0. Last is the last life in which it has served, and epoch the one in which that began.
	Read func(value []byte) (first, last, epoch uint64)
}

func (r *replica) noteLives(value []byte) {
	switch first, last, epoch := r.node.Lives.Read(value); {
	case last > r.hard.Lives.Last:
		r.hard.Lives = raftlog.Lives{First: first, Last: last, Epoch: epoch}
	case epoch == r.epoch(): // see forgetProposedLife
		r.hard.Lives.Epoch = epoch
	}
}

// forgetProposedLife is for a log that loses entries. One may have begun the life that made its epoch complete.
// If that life is in an entry that stays, and is yet to be applied, the caller's next write of the key brings it back.
func (r *replica) forgetProposedLife() { r.hard.Lives.Epoch = r.epochOfAppliedLife() }

func (r *replica) epochOfAppliedLife() (epoch uint64) {
	if value, ok := r.appliedLives(); ok {
		_, _, epoch = r.node.Lives.Read(value)
	}
	return epoch
}

func (r *replica) appliedLives() (value []byte, ok bool) {
	if r.node.Lives.Read == nil {
		return nil, false
	}
	return r.node.state.Reader(r.shard).Get(r.node.Lives.Key)
}

func (r *replica) noteLivesOfEntry(e pb.Entry) {
	if r.node.Lives.Read == nil || len(e.Data) == 0 || e.Data[0] == 0 { // the store's own entries start with a zero
		return
	}
	_ = kv.Batch(e.Data).Each(func(op kv.Op, key, value []byte) { // applying it will report a malformed one
		if op == kv.Put && bytes.Equal(key, r.node.Lives.Key) {
			r.noteLives(value)
		}
	})
}

// noteLivesOfData is for data that came as a snapshot, and not through the log.
func (r *replica) noteLivesOfData() {
	if value, ok := r.appliedLives(); ok {
		r.noteLives(value)
	}
}

// outlived reports whether a log's epoch is higher than another's only because it is from an earlier history.
// It decides by whole epochs. Within one the longer log has every commit, whichever lives the two have logged.
func (a answer) outlived(present []answer) bool {
	epoch := epochOf(a.end.Term)
	return slices.ContainsFunc(present, func(other answer) bool {
		theirs := epochOf(other.end.Term)
		return other.end.Index > 0 && theirs < epoch && !slices.ContainsFunc(present, func(b answer) bool {
			// A history may have gone on from the other's epoch without a life that was only proposed there.
			end, descends := b.ancestry().endOf(theirs)
			return epochOf(b.end.Term) == epoch && (b.lives.Last >= other.lives.Last || descends && end.Index > 0)
		})
	})
}

// An epoch that began from disks that may lack commits is odd. Until the other datacenters have given it a life, it may have
// bindings from the past though no disk is an old copy, so an operator's word to that effect must not make it serve.
const incompleteBit = 1

// incomplete is for a leader that has applied its whole log.
func (r *replica) incomplete() bool {
	return r.epoch()&incompleteBit != 0 && r.epochOfAppliedLife() != r.epoch()
}

// awaitsLife reports whether these nodes have been in such an epoch, which the next would inherit its gaps from.
// Only the log that it begins from counts. A life that another has logged may never have been committed.
func awaitsLife(present []answer, epoch uint64) bool {
	return epoch&incompleteBit != 0 && best(present).lives.Epoch != epoch
}
