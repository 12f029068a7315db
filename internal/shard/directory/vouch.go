package directory

import "berth.dev/berth/internal/wire"

// A shard that restarts while its datacenter is cut off cannot rejoin, so it cannot tell whether its actors are still its own.
// An operator who knows that its disks are current may vouch for them. The shard then serves as a home, as it would have
// during the cut had it not restarted. It casts no vote and grants no lease until it has rejoined, so a wrong operator cannot
// corrupt the directory, and the loss is reported once a witness shows it.
//
// No other datacenter hears of the generations, terms and sessions that it gives out meanwhile, and its disks and hosts may
// forget them. So it takes them from the ranges of the last life in which it was a voter. Other datacenters know of that life,
// so every later rejoin takes a higher one, whose ranges are above these.
//
// Within those ranges it skips ahead by an offset. That matters only if the operator is wrong, and the disks have forgotten
// some of the numbers. The offset starts above what a life ordinarily uses. It follows the wall clock, since nothing else
// tells apart two starts from the same copy of a disk.
const (
	minVouchOffset = generationsPerLife / 10
	// vouchOffsets is how many there are, one for each millisecond, before they start over. That takes nine days.
	vouchOffsets = generationsPerLife * 8 / 10
	// beatsPerVouchOffset is more than a shard can use in a millisecond.
	beatsPerVouchOffset = 256
)

// GivenOnAVouch reports whether a generation may have been given on an operator's word. It takes that of the actor's binding too.
func GivenOnAVouch(generation, ofBinding uint64) bool {
	return (generation-ofBinding)%generationsPerLife >= minVouchOffset
}

// Vouch records an operator's word that the disks have lost nothing. It holds until the rejoin ends or the shard is suspect
// again. It does nothing unless the shard is rejoining, nor if the shard is empty or is known to have lost data.
// Nor does it if the disks may lack commits for another reason than their age, since those may have ended bindings.
func (d *Directory) Vouch() {
	if d.Serving() || d.t.Progress.Vouched || d.t.Incomplete {
		return
	}
	d.t.Progress.Vouched = true
	d.t.SaveProgress()
	d.t.Timers.Set(&d.finishing, d.t.Now)
}

func (d *Directory) vouchHolds() bool {
	return d.t.Progress.Vouched && !d.lostData() && hasServed(&d.t.Progress, d.t.DC())
}

// serveIfVouched begins to serve as a home. The leases of the last life must have lapsed.
func (d *Directory) serveIfVouched() {
	if !d.vouchHolds() || d.ServingAsHome() {
		return
	}
	d.t.Note("served on an operator's word")
	progress, life := &d.t.Progress, uint64(d.servedLife())
	offset := minVouchOffset + wire.Millis(d.t.Wall())%vouchOffsets
	progress.HostBase = max(progress.HostBase+1, life<<32+offset)
	d.t.SkipBeats(life<<lifeShift + offset*beatsPerVouchOffset)
	progress.ServesAsHome = true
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
