package gateway

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// A limiter shuts only after some replies. By then a crowd of large calls may be more than a slow machine can carry before
// their deadlines, and each would time out, in doubt. A client limits its own, but there may be many clients, and a caller
// over HTTP has no limit. So a namespace's large calls also take turns here, on their way to this datacenter's hosts.
//
// A call takes room on the way to its host, and then at this node. Each limit goes by its own lag, or one busy host would
// hold back the calls to all.
//
// Calls to a home abroad take no room, or two datacenters could each fill theirs with calls that wait for the other's.

const (
	// minLargeRoom is small, since a datacenter has a gateway for each shard at each node.
	minLargeRoom = 1 << 20
	// A limit that is reached has grown in this long, unless something lags.
	roomGrowsIn = time.Second
	// A host's room is forgotten once it has been empty for this long.
	hostRoomLife = 10 * time.Second
)

// hostRoom limits one namespace's large calls to one host.
type hostRoom struct {
	limiter.LargeLimit
	calls              int // that hold some of it
	usedAt             time.Duration
	transit, transitAt time.Duration // of the last large call that was answered
}

// lag forgets a transit by the time that another like it would have ended. Slow handlers may give no newer one for seconds.
func (h *hostRoom) lag(now time.Duration) time.Duration {
	if now-h.transitAt > 2*h.transit {
		return 0
	}
	return h.transit
}

func (t *tenant) roomAt(now time.Duration, host wire.Addr) *hostRoom {
	h := t.hostRooms[host]
	if h == nil {
		h = &hostRoom{LargeLimit: limiter.LargeLimit{Least: t.large.Least}}
		t.hostRooms[host] = h
	}
	h.usedAt = now
	return h
}

// nodeLag leaves out the wait to be read. From a Go or Node.js client that includes the upload, so those on slow links would keep the room small.
// A node that is behind with its reading is as late with its hosts' replies, which shows in their lag.
func (g *Gateway) nodeLag() time.Duration { return max(g.leaderWait(), runWaitWeight*g.runWait()) }

func (t *tenant) reviewRoom(now, nodeLag time.Duration) {
	t.large.Review(now, nodeLag)
	for host, h := range t.hostRooms {
		h.Review(now, h.lag(now))
		if h.calls == 0 && now-h.usedAt >= hostRoomLife {
			delete(t.hostRooms, host)
		}
	}
}

// room is where a call stands with its namespace's limit of large calls.
type room uint8

const (
	noRoom room = iota
	awaitsRoom
	holdsRoom // until it ends, so that it does not wait again to follow its actor
)

// findRoom reports whether a call may go to its host now. If not, it waits its turn.
// One that may have acted never waits. Nor does an actor's call to another, whose caller may hold the room.
func (g *Gateway) findRoom(r *request, host wire.Addr) bool {
	if r.room == noRoom && limiter.IsLarge(len(r.Body)) && !r.maybe && len(r.Chain) == 0 && g.mayWaitForRoom(r, host) {
		r.roomHost = host
		g.takeRoom(r)
		if r.room == noRoom {
			r.room, r.waited, g.awaitingRoom = awaitsRoom, true, append(g.awaitingRoom, r)
		}
	}
	if r.room != awaitsRoom {
		return true
	}
	g.next(r)
	g.timers.Set(&r.timer, r.admitBy())
	return false
}

// mayWaitForRoom is false for a call that would be refused before the room could grow, though nothing lags.
// It would be refused for nothing but others' slow handlers.
func (g *Gateway) mayWaitForRoom(r *request, host wire.Addr) bool {
	h := r.tenant.roomAt(g.now, host)
	return r.admitBy()-g.now >= roomGrowsIn || r.tenant.large.Lags(g.nodeLag()) || h.Lags(h.lag(g.now))
}

func (g *Gateway) takeRoom(r *request) {
	if r.hostRoom == nil {
		h := r.tenant.roomAt(g.now, r.roomHost)
		if !h.Take(g.now, len(r.Body)) {
			return
		}
		r.hostRoom, h.calls = h, h.calls+1
	}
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
	if h := r.hostRoom; h != nil {
		h.Release(len(r.Body))
		h.calls--
	}
	r.room, r.hostRoom = noRoom, nil
}

// shareRoom sends the waiting calls for which there is room, oldest first, and those that may wait no longer.
func (g *Gateway) shareRoom() {
	var next []*request
	for _, r := range g.awaitingRoom {
		if g.now < r.admitBy() { // after a stall, replies make room before its timer can fire
			g.takeRoom(r)
			if r.room == awaitsRoom && !g.mayWaitForRoom(r, r.roomHost) {
				r.room = noRoom
			}
		}
		if r.room != awaitsRoom {
			next = append(next, r)
		}
	}
	g.awaitingRoom = slices.DeleteFunc(g.awaitingRoom, func(r *request) bool { return r.room != awaitsRoom })
	for _, r := range next {
		g.try(r)
	}
}
