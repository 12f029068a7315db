package shard_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

const (
	benchHosts = 600
	// benchBacklog is the calls that one shard is sent in the second that it takes to replace a frozen leader.
	benchBacklog = 4000
)

// BenchmarkTakeOver times a new leader's start and its first calls, on a store that grew as a node's does. Give it -benchtime 5x.
func BenchmarkTakeOver(b *testing.B) {
	db := grownStore(b)
	b.Run("plain", func(b *testing.B) { benchTakeOver(b, db, false) })

	var sweep kv.Batch
	sweep.Add(kv.DeleteRange, []byte{byte(lead.Votes)}, []byte{byte(lead.Votes) + 1})
	must(b, db.Apply(0, state.Mark{}, sweep))
	must(b, db.Flush(0))
	b.Run("swept", func(b *testing.B) { benchTakeOver(b, db, false) })
	b.Run("swept_and_read_beside", func(b *testing.B) { benchTakeOver(b, db, true) })
}

func benchTakeOver(b *testing.B, db *state.DB, readsBeside bool) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	var opening, serving, besides time.Duration
	for b.Loop() {
		first, frames := random.IntN(benchBindings), make([]wire.Frame, benchBacklog)
		for i := range frames {
			slot := first + int(benchSlots*math.Pow(random.Float64(), 1/(1-0.7)))
			frames[i].Body = &wire.Ask{Op: wire.Op_CALL, Key: benchKey(slot * 7919 * 5 % benchBindings)}
		}
		var reads []*lead.Read
		var beside func(*lead.Read)
		if readsBeside {
			beside = func(r *lead.Read) { reads = append(reads, r) }
		}
		began := time.Now()
		l := shard.Lead(lead.Config{
			Cluster: &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}}},
			Self:    wire.NodeAddr(0, 0), Reader: db.Reader(0), Transmit: func(wire.Frame) {}, Beside: beside, Wall: time.Now,
		}, 0)
		opened := time.Now()
		for _, f := range frames {
			l.Receive(0, f)
		}
		for len(reads) > 0 {
			r, from := reads[0], time.Now()
			r.Run(0)
			reads, besides = reads[1:], besides+time.Since(from)
			l.Fetched(0, r)
		}
		opening, serving = opening+opened.Sub(began), serving+time.Since(opened)
	}
	b.ReportMetric(opening.Seconds()*1000/float64(b.N), "ms/start")
	b.ReportMetric((serving-besides).Seconds()*1000/float64(b.N), "ms/backlog")
	b.ReportMetric(besides.Seconds()*1000/float64(b.N), "ms/beside")
}

// grownStore has had its keys created in no order, each with a vote. Every fifth is awake.
func grownStore(b *testing.B) *state.DB {
	db := emptyStore(b)
	var batch kv.Batch
	write := func(op kv.Op, table lead.Table, key string, value []byte) {
		batch.Add(op, []byte(string(table)+key), value)
	}
	for host := range uint64(benchHosts) {
		session := &wire.Session{Host: uint64(wire.HostAddr(host)), Methods: []string{"default/board/edit"}}
		write(kv.Put, lead.Sessions, lead.Number(host+1), wire.Marshal(session))
	}
	for i, n := range rand.Perm(benchBindings) {
		key, binding := benchKey(n), &wire.Binding{Version: 1, Id: wire.NewID(rand.Uint64)}
		write(kv.Put, lead.Votes, key, wire.Marshal(&wire.Vote{Claim: binding}))
		write(kv.Put, lead.Bindings, key, wire.Marshal(&wire.Record{Binding: binding}))
		write(kv.Delete, lead.Votes, key, nil)
		if n%5 == 0 {
			write(kv.Put, lead.Placements, key, wire.Marshal(&wire.Placement{Generation: 1, Session: 1 + rand.Uint64N(benchHosts)}))
		}
		if (i+1)%20_000 == 0 {
			must(b, db.Apply(0, state.Mark{}, batch))
			must(b, db.Flush(0))
			batch = nil
		}
	}
	return db
}
