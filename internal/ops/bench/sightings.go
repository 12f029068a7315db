package bench

import (
	"sync"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/wire"
)

// sightings remembers the ID that each origin last saw for each key. Origins
// nearly always agree, so it keeps one ID per key, and the exceptions apart.
type sightings struct {
	keys    []sighting // by the plan's index
	stripes [256]struct {
		sync.Mutex
		older map[viewpoint]actorID
	}
}

type actorID [wire.IDLength]byte

type sighting struct {
	latest actorID
	seenBy uint16 // the set of origins whose last sight was of latest
}

type viewpoint struct {
	key    int
	origin workload.DC
}

func newSightings(keys int) *sightings {
	s := &sightings{keys: make([]sighting, keys)}
	for i := range s.stripes {
		s.stripes[i].older = map[viewpoint]actorID{}
	}
	return s
}

func (s *sightings) saw(origin workload.DC, key int, id string) {
	var seen actorID
	copy(seen[:], id)
	stripe, k := &s.stripes[key%len(s.stripes)], &s.keys[key]
	stripe.Lock()
	defer stripe.Unlock()
	if k.latest != seen {
		for dc := range workload.DC(workload.MaxDCs) {
			if k.seenBy&(1<<dc) != 0 {
				stripe.older[viewpoint{key, dc}] = k.latest
			}
		}
		*k = sighting{latest: seen}
	}
	if k.seenBy&(1<<origin) == 0 {
		k.seenBy |= 1 << origin
		delete(stripe.older, viewpoint{key, origin})
	}
}

// pin returns the ID that an origin last saw, or else the last that any saw, or else "".
func (s *sightings) pin(origin workload.DC, key int) string {
	stripe, k := &s.stripes[key%len(s.stripes)], &s.keys[key]
	stripe.Lock()
	defer stripe.Unlock()
	if id, ok := stripe.older[viewpoint{key, origin}]; ok {
		return string(id[:])
	}
	if k.seenBy == 0 {
		return ""
	}
	return string(k.latest[:])
}
