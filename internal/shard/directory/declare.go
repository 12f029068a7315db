package directory

import (
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A lost datacenter looks like one that is cut off, so only an operator can say that it is lost.
//
// The declaration is not decided by consensus, because a shard that is rejoining cannot vote, and may be waiting for the very
// datacenter that is lost. It needs no consensus either. It is one number, the first life that is not lost, and of two such
// numbers the higher wins, so declarations cannot conflict.
//
// A declaration takes two steps. In the check, the shard that the operator asks polls the others, whether they are serving or
// rejoining. Once a majority has reported that it does not hear the datacenter, and nobody in reach does, the shard gives the
// number. In the second step it saves that. The operator is answered once a majority has saved it. The rest learn it from the
// messages that shards exchange anyway.
//
// A declaration cannot be withdrawn, and one shard may hear the datacenter where another does not. So the operator's node has
// every shard check it before it lets any save it: see node/declare.go. No shard refuses the second step, since others may
// have taken it already. A datacenter that returns between the two is stopped, just as if it had returned a moment later.

// unmetLives is how far a declaration reaches past the last life that its makers have met. A datacenter
// that is cut off may have met later ones, which never served, and would wait for them for ever.
const unmetLives = 64

// DeclareLost checks a declaration if firstLife is 0, and returns the number to save. Given that number, it saves it, and returns
// no error once a majority has. Until a step is done, each call takes it further and returns a retryable error, or a refusal.
func (d *Directory) DeclareLost(dc wire.DC, firstLife uint32) (_ uint32, err *wire.Error) {
	switch {
	case d.gone():
		return 0, wire.Errorf(wire.CodeUnavailable, "%v", errDeclaredLost)
	case dc == d.t.DC() || firstLife == 0 && d.hearing()&(1<<dc) != 0:
		return 0, d.stillHeard(d.t.DC(), dc)
	case firstLife == 0:
		firstLife, err = d.checkDeclaration(dc)
	default:
		err = d.saveDeclaration(dc, firstLife)
	}
	if err == nil {
		return firstLife, nil
	}
	poll := &wire.LossPoll{Term: d.t.NumberInLife(), AskedAt: int64(d.t.Now), FirstLives: d.declarations(), Seats: d.lives()}
	for _, p := range d.peers {
		d.t.Send(p.addr(), poll)
	}
	return 0, err
}

func (d *Directory) checkDeclaration(dc wire.DC) (firstLife uint32, _ *wire.Error) {
	reports, err := d.reportsOfSilence(dc)
	if err != nil {
		return 0, err
	}
	// Others may have met a replacement that this shard has not. Then it is the replacement that the operator means.
	latest := d.t.Life(dc)
	for _, r := range reports {
		latest = max(latest, r.Seats[dc].Life)
	}
	if latest < d.firstLife[dc] {
		return d.firstLife[dc], nil
	}
	return latest + unmetLives, nil
}

// saveDeclaration is safe to repeat however late, since a replacement's lives are not below the number.
func (d *Directory) saveDeclaration(dc wire.DC, firstLife uint32) *wire.Error {
	if firstLife > d.firstLife[dc] {
		d.t.Note("declared a loss")
		d.learnLoss(dc, firstLife)
	}
	saved := quorum.Of(d.t.DC()) // the answer waits for this shard's own commit
	for _, p := range d.peers {
		if p.dc != dc && d.reportedLately(p) && p.report.FirstLives[dc] >= firstLife {
			saved = saved.With(p.dc)
		}
	}
	if !d.consensus.Voters.Quorum(saved) {
		return &wire.Error{Code: wire.CodeUnavailable, Detail: "a majority has yet to save the declaration", Maybe: true}
	}
	return nil
}

func (d *Directory) reportedLately(p *peer) bool {
	return p.report != nil && d.t.Now-time.Duration(p.report.AskedAt) <= silence
}

// reportsOfSilence returns a recent report from every peer in reach, provided that none of them hears the datacenter and that
// they make a majority with this shard.
func (d *Directory) reportsOfSilence(dc wire.DC) ([]*wire.LossReport, *wire.Error) {
	if !d.knowsWhomItHears() {
		return nil, wire.Errorf(wire.CodeUnavailable, "still listening for %s", d.name(dc))
	}
	var reports []*wire.LossReport
	inReach := d.hearing()
	for _, p := range d.peers {
		switch {
		case inReach&(1<<p.dc) == 0:
		case !d.reportedLately(p):
			return nil, wire.Errorf(wire.CodeUnavailable, "%s has yet to say whether it hears %s", d.name(p.dc), d.name(dc))
		case p.report.Hears&(1<<dc) != 0:
			return nil, d.stillHeard(p.dc, dc)
		default:
			reports = append(reports, p.report)
		}
	}
	if reporting := quorum.Set(inReach).With(d.t.DC()); !d.consensus.Voters.Quorum(reporting) {
		err := d.noMajority(reporting)
		if voters := d.consensus.Voters.All(); voters.Len() == 2 && voters.Has(dc) {
			err.Detail += ". One of two voters cannot be declared lost: start new nodes under its nodes' names, on empty disks"
		}
		return nil, err
	}
	return reports, nil
}

func (d *Directory) stillHeard(by, dc wire.DC) *wire.Error {
	return wire.Errorf(wire.CodeStillHeard, "%s still hears %s", d.name(by), d.name(dc))
}

// hasListened reports whether this leader has led for long enough that silence means something. Without it, a live datacenter
// could be declared lost just after all the others had restarted.
func (d *Directory) hasListened() bool { return d.t.Now >= d.t.Inherited(silence) }

// knowsWhomItHears reports whether every datacenter has spoken, or is known to be silent. A new leader need not listen for one that
// its node has long found silent. In a large cluster some leader is nearly always new, and a declaration waits for every shard.
func (d *Directory) knowsWhomItHears() bool {
	if d.t.Silent == nil || d.hasListened() {
		return d.hasListened()
	}
	reached := d.peersThat(func(p *peer) bool { return !d.lost(p) && !d.t.Silent(p.dc) })
	return uint32(reached)&^d.hearing() == 0
}

// hearing has a bit for each datacenter that has really spoken of late, if only to rejoin. Unlike Hears, it assumes nothing.
func (d *Directory) hearing() (bits uint32) {
	for _, p := range d.peers {
		if !d.lost(p) && d.t.Now-p.spokeAt < silence {
			bits |= 1 << p.dc
		}
	}
	return bits
}

// onLossPoll confirms its lead before it answers, since a deposed leader hears nobody.
func (d *Directory) onLossPoll(from *peer, m *wire.LossPoll) {
	if !d.knowsWhomItHears() {
		return // the poll is repeated
	}
	report := &wire.LossReport{Term: m.Term, AskedAt: m.AskedAt, FirstLives: d.declarations(), Seats: d.lives(), Hears: d.hearing()}
	f := d.t.Frame(from.addr(), report)
	d.t.Confirm(func() { d.t.Transmit(f) })
}

func (d *Directory) onLossReport(from *peer, life uint32, m *wire.LossReport) {
	wellFormed := len(m.Seats) == len(d.firstLife) && len(m.FirstLives) == len(d.firstLife)
	if wellFormed && life >= d.firstLife[from.dc] && m.Term == d.t.NumberInLife() && m.AskedAt >= from.report.GetAskedAt() {
		from.report = m
	}
}
