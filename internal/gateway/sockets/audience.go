package sockets

import "berth.dev/berth/internal/wire"

// Audience takes a broadcast once for all the clients that subscribe to it, so that a gateway's work does not grow with
// their number. Its methods must not block, or call back.
type Audience interface {
	// Takes reports whether a message is of a kind that it can share.
	Takes(*wire.Post) bool
	// Deliver is Client.Deliver for every subscriber. One that is too far behind takes no more, and has Socket.Drop called.
	Deliver(*wire.Post)
	// Offer is Client.Offer for every subscriber.
	Offer(*wire.Post)
}

// audience is a party's open sockets. Those that need nothing but each next broadcast subscribe.
// A socket that needs anything else is taken out for that, and subscribes again at the next broadcast for which it is ready.
type audience struct {
	shared     Audience  // nil until a socket has opened
	open       []*Socket // the subscribers come first
	subscribed int
	next       uint64 // the first post that the subscribers have not had. Their own counts stand still meanwhile
}

func (a *audience) add(k *Socket) { k.place, a.open = len(a.open), append(a.open, k) }

func (a *audience) remove(k *Socket) {
	a.unsubscribe(k)
	last := len(a.open) - 1
	a.move(k, last)
	a.open[last], a.open = nil, a.open[:last]
}

// move has a socket change places with another.
func (a *audience) move(k *Socket, to int) {
	other := a.open[to]
	a.open[k.place], other.place = other, k.place
	a.open[to], k.place = k, to
}

// unsubscribe must precede any use of an open socket's count of posts.
func (a *audience) unsubscribe(k *Socket) {
	if k.place < a.subscribed {
		a.subscribed--
		a.move(k, a.subscribed)
		k.next = a.next
		k.client.Unsubscribe()
	}
}

// prepare reports whether a broadcast is to be shared. Afterwards, the sockets that do not subscribe must be given it one by one.
func (a *audience) prepare(post *wire.Post) (share bool) {
	switch {
	case post.Number < a.next: // the party has been rewound for another socket
		return false
	case len(a.open) < 2, post.Size > 0, post.Code != 0, !a.shared.Takes(post):
		for a.subscribed > 0 {
			a.unsubscribe(a.open[a.subscribed-1])
		}
		return false
	}
	a.next = post.Number
	for i := a.subscribed; i < len(a.open); i++ {
		if k := a.open[i]; k.next <= post.Number && len(k.held.posts) == 0 {
			a.move(k, a.subscribed)
			a.subscribed++
			k.client.Subscribe()
		}
	}
	return true
}

// eachOther visits the sockets that do not subscribe. It goes backwards, since a slow reader leaves.
func (a *audience) eachOther(visit func(*Socket)) {
	for i := len(a.open) - 1; i >= a.subscribed; i-- {
		visit(a.open[i])
	}
}
