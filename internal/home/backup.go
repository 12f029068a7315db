package home

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// A backup stops no actor, and writes nothing. Each actor's state is read aside in one Scan, which sees
// one moment of the store. What does not fit in one answer is kept in memory until it has been asked for.
//
// An actor can move from a datacenter whose backup has yet to begin to one whose backup is over. So a backup also covers
// the actors that have left during the round of backups, and those that may be arriving. The leader says where they
// are, and the command reads them from their homes. journal/moves-between-backups.md shows why that leaves no gap.
const (
	maxReadings = 4
	// A reading of which nobody asks for more is dropped after between one and two of these.
	readingLife = wire.MaxTimeout
)

// reading is an encoded Bundle. Readings are touched only aside.
type reading struct {
	number  uint64
	request string // see requestIdentity
	bundle  []byte
	next    []byte
	idle    bool
}

// Backup answers with a part of a Bundle. The lead must have been proved since the backup began.
func (h *Home) Backup(to wire.Addr, m *wire.Backup) {
	if !h.backedUp {
		h.backedUp = true
		h.t.Every(readingLife, func() { h.t.Aside(h.dropIdleReadings) })
	}
	if len(m.Wanted) > 0 {
		h.t.Note("read actors that had moved for a backup")
	}
	c := h.t.Cluster
	answer := &wire.BackedUp{Seq: m.Seq, Cluster: c.ID, Datacenter: c.Datacenters[h.t.DC()].Name, Shards: uint32(c.Shards), Term: h.t.Number()}
	reader := &bundleReader{
		h: h, request: m, number: h.t.Random() | 1, hasHome: h.dir.HasHome(),
		roundStart: wire.Millis(h.t.Wall().Add(-time.Duration(m.RoundSeconds) * time.Second)),
	}
	identity := requestIdentity(m)
	h.t.Aside(func() {
		var r *reading
		i := slices.IndexFunc(h.readings, func(r *reading) bool { return r.request == identity })
		if i >= 0 {
			r = h.readings[i]
		} else {
			r = reader.read()
			r.request = identity
			h.keepReading(r)
		}
		var offset uint64
		if r.number == m.Reading {
			offset = min(m.Offset, uint64(len(r.bundle)))
		}
		r.idle = false
		answer.Reading, answer.Size, answer.Next = r.number, uint64(len(r.bundle)), r.next
		answer.Data = r.bundle[offset:min(offset+wire.PageBytes, answer.Size)]
		h.t.SendFromAside(to, answer)
	})
}

// requestIdentity is the same for all requests for one Bundle of one backup. A repeat of the first request thus finds its
// reading. Otherwise an actor that takes longer to read than a request may last would be read again and again.
func requestIdentity(m *wire.Backup) string {
	same := m.CloneVT()
	same.Seq, same.Datacenter, same.Reading, same.Offset, same.Term = 0, "", 0, 0, 0
	return string(wire.Marshal(same))
}

// keepReading keeps a reading that does not fit in one answer.
func (h *Home) keepReading(r *reading) {
	if len(r.bundle) > wire.PageBytes {
		h.readings = append(slices.Delete(h.readings, 0, max(0, len(h.readings)+1-maxReadings)), r)
	}
}

func (h *Home) dropIdleReadings() {
	h.readings = slices.DeleteFunc(h.readings, func(r *reading) bool { return r.idle })
	for _, r := range h.readings {
		r.idle = true
	}
}

// bundleReader reads the Bundle for one request. It runs aside, and so sees only what is durable.
type bundleReader struct {
	h          *Home
	request    *wire.Backup
	number     uint64
	hasHome    func(*wire.Binding) bool
	roundStart uint64 // the earliest that the round can have begun, by the wall clock

	bundle *wire.Bundle
	size   int
}

func (r *bundleReader) read() *reading {
	r.bundle, r.size = &wire.Bundle{Shard: uint32(r.h.t.Shard)}, 0
	var next []byte
	if len(r.request.Wanted) > 0 {
		next = r.readWanted()
	} else {
		next = r.readRange()
	}
	return &reading{number: r.number, bundle: wire.Marshal(r.bundle), next: next}
}

func (r *bundleReader) full() bool {
	return wire.BundleFull(len(r.bundle.Actors)+len(r.bundle.Elsewhere)+len(r.bundle.Omitted), r.size)
}

