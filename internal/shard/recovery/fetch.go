package recovery

import (
	"bytes"
	"math"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	// maxFetching is how many large copies are brought at a time. They share fetchWindow pages.
	maxFetching = 32
	fetchWindow = 32
)

// fetch is a copy on its way from its holder, which may be this datacenter.
type fetch struct {
	copy     Copy
	holder   wire.DC
	nonce    uint64 // its own, or a late page of another copy could pass for the next
	from     []byte // where the next page starts
	expected int    // bytes of the pages that have been asked for, and have not come
	write    Writer // nil before the first page
	beside   bool   // the actor has a state of its own, which it keeps meanwhile

	displaced *standby.Displaced // that state, until it has been set aside, or nil if it need not be
}

func (f *fetch) abandon() {
	if f.write != nil {
		f.write.Abandon()
	}
}

// noRoom holds every fetch. A lost datacenter may have had more state than fits here, and a disk that it filled would stop
// this datacenter's own actors too.
func (r *Recoverer) noRoom() bool { return r.t.DiskSpace().RefusesGrowth() }

// needRoom returns an error if a fetch must wait for disk space. One that is staged does not begin until all of it fits.
// It would fill the disk, be given up and erased, and fill it again.
func (r *Recoverer) needRoom(f *fetch) *wire.Error {
	switch space, size := r.t.DiskSpace(), f.copy.Traits.GetStateBytes(); {
	case space.RefusesGrowth():
		return space.Refusal()
	case space != nil && f.beside && f.write == nil && space.GrowRoom < size:
		return wire.Errorf(wire.CodeDiskFull, "the disk of %s needs %d MiB more, to recover the actor's state beside its older one", space.Node, (size-space.GrowRoom)>>20+1)
	}
	return nil
}

func (r *Recoverer) askForPages(j *job) {
	f := &j.fetch
	if j.giveUp == 0 {
		f.nonce = r.t.Random()
		r.progress(j)
	}
	r.t.Timers.Set(&j.timer, r.t.Now+resendAfter)
	if r.needRoom(f) != nil || !r.setAside(j) {
		return
	}
	pages := min(standby.MaxFetchPages, max(1, fetchWindow/r.fetching.active))
	f.expected = pages * wire.PageBytes
	m := &wire.FetchCopy{
		Nonce: f.nonce, Key: j.binding.Key, Id: j.binding.Id, Revision: f.copy.Revision, From: f.from, Pages: uint32(pages),
	}
	if f.holder == r.t.DC() {
		r.Holder.Fetch(m, r.onPage)
	} else {
		r.t.SendNow(wire.LeaderAddr(f.holder), m)
	}
}

// setAside reports whether the actor's own state may be replaced. Until then it takes a step with each commit. It may end the batch.
func (r *Recoverer) setAside(j *job) bool {
	f := &j.fetch
	if f.displaced == nil {
		return true
	}
	if !r.mayReplace(j.binding) { // the job is nudged
		return false
	}
	if r.progress(j); f.displaced.Step() {
		f.displaced = nil
	}
	r.t.Then(func() {
		if r.jobs[j.binding.Key] == j && j.stage == fetching && j.started {
			r.askForPages(j)
		}
	})
	r.t.FlushIfFull()
	return false
}

// onPage takes only the page that comes next. Any that have overtaken it are asked for again.
func (r *Recoverer) onPage(m *wire.FetchedCopy) {
	j := r.jobs[m.Key]
	if j == nil || j.stage != fetching || !j.started || m.Nonce != j.fetch.nonce {
		return
	}
	f := &j.fetch
	if m.Gone || !r.mayReplace(j.binding) {
		r.drop(j)
		return
	}
	if !bytes.Equal(m.From, f.from) {
		return
	}
	f.from, f.expected = m.Next, f.expected-m.SizeVT()
	r.progress(j)
	r.write(j, m.Entries, len(m.Next) == 0)
	if j.stage == fetching && f.expected <= 0 {
		f.expected = math.MaxInt // any further page of this request asks for no more
		r.t.Then(func() {        // so it goes no faster than the disks
			if r.jobs[m.Key] == j && j.stage == fetching {
				r.askForPages(j)
			}
		})
	}
	r.t.FlushIfFull()
}

// write gives the home a page of the chosen copy.
func (r *Recoverer) write(j *job, entries []*wire.Entry, last bool) {
	f := &j.fetch
	if f.write == nil {
		// An actor that was made for an import has no entries only while it lacks that state.
		if source, _ := r.source(j.binding); last && len(entries) == 0 && (j.binding.Import != nil || showsLoss(f.copy.Revision, source)) {
			r.keep(j, false, true)
			return
		}
		f.copy.Awaited = j.urgent
		f.write = r.home.Replace(j.binding, f.copy, last, func() {
			if r.jobs[j.binding.Key] == j {
				r.commit(j)
			}
		})
	}
	if last {
		r.t.Note("recovered an actor from a copy")
		j.stage = swapping
	}
	r.charge(j, func() { f.write.Write(entries, last) })
}

// showsLoss reports whether a copy with no entries may be of an actor that had lost its state, and was held for a restore.
// If that started empty, its first write would shut its backup out.
func showsLoss(revision *wire.Revision, source *wire.Adoption) bool {
	for _, earlier := range source.Earlier { // an adoption since the copy was made sets StateLost, whatever it holds
		if revision.Seq == 0 && revision.Arrival <= earlier.Generation && !earlier.StateLost {
			return false
		}
	}
	return revision.Seq >= states.AfterSaves || revision.Seq == 0 && source.StateLost
}
