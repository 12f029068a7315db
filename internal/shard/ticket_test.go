package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *backupStage) ticket() *wire.Ticket {
	return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_TICKET, Key: savedKey}).(*wire.Answer).Ticket
}

func (s *backupStage) usesTicket(ticket *wire.Ticket, user uint64) bool {
	return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_TICKET, Key: savedKey, Ticket: ticket, Token: user}).(*wire.Answer).Error == nil
}

// Other tickets are used meanwhile, so that the leader forgets what it may.
func TestATicketIsUsedOnce(t *testing.T) {
	s := &backupStage{stage: newStage(t, 3), T: t}
	var used []*wire.Ticket
	for range 12 {
		ticket := s.ticket()
		s.run(wire.MaxTimeout / 2)
		for range 2 { // the first answer is lost
			if !s.usesTicket(ticket, 1) {
				t.Fatal("the first copy of a request is refused")
			}
		}
		used = append(used, ticket)
		for _, ticket := range used {
			if s.usesTicket(ticket, 2) {
				t.Fatalf("a second copy may start, %v after its ticket was given out", s.leaders[0].t.Age()-time.Duration(ticket.IssuedAt))
			}
		}
	}
}

func TestANewLeaderTakesNoOldTicket(t *testing.T) {
	s := &backupStage{stage: newStage(t, 3), T: t}
	ticket := s.ticket()
	s.usesTicket(ticket, 1)
	s.changeLeader(0)
	s.run(wire.MaxTimeout / 2)
	for range 2 { // before it has given out one of its own, and after
		if s.usesTicket(ticket, 2) || s.usesTicket(new(wire.Ticket), 2) {
			t.Fatal("a second copy may start")
		}
		s.ticket()
	}
}
