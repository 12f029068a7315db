package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A namespace's record is decided like anything else, as the next version of a key that no actor can have.
// Nobody ever looks that key up, so every datacenter that learns of a version puts it in its own feed too.

// namespaces is every record that this shard has, and a checksum of their names and versions.
type namespaces struct {
	records map[string]*wire.Namespace
	sum     uint64
}

func (d *Directory) loadNamespaces() {
	d.namespaces.records = map[string]*wire.Namespace{}
	d.t.Scan(lead.Bindings, wire.NamespacePrefix, nil, func(_, value []byte) bool {
		var stored wire.Record
		lead.Decode(value, &stored)
		d.namespaces.put(stored.Binding.Namespace)
		return true
	})
}

func (n *namespaces) put(record *wire.Namespace) {
	hash := func(r *wire.Namespace) uint64 { return wire.HashKey(r.Name + lead.Number(r.Version)) }
	if old := n.records[record.Name]; old != nil {
		n.sum -= hash(old)
	}
	n.records[record.Name] = record
	n.sum += hash(record)
}

// Census returns every namespace's record, or none if the asker's sum shows that it has them all. The answer may not leave
// before all that has been written is durable.
func (d *Directory) Census(m *wire.Census) *wire.Namespaces {
	answer := &wire.Namespaces{Seq: m.Seq, Sum: d.namespaces.sum, SoleVoter: d.consensus.Alone()}
	answer.AddedDatacenters = uint32(len(d.Datacenters().GetAdded()))
	if m.Sum != answer.Sum {
		for _, name := range slices.Sorted(maps.Keys(d.namespaces.records)) {
			answer.Namespaces = append(answer.Namespaces, d.namespaces.records[name])
		}
	}
	return answer
}

// Define proposes a version of a namespace's record, if it is the next. Once that version
// is decided, for this claim or another, it calls done as a Query does, with the latest.
func (d *Directory) Define(m *wire.Define, expires time.Duration, done func(Result)) {
	claim := m.Binding
	if m.Decided {
		d.Learn(claim)
	}
	q := &Query{Key: claim.Key, Need: Routine, Version: claim.Version, Done: done, Expires: expires}
	last := d.Binding(claim.Key)
	if claim.Version <= last.GetVersion() && !m.Decided { // a repeat must not be confirmed by a record that has been replaced
		q.Need = Authoritative
	}
	if claim.Version == last.GetVersion()+1 && !d.InFlight(claim.Key) && !last.GetNamespace().GetDeleted() {
		if err := d.NeedMajority(); err != nil {
			q.fail(err)
			return
		}
		d.Propose(claim)
	}
	d.Resolve(q)
}

// Staleness returns how long ago this shard last had all the records that a majority of the voters had.
//
// It costs no message. Every datacenter puts every record in its feed, and a freshness lease is taken only with all of that feed.
// A lease runs from when its grantor was last sure that it led, so a deposed leader cannot hide what its successor has saved.
func (d *Directory) Staleness() time.Duration {
	age := func(p *peer) time.Duration {
		if d.t.Now >= p.held.until { // a leader that was deposed long ago grants leases of no length, which say nothing
			return wire.DenialLease
		}
		return d.t.Now + leaseLength - p.held.until
	}
	var staleness time.Duration
	fresh := quorum.Of(d.t.DC())
	for _, p := range slices.SortedFunc(slices.Values(d.peers), func(a, b *peer) int { return cmp.Compare(age(a), age(b)) }) {
		if !d.consensus.Voters.Quorum(fresh) {
			staleness, fresh = age(p), fresh.With(p.dc)
		}
	}
	return staleness
}
