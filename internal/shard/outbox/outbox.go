// Package outbox is the part of a home that serves WebSockets. It is pure, and lives for one leader's term.
//
// What an actor posts is saved with its other writes, among its state, and so survives its host and moves
// with it. A post is one message to one connection or to all. One gateway's connections to one actor are a party.
// A party follows the outbox from a number, and each post is pushed once to each party that it concerns (follow.go).
//
// It guarantees that a post leaves only once its host has heard that it has committed, that a follower is told when what it lacks
// has been trimmed or lost, and that the connections of a party for which nobody follows are closed, even if the actor sleeps.
// It holds nothing for an actor that has no connections and an empty outbox.
package outbox

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	// A post is kept until one of these has passed once, and trimmed by the time that it has passed twice.
	keepFor   = 20 * time.Second
	keepBytes = 8 << 20
	// burstBytes replaces keepBytes once a follower has fallen behind, since its window lets a burst through only slowly.
	burstBytes = 64 << 20
	// leastPostBytes is what a namespace's posts may take in a shard however small its quota is. One actor needs no more.
	leastPostBytes = 3 * keepBytes

	// A party is swept once nobody has followed for it for this long. That outlasts the answer to its first connect.
	sweepAfter = wire.MaxTimeout + 2*time.Second
	sweepEvery = 2 * time.Second
	// Of one actor's parties, so many are swept at a time.
	maxSwept = 16
	// An actor has about one party for each node of the cluster.
	maxParties = 4 << 10
	// maxNumber keeps the numbers of posts from wrapping around.
	maxNumber = 1 << 63

	// These are about the memory of an outbox, and of one party in it.
	boxBytes, partyBytes = 768, 128
)

// Outboxes is those of one shard's actors.
type Outboxes struct {
	t        *lead.Term
	dir      *directory.Directory
	states   *states.Table
	boxes    map[string]*box // by key
	channels map[channelID]*channel
	// abandoned is the memory of the outboxes that have absent parties, by namespace. See HasRoomFor.
	abandoned map[string]int
	// posted is the bytes of the posts that are stored and not trimmed, by namespace. See mayStorePosts.
	posted map[string]int
	// ephemeralBytes is the memory of all outboxes' ephemeral messages.
	ephemeralBytes int
	// departing has frames wait for a commit. Until then a crash could undo the decision that lets uncopied posts leave.
	departing bool
	// outdated reports that the store still shows an actor's outbox from before a loss of data, which Erase is yet to remove.
	outdated func(*wire.Binding) bool
	// onceWitnessed calls a function once an actor's host has heard of every commit so far, or is gone.
	// For a replicated kind it also waits until a second datacenter has them.
	onceWitnessed func(key string, fn func())
}

// box is one actor's outbox.
type box struct {
	key       string
	stored    *wire.Audience
	listed    bool        // the table Audiences has it, so that a later leader sweeps its parties and trims its posts
	state     states.Copy // which has the posts
	followers []*follower // in the order of their parties

	// withheld has the posts that are yet to be published, by Save. Whoever follows meanwhile must find this box, or would miss them.
	withheld  []*wire.Outbox
	ephemeral ephemeralQueue
	// The store may have posts from an earlier leader, whose host never heard of their commit. None leaves until vetted is set.
	vetting, vetted bool
	// erased is set if it has ended with posts that must never leave. Its followers stay until that has committed.
	erased bool

	absent      map[string]time.Duration // the parties that have connections and no follower, and since when
	graceUntil  time.Duration            // see sweepAt
	sweeping    timer.Timer
	absentCount int
	charged     int // to Outboxes.abandoned

	next      uint64 // as last saved, if knowsNext. No post is stored beyond it
	knowsNext bool

	mark     uint64 // the posts before this are trimmed next
	bytes    int    // stored since the mark
	older    int    // and before it
	saving   int    // and those that are yet to commit
	outran   bool   // a follower has fallen behind since the mark
	filled   bool   // it may have posts, and so trimming is set
	trimming timer.Timer
}

