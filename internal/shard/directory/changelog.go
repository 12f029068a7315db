package directory

import (
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The change log lists every decision that this shard has learned, whoever made it. Only surveys read it, so that a rejoin
// takes time in proportion to what the asker missed, and not to the number of keys. So does making up for a silent feed.
//
// The asker starts from a position that is on its own disk. Whatever was learned before that position was decided before the
// disk was written, so the disk has the asker's part in it, however old the disk is.

// The asker reads its store once for each binding in a page, on its leader's thread.
const changePageBytes = 128 << 10

// A binding that is left out of a page counts as this share of its bytes, which bounds the answerer's work.
const skippedShare = 32

func (d *Directory) loadChangeLog() {
	d.t.Scan(lead.Changes, "", []byte(lead.Number(d.t.Progress.LogHead)), func(key, _ []byte) bool {
		d.t.Progress.LogHead = lead.ParseNumber(key) + 1
		return true
	})
}

func (d *Directory) logChange(b *wire.Binding) {
	d.t.Write(kv.Put, lead.Changes, lead.Number(d.t.Progress.LogHead), nil, wire.Marshal(b))
	d.t.Progress.LogHead++
}

// fillChanges reads a page of the log, for only some kinds if any are given. Positions have gaps, since each life has a range of its own.
func (d *Directory) fillChanges(page *wire.Surveyed, limit int, kinds []string) {
	if page.Since < d.t.Progress.LogTail {
		page.Trimmed = true
		return
	}
	size := 0
	d.t.Scan(lead.Changes, "", []byte(lead.Number(page.Since)), func(key, value []byte) bool {
		if size >= limit {
			page.NextPosition = lead.ParseNumber(key)
			return false
		}
		b := new(wire.Binding)
		lead.Decode(value, b)
		if len(kinds) > 0 && !has(kinds, wire.KindOf(b.Key)) {
			size += 1 + len(value)/skippedShare
			return true
		}
		page.Bindings = append(page.Bindings, b)
		size += len(value)
		return true
	})
}

// noteLogHead takes the head of a peer's change log, unless an earlier one is still to be accounted for.
func (d *Directory) noteLogHead(p *peer, head uint64) {
	if f := &p.feed; f.logHead <= p.seat.Followed {
		f.logHead, f.logHeadAt = head, d.t.Now
	}
}

// followLogs sees that this shard comes to know all that its peers have learned.
//
// Each decision is in the feed of whoever made it. So once every feed is complete up to the time when a peer's log had some
// head, nothing before that head is missing here. If a feed stays behind, as when its datacenter is down, the peer's log
// is read instead. A decision that this shard had missed would otherwise stay missing until its maker came back.
//
// A feed that is only long, as after this shard's own cut, is waited for. Each peer's log would bring the same decisions again,
// outside the budget.
func (d *Directory) followLogs() {
	for _, p := range d.peers {
		f := &p.feed
		behind := func(maker *peer) bool { return !d.lost(maker) && maker.feed.completeAt < f.logHeadAt }
		stuck := func(maker *peer) bool { return behind(maker) && !d.catchingUpWith(maker) }
		switch {
		case f.logHead <= p.seat.Followed:
		case !slices.ContainsFunc(d.peers, behind):
			p.seat.Followed = f.logHead
		case !d.Hears(p.dc):
			f.logHeadAt = d.t.Now // the other feeds may come back with this one
		case d.t.Now-f.logHeadAt >= silence && slices.ContainsFunc(d.peers, stuck) && !d.t.DiskSpace().RefusesWrites(): // see lacksRoomFor
			if p.survey == nil {
				p.survey = d.newSurvey(p.seat.Followed)
			}
			d.askSurvey(p)
		}
	}
}

// trimChangeLog drops the entries that no other datacenter's next survey would ask for.
func (d *Directory) trimChangeLog() {
	tail := d.t.Progress.LogHead
	for _, p := range d.peers {
		if !d.lost(p) {
			tail = min(tail, p.surveysSince)
		}
	}
	d.dropChangesBefore(tail)
}

func (d *Directory) dropChangesBefore(tail uint64) {
	if tail > d.t.Progress.LogTail {
		d.t.Erase(lead.Changes, lead.Number(d.t.Progress.LogTail), lead.Number(tail))
		d.t.Progress.LogTail = tail
		d.t.SaveProgress()
	}
}
