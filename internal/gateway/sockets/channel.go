package sockets

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

const (
	pingEvery  = 500 * time.Millisecond
	maxSilence = 2500 * time.Millisecond
	// A frame is taken for lost once later ones have waited this long for it.
	maxDisorder = 100 * time.Millisecond
	// A channel that breaks again this soon waits, or one with no leader would be restarted as fast as it is refused.
	minLife = 50 * time.Millisecond
	// So many Follows may be unanswered, so that a new leader is not flooded.
	maxAsking = 256
)

// channel is all that this gateway follows at one home. Its frames are numbered in both directions, and none
// is repeated. So one ping, however many actors are followed, shows whether anything was lost. If so, it starts
// again under another number, and every party follows again from where it had got to.
type channel struct {
	s       *Sockets
	dc      wire.DC
	parties map[string]*party
	timer   timer.Timer
	startAt time.Duration

	number   uint64 // 0 between a break and the next start
	leader   wire.Addr
	term     uint64
	sent     uint64
	received wire.Sequence[*wire.Push]
	gap      bool // and so overdue is set
	overdue  timer.Timer
	heardAt  time.Duration
	queue    []*party // that are to follow; some may have left
	asking   int

	taken, told uint64 // see wire.PushWindow
}

// follow has the party ask its home for the posts that it lacks.
func (p *party) follow() {
	s := p.s
	c := s.channels[p.home]
	if c == nil {
		c = &channel{s: s, dc: p.home, parties: map[string]*party{}}
		c.timer.Fire, c.overdue.Fire = c.tick, c.restart
		s.channels[p.home] = c
		c.start()
	}
	c.parties[p.name] = p
	c.enqueue(p)
	c.pump()
}

func (c *channel) enqueue(p *party) {
	if !p.adrift {
		p.adrift = true
		c.s.after(&p.giveUp, maxAdrift)
	}
	if p.standing != queued {
		p.standing, c.queue = queued, append(c.queue, p)
	}
}

// quitChannel stops the party's pushes. If it is asking, that waits for the answer.
func (p *party) quitChannel() {
	if p.standing == outside {
		return
	}
	c := p.s.channels[p.home]
	if p.standing != asking {
		c.send(&wire.Follow{Party: p.name, Stop: true})
	}
	delete(c.parties, p.name)
	p.standing = outside
}

func (c *channel) start() {
	s := c.s
	s.lastChannel++
	c.number, c.leader, c.startAt, c.heardAt = s.lastChannel, s.Leader(c.dc), s.Now(), s.Now()
	c.term, c.sent, c.asking, c.taken, c.told = 0, 0, 0, 0, 0
	s.after(&c.timer, pingEvery)
	c.pump()
}

// restart follows any doubt. The leader forgets the old channel when it falls silent.
func (c *channel) restart() {
	if c.number == 0 {
		return
	}
	c.s.Note("restarted a channel")
	c.number, c.received, c.gap = 0, wire.Sequence[*wire.Push]{}, false
	c.s.timers.Stop(&c.overdue)
	for _, p := range sorted(c.parties) {
		c.enqueue(p)
	}
	if c.s.Now() < c.startAt+minLife {
		c.s.after(&c.timer, minLife)
	} else {
		c.start()
	}
}

func (c *channel) tick() {
	switch {
	case len(c.parties) == 0:
		c.s.channels[c.dc] = nil
		c.s.timers.Stop(&c.overdue)
	case c.number == 0:
		c.start()
	case c.s.Now()-c.heardAt >= maxSilence:
		c.restart()
	default:
		c.ping()
		c.s.after(&c.timer, pingEvery)
	}
}

func (c *channel) ping() {
	c.told = c.taken
	c.send(&wire.Follow{Taken: c.taken})
}

func (c *channel) pump() {
	for c.number != 0 && c.asking < maxAsking && len(c.queue) > 0 {
		p := c.queue[0]
		if c.queue[0], c.queue = nil, c.queue[1:]; p.standing == queued && c.parties[p.name] == p {
			p.standing = asking
			c.asking++
			c.send(&wire.Follow{Party: p.name, Key: p.key, Id: p.id, Epoch: p.epoch, From: p.next, Learned: p.learned, TakesEphemeral: true})
		}
	}
}

func (c *channel) send(m *wire.Follow) {
	if c.number != 0 {
		c.sent++
		m.Channel, m.Seq = c.number, c.sent
		c.s.Send(c.dc, m)
	}
}

// receive puts a leader's frames in order. A refusal, a new leader or a gap that lasts starts the channel again.
func (c *channel) receive(m *wire.Push) {
	if c.term = cmp.Or(c.term, m.Term); m.Seq == 0 || m.Term != c.term || !c.received.Add(m.Seq, m) {
		c.restart()
		return
	}
	for next, ok := c.received.Next(); ok; next, ok = c.received.Next() {
		c.heardAt, c.gap = c.s.Now(), false
		c.s.timers.Stop(&c.overdue)
		c.taken += next.Cost()
		c.handle(next)
	}
	if c.taken-c.told >= wire.PushWindow/4 {
		c.ping()
	}
	if c.received.Gap() && !c.gap {
		c.gap = true
		c.s.after(&c.overdue, maxDisorder)
	}
}

func (c *channel) handle(m *wire.Push) {
	p := c.parties[m.Party]
	switch {
	case !m.Answer:
		if p != nil && p.standing != asking { // else the answer will say as much
			p.onPush(m)
		}
		return
	case p != nil && p.standing == asking:
		p.standing = following
		p.onPush(m)
	default:
		c.send(&wire.Follow{Party: m.Party, Stop: true})
	}
	c.asking--
	c.pump()
}
