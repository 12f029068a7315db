package shard

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// importPiece finds a key's actor as a call would, and so creates one here if there is none. Only an actor that was made
// for this very state is given it.
func (l *Leader) importPiece(m *wire.Restore, p *wire.Piece, done func(*wire.Verdict)) {
	source := &wire.Import{State: wire.HashKey(p.Id+lead.Number(m.Backup.Taken)) | 1, Token: m.Token}
	found := func(r directory.Result) {
		b := r.Binding
		madeForIt := b.GetImport().GetState() == source.State
		switch {
		case r.Err != nil:
			done(&wire.Verdict{Error: r.Err})
		case !b.Live() && madeForIt && (!m.Again || b.Import.Token == m.Token): // a repeat must not undo a destroy
			done(&wire.Verdict{Kind: wire.Verdict_DESTROYED})
		case !b.Live(): // a create must name the tombstone, so that a late copy of this question makes no actor
			done(&wire.Verdict{Kind: wire.Verdict_ELSEWHERE, Version: b.GetVersion()})
		case !madeForIt:
			done(&wire.Verdict{Kind: wire.Verdict_TAKEN})
		case m.Claim:
			done(&wire.Verdict{Kind: wire.Verdict_CLAIMED})
		case !l.dir.Owns(b):
			done(&wire.Verdict{Kind: wire.Verdict_ELSEWHERE, Home: l.t.NameOf(b.Home), Version: b.Version})
		default:
			// The rest of the piece is the history of another actor.
			page := &wire.Piece{Key: p.Key, Id: b.Id, Page: p.Page, Last: p.Last, Entries: p.Entries, HostVersion: p.HostVersion}
			l.home.Restore(home.Restore{
				Piece: page, Binding: b, Token: m.Token, Taken: m.Backup.Taken, Import: true,
				Done: func(kind wire.Verdict_Kind) {
					done(&wire.Verdict{Kind: kind, SwappedPages: l.home.SwappedPages(p.Key)})
				},
			})
		}
	}
	l.dir.Resolve(&directory.Query{
		Key: p.Key, Need: directory.Current, Version: p.Version, Create: p.Page == 0, Home: l.t.DC(), NamedHome: true, Import: source,
		HostVersion: p.HostVersion, Done: found, Expires: l.t.Now + askLife,
	})
}
