package gateway

import "berth.dev/berth/internal/wire"

// Acknowledge takes the tickets of replies that have reached their caller. The next Tick passes them on to the homes that
// issued them, which can then drop their copies of those replies. Any may be lost.
func (g *Gateway) Acknowledge(tickets ...uint64) {
	room := wire.MaxTickets - len(g.tickets)
	g.tickets = append(g.tickets, tickets[:min(len(tickets), room)]...)
}

// acknowledging wraps the callback of a call whose idempotency key this gateway chose. Nobody else can retry that call.
func (g *Gateway) acknowledging(done func(*wire.Reply)) func(*wire.Reply) {
	return func(reply *wire.Reply) {
		if reply.Ticket != 0 {
			g.Acknowledge(reply.Ticket)
			reply.Ticket = 0
		}
		done(reply)
	}
}

func (g *Gateway) sendTickets() {
	if len(g.tickets) == 0 {
		return
	}
	byHome := make([][]uint64, len(g.Cluster.Datacenters))
	for _, ticket := range g.tickets {
		home := wire.TicketHome(ticket)
		if int(home) < len(byHome) {
			byHome[home] = append(byHome[home], ticket)
		}
	}
	g.tickets = g.tickets[:0]
	for home, tickets := range byHome {
		if len(tickets) > 0 {
			to := wire.LeaderAddr(wire.DC(home))
			g.Transmit(wire.Frame{From: g.Self, To: to, Shard: g.Shard, Body: &wire.Acknowledge{Tickets: tickets}, Lazy: true})
		}
	}
}
