package e2e

import (
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// sinceTheLastRelease has what only an upgraded cluster may store. The last release would not keep it up, and no answer would
// show that for a long time, so it is looked for in the folders of nodes that are down.
var sinceTheLastRelease = []struct {
	name string
	// everywhere says that each shard comes to have it by itself. Otherwise useWhatIsNew makes some.
	everywhere bool
	in         func(shardDisk) bool
}{
	{"the word that the index of copies is whole", true, func(d shardDisk) bool { return d.progress(standby.IndexedKey) == standby.IndexWhole }},
	{"the beginning of that index", true, func(d shardDisk) bool { return d.progress(standby.IndexedKey) != "" }},
	{"an entry of that index", false, func(d shardDisk) bool { return len(d.table(lead.CopyIndex)) > 0 }},
	{"the table of recent keys", true, func(d shardDisk) bool { return len(d.table(lead.Recent)) > 0 }},
	{"the stopper's word", true, func(d shardDisk) bool { return d.progress("unaccepted") != "" }},
	{"an archive's report", false, func(d shardDisk) bool { return d.progress("archived") != "" }},
	{"a binding that says whether it follows its callers", false, func(d shardDisk) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(d.table(lead.Bindings))), func(value []byte) bool {
			var record wire.Record
			lead.Decode(value, &record)
			return record.Binding.GetPinned() || record.Binding.GetReturns() > 0
		})
	}},
}

// shardDisk is one shard's data in a node's folder.
type shardDisk struct{ kv.Reader }

func (d shardDisk) progress(key string) string {
	value, _ := d.Get([]byte(string(lead.Progress) + key))
	return string(value)
}

func (d shardDisk) table(t lead.Table) map[string][]byte {
	all := map[string][]byte{}
	d.Scan([]byte{byte(t)}, []byte{byte(t) + 1}, func(key, value []byte) bool {
		all[string(key[1:])] = slices.Clone(value)
		return true
	})
	return all
}

func (w *oldWorld) eachShardOnDisk(nodes []dev.Process, visit func(node string, d shardDisk)) {
	w.Helper()
	for _, node := range nodes {
		w.must(store.Salvage(nil, node.Data, func(shard store.Salvaged) error {
			visit(node.Name, shardDisk{shard.Data})
			return shard.Unread
		}))
	}
}

// expectNothingNew is for nodes that are down, before the upgrade is finished.
func (w *oldWorld) expectNothingNew(nodes ...dev.Process) {
	w.Helper()
	w.eachShardOnDisk(nodes, func(node string, d shardDisk) {
		for _, thing := range sinceTheLastRelease {
			if thing.in(d) {
				w.Errorf("%s has stored %s before the upgrade is finished", node, thing.name)
			}
		}
	})
}

func (w *oldWorld) archiveCommand(dc string) string {
	dir := w.TempDir()
	return "archive " + filepath.Join(dir, "place") + " --once --key " + filepath.Join(dir, "key") + " --dc " + dc
}

// useWhatIsNew moves an actor by hand, and archives its new home.
func (w *oldWorld) useWhatIsNew(from, to string) {
	w.Helper()
	w.add(from, "pinned", 1)
	w.do(http.StatusOK, from, "POST", "pinned/move", `{"home": "`+to+`"}`)
	command := w.archiveCommand(to)
	w.until(to+" is archived", func() bool { code, _, _ := w.try(command); return code == 0 })
}

// expectAllThatIsNew ends a test, since it kills the nodes. They go on only if some shard's work in the background is unfinished.
func (w *oldWorld) expectAllThatIsNew(nodes ...dev.Process) {
	w.Helper()
	w.until("the folders have all that is new", func() bool {
		w.each(w.Kill, nodes...)
		shards, having := 0, make([]int, len(sinceTheLastRelease))
		w.eachShardOnDisk(nodes, func(node string, d shardDisk) {
			shards++
			for i, thing := range sinceTheLastRelease {
				if thing.in(d) {
					having[i]++
				}
			}
			if d.progress(standby.IndexedKey) == standby.IndexWhole {
				w.expectIndexOfEveryCopy(node, d)
			}
		})
		for i, thing := range sinceTheLastRelease {
			if having[i] == 0 || thing.everywhere && having[i] < shards {
				w.Logf("%d of %d shards have %s", having[i], shards, thing.name)
				w.each(w.Start, nodes...)
				w.ready(nodes...)
				time.Sleep(3 * time.Second)
				return false
			}
		}
		return true
	})
}

func (w *oldWorld) expectIndexOfEveryCopy(node string, d shardDisk) {
	var want []string
	for key, value := range d.table(lead.Copies) {
		var record wire.CopyRecord
		lead.Decode(value, &record)
		want = append(want, standby.IndexKey(key, &record))
	}
	slices.Sort(want)
	if got := slices.Sorted(maps.Keys(d.table(lead.CopyIndex))); !slices.Equal(got, want) {
		w.Errorf("%s has the index of copies %q; want %q", node, got, want)
	}
}
