package directory

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Deleting a namespace decides one last version of all its keys at once: wire.ErasedBinding. A shard learns that key by key, as it
// would any decision, which ends the actor and erases its state and its copy. But it deletes the key's record where it would
// have written it, and takes a key with no record to have that version. So a late claim, decision, page or copy is out of date,
// by the rules that there are anyway. See journal/deleting-a-namespace.md.
const (
	// deletedPrefix starts the names of those namespaces in the table Progress. The value is erased once nothing else is left.
	deletedPrefix = "deleted/"
	erased        = "erased"

	erasePage = 64
)

// A key's records in the first tables go with its binding. Those in the second may outlast that by some seconds.
var (
	erasedTables    = []lead.Table{lead.Bindings, lead.Placements, lead.Copies}
	lingeringTables = []lead.Table{lead.Remains, lead.Audiences, lead.Suspects}
)

// Deletions is one shard's part in that.
type Deletions struct {
	d        *Directory
	deleted  map[string]bool
	settings *wire.StandbySettings // whose deleted namespaces have been taken up
	erasing  []*erasure
	job      lead.Job
}

// erasure is a namespace of which something may be left. Each leader begins again.
type erasure struct {
	namespace string
	from      []byte // the last key that has been erased
	busy      bool   // its writes have yet to commit, and a scan would not see them
	settled   bool   // it has had no version in flight
	// Once no key is left: the ends of the feed and of the change log, which may name keys up to there.
	keysGone      bool
	head, logHead uint64
}

func newDeletions(d *Directory) *Deletions {
	x := &Deletions{d: d, deleted: map[string]bool{}}
	x.job.Step = x.advance
	d.t.Scan(lead.Progress, deletedPrefix, nil, func(namespace, value []byte) bool {
		if x.deleted[string(namespace)] = true; string(value) != erased {
			x.erasing = append(x.erasing, &erasure{namespace: string(namespace)})
		}
		return true
	})
	return x
}

func (x *Deletions) covers(key string) bool {
	return len(x.deleted) > 0 && x.deleted[wire.NamespaceOf(key)]
}

// finished counts the namespaces of which nothing is left.
func (x *Deletions) finished() uint64 { return uint64(len(x.deleted) - len(x.erasing)) }

// begin is saved before anything is erased. Otherwise a later leader could take an erased key for a new one, and vote on it again.
func (x *Deletions) begin(namespace string) {
	if !x.deleted[namespace] {
		x.deleted[namespace], x.erasing = true, append(x.erasing, &erasure{namespace: namespace})
		x.d.t.PutValue(lead.Progress, deletedPrefix+namespace, []byte{0})
	}
}

// erase is Directory.learn for the last version of a key.
func (x *Deletions) erase(key string) {
	d, last := x.d, wire.ErasedBinding(key)
	x.begin(wire.NamespaceOf(key))
	record := d.record(key)
	if record.Binding.Erased() {
		return
	}
	if old := record.Binding; old != nil {
		d.countBinding(old, last)
		d.t.ChangeUsage(wire.NamespaceOf(key)).Keys--
		d.t.Delete(lead.Bindings, key)
		d.cache.Drop(key)
	}
	d.announce(record, last)
}

// watch takes up the deletions that the node has heard of. A shard whose disks have gone back so erases a namespace again.
func (x *Deletions) watch() {
	if settings := x.d.t.StandbySettings(); settings != x.settings {
		x.settings = settings
		for _, namespace := range settings.Deleted() {
			x.begin(namespace)
			x.d.t.FlushIfFull()
		}
	}
	if len(x.erasing) > 0 {
		x.d.t.Background(&x.job, 0)
	}
}

