package directory

import (
	"fmt"
	"slices"
	"strings"

	"berth.dev/berth/internal/wire"
)

// The disks of a new cluster say that their shards have never voted. A copy from before their first start says the same,
// whatever has happened since. So that is not taken on the disks' word either: a new shard takes part in nothing until a quorum
// of the other datacenters has shown that it had heard no beat of the shard, and has saved one.
//
// The quorum is that of a rejoin, and any two of those overlap. So if the shard has ever been founded, some member of the second
// quorum shows a beat that the copy has not told, which is a loss like any other.

// founded reports whether a shard is past that check. One that has rejoined has been through a stricter one.
func founded(progress *wire.Progress, dc wire.DC) bool {
	return progress.Founded || progress.Seats[dc].Life > 0
}

func (d *Directory) founded() bool { return founded(&d.t.Progress, d.t.DC()) }

// hasServed reports whether a shard has been founded, or has finished a rejoin. Until then its disks hold no actor and no vote.
func hasServed(progress *wire.Progress, dc wire.DC) bool {
	return progress.Founded || lifeOf(progress.Seats[dc].Beat) > 0
}

// forgetBeatsIfEmpty is for disks that were only marked as new, as a witness of a loss has shown. With the beats that the shard has
// counted since, they would pass for old ones: its actors would not be held for a restore, and it would count as a witness of bindings.
func (d *Directory) forgetBeatsIfEmpty() {
	if d.t.Progress.LossWitnessed && !hasServed(&d.t.Progress, d.t.DC()) {
		d.own().Beat = 0
	}
}

// onlyMarkedAsNew reports whether a surveyed peer has such disks, though no witness may have reached it yet: they have never served,
// and a datacenter to which they have told no beat has heard one. If the peer has told it one since, its next answer will say so.
//
// It does not compare the beats. Those go on rising, so of two new peers the one that answered first would always seem to have lost some.
func (d *Directory) onlyMarkedAsNew(p *peer) bool {
	theirs := p.survey.first.Progress
	if hasServed(theirs, p.dc) {
		return false
	}
	heardUntold := func(by wire.DC, progress *wire.Progress) bool {
		return progress.Seats[p.dc].Beat > 0 && theirs.Seats[by].Told == 0
	}
	return heardUntold(d.t.DC(), &d.t.Progress) || slices.ContainsFunc(d.peers, func(other *peer) bool {
		return other != p && other.answered() && heardUntold(other.dc, other.survey.first.Progress)
	})
}

// exchangesBeats reports whether a message is of the two kinds that a shard needs in order to be founded.
func exchangesBeats(m wire.Message) bool {
	switch m.(type) {
	case *wire.Renew, *wire.Grant:
		return true
	}
	return false
}

// advanceFounding takes the highest beat that a peer has heard, which is not above what it was told.
func (d *Directory) advanceFounding(p *peer, heard uint64) {
	switch {
	case d.founded():
	case heard > 0:
		p.confirmedFounding = true
		d.finishFounding()
	case p.seat.Told == 0: // the next Renew would tell it, but a new cluster need not wait for that
		d.BeatFor(p.dc)
		d.renew(p)
	}
}

func (d *Directory) finishFounding() {
	if d.founded() {
		return
	}
	confirmed := d.peersThat(func(p *peer) bool { return p.confirmedFounding })
	if d.vouchedBy(confirmed) || len(d.unconfirmed()) == 0 {
		d.t.Progress.Founded = true
		d.t.SaveProgress()
	}
}

func (d *Directory) unconfirmed() (names []string) {
	for _, p := range d.peers {
		if !p.confirmedFounding && !d.lost(p) {
			names = append(names, d.name(p.dc))
		}
	}
	return names
}

func (d *Directory) foundingObstacle() error {
	return fmt.Errorf("is new, and waits to hear from %s that it has never run before", strings.Join(d.unconfirmed(), ", "))
}
