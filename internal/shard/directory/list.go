package directory

import (
	"bytes"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A tombstone is kept for good, so any number may lie between two actors. Other listings wait while the leader passes them.
const maxListScan = 1024

// List returns a page of the durable live bindings, which ends early if it has had to read many records.
// It touches nothing that the leader changes, so it may be run aside.
func (d *Directory) List(m *wire.List) *wire.Listed {
	page := &wire.Listed{Seq: m.Seq}
	scanned := 0
	record := &wire.Record{Binding: new(wire.Binding)}
	d.t.Scan(lead.Bindings, m.Prefix, m.From, func(key, value []byte) bool {
		if scanned++; scanned > maxListScan || len(page.Actors) >= int(max(m.Limit, 1)) {
			page.Next = bytes.Clone(key)
			return false
		}
		b := record.Binding
		b.Reset()
		if lead.Decode(value, record); b.Live() {
			page.Actors = append(page.Actors, &wire.Listing{Key: m.Prefix + string(key), Id: b.Id, Home: d.name(b.Home)})
		}
		return true
	})
	return page
}

// Most records are other homes', and each page of a backup costs a round trip.
const maxBackupScan = 8 * maxListScan

// ScanLive visits the durable live bindings from a key on, until visit returns false or it has read many records.
// It returns where to go on, if anywhere, and may be run aside.
func (d *Directory) ScanLive(from []byte, visit func(*wire.Binding) bool) (next []byte) {
	scanned, more := 0, true
	d.t.Scan(lead.Bindings, "", from, func(key, value []byte) bool {
		scanned++
		if scanned > maxBackupScan || !more {
			next = bytes.Clone(key)
			return false
		}
		var r wire.Record
		lead.Decode(value, &r)
		if r.Binding.Live() {
			r.Binding.Key = string(key)
			more = visit(r.Binding)
		}
		return true
	})
	return next
}
