package shard

import "berth.dev/berth/internal/wire"

// onStandbyFrame hands a message about copies of actors' state to the part that it is for.
func (l *Leader) onStandbyFrame(from wire.DC, body wire.Message) {
	switch m := body.(type) {
	case *wire.Deltas, *wire.FindCopy, *wire.FetchCopy, *wire.ReleaseCopies, *wire.LostWatermarks:
		l.holder.Receive(from, body)
	case *wire.DeltasAck:
		l.sender.OnAck(from, m)
	case *wire.ListProbe:
		l.keeper.OnProbe(from, m)
	case *wire.SpareCopies:
		l.releaser.OnSpare(from, m)
	case *wire.FoundCopy, *wire.FetchedCopy:
		l.home.Recovery.Receive(from, body)
	}
}
