package main

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/consensus"
	"berth.dev/berth/internal/wire"
)

// berth drives the real consensus package as the directory does. A claim rides in its binding's token.
type berth struct {
	lobby
	instance *consensus.Instance
}

func newBerth(s *site) voter {
	voters := quorum.Voters{Present: quorum.First(len(ranks))}
	return &berth{lobby{site: s}, consensus.New(&consensus.Config{Self: wire.DC(s.dc), Ranks: ranks, Voters: voters}, nil)}
}

func (b *berth) ask(c claim) {
	b.wait(c)
	if !b.decided && b.instance.Claim() == nil {
		b.carryOut(b.instance.Propose(&wire.Binding{Home: wire.DC(b.dc), Token: uint64(c)}))
	}
}

// receive need not answer latecomers with the decision, since it was broadcast and nothing is lost.
func (b *berth) receive(from int, message any) {
	switch m := message.(type) {
	case *wire.Consensus:
		if !b.decided {
			b.carryOut(b.instance.Step(wire.DC(from), m))
		}
	case *wire.Binding:
		b.learn(m)
	}
}

func (b *berth) carryOut(out consensus.Output) {
	if out.Save != nil {
		b.save()
	}
	for _, m := range out.Send {
		if m.To == consensus.Everyone {
			b.broadcast(m.Body)
		} else {
			b.send(int(m.To), m.Body)
		}
	}
	if out.Decided != nil {
		b.learn(out.Decided)
		b.broadcast(out.Decided)
	}
}

func (b *berth) learn(decision *wire.Binding) {
	if !b.decided {
		b.save()
	}
	b.decide(claim(decision.Token))
}
