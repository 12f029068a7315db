package residency

import (
	"bytes"
	"time"

	"berth.dev/berth/internal/shard/lead"
)

// arrivalPatience is far longer than an old home goes on with a move that sends no page.
const arrivalPatience = time.Minute

// stalledArrivals finds the moves to this datacenter that were given up. Their pages would otherwise stay until the actor next moved.
type stalledArrivals struct {
	seen   []seenArrival // one page of the table
	next   []byte
	seenAt time.Duration
}

type seenArrival struct {
	key    string
	record []byte
}

// look returns the keys whose arrivals have not changed since it last read them, and reads the next.
func (s *stalledArrivals) look(t *lead.Term) (stalled []string) {
	if t.Now < s.seenAt+arrivalPatience {
		return nil
	}
	for _, a := range s.seen {
		if record, ok := t.Read(lead.Arrivals, a.key); ok && bytes.Equal(record, a.record) {
			stalled = append(stalled, a.key)
		}
	}
	from := s.next
	*s = stalledArrivals{seenAt: t.Now}
	t.Scan(lead.Arrivals, "", from, func(key, value []byte) bool {
		if len(s.seen) == maxMoving {
			s.next = bytes.Clone(key)
			return false
		}
		s.seen = append(s.seen, seenArrival{string(key), bytes.Clone(value)})
		return true
	})
	return stalled
}
