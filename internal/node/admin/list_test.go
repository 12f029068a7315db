package admin

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
)

const kind = "default/counter/"

type record struct {
	key  string
	live bool
}

// leaders stands in for a datacenter's shards, and counts their work.
type leaders struct {
	*Admin
	records        [][]record // by shard, in order
	maxScan        int
	asks, scanned  atomic.Int64
	refuse, ignore func(shard wire.Shard) bool
}

func newLeaders(shards, maxScan int, records []record) *leaders {
	never := func(wire.Shard) bool { return false }
	l := &leaders{records: make([][]record, shards), maxScan: maxScan, refuse: never, ignore: never}
	slices.SortFunc(records, func(a, b record) int { return strings.Compare(a.key, b.key) })
	for _, r := range records {
		shard := wire.ShardOf(r.key, shards)
		l.records[shard] = append(l.records[shard], r)
	}
	c := &cluster.Cluster{Shards: shards, Namespaces: []string{"default"}, Datacenters: []cluster.Datacenter{{Name: "here", Nodes: make([]cluster.Node, 1)}}}
	l.Admin = New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), View: mesh.New(c, wire.NodeAddr(0, 0), 0).View, Transmit: l.answer})
	return l
}

func (l *leaders) answer(f wire.Frame) bool {
	l.asks.Add(1)
	m, records := f.Body.(*wire.List), l.records[f.Shard]
	page := &wire.Listed{Seq: m.Seq}
	first := sort.Search(len(records), func(i int) bool { return records[i].key >= m.Prefix+string(m.From) })
	for scanned, r := range records[first:] {
		rest, ok := strings.CutPrefix(r.key, m.Prefix)
		if !ok {
			break
		} else if scanned == l.maxScan || len(page.Actors) == int(m.Limit) {
			page.Next = []byte(rest)
			break
		}
		if l.scanned.Add(1); r.live {
			page.Actors = append(page.Actors, &wire.Listing{Key: r.key})
		}
	}
	if l.refuse(f.Shard) {
		page = &wire.Listed{Seq: m.Seq, Error: wire.Errorf(wire.CodeUnavailable, "is rejoining")}
	}
	if !l.ignore(f.Shard) {
		l.Receive(wire.Frame{Body: page})
	}
	return true
}

func (l *leaders) all(t rapid.TB, prefix string, limit int) (keys []string, pages int) {
	for m := (&wire.List{Prefix: prefix, Limit: uint32(limit)}); ; {
		before := l.asks.Load()
		page := l.List(context.Background(), m)
		if asks := int(l.asks.Load() - before); page.Error != nil || len(page.Actors) > limit || asks > maxRounds*len(l.records) {
			t.Fatalf("%d actors for %d questions: %v", len(page.Actors), asks, page.Error)
		}
		for _, actor := range page.Actors {
			keys = append(keys, actor.Key)
		}
		if m.From, pages = page.Next, pages+1; len(page.Next) == 0 {
			return keys, pages
		}
	}
}

func TestPagesHoldEveryActorOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix, liveIn := kind+rapid.StringMatching(`[ab]?`).Draw(t, "prefix"), rapid.IntRange(1, 30).Draw(t, "one live in")
		var records []record
		var want []string
		for i, key := range rapid.SliceOfNDistinct(rapid.StringMatching(`[abc/é]{1,5}`), 40, 300, rapid.ID).Draw(t, "keys") {
			r := record{kind + key, i%liveIn == 0}
			if records = append(records, r); r.live && strings.HasPrefix(r.key, prefix) {
				want = append(want, r.key)
			}
		}
		l := newLeaders(rapid.IntRange(1, 12).Draw(t, "shards"), rapid.IntRange(1, 20).Draw(t, "scan"), records)
		got, _ := l.all(t, prefix, rapid.IntRange(1, 50).Draw(t, "limit"))
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("listed %q, want %q", got, want)
		}
	})
}

func TestAPageEndsWhereAShardStoppedShort(t *testing.T) {
	actors, next := merge(kind, []*wire.Listed{
		{Actors: []*wire.Listing{{Key: kind + "a"}, {Key: kind + "z"}}},
		{Next: []byte("m")},
	}, 10)
	if len(actors) != 1 || string(next) != "m" {
		t.Errorf("listed %v, and goes on from %q", actors, next)
	}
}

func TestAListingReadsLittleMoreThanItShows(t *testing.T) {
	const actors = 50_000
	records := make([]record, actors)
	for i := range records {
		records[i] = record{fmt.Sprint(kind, i), true}
	}
	for _, c := range []struct{ shards, limit int }{{12, 100}, {12, 1000}, {48, 100}, {48, 1000}} {
		l := newLeaders(c.shards, 1024, records)
		_, pages := l.all(t, kind, c.limit)
		read, rounds := float64(l.scanned.Load())/actors, float64(l.asks.Load())/float64(pages*c.shards)
		t.Logf("%+v: %.1f records read for each listed, in %.2f rounds a page", c, read, rounds)
		if read > 6 || rounds > 1.1 {
			t.Error("that is too much")
		}
	}
}

func TestAListingNeverLeavesAShardOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, query := newLeaders(3, 10, []record{{kind + "k", true}}), &wire.List{Prefix: kind, Limit: 10}
		second := func(shard wire.Shard) bool { return shard == 1 }
		l.refuse, l.ignore = l.ignore, second
		if err := l.List(t.Context(), query).Error; err.GetDetail() != "shard 1 in here cannot be reached" {
			t.Errorf("with a silent shard: %v", err)
		}
		l.refuse, l.ignore = second, l.refuse
		if err := l.List(t.Context(), query).Error; err.GetDetail() != "is rejoining" {
			t.Errorf("with a shard that refuses: %v", err)
		}
		var refusals atomic.Int32
		l.refuse = func(wire.Shard) bool { return refusals.Add(1) < 8 }
		if page := l.List(t.Context(), query); len(page.Actors) != 1 {
			t.Errorf("with shards that recover: %v", page)
		}
	})
}

func TestOneNamespacesListingsLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLeaders(1, 10, nil)
		l.ignore = func(wire.Shard) bool { return true }
		ctx, cancel := context.WithCancel(t.Context())
		for range maxWaiting {
			go l.List(ctx, &wire.List{Prefix: "greedy/", Limit: 1})
		}
		synctest.Wait()
		over, end := context.WithCancel(ctx)
		end()
		for prefix, refused := range map[string]bool{"greedy/": true, "modest/": false} {
			if err := l.List(over, &wire.List{Prefix: prefix, Limit: 1}).Error; (err.GetCode() == wire.CodeOverloaded) != refused {
				t.Errorf("%s: %v", prefix, err)
			}
		}
		cancel()
	})
}
