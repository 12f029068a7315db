package directory

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	remindEvery = 400 * time.Millisecond
	// Every Grant lists every mark, so a burst of changes shares them.
	gatherFor = 20 * time.Millisecond
	// maxShownMarks leaves room in a survey's first page for its votes, a catalog and two more homes' marks.
	maxShownMarks = 3 << 20
)

// mark tells the holders of this home's leases that a binding is about to change.
type mark struct {
	within wire.Within // the namespace's datacenters when the change began
	key    string
	seq    uint64 // of the first Grant that lists it
	waits  []markWait
	done   func() // nil once called
}

// markWait is a lease that was granted without the mark. Later ones list it.
type markWait struct {
	holder *holder
	until  time.Duration
}

// Mark calls done once no datacenter will take a binding homed here for current without asking,
// and a majority has shown that it is listening. The mark stays until the key's next version, or Unmark.
func (d *Directory) Mark(key string, done func()) {
	m := &mark{key: key, seq: d.grantSeq + 1, done: done, within: d.t.StandbyOf(wire.NamespaceOf(key)).Within}
	for _, p := range d.peers {
		for _, h := range p.granted.holders {
			m.waits = append(m.waits, markWait{h, h.until})
		}
	}
	d.marks = append(d.marks, m)
	d.RollCall.Call(nil)
}

// remindOfMarks sends every datacenter a Grant that it has not asked for, for as long as some mark is not known to all who
// must know it, or a roll call is open.
func (d *Directory) remindOfMarks() {
	d.checkMarks()
	if len(d.RollCall.open) > 0 || slices.ContainsFunc(d.marks, func(m *mark) bool { return m.done != nil }) {
		d.remindedAt = d.t.Now
		d.t.Timers.Set(&d.remind, d.t.Now+remindEvery)
		d.broadcast(d.newGrant())
	}
}

// Unmark takes back a mark whose change was given up before it was proposed.
func (d *Directory) Unmark(key string) {
	if !d.InFlight(key) {
		d.dropMark(key)
	}
}

func (d *Directory) dropMark(key string) {
	d.marks = slices.DeleteFunc(d.marks, func(m *mark) bool {
		if m.key == key {
			m.done = nil
		}
		return m.key == key
	})
}

func (d *Directory) checkMarks() {
	d.RollCall.check()
	for _, m := range slices.Clone(d.marks) { // done may add or drop marks
		if done := m.done; done != nil && d.known(m) {
			m.done = nil
			done()
			d.t.FlushIfFull()
		}
	}
}

// known reports whether every lease that lacks a mark has lapsed or has had it acknowledged, and a majority has answered
// since it was made.
func (d *Directory) known(m *mark) bool {
	// Even with no other datacenter, a deposed leader holds a lease of its own. Only a cluster of one node can have none running.
	oneNode := len(d.peers) == 0 && len(d.t.Roster.Datacenters[d.t.DC()].Nodes) == 1
	if !oneNode && d.t.Now < d.t.Inherited(leaseLength) {
		return false
	}
	for _, w := range m.waits {
		if w.holder.acked < m.seq && d.t.Now < w.until {
			return false
		}
	}
	return d.RollCall.acknowledged(m.seq)
}

// saveMarks keeps another home's marks on disk before they are acknowledged. A home proposes a change only after a majority
// has acknowledged its mark, so if it forgets the proposal, any quorum that it surveys can tell it which actors are in doubt.
func (d *Directory) saveMarks(from *peer, m *wire.Grant) {
	if saved := d.savedMarks(from); isNewer(m, saved) && (len(m.Marks) > 0 || len(saved.Marks) > 0) {
		d.putMarks(from, &wire.Grant{Term: m.Term, Seq: m.Seq, Marks: m.Marks, LogHead: m.LogHead})
	}
}

// MarkedBy reports whether another home has lately said that it is about to change a key's binding.
func (d *Directory) MarkedBy(home wire.DC, key string) bool {
	p := d.peer(home)
	return p != nil && slices.Contains(d.savedMarks(p).Marks, key)
}

func isNewer(a, b *wire.Grant) bool { return a.Term > b.Term || a.Term == b.Term && a.Seq > b.Seq }

func (d *Directory) savedMarks(of *peer) *wire.Grant {
	if of.savedMarks == nil {
		of.savedMarks = new(wire.Grant)
		d.t.Get(lead.PeerMarks, of.marksKey(), of.savedMarks)
	}
	return of.savedMarks
}

func (d *Directory) putMarks(of *peer, marks *wire.Grant) {
	of.savedMarks = marks
	d.t.Put(lead.PeerMarks, of.marksKey(), of.savedMarks)
}

// showMarks adds to a survey's answer all the marks that its asker may have acknowledged, and forgotten.
func (d *Directory) showMarks(page *wire.Surveyed, asker *peer) {
	size := 0
	for _, p := range d.peers {
		if saved := d.savedMarks(p); p != asker && !d.lost(p) && len(saved.Marks) > 0 {
			page.OthersMarks, size = append(page.OthersMarks, &wire.HomesMarks{Home: p.dc, Grant: saved}), size+saved.SizeVT()
		}
	}
	if page.MarksLeftOut = size > maxShownMarks; page.MarksLeftOut {
		page.OthersMarks = nil
	}
	if len(d.marks) > 0 {
		own := &wire.Grant{Term: d.t.NumberInLife(), Seq: d.grantSeq, Marks: d.markedKeys()}
		page.OthersMarks = append(page.OthersMarks, &wire.HomesMarks{Home: d.t.DC(), Grant: own})
	}
}

// relearnMarks saves those during a rejoin. Otherwise this shard could be the only member of a mark's majority that its home
// surveys, once that has gone back in time too. A mark too many costs only a version that changes nothing.
func (d *Directory) relearnMarks(page *wire.Surveyed) {
	for _, shown := range page.OthersMarks {
		home := d.peer(shown.Home)
		if home == nil || shown.Grant == nil {
			continue
		}
		// It keeps its own LogHead. The home would take one that it has never sent here for proof that it had lost data.
		merged := d.savedMarks(home).CloneVT()
		merged.Marks = slices.Compact(slices.Sorted(slices.Values(append(merged.Marks, shown.Grant.Marks...))))
		if isNewer(shown.Grant, merged) {
			merged.Term, merged.Seq = shown.Grant.Term, shown.Grant.Seq
		}
		d.putMarks(home, merged)
		d.t.FlushIfFull()
	}
}

func (d *Directory) markedKeys() (keys []string) {
	for _, m := range d.marks {
		keys = append(keys, m.key)
	}
	return keys
}

func (p *peer) marksKey() string { return lead.Number(uint64(p.dc)) }
