package outbox

import (
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// maxSilence ends a channel. Its gateway pings twice a second.
const maxSilence = 3 * time.Second

type channelID struct {
	gateway wire.Addr
	number  uint64
}

// channel is all that one gateway follows here. Its frames are numbered, so that one ping shows whether any was lost.
type channel struct {
	channelID
	received  wire.Sequence[*wire.Follow]
	sent      uint64
	followers map[string]*follower // by party
	expiry    timer.Timer

	// While the window is full, followers fall behind. Then they take turns, a page each, so that an actor
	// which floods holds up its neighbours for only a round trip or two, and outruns only its own sockets.
	pushed, taken uint64
	behind        []*follower // some may have left
}

func (c *channel) full() bool { return c.pushed >= c.taken+wire.PushWindow }

// follower is one gateway's sockets to one actor.
type follower struct {
	party   string
	channel *channel
	box     *box
	epoch   uint64
	live    bool   // it has caught up
	next    uint64 // the first post that has not been looked at for it
	told    uint64 // the value of next that it was last told

	takesEphemeral bool
}

// Receive handles a gateway's frame.
func (o *Outboxes) Receive(gateway wire.Addr, m *wire.Follow) {
	id := channelID{gateway, m.Channel}
	c := o.channels[id]
	if c == nil {
		c = &channel{channelID: id, followers: map[string]*follower{}}
		c.expiry.Fire = func() { o.close(c) }
		o.channels[id] = c
	}
	o.t.Timers.Set(&c.expiry, o.t.Now+maxSilence)
	kept := c.received.Add(m.Seq, m)
	for next, ok := c.received.Next(); ok; next, ok = c.received.Next() {
		o.handle(c, next)
	}
	if !kept || m.Party == "" && c.received.Gap() { // by the next ping, what is missing is lost
		o.t.SendNow(gateway, &wire.Push{Channel: m.Channel})
	}
}

// handle takes a channel's next frame: a ping, which names no party, or a party's wish to follow or to stop.
func (o *Outboxes) handle(c *channel, m *wire.Follow) {
	o.unfollow(c.followers[m.Party])
	switch {
	case m.Party == "":
		c.taken = m.Taken
		o.send(c, new(wire.Push))
		o.refill(c)
	case !m.Stop:
		o.dir.Learn(m.Learned)
		// A deposed leader may not know the actor, and would have it taken for destroyed.
		o.t.Confirm(func() { o.follow(c, m) })
	}
}

func (o *Outboxes) close(c *channel) {
	delete(o.channels, c.channelID)
	for _, party := range slices.Sorted(maps.Keys(c.followers)) {
		o.unfollow(c.followers[party])
	}
}

func (x *box) find(party string) (int, bool) {
	return slices.BinarySearchFunc(x.followers, party, func(f *follower, party string) int { return strings.Compare(f.party, party) })
}

func (o *Outboxes) unfollow(f *follower) {
	if f != nil {
		i, _ := f.box.find(f.party)
		f.box.followers = slices.Delete(f.box.followers, i, i+1)
		delete(f.channel.followers, f.party)
		o.review(f.box)
	}
}

// follow answers a Follow. A gateway has only one unanswered for each party, and waits for the answer before it stops.
func (o *Outboxes) follow(c *channel, m *wire.Follow) {
	if o.channels[c.channelID] != c {
		return
	}
	b := o.dir.Binding(m.Key)
	if !o.dir.Owns(b) || b.Id != m.Id {
		o.t.Then(func() { o.send(c, &wire.Push{Party: m.Party, Answer: true, Binding: b, Gone: b == nil}) })
		return
	}
	if o.outdated(b) {
		o.send(c, &wire.Push{Party: m.Party, Answer: true, Gone: true})
		return
	}
	x := o.box(b)
	if !x.vetting && !x.vetted {
		x.vetting = true
		o.onceWitnessed(x.key, func() { o.vet(x) })
	}
	i, followed := x.find(m.Party)
	if followed && x.followers[i].channel.number > c.number {
		return // from a channel that its gateway has left
	}
	f := &follower{party: m.Party, channel: c, box: x, epoch: m.Epoch, next: m.From, told: m.From, takesEphemeral: m.TakesEphemeral}
	if followed {
		delete(x.followers[i].channel.followers, f.party)
		x.followers = slices.Delete(x.followers, i, i+1)
	}
	answer := o.catchUp(f)
	answer.Answer = true
	if o.push(f, answer); !answer.Gone {
		x.followers, c.followers[f.party] = slices.Insert(x.followers, i, f), f
	}
	o.review(x)
	o.refill(c)
}

// refill gives the followers that are behind their turns, while the window has room.
func (o *Outboxes) refill(c *channel) {
	for len(c.behind) > 0 && !c.full() {
		f := c.behind[0]
		c.behind[0], c.behind = nil, c.behind[1:]
		if c.followers[f.party] != f || o.boxes[f.box.key] != f.box { // it has left, or is about to hear that its actor has
			continue
		}
		page := o.catchUp(f)
		if o.push(f, page); page.Gone {
			o.unfollow(f)
		}
	}
}

// catchUp reads a page of the posts that a follower lacks, if the window has room. If it lacks more, it waits for a turn.
func (o *Outboxes) catchUp(f *follower) *wire.Push {
	answer, head := new(wire.Push), o.head(f.box.state)
	if answer.Gone = head.Epoch != f.epoch || f.next > head.Next; answer.Gone {
		return answer
	}
	room, end := wire.PageBytes, min(head.Next, f.box.firstWithheld())
	if f.channel.full() {
		room = 0
	} else if f.next < end {
		o.states.Scan(f.box.state, string(rune(wire.PostsPrefix)), []byte(lead.Number(f.next+1)), func(_, value []byte) bool {
			var saved wire.Outbox
			if lead.Decode(value, &saved); saved.Posts[0].Number > f.next {
				return false
			}
			answer.Posts, room = f.take(answer.Posts, saved.Posts), room-len(value)
			return room > 0 && f.next < end
		})
	}
	f.live = f.next >= end
	if answer.Gone = !f.live && room > 0; !f.live && !answer.Gone {
		f.channel.behind = append(f.channel.behind, f)
	}
	return answer
}

// take appends those of a run of posts that are new to the follower and concern it.
func (f *follower) take(taken, posts []*wire.Post) []*wire.Post {
	for _, post := range posts {
		if post.Number == f.next {
			if f.next++; post.To == "" || wire.PartyOf(post.To) == f.party {
				taken = append(taken, post)
			}
		}
	}
	return taken
}

// firstWithheld returns the number of the first post that may not leave yet.
func (x *box) firstWithheld() uint64 {
	switch {
	case !x.vetted:
		return 0
	case len(x.withheld) > 0:
		return x.withheld[0].Posts[0].Number
	}
	return maxNumber
}

// vet lets the posts of earlier leaders leave, now that the actor's host has heard of their commits.
func (o *Outboxes) vet(x *box) {
	if x.vetted {
		return
	}
	if x.vetted = true; len(x.followers) == 0 {
		return
	}
	end := min(o.head(x.state).Next, x.firstWithheld())
	for _, f := range slices.Clone(x.followers) {
		if f.live && f.next < end {
			f.live, f.channel.behind = false, append(f.channel.behind, f)
			o.refill(f.channel)
		}
	}
}

// release publishes a Save's posts, and any before them. Those may be waiting for a host that has since lost the actor.
func (o *Outboxes) release(x *box, last *wire.Outbox) {
	if x.erased {
		return
	}
	o.vet(x)
	for range slices.Index(x.withheld, last) + 1 {
		m := x.withheld[0]
		x.withheld[0], x.withheld = nil, x.withheld[1:]
		o.publish(x, m)
	}
	o.review(x)
}

// publish pushes posts that have just been released. A live follower is of their epoch, since Clear and Erase end all the others.
func (o *Outboxes) publish(x *box, m *wire.Outbox) {
	due := slices.Concat(m.Ephemeral, o.dueEphemeral(x))
	for _, f := range x.followers {
		if f.live && f.channel.full() {
			o.t.Note("held posts back")
			f.live, f.channel.behind = false, append(f.channel.behind, f)
		}
		if !f.live {
			x.outran = true
			continue
		}
		posts := f.take(nil, m.Posts)
		if ephemeral := f.takeEphemeral(due); len(posts)+len(ephemeral) > 0 {
			if f.channel.gateway.DC() != o.t.DC() {
				o.t.Note(event.PushedPosts)
			}
			o.push(f, &wire.Push{Posts: posts, Ephemeral: ephemeral})
		}
	}
}

func (o *Outboxes) push(f *follower, m *wire.Push) {
	m.Party, m.From, m.Next, f.told = f.party, f.told, f.next, f.next
	o.send(f.channel, m)
}

func (o *Outboxes) send(c *channel, m *wire.Push) {
	c.sent, c.pushed = c.sent+1, c.pushed+m.Cost()
	m.Channel, m.Seq, m.Term = c.number, c.sent, o.t.Number()
	if o.departing {
		o.t.Send(c.gateway, m)
		return
	}
	o.t.SendNow(c.gateway, m)
}
