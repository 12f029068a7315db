package sockets

import "berth.dev/berth/internal/wire"

var errSpreading = wire.Errorf(wire.CodeUnavailable, "the node has more than its share of sockets: connect again")

// maxDraws bounds the search for a socket that is at rest.
const maxDraws = 8

// roll is all the open sockets, in no order.
type roll []*Socket

func (r *roll) add(k *Socket) { k.onRoll, *r = len(*r), append(*r, k) }

func (r *roll) remove(k *Socket) {
	all, last := *r, len(*r)-1
	all[k.onRoll], all[last].onRoll = all[last], k.onRoll
	all[last], *r = nil, all[:last]
}

// Shed closes one socket as retryable, so that its client may come back to another node. It spares those that have messages under way.
func (s *Sockets) Shed() {
	for draw := 0; draw < maxDraws && len(s.open) > 0; draw++ {
		if k := s.open[s.Random()%uint64(len(s.open))]; len(k.unhandled)+len(k.held.posts) == 0 {
			k.drop(wire.CloseLost, wire.CloseReason(errSpreading))
			return
		}
	}
}
