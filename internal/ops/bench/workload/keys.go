package workload

import (
	"math/rand/v2"
	"strconv"
	"time"
)

// Key numbers a run's keys. Those that start in the slots come first, then
// the cold ones in the order in which they are drawn, then the new ones.
type Key uint32

// FirstHome is where setup creates a key of the population, in a run with so many datacenters.
func (k Key) FirstHome(dcs int) DC { return DC(k % Key(dcs)) }

// AppendName appends the name by which the cluster knows the key. Names sort in an order
// that has nothing to do with their numbers, so keys drawn in turn are not neighbours on disk.
func (k Key) AppendName(b []byte) []byte {
	const odd = 0x9e3779b1 // so that the product is a permutation
	return strconv.AppendUint(b, uint64(k*odd), 36)
}

// scramble is a permutation that sends neighbouring numbers far apart.
func scramble(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x *= odd
	return (x ^ x>>32) * odd
}

// raceWindow is how long a key is raced for after something happened to it.
const raceWindow = 500 * time.Millisecond

// keyspace is where the keys are meant to be. It never hears what really happened.
type keyspace struct {
	slots    [][]Key
	nextCold []Key
	nextNew  Key
	moved    map[Key]DC

	events []event // of the last raceWindow, oldest first
	latest map[Key]event
}

// event is a key's creation, destroy, reschedule or move falling due.
type event struct {
	due time.Duration
	key Key
	in  DC
}

func newKeyspace(w *Workload) *keyspace {
	k := &keyspace{nextNew: Key(w.Population), moved: map[Key]DC{}, latest: map[Key]event{}}
	k.slots, k.nextCold = make([][]Key, w.DCs()), make([]Key, w.DCs())
	for dc := range w.DCs() {
		k.nextCold[dc] = Key(w.Awake) + Key(dc)
		k.slots[dc] = make([]Key, w.Awake/w.DCs())
		for rank := range k.slots[dc] {
			k.slots[dc][rank] = Key(rank*w.DCs()) + Key(dc)
		}
	}
	return k
}

func (k *keyspace) fresh() Key {
	k.nextNew++
	return k.nextNew - 1
}

// cold never repeats itself, since a key that was drawn may be awake.
func (k *keyspace) cold(dc DC) Key {
	key := k.nextCold[dc]
	k.nextCold[dc] += Key(len(k.nextCold))
	return key
}

func (k *keyspace) anySlot(r *rand.Rand, dc DC) *Key { return &k.slots[dc][r.IntN(len(k.slots[dc]))] }

// home is where a key that was found in a datacenter's slots is meant to live.
func (k *keyspace) home(key Key, foundIn DC) DC {
	if dc, ok := k.moved[key]; ok {
		return dc
	}
	return foundIn
}

func (k *keyspace) note(e event) {
	k.forget(e.due)
	k.events, k.latest[e.key] = append(k.events, e), e
}

// raced draws evenly from the keys whose latest event is recent.
func (k *keyspace) raced(r *rand.Rand, now time.Duration) (event, bool) {
	k.forget(now)
	for len(k.events) > 0 { // the newest event is always its key's latest, so this ends
		if e := k.events[r.IntN(len(k.events))]; k.latest[e.key] == e {
			return e, true
		}
	}
	return event{}, false
}

func (k *keyspace) forget(now time.Duration) {
	for len(k.events) > 0 && k.events[0].due < now-raceWindow {
		if e := k.events[0]; k.latest[e.key] == e {
			delete(k.latest, e.key)
		}
		k.events = k.events[1:]
	}
}
