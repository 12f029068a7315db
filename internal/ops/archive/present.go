package archive

import (
	"context"
	"maps"
	"slices"
	"sync"

	"berth.dev/berth/internal/wire"
)

// maxHops bounds how often LookUp follows an actor that keeps moving.
const maxHops = 4

// LookUp returns how some keys stand now, as their actors' homes say. One that has never had an actor is left out.
// If a home cannot be asked, its actors are as the node's datacenter knows them, with no numbers.
func LookUp(ctx context.Context, ask Ask, here *wire.BackedUp, keys []string) (map[string]*wire.Change, error) {
	var mu sync.Mutex
	byShard, all := inTheirShards(keys, here.Shards), make(map[string]*wire.Change, len(keys))
	err := inShards(ctx, here.Shards, func(ctx context.Context, shard uint32) error {
		found, due := map[string]*wire.Change{}, map[string][]string{here.Datacenter: byShard[shard]}
		for range maxHops {
			next := map[string][]string{}
			for home, keys := range due {
				for some := range slices.Chunk(keys, wire.MaxBundle) {
					answer, err := ask(ctx, &wire.Backup{Datacenter: home, Shard: shard, List: &wire.ListChanges{Keys: some, OnlyKeys: true}})
					if err != nil && home == here.Datacenter {
						return err
					} else if err != nil {
						break
					}
					for _, c := range answer.Changes.GetChanges() {
						if c.Version < found[c.Key].GetVersion() {
							continue
						}
						if found[c.Key] = c; c.Home != home && !c.Destroyed && !c.Orphan {
							next[c.Home] = append(next[c.Home], c.Key)
						}
					}
				}
			}
			due = next
		}
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all, found)
		return ctx.Err()
	})
	return all, err
}

// StillIs reports whether a key's actor is known to have just this state now.
func (s *State) StillIs(now *wire.Change) bool {
	numbered := s.Generation != 0 || s.Seq != 0 // or else it may have been read after its first Save, or in another home
	return now.GetId() == s.Id && now.Version == s.Version && now.Generation == s.Generation && now.Seq == s.Seq && numbered && !now.Orphan && !now.Unsettled
}

// WrittenBy reports whether a version of the program has saved one of a key's states since the moment.
func (m *Moment) WrittenBy(version uint64, h History) bool {
	return slices.ContainsFunc(h, func(records []Record) bool {
		return slices.ContainsFunc(records, func(r Record) bool { return r.At > m.at && r.About != nil && r.About.HostVersion == version })
	})
}