// Open takes up the work of the shard's last leader.
func Open(t *lead.Term, dir *directory.Directory, table *states.Table, outdated func(*wire.Binding) bool, onceWitnessed func(key string, fn func())) *Outboxes {
	o := &Outboxes{
		t: t, dir: dir, states: table, outdated: outdated, onceWitnessed: onceWitnessed,
		boxes: map[string]*box{}, channels: map[channelID]*channel{},
		abandoned: map[string]int{}, posted: map[string]int{},
	}
	t.Scan(lead.Audiences, "", nil, func(key, value []byte) bool {
		stored := new(wire.Audience)
		lead.Decode(value, stored)
		x := o.add(string(key), stored)
		x.listed = true
		o.countPosts(x, int(stored.PostBytes), 0)
		o.review(x)
		return true
	})
	return o
}

// Pending counts the outboxes and channels that are held in memory.
func (o *Outboxes) Pending() int { return len(o.boxes) + len(o.channels) }

func (o *Outboxes) add(key string, stored *wire.Audience) *box {
	x := &box{key: key, stored: stored, state: states.Copy{ID: stored.Id, Number: stored.Copy}}
	x.sweeping.Fire = func() { o.sweep(x) }
	x.trimming.Fire = func() { o.trim(x) }
	o.boxes[key] = x
	o.fill(x) // an earlier leader may have left posts
	return x
}

// box returns the outbox of a live actor of this home.
func (o *Outboxes) box(b *wire.Binding) *box {
	if x := o.boxes[b.Key]; x != nil {
		return x
	}
	return o.add(b.Key, &wire.Audience{Id: b.Id, Copy: b.Generation})
}

func postsKey(next uint64) string { return string(rune(wire.PostsPrefix)) + lead.Number(next) }

// head reads where the committed posts end, and their epoch: the generation that began the outbox, which tells it from one
// that was lost. With no outbox both are 0.
func (o *Outboxes) head(state states.Copy) *wire.Outbox {
	head := new(wire.Outbox)
	o.states.Stored(state, string(wire.OutboxKey), head)
	return head
}

// WellFormed reports whether a Save's posts, if it has any, are numbered in turn up to its next,
// and whether its parties are few, short and distinct: they are stored twice, and every later leader holds them in memory.
func WellFormed(m *wire.Outbox) bool {
	if parties := m.GetParties(); len(parties) > maxParties || slices.ContainsFunc(parties, func(p string) bool { return len(p) > wire.IDLength }) {
		return false
	}
	if parties := m.GetParties(); len(parties) > 1 && len(slices.Compact(slices.Sorted(slices.Values(parties)))) < len(parties) {
		return false
	}
	if m.GetNext() >= maxNumber || m.GetNext() < uint64(len(m.GetPosts())) {
		return false
	}
	for i, post := range m.GetPosts() {
		if post.Number+uint64(len(m.Posts)-i) != m.Next {
			return false
		}
	}
	return true
}

// HasRoomFor reports whether the home may take an actor's Save, whose outbox may be nil.
//
// A party that is followed has sockets, which gateways count. An absent one has only its host's word, and stays in every
// leader's memory until that host closes it. So while a namespace's absent parties take too much, no Save adds to them.
// Nor does one add a party that is followed, which would be absent as soon as its socket had closed.
func (o *Outboxes) HasRoomFor(key string, m *wire.Outbox) bool {
	if len(m.GetParties()) == 0 || !o.Crowded(key) {
		return true
	}
	x := o.boxes[key]
	if x == nil {
		return false
	}
	absent := 0
	for _, party := range m.Parties {
		if _, followed := x.find(party); !followed {
			absent++
		}
	}
	return absent <= x.absentCount && len(m.Parties) <= len(x.stored.Parties)
}

