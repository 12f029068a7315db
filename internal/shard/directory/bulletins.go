package directory

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// bulletinsKey is in the table Progress.
const bulletinsKey = "bulletins"

// Bulletins keeps when each datacenter last lost data of this shard, and when it was last backed up. Each says so in its Renews,
// since the actors that concerns may have another home by now. It replaces its record, so what it returns may be used aside.
type Bulletins struct {
	t     *lead.Term
	saved *wire.Bulletins
}

func newBulletins(t *lead.Term) *Bulletins {
	b := &Bulletins{t: t, saved: new(wire.Bulletins)}
	t.Get(lead.Progress, bulletinsKey, b.saved)
	return b
}

func (b *Bulletins) save(losses []uint32, backups []uint64) {
	b.saved = &wire.Bulletins{LossReportedIn: losses, BackedUpAt: backups}
	b.t.Put(lead.Progress, bulletinsKey, b.saved)
}

// Losses names the last loss that each datacenter has reported, as a release does.
func (b *Bulletins) Losses() []uint32 {
	return wire.WithLife(b.saved.LossReportedIn, b.t.DC(), b.t.Progress.LossReportedIn)
}

// NoteLoss takes the last life in which another datacenter has reported a loss, which is 0 if it never has.
func (b *Bulletins) NoteLoss(dc wire.DC, life uint32) {
	if life > wire.OfDC(b.saved.LossReportedIn, dc) {
		b.save(wire.WithLife(b.saved.LossReportedIn, dc, life), b.saved.BackedUpAt)
	}
}

// Backups returns, by datacenter, when its last whole backup began.
func (b *Bulletins) Backups() []uint64 { return b.saved.BackedUpAt }

// NoteBackup takes such a time, or 0 for none. It may be earlier than the last, which a clock that was ahead may have given.
func (b *Bulletins) NoteBackup(dc wire.DC, began uint64) {
	if was := b.saved.BackedUpAt; began != 0 && began != wire.OfDC(was, dc) {
		all := make([]uint64, max(len(was), int(dc)+1))
		copy(all, was)
		all[dc] = began
		b.save(b.saved.LossReportedIn, all)
	}
}
