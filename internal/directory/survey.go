package directory

import (
	"slices"

	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

const surveyBytes = 512 << 10

// survey reads all of a peer's bindings, a page at a time. It stands in for
// the peer's feed when either side has lost its place in that.
type survey struct {
	round uint64
	from  string
	first *wire.Surveyed
	done  bool
	// firstLife is the directory's when it began.
	firstLife []uint32
}

// askSurvey starts a survey of a peer, or asks again for the page that is due.
func (d *Directory) askSurvey(p *peer) {
	if p.survey == nil {
		p.survey = &survey{round: d.t.Random() | 1, firstLife: slices.Clone(d.firstLife)}
	}
	if s := p.survey; !s.done {
		d.t.Send(p.addr(), &wire.Survey{Nonce: d.own().Nonce, Round: s.round, From: s.from, Beat: d.own().Beat})
	} else {
		d.t.Send(p.addr(), &wire.Survey{Nonce: d.own().Nonce, Seats: d.lives(), Beat: d.own().Beat})
	}
}

// onSurvey answers from the disk even while this shard rejoins, or five that start together would wait for ever.
func (d *Directory) onSurvey(from *peer, life uint32, m *wire.Survey) {
	if d.buried(from.dc, m.Beat) {
		d.tellLoss(from, from.dc)
		return
	}
	if life >= d.firstLife[from.dc] {
		d.meet(from, life, m.Nonce)
	}
	if m.Round == 0 || d.lost(from) {
		d.tellLosses(from)
	}
	if from.surveyedAt = d.t.Now; m.Round == 0 {
		if life == from.seat.Life && m.Nonce == from.seat.Nonce {
			d.meetAll(m.Seats)
		}
		return
	}
	page := &wire.Surveyed{Round: m.Round, From: m.From, Progress: d.t.Progress.CloneVT(), Methods: from.methods}
	accepted := from.seat.Nonce == m.Nonce
	d.t.Confirm(func() {
		if accepted {
			d.fill(page)
		}
		d.t.SendNow(from.addr(), page)
	})
}

// meet takes note of a peer's life if it is a new one. Nothing from its earlier lives is admitted after that.
func (d *Directory) meet(p *peer, life uint32, nonce uint64) {
	if life <= p.seat.Life {
		return
	}
	d.t.Note("met a new life")
	p.seat.Life, p.seat.Nonce = life, nonce
	d.t.SaveProgress()
	p.feed = peerFeed{}
	if p.survey != nil && !p.survey.done {
		p.survey = nil
	}
	d.countLosses()
}

// meetAll takes note of the lives that a peer has met.
func (d *Directory) meetAll(seats []*wire.Seat) {
	for dc, seat := range seats {
		if p := d.peer(wire.DC(dc)); p != nil {
			d.meet(p, seat.Life, seat.Nonce)
		}
	}
}

func (d *Directory) lives() (seats []*wire.Seat) {
	for _, seat := range d.t.Progress.Seats {
		seats = append(seats, &wire.Seat{Life: seat.Life, Nonce: seat.Nonce})
	}
	return seats
}

// fill reads the votes before the bindings, so that a version decided in between is not missed.
func (d *Directory) fill(page *wire.Surveyed) {
	if page.From == "" {
		page.Votes = d.storedVotes()
	}
	size := 0
	d.t.Scan(lead.Bindings, "", []byte(page.From), func(key, value []byte) bool {
		if size >= surveyBytes {
			page.Next = string(key)
			return false
		}
		var record wire.Record
		lead.Decode(value, &record)
		record.Binding.Key = string(key)
		page.Bindings = append(page.Bindings, record.Binding)
		size += len(key) + len(value)
		return true
	})
}

func (d *Directory) onSurveyed(from *peer, m *wire.Surveyed) {
	s := from.survey
	if s == nil || s.done || m.Round != s.round || m.From != s.from || len(m.Progress.GetSeats()) != len(d.firstLife) {
		return
	}
	if seat := m.Progress.Seats[d.t.DC()]; seat.Nonce != d.own().Nonce {
		if !d.Serving() {
			d.t.Note("was refused a life")
			d.t.Progress.Refused = true
			d.tryLife(max(seat.Life, d.own().Life) + 1)
		}
		return
	}
	d.meetAll(m.Progress.Seats)
	d.Announce(m.Methods)
	if s.first != nil && from.survey != s {
		return // its earlier pages came from another life
	}
	from.survey = s
	if s.first == nil {
		s.first = m
	}
	for _, b := range d.news(m.Bindings) {
		d.Learn(b)
	}
	s.from, s.done = m.Next, m.Next == ""
	if !s.done {
		from.feed.pullingUntil = d.t.Now + pullPatience
		d.askSurvey(from)
		return
	}
	from.seat.Applied = max(from.seat.Applied, s.first.Progress.Head)
	if d.Serving() {
		from.survey = nil
	}
}

// news drops from a page what the disk already has. That is nearly all of it, and one scan costs far less than a read of each.
func (d *Directory) news(page []*wire.Binding) (news []*wire.Binding) {
	if len(page) == 0 {
		return nil
	}
	d.t.Scan(lead.Bindings, "", []byte(page[0].Key), func(key, value []byte) bool {
		for len(page) > 0 && page[0].Key < string(key) {
			news, page = append(news, page[0]), page[1:]
		}
		if len(page) > 0 && page[0].Key == string(key) {
			var record wire.Record
			if lead.Decode(value, &record); record.Binding.Version >= page[0].Version {
				page = page[1:]
			}
		}
		return len(page) > 0
	})
	return append(news, page...)
}
