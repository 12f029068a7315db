package home

import (
	"bytes"
	"slices"

	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// A backup stops no actor, and writes nothing. Each actor's state is read aside in one Scan, which sees
// one moment of the store. What does not fit in one answer is kept in memory until it has been asked for.
const (
	maxReadings = 4
	// A reading of which nobody asks for more is dropped after between one and two of these.
	readingLife = wire.MaxTimeout
)

// reading is an encoded Bundle. Readings are touched only aside.
type reading struct {
	number uint64
	bundle []byte
	next   []byte
	idle   bool
}

// Backup answers with a part of a Bundle. The lead must have been proved since the backup began.
func (h *Home) Backup(to wire.Addr, m *wire.Backup) {
	if !h.backedUp {
		h.backedUp = true
		h.t.Every(readingLife, func() { h.t.Aside(h.dropIdleReadings) })
	}
	c := h.t.Cluster
	answer := &wire.BackedUp{Seq: m.Seq, Cluster: c.ID, Datacenter: c.Datacenters[h.t.DC()].Name, Shards: uint32(c.Shards), Term: h.t.Number()}
	number, owned := h.t.Random()|1, h.dir.Owned(m.From)
	h.t.Aside(func() {
		var r *reading
		offset := m.Offset
		if i := slices.IndexFunc(h.readings, func(r *reading) bool { return r.number == m.Reading && offset < uint64(len(r.bundle)) }); i >= 0 {
			r = h.readings[i]
		} else if r, offset = h.read(number, owned), 0; len(r.bundle) > wire.PageBytes {
			h.readings = append(slices.Delete(h.readings, 0, max(0, len(h.readings)+1-maxReadings)), r)
		}
		r.idle = false
		answer.Reading, answer.Size, answer.Next = r.number, uint64(len(r.bundle)), r.next
		answer.Data = r.bundle[offset:min(offset+wire.PageBytes, answer.Size)]
		h.t.SendFromAside(to, answer)
	})
}

func (h *Home) dropIdleReadings() {
	h.readings = slices.DeleteFunc(h.readings, func(r *reading) bool { return r.idle })
	for _, r := range h.readings {
		r.idle = true
	}
}

func (h *Home) read(number uint64, owned func(func(*wire.Binding) bool) []byte) *reading {
	bundle, size := &wire.Bundle{Shard: uint32(h.t.Shard)}, 0
	next := owned(func(b *wire.Binding) bool {
		loss := h.storedUnmarkedLoss(b)
		if entries := h.readWhole(b); entries != nil {
			state := &wire.ActorState{Key: b.Key, Id: b.Id, Entries: withMark(entries, loss)}
			state.HostVersion, state.Awake = h.writerOf(b)
			bundle.Actors, size = append(bundle.Actors, state), size+state.SizeVT()
		}
		return !wire.BundleFull(len(bundle.Actors), size)
	})
	return &reading{number: number, bundle: wire.Marshal(bundle), next: next}
}

// readWhole returns nil if the actor has saved nothing, is being restored, or has left since its binding was read.
func (h *Home) readWhole(b *wire.Binding) (entries []*wire.Entry) {
	h.t.Scan(lead.States, statePrefix(b.Id, b.Generation), []byte(wire.RestorationKey), func(key, value []byte) bool {
		if wire.BackedUpEntry(key) {
			entries = append(entries, &wire.Entry{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		return !isPartial(key, value)
	})
	return entries
}

// writerOf returns the highest version of host that can have written what readWhole has just read, and whether a host still runs it.
func (h *Home) writerOf(b *wire.Binding) (hostVersion uint64, awake bool) {
	var (
		p    wire.Placement
		left wire.Record
	)
	if !h.t.Stored(lead.Placements, b.Key, &p) { // it may have moved away this moment, and taken that along
		h.t.Stored(lead.Bindings, b.Key, &left)
	}
	return max(b.HostVersion, p.HostVersion, left.Binding.GetHostVersion()), p.Session != 0
}