// advance takes one step for the first namespace that can take one, which then goes to the back.
func (x *Deletions) advance() {
	t := x.d.t
	i := slices.IndexFunc(x.erasing, func(e *erasure) bool {
		return !e.busy && (!e.keysGone || t.Progress.Tail >= e.head && t.Progress.LogTail >= e.logHead && !x.anyRecordOf(e.namespace))
	})
	if i < 0 {
		return
	}
	e := x.erasing[i]
	if x.erasing = slices.Delete(x.erasing, i, i+1); e.keysGone {
		x.finish(e.namespace)
	} else {
		x.erasing = append(x.erasing, e)
		x.erasePage(e)
	}
	t.Background(&x.job, 0)
}

func (x *Deletions) erasePage(e *erasure) {
	t := x.d.t
	for _, key := range x.nextKeys(e) {
		x.erase(key)
		t.FlushIfFull()
	}
	e.busy = true
	t.Then(func() {
		e.busy = false
		t.Background(&x.job, 0)
	})
}

// nextKeys begins with the versions in flight. Nothing else can give the namespace a key that it lacks, so after those
// one pass is enough.
func (x *Deletions) nextKeys(e *erasure) (keys []string) {
	if !e.settled {
		keys = slices.DeleteFunc(slices.Sorted(maps.Keys(x.d.open)), func(key string) bool { return wire.NamespaceOf(key) != e.namespace })
		e.settled = len(keys) == 0
		return keys[:min(len(keys), erasePage)]
	}
	t, prefix := x.d.t, e.namespace+"/"
	t.Scan(lead.Bindings, prefix, e.from, func(key, _ []byte) bool {
		keys, e.from = append(keys, prefix+string(key)), slices.Clone(key)
		return len(keys) < erasePage
	})
	if keys == nil {
		e.keysGone, e.head, e.logHead = true, t.Progress.Head, t.Progress.LogHead
		for _, table := range erasedTables { // or a scan would have to step over each key that has been deleted
			t.Erase(table, prefix, string(kv.PrefixEnd([]byte(prefix))))
		}
	}
	return keys
}

func (x *Deletions) anyRecordOf(namespace string) (found bool) {
	for _, table := range lingeringTables {
		x.d.t.Scan(table, namespace+"/", nil, func(_, _ []byte) bool {
			found = true
			return false
		})
	}
	return found
}

// finish erases what names the namespace's methods, its keys, or the keys of its actors' own.
func (x *Deletions) finish(namespace string) {
	d := x.d
	for _, method := range d.unused(namespace) {
		d.catalogSize.remove(method)
		d.t.Write(kv.Delete, lead.Catalog, method, nil, nil)
	}
	d.methods = slices.DeleteFunc(slices.Clone(d.methods), func(method string) bool { // the old list may be in a Renew
		return wire.NamespaceOf(method) == namespace && d.catalogSize.users[method] == 0
	})
	d.methodsSum = checksum(d.methods)
	for _, p := range d.peers {
		if marked := new(wire.Grant); d.t.Get(lead.PeerMarks, p.marksKey(), marked) && slices.ContainsFunc(marked.Marks, x.covers) {
			marked.Marks, p.savedMarks = slices.DeleteFunc(marked.Marks, x.covers), marked
			d.t.Put(lead.PeerMarks, p.marksKey(), marked)
		}
	}
	d.t.Clear(lead.KeyLists) // they are not filed by namespace, and one that is missing only costs a longer copy
	d.t.Clear(lead.Recent)
	d.t.Delete(lead.Recent, "")
	d.t.PutValue(lead.Progress, deletedPrefix+namespace, []byte(erased))
}

// Waiting says what is left of a namespace, which is nothing once it has been deleted and erased.
// That may not leave before all that has been written is durable.
func (x *Deletions) Waiting(namespace string) string {
	switch i := slices.IndexFunc(x.erasing, func(e *erasure) bool { return e.namespace == namespace }); {
	case !x.deleted[namespace]:
		return "has yet to hear of the deletion"
	case i < 0:
		return ""
	case !x.erasing[i].keysGone:
		return "is erasing its actors"
	}
	return "keeps its keys in a log until every datacenter has read that"
}