// readRange reads the next actors that this datacenter's backup must cover, and returns the key to go on from.
func (r *bundleReader) readRange() (next []byte) {
	// Arrivals are read first. One is deleted in the same commit as its binding is written, so the other order could miss both.
	arriving := map[string]bool{}
	r.h.t.Scan(lead.Arrivals, "", r.request.From, func(key, _ []byte) bool {
		arriving[string(key)] = true
		return true
	})
	here := r.h.t.DC()
	return r.h.dir.ScanLive(r.request.From, func(b *wire.Binding) bool {
		if b.Home == here || arriving[b.Key] || leftSince(b, here, r.roundStart) {
			r.add(b)
		}
		return !r.full()
	})
}

// readWanted reads actors that another datacenter has said are here, and returns the key of the first that did not fit.
func (r *bundleReader) readWanted() (next []byte) {
	for _, wanted := range r.request.Wanted {
		if r.full() {
			return []byte(wanted.Key)
		}
		b := r.storedBinding(wanted.Key)
		switch {
		case b.GetVersion() < wanted.Version: // this datacenter has yet to learn of the move, so the command must ask again
			r.bundle.Elsewhere = append(r.bundle.Elsewhere, wanted)
		case b.GetId() == wanted.Id:
			r.add(b)
		}
	}
	return nil
}

// add puts an actor's state in the bundle, or says where else it is. An actor that is destroyed, or an orphan, has no state.
func (r *bundleReader) add(b *wire.Binding) {
	if !r.hasHome(b) {
		return
	}
	if b.Home != r.h.t.DC() {
		home := r.h.t.Cluster.Datacenters[b.Home].Name
		r.bundle.Elsewhere = append(r.bundle.Elsewhere, &wire.Location{Key: b.Key, Id: b.Id, Version: b.Version, Home: home})
		return
	}
	loss := r.h.storedUnmarkedLoss(b)
	entries, fits := r.h.readWhole(b, r.request.MaxActorBytes)
	switch {
	case !fits:
		reason := fmt.Sprintf("its state is over %d bytes; if its node has the memory, raise --max-actor-size", r.request.MaxActorBytes)
		r.bundle.Omitted = append(r.bundle.Omitted, &wire.Omission{Key: b.Key, Reason: reason})
	case entries != nil:
		state := &wire.ActorState{Key: b.Key, Id: b.Id, Entries: withMark(entries, loss)}
		state.HostVersion, state.Awake = r.h.writerOf(b)
		r.bundle.Actors, r.size = append(r.bundle.Actors, state), r.size+state.SizeVT()
	default: // it may have moved since its binding was read, which erased its state here
		now := r.storedBinding(b.Key)
		if now.GetVersion() > b.Version && now.Id == b.Id {
			r.add(now)
		}
	}
}

func (r *bundleReader) storedBinding(key string) *wire.Binding {
	var record wire.Record
	if r.h.t.Stored(lead.Bindings, key, &record) {
		record.Binding.Key = key
	}
	return record.Binding
}

// noteDeparture records in a move's claim that the actor leaves this datacenter now.
func (h *Home) noteDeparture(moved *wire.Binding) {
	here := int(h.t.DC())
	for len(moved.LeftAt) <= here {
		moved.LeftAt = append(moved.LeftAt, 0)
	}
	moved.LeftAt[here] = max(1, wire.Millis(h.t.Wall())) // 0 means never
}

func leftSince(b *wire.Binding, dc wire.DC, since uint64) bool {
	return int(dc) < len(b.LeftAt) && b.LeftAt[dc] >= max(1, since)
}

// readWhole returns no entries if the actor has saved nothing, is being restored, or has left since its binding was read.
// It stops at a limit, unless that is 0, so that one actor cannot exhaust the memory of a node that others depend on.
func (h *Home) readWhole(b *wire.Binding, limit uint64) (entries []*wire.Entry, fits bool) {
	var size uint64
	fits = true
	h.t.Scan(lead.States, statePrefix(b.Id, b.Generation), []byte(wire.RestorationKey), func(key, value []byte) bool {
		if wire.BackedUpEntry(key) {
			entry := &wire.Entry{Key: bytes.Clone(key), Value: bytes.Clone(value)}
			entries, size = append(entries, entry), size+uint64(entry.RestoreSize())
			fits = limit == 0 || size <= limit
		}
		return fits && !isPartial(key, value)
	})
	return entries, fits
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