// GoesBack reports whether a Save's outbox, which may be nil, takes back numbers that were saved in this term. No honest
// host's does. Each such Save would erase a range, and every one of those slows all reads of the node's store for a while.
func (o *Outboxes) GoesBack(key string, m *wire.Outbox) bool {
	x := o.boxes[key]
	return m != nil && x != nil && x.knowsNext && m.Next-uint64(len(m.Posts)) < x.next
}

// mayStorePosts reports whether the posts of a key's namespace take less than this shard's part of its quota of state.
// Beyond that they go only to the followers that have caught up. Any other finds them gone, as if they had been trimmed.
func (o *Outboxes) mayStorePosts(key string) bool {
	namespace := wire.NamespaceOf(key)
	posted := o.posted[namespace]
	return posted < leastPostBytes || o.t.Elsewhere == nil ||
		int64(posted) < o.t.Elsewhere(namespace).Quotas.StateBytes/int64(o.t.Cluster.Shards)
}

// countPosts sets the bytes that an outbox has stored before its mark, and since.
func (o *Outboxes) countPosts(x *box, older, since int) {
	namespace := wire.NamespaceOf(x.key)
	if o.posted[namespace] += older + since - x.older - x.bytes; o.posted[namespace] == 0 {
		delete(o.posted, namespace)
	}
	x.older, x.bytes = older, since
}

// Crowded reports whether the absent parties of a key's namespace take all the memory that they may.
func (o *Outboxes) Crowded(key string) bool {
	return o.t.AbsentPartyBytes > 0 && o.abandoned[wire.NamespaceOf(key)] >= o.t.AbsentPartyBytes
}

// charge counts the memory of an outbox that has so many absent parties.
func (o *Outboxes) charge(x *box, absent int) {
	bytes := 0
	if absent > 0 {
		bytes = boxBytes + len(x.key) + absent*partyBytes
	}
	if bytes != x.charged {
		namespace := wire.NamespaceOf(x.key)
		if o.abandoned[namespace] += bytes - x.charged; o.abandoned[namespace] == 0 {
			delete(o.abandoned, namespace)
		}
	}
	x.charged, x.absentCount = bytes, absent
}

// Save writes the outbox's share of a Save that the home has taken, and pushes its posts once their host has heard of the commit.
func (o *Outboxes) Save(b *wire.Binding, m *wire.Outbox) {
	x := o.box(b)
	if !x.knowsNext {
		x.next, x.knowsNext = o.head(x.state).Next, true
	}
	// A trim goes only as far as the numbers do, so posts beyond them would stay for ever. An honest host goes back only
	// when it repeats a Save to a new leader, and then writes the same posts again.
	if first := m.Next - uint64(len(m.Posts)); first < x.next {
		o.states.EraseRange(x.state, postsKey(first+1), postsKey(x.next+1))
	}
	x.next = m.Next
	head := &wire.Outbox{Epoch: m.Epoch, Next: m.Next, Parties: m.Parties}
	o.states.Write(x.state, &wire.Entry{Key: []byte{wire.OutboxKey}, Value: wire.Marshal(head)})
	if len(m.Posts) > 0 {
		x.withheld = append(x.withheld, m)
	}
	if o.setParties(x, m.Parties); len(m.Posts) == 0 {
		return
	}
	stored := 0
	if o.mayStorePosts(x.key) {
		value := wire.Marshal(&wire.Outbox{Posts: m.Posts})
		o.states.Write(x.state, &wire.Entry{Key: []byte(postsKey(m.Next)), Value: value})
		stored = len(value)
	}
	if x.saving += stored; !x.listed || x.misstated() {
		o.list(x)
	}
	o.t.Then(func() {
		if x.saving -= stored; o.boxes[x.key] != x {
			return // end sees to its posts
		}
		o.fill(x)
		o.onceWitnessed(x.key, func() { o.release(x, m) })
		if o.countPosts(x, x.older, x.bytes+stored); x.bytes >= burstBytes || x.bytes >= keepBytes && !x.outran {
			o.trim(x)
		}
	})
}

