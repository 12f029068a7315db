package cluster

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

// wantUsable checks what a node assumes of a cluster that has been validated.
func wantUsable(t *testing.T, c *Cluster) {
	if c.RebuildAfter() <= 0 {
		t.Fatalf("it rebuilds after %v", c.RebuildAfter())
	}
	for dc := range (c.Everyone() &^ c.Those(c.Retired)).All() {
		for shard := range min(c.Shards, 16) {
			replicas := slices.Compact(slices.Sorted(slices.Values(c.Replicas(dc, wire.Shard(shard)))))
			if len(replicas)%2 != 1 || slices.ContainsFunc(replicas, func(a wire.Addr) bool { return c.Node(a).Standing == Removed }) {
				t.Fatalf("shard %d starts out on %v", shard, replicas)
			}
		}
	}
	if same, err := c.Merge(c.Roster()); same != c {
		t.Fatalf("its own roster is news to it: %v", err)
	}
}

func FuzzConfig(f *testing.F) {
	c := withDatacenters(3)
	c, _ = c.Add(0, &wire.Enlisted{Name: "a4", Address: "a4:1"})
	c, _ = c.Demote(wire.NodeAddr(0, 0), Removed)
	c.RebuildAfterS = 1.5e3
	text, _ := json.Marshal(Config{Name: "b1", Data: "d", CA: "c", Cert: "c", Key: "k", Memory: 1 << 30, NoticeMS: 1000, TracesPerSecond: 10, Cluster: *c})
	f.Add(text)
	f.Add(append(text, '}'))
	f.Add(bytes.Replace(text, []byte("1500"), []byte("1e10"), 1))
	f.Add(bytes.Replace(text, []byte("1000"), []byte("-1"), 2))
	path := filepath.Join(f.TempDir(), "node.json")
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		config, err := LoadConfig(path)
		if err != nil {
			return
		}
		if !json.Valid(text) {
			t.Fatal("some of the file was ignored")
		}
		if config.Memory < 0 || time.Duration(config.NoticeMS)*time.Millisecond < 0 || config.TracesPerSecond < 0 || config.MaxConnections < 0 {
			t.Fatalf("something is negative in %+v", config)
		}
		wantUsable(t, &config.Cluster)
	})
}

func FuzzRoster(f *testing.F) {
	f.Add([]byte{0, 0, 1, 0, 2, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		d, c := wiretest.New(input, "a1", "a4", "a5", "b", ""), withDatacenters(3)
		for i := 0; i < 8 && d.More(); i++ {
			before, news := c.Checksum(), c.Roster()
			switch e := news.Nodes[d.Roll(len(news.Nodes))]; d.Roll(3) {
			case 0:
				dc := wire.Addr(e.Addr).DC()
				news.Nodes = append(news.Nodes, &wire.Enlisted{Addr: uint32(wire.NodeAddr(dc, len(c.Datacenters[dc].Nodes))), Name: e.Name + "x"})
			case 1:
				e.Standing = wire.Enlisted_REMOVED
			}
			merged, err := c.Merge(wiretest.Spoil(d, news))
			if c.Checksum() != before {
				t.Fatal("a cluster was changed in place")
			}
			if err != nil {
				continue
			}
			if same, err := merged.Merge(c.Roster()); same != merged {
				t.Fatalf("something was forgotten: %v", err)
			}
			c = merged
			wantUsable(t, c)
		}
	})
}
