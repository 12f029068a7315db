package backup

import (
	"io"
	"math"
	"slices"

	"berth.dev/berth/internal/wire"
)

// largeActor is a state of several parts, as far as it has been read.
type largeActor struct {
	state *wire.ActorState
	parts uint32
	flaw  *wire.Error // why a home would refuse one of them
}

// unfinished reports whether a Bundle is a part of a large actor, other than the last.
func unfinished(b *wire.Bundle) bool { return len(b.Actors) == 1 && b.Actors[0].More }

// Size is how many bytes of its file a Bundle stands for.
func Size(b *wire.Bundle) int {
	if len(b.Actors) == 1 && b.Actors[0].PartBytes > 0 {
		return int(b.Actors[0].PartBytes)
	}
	size := b.SizeVT()
	for _, a := range b.Actors {
		size += int(a.PartBytes)
	}
	return size
}

// Next returns a Bundle, or io.EOF at the end of a file that is whole. A large actor comes once, when its last part is read.
func (r *Reader) Next() (*wire.Bundle, error) {
	for {
		offset := r.offset
		bundle, err := r.nextRecord()
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(bundle.Actors, func(a *wire.ActorState) bool { return a.PartOffsets != nil || a.PartBytes != 0 }) {
			return nil, errDamaged
		}
		if !slices.ContainsFunc(bundle.Actors, func(a *wire.ActorState) bool { return a.More || a.Part > 0 }) {
			delete(r.large, bundle.Shard)
			return bundle, nil
		}
		large, err := r.addPart(bundle, offset)
		if err != nil {
			return nil, err
		}
		if unfinished(bundle) {
			continue
		}
		delete(r.large, bundle.Shard)
		if large.flaw != nil {
			return &wire.Bundle{Shard: bundle.Shard, Omitted: []*wire.Omission{{Key: large.state.Key, Reason: large.flaw.Detail}}}, nil
		}
		return &wire.Bundle{Shard: bundle.Shard, Actors: []*wire.ActorState{large.state}, Home: bundle.Home, Beat: bundle.Beat}, nil
	}
}

// addPart takes a record that is a part. A first part replaces any earlier ones of its shard, which were broken off.
func (r *Reader) addPart(bundle *wire.Bundle, offset uint64) (*largeActor, error) {
	part := bundle.Actors[0]
	if part.Part == 0 {
		r.large[bundle.Shard] = &largeActor{state: &wire.ActorState{
			Key: part.Key, Id: part.Id, HostVersion: part.HostVersion, Awake: part.Awake, WrittenUntil: part.WrittenUntil, Stays: part.Stays,
			SecondCopies: part.SecondCopies, Revision: part.Revision,
		}}
	}
	large := r.large[bundle.Shard]
	if len(bundle.Actors) > 1 || large == nil || large.parts != part.Part || large.state.Id != part.Id {
		return nil, errDamaged
	}
	large.parts++
	if large.flaw == nil {
		large.flaw = wire.CheckRestorable(part.Key, part.Id, part.Entries, bundle.Shard, int(r.Header.GetShards()))
	}
	if r.LeaveParts {
		large.state.PartOffsets = append(large.state.PartOffsets, offset)
		large.state.PartBytes += uint64(bundle.SizeVT())
	} else {
		large.state.Entries = append(large.state.Entries, part.Entries...)
	}
	return large, nil
}

// ReadPart reads the entries of the part that starts at one of an actor's PartOffsets, and checks them again.
func ReadPart(file io.ReaderAt, offset uint64) ([]*wire.Entry, error) {
	const sumLength = 4
	start := int64(offset) - sumLength // a record's checksum goes on from that of the record before
	r := &Reader{r: io.NewSectionReader(file, start, math.MaxInt64-start)}
	before, err := r.read(sumLength)
	if err != nil {
		return nil, err
	}
	r.sum = order.Uint32(before)
	bundle, err := r.nextRecord()
	if err != nil {
		return nil, err
	}
	if len(bundle.Actors) != 1 {
		return nil, errDamaged
	}
	return bundle.Actors[0].Entries, nil
}
