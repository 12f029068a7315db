package gateway

import (
	"slices"

	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
)

// A call to a new key may find that other datacenters have claimed the key too. If it waited here for the decision, it
// would only then start on its round trip to the winner's home. So the gateway sends an early copy of the call to the home
// of each candidate (see shard/directory/candidate.go), and the copies wait for the decision there.
//
// Each copy is an ordinary forwarded call, pinned to its candidate's ID. A home runs it only once that ID is decided, and
// at most one candidate ever is, so at most one copy can run. When this datacenter learns the decision, the winner's copy
// becomes the request's current attempt. Until then the request is in doubt: any error says "maybe", and it is sent
// nowhere else.

// maxEarlyBody keeps a contested key from sending large bodies across the wide area several times.
const maxEarlyBody = 16 << 10

// earlyCopies is what a request has sent to candidates.
type earlyCopies struct {
	copies  []earlyCopy
	settled bool // it is known which of them, if any, can have run
}

type earlyCopy struct {
	attempt
	view  *mesh.View  // when it was sent
	reply *wire.Reply // held back until the copy is known to be the winner's
}

// wantsCandidates reports whether a request is a small call for which nothing has happened yet.
//
// A WebSocket's connect is never copied. If it failed while in doubt, its error would name no actor to send the close to,
// and the winner would list the connection for as long as this gateway had any other socket to it.
func (r *request) wantsCandidates() bool {
	return r.Op == wire.Op_CALL && r.creates() && !r.Stream && r.Method != wire.SocketMethod && len(r.Body) <= maxEarlyBody &&
		!r.maybe && r.learned == nil && r.Tombstone == 0 && (r.early == nil || !r.early.settled)
}

// inDoubt reports whether an early copy may have run, on an actor that is not yet known.
func (r *request) inDoubt() bool { return r.early != nil && !r.early.settled }

// sendEarly sends a copy of a call to a candidate's home, if the way there is clear. The request goes on waiting for its Ask.
func (g *Gateway) sendEarly(r *request, candidate *wire.Binding) {
	if !r.wantsCandidates() || r.early.to(candidate.Id) != nil || g.now >= r.deadline {
		return
	}
	view := g.View()
	node := view.Leader(candidate.Home, g.Shard)
	if node == 0 || view.Via(node) == 0 || view.CutOff(candidate.Home) {
		return
	}
	w := g.wayTo(node)
	if w.Shut(g.now) || g.limit.Shut(g.now) || g.creates.Shut(g.now) { // copies would add to an overload
		return
	}
	r.lastSeq++
	m := g.callMessage(r, r.lastSeq, candidate.Id)
	m.Version, m.Timing = candidate.Version, r.timingForGateway()
	if !g.transmit(node, m) {
		return
	}
	g.Note("sent a call to a candidate")
	if r.early == nil {
		r.early = new(earlyCopies)
	}
	sent := attempt{seq: r.lastSeq, to: node, via: view.Via(node), acts: true, wasEarly: true, id: candidate.Id, way: w, sent: g.now}
	r.early.copies = append(r.early.copies, earlyCopy{attempt: sent, view: view})
}

// to returns the copy that was sent to an actor, or nil.
func (e *earlyCopies) to(id string) *earlyCopy {
	return e.find(func(c earlyCopy) bool { return c.id == id })
}

// numbered returns the copy that was sent under a number, or nil.
func (e *earlyCopies) numbered(seq uint64) *earlyCopy {
	return e.find(func(c earlyCopy) bool { return c.seq == seq })
}

func (e *earlyCopies) find(match func(earlyCopy) bool) *earlyCopy {
	if e == nil {
		return nil
	}
	i := slices.IndexFunc(e.copies, match)
	if i < 0 {
		return nil
	}
	return &e.copies[i]
}

// settleEarly takes the key's binding, for a request that is in doubt. It returns false if no copy can have run, and the
// request must go on as if none had been sent.
func (g *Gateway) settleEarly(r *request, m *wire.Answer) (handled bool) {
	b := m.Binding
	winner := r.early.to(b.GetId())
	switch {
	case winner != nil:
		r.early.settled = true
		if b.Live() && b.Home != g.Self.DC() {
			g.routes.put(r.Key, g.routeOf(m))
		}
		g.adopt(r, winner, b)
		return true
	case b.GetVersion() == 1:
		g.Note("sent a call only to candidates that lost")
		r.early.settled = true
		return false
	}
	// The key has already had another actor, which may have been a candidate and have run the call. To call the
	// present one might run it twice. The request stays in doubt until the outcome query clears it.
	g.inquire(r, b)
	return true
}

// adopt makes the winner's copy the request's current attempt.
func (g *Gateway) adopt(r *request, winner *earlyCopy, b *wire.Binding) {
	g.Note("adopted a call to a candidate")
	c := *winner
	r.early.copies = slices.DeleteFunc(r.early.copies, func(other earlyCopy) bool { return other.seq == c.seq })
	g.leaveWay(r)
	r.attempt = c.attempt
	r.way.load += r.cost
	g.waitFor(r, r.to)
	g.timers.Set(&r.timer, min(r.deadline, r.sent+timeoutRemote))
	switch {
	case c.reply != nil:
		g.leaveWay(r) // the time for which the reply was held here is no queue on the way
		g.onReply(r, c.to, c.reply)
	case c.view != g.View() || b.Version != 1: // a link may have lost the copy, or its actor may have left that home
		g.again(r)
	}
}
