package outbox

import "berth.dev/berth/internal/wire"

// An ephemeral message is pushed to the followers that have had every post before it, and is never stored.

const (
	// Ephemeral messages leave the rest of a channel's window to posts.
	ephemeralWindow = wire.PushWindow * 3 / 4
	// These bound the memory of those that wait, for one actor and for a shard.
	maxActorEphemeral, maxShardEphemeral = 2 << 20, 16 << 20
)

// ephemeralQueue is the messages that wait behind an outbox's withheld posts. A host sends them as soon as it has heard of
// the commit, which is before the leader knows that. So without the wait, none would ever follow a post of the same handler.
type ephemeralQueue struct {
	posts []*wire.Post
	bytes int
}

func footprint(post *wire.Post) int { return post.SizeVT() + 192 + 32*len(post.Except) }

// Ephemeral takes the messages of an actor's current generation.
func (o *Outboxes) Ephemeral(m *wire.Ephemeral) {
	x := o.boxes[m.Key]
	if x == nil {
		return
	}
	q, due := &x.ephemeral, m.Posts
	if len(x.withheld) > 0 {
		due = upTo(m.Posts, x.firstWithheld())
	}
	for _, f := range x.followers {
		if ephemeral := f.takeEphemeral(due); len(ephemeral) > 0 {
			o.push(f, &wire.Push{Ephemeral: ephemeral})
		}
	}
	for _, post := range m.Posts[len(due):] {
		if size := footprint(post); q.bytes+size <= maxActorEphemeral && o.ephemeralBytes+size <= maxShardEphemeral {
			q.posts, q.bytes, o.ephemeralBytes = append(q.posts, post), q.bytes+size, o.ephemeralBytes+size
		}
	}
}

// upTo returns the first messages, which come before the post with a number.
func upTo(ephemeral []*wire.Post, number uint64) []*wire.Post {
	for i, post := range ephemeral {
		if post.Number > number {
			return ephemeral[:i]
		}
	}
	return ephemeral
}

// dueEphemeral takes out the messages that wait for no post that is still withheld.
func (o *Outboxes) dueEphemeral(x *box) []*wire.Post {
	q, due := &x.ephemeral, x.ephemeral.posts
	if len(x.withheld) > 0 {
		due = upTo(due, x.firstWithheld())
	}
	for _, post := range due {
		q.bytes, o.ephemeralBytes = q.bytes-footprint(post), o.ephemeralBytes-footprint(post)
	}
	if q.posts = q.posts[len(due):]; len(q.posts) == 0 {
		q.posts = nil
	}
	return due
}

func (o *Outboxes) dropEphemeral(x *box) {
	o.ephemeralBytes, x.ephemeral = o.ephemeralBytes-x.ephemeral.bytes, ephemeralQueue{}
}

// takeEphemeral returns the messages that concern a follower, overtake no post that it lacks, and fit in its window.
func (f *follower) takeEphemeral(ephemeral []*wire.Post) (taken []*wire.Post) {
	if !f.takesEphemeral || !f.live {
		return nil
	}
	pushed := f.channel.pushed
	for _, post := range ephemeral {
		concerns := post.To == "" || wire.PartyOf(post.To) == f.party
		if concerns && post.Number <= f.next && pushed < f.channel.taken+ephemeralWindow && len(post.Data) <= wire.MaxPost {
			taken, pushed = append(taken, post), pushed+uint64(post.SizeVT())
		}
	}
	return taken
}
