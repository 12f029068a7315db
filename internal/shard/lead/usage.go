package lead

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// usage counts what each namespace stores in this shard. A count is written once in each batch that changes it, so it
// commits or is lost together with what it counts, and a new leader reads one record for each namespace.
type usage struct {
	counts     map[string]*count
	unsaved    []*count // changed in the open batch
	unreported []*count // changed since TakeUsage
	reportedIn uint64   // the term's number at the last TakeUsage
}

type count struct {
	*wire.Usage
	unsaved, unreported bool
}

func (t *Term) loadUsage() {
	t.usage.counts = map[string]*count{}
	t.Scan(Usages, "", nil, func(key, value []byte) bool {
		Decode(value, t.count(string(key)).Usage)
		return true
	})
}

// count returns a namespace's count, for the caller to change.
func (t *Term) count(namespace string) *count {
	c := t.usage.counts[namespace]
	if c == nil {
		c = &count{Usage: &wire.Usage{Namespace: namespace}}
		t.usage.counts[namespace] = c
	}
	if !c.unreported {
		c.unreported, t.usage.unreported = true, append(t.usage.unreported, c)
	}
	return c
}

// ChangeUsage returns a namespace's counts for the caller to change at once. They are saved with the open batch.
func (t *Term) ChangeUsage(namespace string) *wire.Usage {
	t.batch()
	c := t.count(namespace)
	if !c.unsaved {
		c.unsaved, t.usage.unsaved = true, append(t.usage.unsaved, c)
	}
	return c.Usage
}

// CountCreating counts a create in or out of those that are being decided.
func (t *Term) CountCreating(namespace string, n int64) { t.count(namespace).Creating += n }

// Usage returns a namespace's counts in this shard, which must not be changed, or nil.
func (t *Term) Usage(namespace string) *wire.Usage {
	if c := t.usage.counts[namespace]; c != nil {
		return c.Usage
	}
	return nil
}

// UnknownNamespaces lists those that have actors in this shard, and whose settings the node has yet to hear.
func (t *Term) UnknownNamespaces() (names []string) {
	for name, c := range t.usage.counts {
		if c.Actors > 0 && !t.StandbyOf(name).Known {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (t *Term) saveUsage(b *batch) {
	for _, c := range t.usage.unsaved {
		stored := c.CloneVT()
		stored.Creating, c.unsaved = 0, false
		b.writes.Add(kv.Put, t.key(Usages, c.Namespace), wire.Marshal(stored))
	}
	t.usage.unsaved = t.usage.unsaved[:0]
}

// TakeUsage returns the counts that have changed since it was last called, or nil. The first call of a term returns all.
// So does the first of a new life: after a loss of data, other nodes may have heard higher terms of the old life, and
// would go on counting what was lost.
func (t *Term) TakeUsage() *wire.ShardUsage {
	if t.usage.reportedIn != t.NumberInLife() {
		t.usage.reportedIn = t.NumberInLife()
		for _, namespace := range slices.Sorted(maps.Keys(t.usage.counts)) {
			t.count(namespace)
		}
	}
	if len(t.usage.unreported) == 0 {
		return nil
	}
	report := &wire.ShardUsage{Shard: uint32(t.Shard), Term: t.NumberInLife()}
	for _, c := range t.usage.unreported {
		c.unreported, report.Namespaces = false, append(report.Namespaces, c.CloneVT())
	}
	t.usage.unreported = t.usage.unreported[:0]
	return report
}

// Standing returns a namespace's quotas and its use of them: exactly in this shard, and as last reported in the others.
func (t *Term) Standing(namespace string) wire.Standing {
	s := t.Elsewhere(namespace)
	s.Used = s.Used.Plus(t.Usage(namespace).Use())
	return s
}

// DiskSpace returns how much disk space the shard has left, or nil if that is not known.
func (t *Term) DiskSpace() *wire.Space {
	if t.Space == nil {
		return nil
	}
	return t.Space()
}

// keyBytes is about what a key's binding and other records take.
const keyBytes = 256

// copyBytesKey is where, in the table Progress, the size of the copies that are held for other datacenters is counted.
const copyBytesKey = "copies"

// CountCopy brings that count up to date with a copy's size, and returns what the copy now adds to it. Small changes write nothing.
func (t *Term) CountCopy(counted, size int64) int64 {
	if size -= size % keyBytes; size != counted {
		var all uint64
		if value, ok := t.Read(Progress, copyBytesKey); ok {
			all = ParseNumber(value)
		}
		t.PutValue(Progress, copyBytesKey, []byte(Number(all+uint64(size-counted))))
	}
	return size
}

// Weigh estimates the size of a shard's data from its counts, on any replica.
func Weigh(r kv.Reader) (bytes int64) {
	if value, ok := r.Get(append([]byte{byte(Progress)}, copyBytesKey...)); ok {
		bytes = int64(ParseNumber(value))
	}
	table := []byte{byte(Usages)}
	r.Scan(table, kv.PrefixEnd(table), func(_, value []byte) bool {
		var u wire.Usage
		Decode(value, &u)
		bytes += u.StateBytes + u.ReceiptBytes + keyBytes*u.Keys
		return true
	})
	return bytes
}
