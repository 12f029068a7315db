package gateway

import (
	"slices"

	"berth.dev/berth/internal/valve"
)

// A valve shuts only after some replies. By then a crowd of large calls may be more than a slow machine can carry before
// their deadlines, and each would time out, in doubt. A client limits its own, but there may be many clients, and a caller
// over HTTP has no limit. So a namespace's large calls also take turns here, on their way to this datacenter's hosts.
//
// Calls to a home abroad take no room, or two datacenters could each fill theirs with calls that wait for the other's.

// minLargeRoom is small, since a datacenter has a gateway for each shard at each node.
const minLargeRoom = 1 << 20

// room is where a call stands with its namespace's limit of large calls.
type room uint8

const (
	noRoom room = iota
	awaitsRoom
	holdsRoom // until it ends, so that it does not wait again to follow its actor
)

// findRoom reports whether a call may go to its host now. If not, it waits its turn.
// One that may have acted never waits. Nor does an actor's call to another, whose caller may hold the room.
func (g *Gateway) findRoom(r *request) bool {
	if r.room == noRoom && valve.IsLarge(len(r.Body)) && !r.maybe && len(r.Chain) == 0 {
		g.takeRoom(r)
		if r.room == noRoom {
			r.room, g.awaitingRoom = awaitsRoom, append(g.awaitingRoom, r)
		}
	}
	if r.room != awaitsRoom {
		return true
	}
	g.next(r)
	g.timers.Set(&r.timer, r.admitBy())
	return false
}

func (g *Gateway) takeRoom(r *request) {
	taken := r.tenant.large.Take(g.now, len(r.Body))
	if taken {
		r.room = holdsRoom
	}
}

// leaveRoom gives up the room or the place of a request that has ended.
func (g *Gateway) leaveRoom(r *request) {
	switch r.room {
	case awaitsRoom:
		g.awaitingRoom = slices.DeleteFunc(g.awaitingRoom, func(w *request) bool { return w == r })
	case holdsRoom:
		r.tenant.large.Release(len(r.Body))
	}
	r.room = noRoom
}

// shareRoom sends the waiting calls for which there is room, oldest first.
func (g *Gateway) shareRoom() {
	var next []*request
	for _, r := range g.awaitingRoom {
		if g.now < r.admitBy() { // after a stall, replies make room before its timer can fire
			g.takeRoom(r)
		}
		if r.room == holdsRoom {
			next = append(next, r)
		}
	}
	g.awaitingRoom = slices.DeleteFunc(g.awaitingRoom, func(r *request) bool { return r.room == holdsRoom })
	for _, r := range next {
		g.try(r)
	}
}
