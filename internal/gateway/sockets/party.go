package sockets

import (
	"slices"
	"strconv"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

const (
	// A party ends once it has had no leader to follow for this long.
	maxAdrift = 10 * time.Second
	// maxRecent bounds the posts that are kept for sockets whose connects are yet to be answered, in bytes.
	maxRecent = 1 << 20
)

// party is this gateway's sockets to one actor. Its name is in their IDs, and is never used again,
// so a home can close the connections of a party that has ended without harm to any later one.
type party struct {
	s          *Sockets
	key, name  string
	sockets    map[string]*Socket // by ID
	audience   audience
	numbered   uint64
	connecting int
	ended      bool

	// From the first answer to a connect.
	id      string
	epoch   uint64
	home    wire.DC
	learned *wire.Binding // that named the home
	life    uint64        // of the home, plus 1; 0 until it has answered

	next        uint64       // the first post that it lacks
	recent      []*wire.Post // all that concerned it, from recentFrom up to next
	recentFrom  uint64
	recentBytes int

	standing standing
	adrift   bool // giveUp is set
	giveUp   timer.Timer

	probe     probe
	downloads downloads
}

// standing is where a party is with its channel.
type standing uint8

const (
	outside standing = iota
	queued
	asking // its Follow is unanswered
	following
)

func (s *Sockets) partyFor(key string) *party {
	p := s.joinable[key]
	if p == nil {
		p = &party{s: s, key: key, name: wire.NewID(s.Random), sockets: map[string]*Socket{}}
		p.giveUp.Fire = func() {
			s.Note("gave up on an outbox")
			p.end(wire.CloseLost, wire.Errorf(wire.CodeUnavailable, "the actor's home cannot be reached"))
		}
		s.joinable[key], s.parties[p.name] = p, p
	}
	return p
}

func (p *party) add(k *Socket) {
	p.numbered++
	k.party, k.id, k.phase = p, p.name+"-"+strconv.FormatUint(p.numbered, 10), connecting
	p.sockets[k.id] = k
	p.connecting++
	p.s.count.Add(wire.NamespaceOf(p.key), 1)
}

// remove forgets a socket that is not open.
func (p *party) remove(k *Socket) {
	p.forget(k)
	k.unhandled = nil
	k.client.Ended()
}

// forget takes out a socket, which may go on to another party.
func (p *party) forget(k *Socket) {
	k.phase = over
	p.s.timers.Stop(&k.retry)
	delete(p.sockets, k.id)
	if p.s.count.Add(wire.NamespaceOf(p.key), -1); len(p.sockets) == 0 {
		p.disband()
	}
}

// retire leaves later sockets to another party.
func (p *party) retire() {
	if p.s.joinable[p.key] == p {
		delete(p.s.joinable, p.key)
	}
}

func (p *party) disband() {
	if p.ended {
		return
	}
	p.ended = true
	p.retire()
	delete(p.s.parties, p.name)
	p.s.timers.Stop(&p.giveUp)
	p.s.timers.Stop(&p.probe.timer)
	p.quitChannel()
}

// end closes every socket, for a reason that leaves the actor nothing to be told or no way to tell it.
func (p *party) end(code uint32, why *wire.Error) {
	p.disband()
	for _, k := range sorted(p.sockets) {
		if k.phase == open {
			k.client.Close(code, wire.CloseReason(why))
			p.leave(k)
		}
		if k.phase != connecting {
			p.remove(k)
		}
	}
}

// admits reports whether a connection that an actor has accepted is to the outbox that the party follows.
func (p *party) admits(id string, epoch uint64) bool {
	same := !p.ended && (p.id == "" || p.id == id && p.epoch == epoch)
	if !same {
		p.retire()
	}
	return same
}

// join adds an open socket. The party may be past the first post that it is to get.
func (p *party) join(k *Socket, home wire.DC, epoch uint64) {
	p.audience.add(k)
	p.s.open.add(k)
	switch {
	case p.id == "":
		p.id, p.epoch, p.home = k.actor, epoch, home
		p.rewind(k.next)
	case k.next < p.recentFrom:
		p.s.Note("followed again for a late socket")
		p.rewind(k.next)
	default:
		for _, post := range p.recent {
			if post.To == k.id || post.To == "" && !slices.Contains(post.Except, k.id) {
				k.deliver(bare(post))
			}
		}
	}
}

func (p *party) leave(k *Socket) {
	k.held.discard()
	p.audience.remove(k)
	p.s.open.remove(k)
}

// rewind has the party follow again from a post that it may have passed.
func (p *party) rewind(to uint64) {
	p.next, p.recent, p.recentFrom, p.recentBytes = to, nil, to, 0
	if p.standing != asking { // else its answer will show a gap
		p.follow()
	}
}

// onPush takes the next frame of the party's channel.
func (p *party) onPush(m *wire.Push) {
	life := m.Term>>32 + 1
	switch b := m.Binding; {
	case b != nil && (b.Destroyed || b.Id != p.id):
		p.end(wire.CloseDestroyed, wire.Errorf(wire.CodeStaleActor, "the actor has been destroyed"))
	case m.Gone, p.life != 0 && p.life != life: // a disk that has gone back in time may use a number twice
		p.s.Note("found an outbox gone")
		p.end(wire.CloseLost, wire.Errorf(wire.CodeUnavailable, "messages from the actor may have been lost"))
	case b != nil:
		p.s.Note("followed an actor that moved")
		p.redirect(b)
	case m.From > p.next:
		if m.Answer { // the party was rewound meanwhile
			p.follow()
		}
	default:
		p.life, p.adrift = life, false
		p.s.timers.Stop(&p.giveUp)
		p.take(m)
	}
}

// Rebound takes this datacenter's word of a key's new binding. An actor's last home says where it has gone too, but may have died since.
func (s *Sockets) Rebound(b *wire.Binding) {
	p := s.joinable[b.GetKey()]
	if p != nil && b.Live() && b.Id == p.id && b.Home != p.home && b.Version > p.learned.GetVersion() {
		s.Note("followed a move that the old home had not told of")
		p.redirect(b)
	}
}

// redirect has the party follow the home that a binding names.
func (p *party) redirect(b *wire.Binding) {
	unanswered := p.standing == asking
	if p.quitChannel(); unanswered {
		p.s.channels[p.home].restart() // or that answer could be taken for the next, should the party come back
	}
	if b.Home != p.home {
		p.home, p.life, p.adrift = b.Home, 0, false
	}
	p.learned = b
	p.follow()
}

func (p *party) take(m *wire.Push) {
	ephemeral := m.Ephemeral
	p.probe.heard = p.probe.heard || len(m.Posts)+len(ephemeral) > 0
	for _, post := range m.Posts {
		ephemeral = p.offerUpTo(ephemeral, post.Number)
		if post.Number >= p.next {
			p.deliver(post)
			p.recent, p.recentBytes = append(p.recent, post), p.recentBytes+post.SizeVT()
		}
	}
	p.offerUpTo(ephemeral, m.Next)
	if p.next = max(p.next, m.Next); p.connecting == 0 || p.recentBytes > maxRecent {
		p.recent, p.recentFrom, p.recentBytes = nil, p.next, 0
	}
}

func (p *party) deliver(post *wire.Post) {
	if p.takesLarge(post) {
		p.downloadOf(post) // so that the host is told even if no socket here wants it
	}
	if post.To != "" {
		if k := p.sockets[post.To]; k != nil {
			k.deliver(bare(post))
		}
		return
	}
	a := &p.audience
	share := a.prepare(post)
	for _, id := range post.Except {
		if k := p.sockets[id]; k != nil && k.phase == open {
			a.unsubscribe(k)
			k.next = max(k.next, post.Number+1)
		}
	}
	if post = bare(post); share {
		a.next = post.Number + 1
		a.shared.Deliver(post)
	}
	a.eachOther(func(k *Socket) { k.deliver(post) })
}

// bare returns a post with only what a socket needs. A slow socket keeps its posts, and is charged only for their data,
// while a host can make the exceptions or the reason as long as a Save.
func bare(post *wire.Post) *wire.Post {
	if len(post.Except) == 0 && post.Reason == "" {
		return post
	}
	short := &wire.Post{Number: post.Number, To: post.To, Data: post.Data, Text: post.Text, Code: post.Code, Size: post.Size}
	if post.Code != 0 && len(post.Reason) <= wire.MaxReason {
		short.Reason = post.Reason
	}
	return short
}
