package directory

import "cmp"

// A shard that restarts while its datacenter is cut off cannot rejoin, so it cannot tell whether its actors are still its own.
// An operator who knows that its disks are current may vouch for them. The shard then serves as a home, as it would have
// during the cut had it not restarted. It casts no vote and grants no lease until it has rejoined, so a wrong operator cannot
// corrupt the directory, and the loss is reported once a witness shows it.

// Vouch records an operator's word that the disks have lost nothing. It holds until the rejoin ends or the shard is suspect
// again. It does nothing unless the shard is rejoining, nor if the shard is empty or is known to have lost data.
func (d *Directory) Vouch() {
	if d.Serving() || d.t.Progress.Vouched {
		return
	}
	d.t.Progress.Vouched = true
	d.t.SaveProgress()
	d.t.Timers.Set(&d.finishing, d.t.Now)
}

func (d *Directory) vouchHolds() bool { return d.t.Progress.Vouched && !d.lostData() }

// serveIfVouched begins to serve as a home. The leases of the last life must have lapsed.
func (d *Directory) serveIfVouched() {
	if !d.vouchHolds() || d.ServingAsHome() {
		return
	}
	d.t.Note("served on an operator's word")
	d.t.Progress.BeatBeforeVouch = cmp.Or(d.t.Progress.BeatBeforeVouch, d.own().Beat)
	d.t.Progress.ServesAsHome, d.own().Beat = true, d.FirstBeat() // so that hosts witness this life
	d.t.SaveProgress()
	d.openStoredVotes()
	d.Rejoined(false)
}

// openStoredVotes opens the versions in flight without voting on them, so that an actor whose destroy or move had been
// proposed stays stopped.
func (d *Directory) openStoredVotes() {
	for _, vote := range d.storedVotes() {
		key := vote.Claim.Key
		record := d.record(key)
		if vote.Claim.Version > record.Binding.GetVersion() {
			d.openVersion(key, record, vote)
		}
	}
}