// fill notes that an outbox may have posts, and sees that they will be trimmed.
func (o *Outboxes) fill(x *box) {
	if !x.filled {
		x.filled = true
		o.t.Timers.Set(&x.trimming, o.t.Now+keepFor)
	}
}

// trim erases the posts that were there at the last trim.
func (o *Outboxes) trim(x *box) {
	older := false
	o.states.Scan(x.state, string(rune(wire.PostsPrefix)), nil, func(key, _ []byte) bool {
		older = lead.ParseNumber(key) <= x.mark
		return false
	})
	if older {
		o.t.Note("trimmed an outbox")
		o.states.EraseRange(x.state, postsKey(0), postsKey(x.mark+1))
	}
	next := o.head(x.state).Next
	newer, left := next > x.mark, x.bytes
	if x.mark == 0 { // the posts that it came with are still there
		left += x.older
	}
	x.mark, x.outran, x.filled = next, false, false
	o.t.Timers.Stop(&x.trimming)
	if newer {
		o.countPosts(x, left, 0)
		o.fill(x)
	} else {
		o.countPosts(x, 0, 0)
	}
	for _, f := range x.followers {
		if f.live && f.told < f.next {
			o.push(f, &wire.Push{}) // or it would one day ask for posts that never concerned it, and find them gone
		}
	}
	if o.review(x); o.boxes[x.key] == x && x.listed && x.misstated() {
		o.list(x)
	}
}

func (x *box) postBytes() int64 { return int64(x.older + x.bytes + x.saving) }

// misstated reports whether a later leader would count an outbox's posts wrongly by more than an eighth.
// To keep the count exact would take one more write for every Save.
func (x *box) misstated() bool {
	off := x.postBytes() - x.stored.PostBytes
	return max(off, -off) > x.postBytes()/8
}

func (o *Outboxes) setParties(x *box, parties []string) {
	if slices.Equal(parties, x.stored.Parties) {
		return
	}
	x.stored.Parties = parties
	o.list(x)
	o.review(x)
}

func (o *Outboxes) list(x *box) {
	x.listed, x.stored.PostBytes = true, x.postBytes()
	o.t.Put(lead.Audiences, x.key, x.stored)
}

// review follows any change of an outbox's parties or followers. It starts the wait to sweep a party that nobody follows
// for, and forgets an outbox that has nothing left.
func (o *Outboxes) review(x *box) {
	if o.boxes[x.key] != x {
		return
	}
	was, absent := x.absent, 0
	x.absent = nil
	for _, party := range x.stored.Parties {
		if _, followed := x.find(party); followed {
			continue
		}
		if x.absent == nil {
			x.absent = map[string]time.Duration{}
		}
		since, ok := was[party]
		if !ok {
			since = o.t.Now
		}
		x.absent[party] = since
		absent++
	}
	o.charge(x, absent)
	switch {
	case len(x.stored.Parties)+len(x.followers)+len(x.withheld) == 0 && !x.filled:
		o.remove(x)
	case x.absent == nil:
		o.t.Timers.Stop(&x.sweeping)
	case was == nil:
		o.t.Timers.Set(&x.sweeping, o.t.Now+sweepAfter)
	}
}

// sweep has this node's gateway close the connections of absent parties, since only a gateway can call an actor.
// Doing so wrongly costs their clients a reconnect, and nothing else.
func (o *Outboxes) sweep(x *box) {
	if b := o.dir.Binding(x.key); o.dir.Owns(b) && o.outdated(b) {
		o.end(x, nil) // its connections are erased when it next wakes, and a sweep must not wake it for that
		return
	}
	o.t.Timers.Set(&x.sweeping, o.t.Now+sweepEvery)
	left := maxSwept
	for _, party := range x.stored.Parties {
		if since, absent := x.absent[party]; absent && o.t.Now >= x.sweepAt(since) {
			o.t.SendNow(o.t.Self, &wire.Sweep{Key: x.key, Id: x.stored.Id, Party: party})
			if left--; left == 0 {
				return
			}
		}
	}
}

