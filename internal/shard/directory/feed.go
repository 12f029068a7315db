package directory

import (
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A datacenter's feed lists what it decided, and every change to the actors that it is home to.
// Entries are pushed as they are made, pulled by whoever missed some, and dropped once all have them.
const (
	pullBytes = 32 << 10
	// A binding costs its shard a read of the store, or ten if it takes an actor from this home. After a failover most do, and
	// a whole page would hold up the home's other actors for a tenth of a second. So it is learned in steps of so many.
	pulledPerStep = 8
	pullTimeout   = time.Second
	trimEvery     = 10 * time.Second
)

// peerFeed is how far this datacenter and a peer have come in each other's feeds.
type peerFeed struct {
	// Pushes that arrived beyond a gap and were applied, from one position up to another.
	aheadFrom, aheadTo uint64
	pullingUntil       time.Duration
	// unread is what is left of the page that was pulled last, or nil.
	unread *wire.Feed
	// Until this time it counts as catching up, since it has lately taken a step through such a page, or first asked for one.
	catchingUpUntil time.Duration
	// The first position of our feed that the peer may lack.
	confirmed uint64
	// We have all that its feed had at this time.
	completeAt time.Duration
	// A position that its change log had reached by logHeadAt. See followLogs.
	logHead   uint64
	logHeadAt time.Duration
}

func (d *Directory) loadFeed() {
	d.pulled.Step, d.pulled.Debt = d.learnPulled, 1 // until it has caught up, a get-or-create must ask a majority
	d.t.Scan(lead.Feed, "", []byte(lead.Number(d.t.Progress.Head)), func(key, _ []byte) bool {
		d.t.Progress.Head = lead.ParseNumber(key) + 1
		return true
	})
}

// publish adds a binding to this feed, and pushes it to the other datacenters once it is durable.
func (d *Directory) publish(b *wire.Binding) {
	position := d.t.Progress.Head
	d.t.Progress.Head++
	d.t.Write(kv.Put, lead.Feed, lead.Number(position), nil, wire.Marshal(b))
	d.broadcast(&wire.Feed{Position: position, Bindings: []*wire.Binding{b}})
}

// LearnedAtOnce reports whether a part of a feed is learned when it comes, and not in steps.
func LearnedAtOnce(m *wire.Feed) bool { return !m.Pulled || len(m.Bindings) <= pulledPerStep }

func (d *Directory) onFeed(from *peer, m *wire.Feed) {
	if LearnedAtOnce(m) {
		d.applyFeed(from, m)
	} else if from.feed.unread == nil {
		from.feed.unread = m
		d.t.Background(&d.pulled, 0)
	}
}

// learnPulled takes a step through each peer's page. To drop the rest of one is like losing its frame.
func (d *Directory) learnPulled() {
	for _, p := range d.peers {
		page := p.feed.unread
		if p.feed.unread = nil; page == nil || d.lost(p) || !d.Serving() || d.Outdated() {
			continue
		}
		if len(page.Bindings) > pulledPerStep {
			p.feed.unread = &wire.Feed{Position: page.Position + pulledPerStep, Bindings: page.Bindings[pulledPerStep:], Pulled: true}
			page = &wire.Feed{Position: page.Position, Bindings: page.Bindings[:pulledPerStep]}
			d.t.Background(&d.pulled, 0)
		}
		p.feed.catchingUpUntil = d.t.Now + silence
		d.applyFeed(p, page)
	}
}

// CatchingUp reports whether this shard is working through decisions that it has missed, as after a cut.
func (d *Directory) CatchingUp() bool { return d.peersThat(d.catchingUpWith) != 0 }

func (d *Directory) catchingUpWith(p *peer) bool {
	return d.t.Now < p.feed.catchingUpUntil && p.seat.Applied < p.held.position
}

// applyFeed learns every binding at once, in whatever order. Only the position up to which nothing is missing waits for a gap
// to be filled.
func (d *Directory) applyFeed(from *peer, m *wire.Feed) {
	for _, b := range m.Bindings {
		d.Learn(b)
		d.t.FlushIfFull()
	}
	f, applied := &from.feed, &from.seat.Applied
	end := m.Position + uint64(len(m.Bindings))
	switch {
	case m.Position <= *applied:
		progressed := end > *applied
		*applied = max(*applied, end)
		if f.aheadFrom <= *applied {
			*applied = max(*applied, f.aheadTo)
		}
		d.extendLease(from)
		if m.Pulled && progressed {
			f.pullingUntil = 0
			d.catchUp(from)
		}
	case m.Position == f.aheadTo:
		f.aheadTo = end
	case m.Position > f.aheadTo:
		f.aheadFrom, f.aheadTo = m.Position, end
	}
}

// catchUp pulls the next page of a peer's feed, if its newest Grant showed that some is missing.
func (d *Directory) catchUp(p *peer) {
	applied := p.seat.Applied
	if applied >= p.held.position || d.t.Now < p.feed.pullingUntil || p.feed.unread != nil {
		return
	}
	if repeats := d.t.Now < p.feed.pullingUntil+silence; !repeats && p.held.position-applied > pulledPerStep {
		p.feed.catchingUpUntil = d.t.Now + silence
	}
	p.feed.pullingUntil = d.t.Now + pullTimeout
	if applied < p.held.tail {
		d.t.Note(event.SurveyedForFeed)
		d.askSurvey(p)
	} else {
		d.t.Note("pulled the feed")
		d.t.SendNow(p.addr(), &wire.Pull{Position: applied})
	}
}

func (d *Directory) onPull(from *peer, m *wire.Pull) {
	page, size := &wire.Feed{Position: m.Position, Pulled: true}, 0
	d.t.Scan(lead.Feed, "", []byte(lead.Number(m.Position)), func(key, value []byte) bool {
		if lead.ParseNumber(key) != page.Position+uint64(len(page.Bindings)) {
			return false // a late Pull, for entries that are trimmed
		}
		b := new(wire.Binding)
		lead.Decode(value, b)
		page.Bindings = append(page.Bindings, b)
		size += len(value)
		return size < pullBytes
	})
	d.t.SendNow(from.addr(), page)
}

// trimFeed drops the entries that every other datacenter has.
func (d *Directory) trimFeed() {
	tail := d.t.Progress.Head
	for _, p := range d.peers {
		if !d.lost(p) {
			tail = min(tail, p.feed.confirmed)
		}
	}
	if tail > d.t.Progress.Tail {
		d.t.Erase(lead.Feed, lead.Number(d.t.Progress.Tail), lead.Number(tail))
		d.t.Progress.Tail = tail
		d.t.SaveProgress()
	}
}
