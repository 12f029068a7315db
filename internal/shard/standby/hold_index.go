package standby

import (
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// After a loss, every survivor must know which of the lost home's actors it has copies of, and all but one have next to none.
// So each record has one entry in an index, under its section. A delta leaves that as it is, and so writes nothing more.

// section is a range of the index.
type section struct {
	sort byte
	home wire.DC // only of the sorts that have one
	beat uint64  // only of those that are released
}

// The sorts of record. A copy is passed on once its actor has had another home, which has yet to send its own.
const (
	sortHeld     = 'h' // by the home
	sortPassedOn = 'p'
	sortReleased = 'r' // by the home, and the beat
	sortBoth     = 's' // released and passed on; by the beat
)

func sectionOf(r *wire.CopyRecord) section {
	switch gone, passed := r.Released && !states.IsLost(r.Revision), r.Revision.GetArrival() < r.Arrival; {
	case gone && passed:
		return section{sort: sortBoth, beat: r.Beat}
	case gone:
		return section{sort: sortReleased, home: r.Home, beat: r.Beat}
	case passed:
		return section{sort: sortPassedOn}
	}
	return section{sort: sortHeld, home: r.Home}
}

func indexedIn(r *wire.CopyRecord) section {
	return section{sort: byte(r.IndexedAs), home: r.IndexedAs >> 8, beat: r.IndexedBeat}
}

func (s section) hasBeat() bool { return s.sort == sortReleased || s.sort == sortBoth }

// family is the start of the keys in the sections that differ from this one only in their beats.
func (s section) family() string { return string([]byte{s.sort, byte(s.home)}) }

func (s section) prefix() string {
	if s.hasBeat() {
		return s.family() + lead.Number(s.beat)
	}
	return s.family()
}

// IndexKey returns the key in lead.CopyIndex that belongs to a record.
func IndexKey(key string, r *wire.CopyRecord) string { return sectionOf(r).prefix() + key }

const (
	// IndexedKey is where, in the table Progress, it says how far the index is. Release 0.3.0 would not keep one up, so it is
	// begun under the cluster's version 4. Every write of a record then indexes that, and a pass sees to the others.
	IndexedKey = "indexed"
	// IndexWhole is there once that pass has ended.
	IndexWhole = "whole"
	indexBegun = "begun"

	// A step of that pass reads so many records.
	indexPage = 64
)

// index keeps the table lead.CopyIndex.
type index struct {
	t       *lead.Term
	records *records
	begun   bool
	whole   bool // and that is durable

	job  lead.Job
	next string // the first key of the pass's next page
}

func (x *index) open(s *records) {
	x.t, x.records, x.job.Step = s.t, s, x.step
	state, begun := x.t.Read(lead.Progress, IndexedKey)
	if x.begun, x.whole = begun, string(state) == IndexWhole; x.begun && !x.whole {
		x.t.Background(&x.job, 0)
	}
	x.t.Every(lead.ConfirmEvery, func() {
		if !x.begun && x.t.ClusterVersion() >= wire.Version4 {
			x.begun = true
			x.t.PutValue(lead.Progress, IndexedKey, []byte(indexBegun))
			x.t.Then(func() { x.t.Background(&x.job, 0) }) // the pass sees only records that are durable
		}
	})
}

// update comes just before a record is saved, or deleted if it is gone.
func (x *index) update(key string, r *wire.CopyRecord, gone bool) {
	was, is := indexedIn(r), section{}
	if x.begun && !gone {
		is = sectionOf(r)
	}
	if is == was {
		return
	}
	if was.sort != 0 {
		x.t.Write(kv.Delete, lead.CopyIndex, was.prefix(), []byte(key), nil)
	}
	if is.sort != 0 {
		x.t.Write(kv.Put, lead.CopyIndex, is.prefix(), []byte(key), nil)
	}
	r.IndexedAs, r.IndexedBeat = uint32(is.sort)|is.home<<8, is.beat
}

// step indexes a page of the records that are from before the index.
func (x *index) step() {
	var keys []string
	x.next = x.records.scan(x.next, indexPage, func(key string, r *wire.CopyRecord) {
		if r.IndexedAs == 0 {
			keys = append(keys, key)
		}
	})
	for _, key := range keys {
		if r := x.records.get(key); r != nil && r.IndexedAs == 0 { // the scan missed what is yet to commit
			x.records.put(key, r)
		}
	}
	if x.next != "" {
		x.t.Background(&x.job, 0)
		return
	}
	x.t.PutValue(lead.Progress, IndexedKey, []byte(IndexWhole))
	x.t.Then(func() { x.whole = true })
}

// fewFrom returns, in order and from one on, the keys of all the durable records that are not released, and may be of some homes.
// It reports false if there are more than so many, or if the index cannot tell.
func (x *index) fewFrom(homes []wire.DC, from string, most int) (keys []string, few bool) {
	if !x.whole {
		return nil, false
	}
	var sections []section
	for _, home := range homes {
		sections = append(sections, section{sort: sortHeld, home: home})
	}
	for _, s := range append(sections, section{sort: sortPassedOn}) {
		x.t.Scan(lead.CopyIndex, s.prefix(), []byte(from), func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return len(keys) <= most
		})
		if len(keys) > most {
			return nil, false
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), true // a commit between two scans may have moved one
}
