package balance

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A node's WebSockets go to its neighbours when it restarts, and nothing would bring them back. A node cannot pass a socket on.
// It can only close one, and hope that the client's next connection goes elsewhere. So it does that slowly, only if it already has sockets
// when a neighbour starts, and only as far as that is seen to help. journal/spreading-sockets.md has the options.
const (
	// Newcomer is how long after its start a node may have sockets closed for its sake.
	Newcomer = 10 * time.Minute
	// A node closes some while it has this much more than the mean, as a share and in number.
	tooMany, leastExcess = 0.15, 500
	// It closes at most this share of its sockets in a second.
	closingRate = 0.005
	// It closes one this often even if none has moved, since that may only have been chance.
	tryEvery = 5 * time.Second
)

// Spreader says how many sockets its node should close. The zero value is ready to use.
type Spreader struct {
	newcomers, own int // at the last step
	spreading      bool
	// These count from when it began: the sockets that it has closed, the fewest that a newcomer has had,
	// and the most that all the other nodes have.
	closed, fewest, elsewhere int
	triedAt                   time.Duration
}

// Step is called once a second, with the node's own count and the words of its neighbours that are fit to take more.
func (s *Spreader) Step(now time.Duration, own int, neighbours []*wire.SocketCount) (toClose int) {
	nodes, newcomers, total, fewest := 1+len(neighbours), 0, own, own
	for _, n := range neighbours {
		if total += int(n.Count); n.Newcomer {
			newcomers, fewest = newcomers+1, min(fewest, int(n.Count))
		}
	}
	// Sockets that come to a node while its neighbours serve have chosen it, and would come back.
	if newcomers > s.newcomers && s.own > leastExcess {
		s.spreading, s.closed, s.fewest, s.elsewhere = true, 0, fewest, 0
	}
	mean := total / nodes
	s.newcomers, s.own = newcomers, own
	s.spreading = s.spreading && newcomers > 0 && fewest < mean
	if !s.spreading || own <= mean+max(leastExcess, int(tooMany*float64(mean))) {
		return 0
	}
	s.elsewhere, s.fewest = max(s.elsewhere, total-fewest), min(s.fewest, fewest)
	moved := min(s.elsewhere-(total-fewest), fewest-s.fewest) // either alone may be users who come or go
	// Behind a balancer that chooses at random, the newcomer gets one of so many as there are nodes.
	toClose = max(0, min(int(closingRate*float64(own)), 2*nodes*moved-s.closed))
	if toClose == 0 && now >= s.triedAt+tryEvery {
		toClose, s.triedAt = 1, now
	}
	s.closed += toClose
	return toClose
}
