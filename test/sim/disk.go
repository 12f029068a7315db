package sim

import (
	"bytes"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// disk is one shard's committed data, in order. Values never change, so copies may share them.
type disk struct{ entries []entry }

type entry struct {
	key   string
	value []byte
	// parsed is the value as an observer last decoded it. The checks read the same records after every commit, and change none.
	parsed wire.Message
}

func (d *disk) clone() *disk { return &disk{slices.Clone(d.entries)} }

func (d *disk) find(key string) (int, bool) {
	return slices.BinarySearchFunc(d.entries, key, func(e entry, key string) int { return strings.Compare(e.key, key) })
}

func (d *disk) span(from, to string) (start, end int) {
	start, _ = d.find(from)
	end, _ = d.find(to)
	return start, max(start, end)
}

// Get implements kv.Reader.
func (d *disk) Get(key []byte) ([]byte, bool) {
	i, ok := d.find(string(key))
	if !ok {
		return nil, false
	}
	return bytes.Clone(d.entries[i].value), true
}

// Scan implements kv.Reader. The real store reuses what it shows a visitor only now and then, so this wipes it after each visit.
func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	start, end := d.span(string(from), string(to))
	for _, e := range d.entries[start:end] {
		key, value := []byte(e.key), bytes.Clone(e.value)
		more := visit(key, value)
		clear(key)
		clear(value)
		if !more {
			return
		}
	}
}

func (d *disk) write(op kv.Op, key, value []byte) {
	switch i, found := d.find(string(key)); {
	case op == kv.DeleteRange:
		start, end := d.span(string(key), string(value))
		d.entries = slices.Delete(d.entries, start, end)
	case op == kv.Put && found:
		d.entries[i].value, d.entries[i].parsed = value, nil
	case op == kv.Put:
		d.entries = slices.Insert(d.entries, i, entry{key: string(key), value: value})
	case found:
		d.entries = slices.Delete(d.entries, i, i+1)
	}
}

// The rest reads a disk as only an observer can.

func (d *disk) table(t lead.Table) []entry {
	start, end := d.span(string(t), string(t+1))
	return d.entries[start:end]
}

func (d *disk) record(t lead.Table, key string, m wire.Message) bool {
	i, ok := d.find(string(t) + key)
	if ok {
		lead.Decode(d.entries[i].value, m)
	}
	return ok
}

// recordOf returns nil if there is no such record.
func recordOf[T any, M interface {
	*T
	wire.Message
}](d *disk, t lead.Table, key string) M {
	i, ok := d.find(string(t) + key)
	if !ok {
		return nil
	}
	e := &d.entries[i]
	if e.parsed == nil {
		e.parsed = M(new(T))
		lead.Decode(e.value, e.parsed)
	}
	return e.parsed.(M)
}

func (d *disk) binding(key string) *wire.Binding {
	return recordOf[wire.Record](d, lead.Bindings, key).GetBinding()
}

func (d *disk) inFlight(key string) bool { return d.record(lead.Votes, key, new(wire.Vote)) }

func (d *disk) progress() *wire.Progress {
	if p := recordOf[wire.Progress](d, lead.Progress, ""); p != nil {
		return p
	}
	return new(wire.Progress)
}

// seat returns what this disk knows of a datacenter, or nil.
func (d *disk) seat(dc wire.DC) *wire.Seat {
	if seats := d.progress().Seats; int(dc) < len(seats) {
		return seats[dc]
	}
	return nil
}

// firstLife returns the first life of a datacenter that this disk does not know to be declared lost.
func (d *disk) firstLife(dc wire.DC) uint32 {
	if first := d.progress().FirstLives; int(dc) < len(first) {
		return first[dc]
	}
	return 0
}

func (d *disk) unsure() bool {
	return slices.ContainsFunc(d.table(lead.Votes), func(e entry) bool {
		var v wire.Vote
		lead.Decode(e.value, &v)
		return v.Unsure
	})
}
