package shard

import (
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A browser may send a request twice by itself, and a stream's run that is cancelled leaves no record. So a browser first gets a
// ticket, which both copies then carry, and a node starts the handler only if it is the first to use that up.
//
// Nothing is saved. A ticket is good only with the leader that gave it out, so one that forgets refuses, and never starts a second run.

// ticketLife is well above the time that a client may spend on opening a stream.
const ticketLife = 2 * wire.MaxTimeout

type tickets struct {
	issuer uint64 // 0 until the first is given out

	// Who used each ticket, by its number. The older half is dropped as a whole, once all its tickets have expired.
	recent, older map[uint64]uint64
	recentSince   time.Duration
}

func (ts *tickets) answer(t *lead.Term, m *wire.Ask) *wire.Answer {
	if m.Ticket != nil {
		return &wire.Answer{Seq: m.Seq, Error: ts.use(m.Ticket, m.Token, t.Age())}
	}
	if ts.issuer == 0 {
		ts.issuer = t.Random() | 1
	}
	return &wire.Answer{Seq: m.Seq, Ticket: &wire.Ticket{Datacenter: t.DC(), Issuer: ts.issuer, IssuedAt: int64(t.Age()), Number: t.Random()}}
}

// use succeeds again for the same user, since a gateway repeats an Ask whose answer was lost.
func (ts *tickets) use(ticket *wire.Ticket, user uint64, now time.Duration) *wire.Error {
	issuedAt := time.Duration(ticket.IssuedAt)
	if ts.issuer == 0 || ticket.Issuer != ts.issuer || issuedAt > now || issuedAt <= now-ticketLife {
		return wire.Errorf(wire.CodeStreamBroken, "the stream's ticket has expired, or its shard has changed its leader")
	}
	if ts.recent == nil || now-ts.recentSince >= ticketLife {
		ts.recent, ts.older, ts.recentSince = map[uint64]uint64{}, ts.recent, now
	}
	first, used := ts.recent[ticket.Number]
	if !used {
		first, used = ts.older[ticket.Number]
	}
	if used && first != user {
		return wire.Errorf(wire.CodeStreamBroken, "another copy of this request has had the stream")
	}
	ts.recent[ticket.Number] = user
	return nil
}
