package httpapi

import (
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// recipient is whom a message waits for: a token's subject or, if it has none, one socket.
type recipient struct {
	subject limit.Subject
	socket  *socket
}

type delivery struct {
	post *wire.Post
	to   recipient
}

// largeRoom is the part of a backlog that large messages take. Half of the pool is first come, first served, and a slow reader
// keeps that for as long as it reads. So a reserve beyond it is only for recipients who have no other large message waiting.
// The rest is left to small messages, which cannot wait for room.
type largeRoom struct {
	share     *limit.Share
	waiting   map[recipient]int  // messages
	copies    map[delivery]int   // how many of those are the same one
	inReserve map[*wire.Post]int // what each was charged
	reserved  int                // the sum of those
}

func newLargeRoom(share *limit.Share) largeRoom {
	return largeRoom{share: share, waiting: map[recipient]int{}, copies: map[delivery]int{}, inReserve: map[*wire.Post]int{}}
}

// take counts a message that so many other sockets hold already, or refuses to.
func (r *largeRoom) take(post *wire.Post, by recipient, others int) bool {
	switch {
	case others > 0 && !r.mayShare(post, by):
		return false
	case others > 0:
		r.share.Add(slotBytes)
	case !r.share.Tight() && (r.waiting[by] == 0 || r.leavesReserve(r.cost(post))) && r.share.TakeAtLeastOnce(r.cost(post)):
	case r.waiting[by] > 0 || !r.takeReserve(post):
		return false
	}
	r.waiting[by]++
	r.copies[delivery{post, by}]++
	return true
}

// mayShare keeps a slow reader from holding, through broadcasts that faster ones found room for, what it could not take alone.
func (r *largeRoom) mayShare(post *wire.Post, by recipient) bool {
	_, reserved := r.inReserve[post]
	return r.copies[delivery{post, by}] > 0 || r.waiting[by] == 0 || !reserved && r.leavesReserve(0)
}

// cost is at most half of the pool. On a small node, one message would otherwise leave no room for those behind it.
func (r *largeRoom) cost(post *wire.Post) int { return min(int(post.Size), r.half()) }

func (r *largeRoom) half() int { return int(r.share.PoolSize() / 2) }

func (r *largeRoom) leavesReserve(cost int) bool {
	return r.share.Held()+cost <= r.half()+smallUnwritten
}

func (r *largeRoom) takeReserve(post *wire.Post) bool {
	cost := min(int(post.Size), r.half()/2)
	if r.reserved+cost > r.half()/2 || !r.share.Take(cost) {
		return false
	}
	r.inReserve[post], r.reserved = cost, r.reserved+cost
	return true
}

func (r *largeRoom) giveBack(post *wire.Post, by recipient, others int) {
	countDown(r.waiting, by)
	countDown(r.copies, delivery{post, by})
	switch cost, reserved := r.inReserve[post]; {
	case others > 0:
		r.share.Return(slotBytes)
	case reserved:
		delete(r.inReserve, post)
		r.reserved -= cost
		r.share.Return(cost)
	default:
		r.share.Return(r.cost(post))
	}
}

func countDown[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
