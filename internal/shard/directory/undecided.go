package directory

import "berth.dev/berth/internal/wire"

// Every datacenter keeps each undecided version in memory and on disk, and writes and sends its vote again and again until
// it is decided. During a cut none is. So a shard proposes no more of a namespace's once that has its share.
//
// Only the proposer asks, since a voter that refused a claim could leave its version hanging. A voter may therefore have
// as many as all the datacenters have proposed together.
const (
	// sharedUndecidedBytes is divided equally among the namespaces that have undecided versions. So one that has none yet
	// finds room, although the others took theirs when there were fewer.
	sharedUndecidedBytes = 2 << 20
	// maxUndecidedBytes bounds the sum of those shares. Marks take up to half as much, and all of them must fit one Grant and one batch.
	maxUndecidedBytes = 16 << 20
	// voteOverhead is about what a vote takes beside its keys.
	voteOverhead = 96
)

// undecided counts the bytes of the versions in flight.
type undecided struct {
	byNamespace map[string]int
	total       int
}

func (u *undecided) add(key string, bytes int) {
	namespace := wire.NamespaceOf(key)
	u.total += bytes
	if u.byNamespace[namespace] += bytes; u.byNamespace[namespace] == 0 {
		delete(u.byNamespace, namespace)
	}
}

// bytes is about what the version's vote takes: the key, and a claim that is much like the binding before it.
func (v *version) bytes() int {
	return len(v.key) + max(len(v.key), v.record.Binding.SizeVT()) + voteOverhead
}

// MayPropose refuses a create, adoption, destroy or move while too many versions are undecided.
func (d *Directory) MayPropose(key string) *wire.Error {
	u := &d.undecided
	if u.total < maxUndecidedBytes && u.byNamespace[wire.NamespaceOf(key)]*len(u.byNamespace) < sharedUndecidedBytes {
		return nil
	}
	d.t.Note("refused a change while too many were undecided")
	return wire.Errorf(wire.CodeOverloaded, "too many creates, destroys and moves in the key's shard are waiting for other datacenters")
}