func (o *Outboxes) remove(x *box) {
	if x.listed {
		o.t.Delete(lead.Audiences, x.key)
	}
	o.charge(x, 0)
	o.dropEphemeral(x)
	o.countPosts(x, 0, 0)
	delete(o.boxes, x.key)
	o.t.Timers.Stop(&x.sweeping)
	o.t.Timers.Stop(&x.trimming)
}

// Arrive takes on the connections and the posts of an actor that has just moved here.
// Its posts are dropped if the namespace has no room for them, as those of a Save would be.
func (o *Outboxes) Arrive(b *wire.Binding, postBytes int, absences []*wire.Absence) {
	if head := o.head(states.Of(b)); head.Epoch != 0 || head.Next != 0 {
		x := o.box(b)
		x.stored.Parties = head.Parties
		if postBytes > 0 && !o.mayStorePosts(x.key) {
			o.erasePosts(x.state)
		} else {
			o.countPosts(x, postBytes, 0)
		}
		o.list(x)
		o.review(x)
		o.resumeAbsences(x, absences)
	}
}

// HasParties reports whether a key's actor has connections.
func (o *Outboxes) HasParties(key string) bool {
	x := o.boxes[key]
	return x != nil && len(x.stored.Parties) > 0
}

// Abandon has the connections closed that an actor has brought from a home that is out of reach. Their posts were not copied,
// so the outbox gets a new epoch, which no gateway can follow.
func (o *Outboxes) Abandon(b *wire.Binding, parties []string) {
	o.states.Write(states.Of(b), &wire.Entry{Key: []byte{wire.OutboxKey}, Value: wire.Marshal(&wire.Outbox{Epoch: b.Generation, Parties: parties})})
	x := o.box(b)
	o.setParties(x, parties)
	for party := range x.absent {
		x.absent[party] -= longestAbsence
	}
	o.t.Timers.Set(&x.sweeping, o.t.Now)
}

// Depart tells an actor's followers that it has moved or been destroyed, after all that it posted here.
func (o *Outboxes) Depart(next *wire.Binding) {
	if x := o.boxes[next.Key]; x != nil {
		// The posts of earlier leaders must be read while the store still has them. See end for who witnesses them.
		o.departing = true
		o.vet(x)
		o.departing = false
		if next.Destroyed && x.postBytes() > 0 { // nobody reads them again, and its remains are charged to nobody
			o.erasePosts(x.state)
		}
		o.end(x, next)
	}
}

// Erase ends an actor's outbox, whose last posts may have been lost. The next has another epoch, so that no follower
// takes a new post for one that it has had under the same number.
func (o *Outboxes) Erase(b *wire.Binding) {
	if x := o.boxes[b.Key]; x != nil {
		o.end(x, nil)
	}
	o.erasePosts(states.Of(b))
	o.states.Write(states.Of(b), &wire.Entry{Key: []byte{wire.OutboxKey}, Deleted: true})
}

func (o *Outboxes) erasePosts(state states.Copy) { o.states.ErasePrefix(state, wire.PostsPrefix) }

// Clear ends every actor's sockets, after a loss of data that affects them all.
func (o *Outboxes) Clear() {
	o.t.Clear(lead.Audiences) // one write, however many actors have sockets
	for _, key := range slices.Sorted(maps.Keys(o.boxes)) {
		o.boxes[key].listed = false
		o.end(o.boxes[key], nil)
	}
}

func (o *Outboxes) end(x *box, next *wire.Binding) {
	o.remove(x)
	x.erased = next == nil
	o.t.Then(func() {
		// Other datacenters have voted on a move or a destroy, and are witnesses of all before it.
		if last := len(x.withheld) - 1; next != nil && last >= 0 {
			o.release(x, x.withheld[last])
		}
		for _, f := range slices.Clone(x.followers) {
			o.push(f, &wire.Push{Binding: next, Gone: next == nil})
			o.unfollow(f)
		}
	})
}
