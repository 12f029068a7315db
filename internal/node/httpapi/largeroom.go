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

// largeRoom is the part of a backlog that large messages take. Half of the pool is first come, first served, and a slow reader
// keeps that for as long as it reads. So a reserve beyond it is only for recipients who have no other large message waiting.
// The rest is left to small messages, which cannot wait for room.
type largeRoom struct {
	share     *limit.Share
	waiting   map[recipient]int  // messages
	inReserve map[*wire.Post]int // what each was charged
	reserved  int                // the sum of those
}

func newLargeRoom(share *limit.Share) largeRoom {
	return largeRoom{share: share, waiting: map[recipient]int{}, inReserve: map[*wire.Post]int{}}
}

// take counts a message that so many other sockets hold already, or refuses to.
func (r *largeRoom) take(post *wire.Post, by recipient, others int) bool {
	switch {
	case others > 0:
		r.share.Add(slotBytes)
	case !r.share.Tight() && r.leavesReserve(post, by) && r.share.TakeAtLeastOnce(r.cost(post)):
	case r.waiting[by] > 0 || !r.takeReserve(post):
		return false
	}
	r.waiting[by]++
	return true
}

// cost is at most half of the pool. On a small node, one message would otherwise leave no room for those behind it.
func (r *largeRoom) cost(post *wire.Post) int { return min(int(post.Size), r.half()) }

func (r *largeRoom) half() int { return int(r.share.PoolSize() / 2) }

func (r *largeRoom) leavesReserve(post *wire.Post, by recipient) bool {
	return r.waiting[by] == 0 || r.share.Held()+r.cost(post) <= r.half()+smallUnwritten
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
	if r.waiting[by]--; r.waiting[by] == 0 {
		delete(r.waiting, by)
	}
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
