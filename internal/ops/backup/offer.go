package backup

import (
	"cmp"
	"io"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Offer brings one Bundle's actors to their homes, a question at a time. It keeps nothing that must
// outlast it: a restore that was interrupted is simply run again.
type Offer struct {
	// File is where to read the parts of actors that have PartOffsets, one for each question.
	File io.ReaderAt
	// Overwrite, Import, Again and Claim are as in wire.Restore.
	Overwrite, Import, Again, Claim bool
	// Replaces has each key's wire.Piece.Replaces, if it has one.
	Replaces map[string]*wire.Change
	// NewKey is set if the one actor of an import has been given another key than it was backed up under.
	NewKey string
	// Home is where to ask first, and so where an import makes its actors. If it is empty, that is the node's datacenter.
	Home string

	header *wire.BackupHeader
	token  uint64
	shard  uint32
	done   func(key string, verdict *wire.Verdict)

	waiting []*offered
	asked   []*offered
	stalled []*offered // those of the last question that must start again
}

// offered is an actor that has no final verdict yet.
type offered struct {
	*wire.ActorState
	pages    [][]*wire.Entry
	page     int    // the one to send
	furthest int    // that has ever been asked for
	home     string // "" for the datacenter that is restoring
	version  uint64
	swapped  uint64      // as in the last verdict that had any
	obstacle *wire.Error // the last error that it was given
}

// NewOffer calls done once for each actor. A verdict of no kind has an error, which a repeat would not mend.
// Its Home is empty if it is from the datacenter that is restoring.
// The bundle must have been through OmitUnrestorable, since a home refuses a whole question for one bad piece.
func NewOffer(header *wire.BackupHeader, token uint64, bundle *wire.Bundle, done func(key string, verdict *wire.Verdict)) *Offer {
	o := &Offer{header: header, token: token, shard: bundle.Shard, done: done}
	for _, a := range bundle.Actors {
		pages := paginate(a.Entries)
		if len(a.PartOffsets) > 0 {
			pages = make([][]*wire.Entry, len(a.PartOffsets))
		}
		o.waiting = append(o.waiting, &offered{ActorState: a, pages: pages})
	}
	return o
}

// OmitUnrestorable moves the actors that no home would take from a bundle's actors to its omissions.
func OmitUnrestorable(header *wire.BackupHeader, bundle *wire.Bundle) {
	bundle.Actors = slices.DeleteFunc(bundle.Actors, func(a *wire.ActorState) bool {
		err := wire.CheckRestorable(a.Key, a.Id, a.Entries, bundle.Shard, int(header.GetShards()))
		if err != nil {
			bundle.Omitted = append(bundle.Omitted, &wire.Omission{Key: a.Key, Reason: err.Detail})
		}
		return err != nil
	})
}

// paginate gives an entry that is larger than a page a page of its own, so that no page is larger than a home takes.
func paginate(entries []*wire.Entry) (pages [][]*wire.Entry) {
	start, size := 0, 0
	for i, e := range entries {
		if size > 0 && size+e.RestoreSize() > wire.PageBytes {
			pages, start, size = append(pages, entries[start:i]), i, 0
		}
		size += e.RestoreSize()
	}
	return append(pages, entries[start:])
}

// Next returns a question for the home of the actor whose turn it is, or nil if all are done. Call Take next.
func (o *Offer) Next() *wire.Restore {
	if len(o.waiting) == 0 {
		return nil
	}
	home, size := o.waiting[0].home, 0
	m := &wire.Restore{
		Datacenter: cmp.Or(home, o.Home), Shard: o.shard, Backup: o.header, Token: o.token, Overwrite: o.Overwrite, Import: o.Import, Again: o.Again,
		Claim: o.Claim, Inherits: o.Import,
	}
	// A first page waits for its actor to stop. Later pages go without any, or one actor that does not stop would delay each.
	first := o.waiting[0].page == 0
	o.waiting = slices.DeleteFunc(o.waiting, func(a *offered) bool {
		if a.home != home || (a.page == 0) != first || len(m.Pieces) == wire.MaxBundle {
			return false
		}
		entries := a.pages[a.page]
		if len(a.PartOffsets) > 0 {
			if size > 0 { // a part is about a page, so it would be read in vain
				return false
			}
			var err error
			entries, err = ReadPart(o.File, a.PartOffsets[a.page])
			if err != nil {
				o.done(a.Key, &wire.Verdict{Error: wire.Errorf(wire.CodeBadRequest, "%v", err)})
				return true
			}
		}
		if o.Import {
			entries = Inherit(entries, a.Id, o.NewKey)
		}
		piece := &wire.Piece{
			Key: a.Key, Id: a.Id, HostVersion: a.HostVersion, Version: a.version, WrittenUntil: a.WrittenUntil, Stays: a.Stays,
			SecondCopies: a.SecondCopies, Revision: a.Revision, Page: uint32(a.page), Last: a.page == len(a.pages)-1, Entries: entries,
			Replaces: o.Replaces[a.Key],
		}
		if size > 0 && size+piece.RestoreSize() > wire.PageBytes {
			return false
		}
		m.Pieces, o.asked, size = append(m.Pieces, piece), append(o.asked, a), size+piece.RestoreSize()
		return true
	})
	if len(m.Pieces) == 0 { // their parts could not be read
		return o.Next()
	}
	return m
}

// Take is given the verdicts on that question, or none if it failed. It reports whether any actor got further than ever.
func (o *Offer) Take(verdicts []*wire.Verdict) (progress bool) {
	asked := o.asked
	o.asked, o.stalled = nil, nil
	for i, a := range asked {
		v := new(wire.Verdict)
		if len(verdicts) == len(asked) {
			v = verdicts[i]
		}
		switch {
		case v.Kind == wire.Verdict_MORE && a.page < len(a.pages)-1:
			a.page++
			progress, a.furthest = progress || a.page > a.furthest, max(a.furthest, a.page)
			o.waiting = slices.Insert(o.waiting, 0, a) // first, since it is stopped meanwhile
		case v.Kind == wire.Verdict_ELSEWHERE:
			a.page, a.home, a.version = 0, v.Home, max(a.version, v.Version)
			o.waiting = append(o.waiting, a)
		case v.Kind >= wire.Verdict_RESTORED, v.Error != nil && !v.Error.Retryable():
			progress, v.Home = true, a.home
			o.done(a.Key, v)
		default: // its home may be lost by now, so look for it again
			if v.SwappedPages != 0 {
				progress, a.swapped = progress || v.SwappedPages != a.swapped, v.SwappedPages
			}
			a.page, a.home, a.obstacle = 0, "", cmp.Or(v.Error, a.obstacle)
			o.waiting, o.stalled = append(o.waiting, a), append(o.stalled, a)
		}
	}
	return progress
}

// GiveUp fails the actors that the last Take left to start again. It gives the reason for those whose homes gave none.
func (o *Offer) GiveUp(reason string) {
	for _, a := range o.stalled {
		o.done(a.Key, &wire.Verdict{Error: cmp.Or(a.obstacle, wire.Errorf(wire.CodeUnavailable, "%s", reason))})
	}
	o.waiting = slices.DeleteFunc(o.waiting, func(a *offered) bool { return slices.Contains(o.stalled, a) })
	o.stalled = nil
}
