package main

import (
	"fmt"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	datacenters = 5
	kindName    = "default/bench"
)

// world is one shard on one node of each datacenter, and one host in the first.
type world struct {
	now      time.Duration
	events   []func()
	gateways []*gateway.Gateway
	leaders  []*shard.Leader
	config   host.Config
	host     *host.Shard
	handle   func(*host.Call) (reply []byte)
}

func newWorld() *world {
	w, c := new(world), &cluster.Cluster{Shards: 1, Namespaces: []string{"default"}}
	everyone := &wire.Status{Leads: []uint64{1}}
	for dc := range wire.DC(datacenters) {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Name: fmt.Sprint("dc", dc), Rank: int(dc), Nodes: make([]cluster.Node, 1)})
		everyone.Hears = append(everyone.Hears, uint32(wire.NodeAddr(dc, 0)))
	}
	for _, self := range c.Nodes() {
		m := mesh.New(c, self, 0)
		for _, other := range c.Nodes() {
			m.Heard(0, other, everyone)
		}
		m.Lead(0, 1)
		m.Settle(0)
		w.gateways = append(w.gateways, gateway.New(gateway.Config{
			Cluster: c, Self: self, View: m.View, Random: random.Uint64, Note: func(event.Name) {},
			Transmit: func(f wire.Frame) bool { w.Send(f); return true }, Connected: func(wire.Addr) bool { return true },
		}))
		w.leaders = append(w.leaders, shard.Lead(lead.Config{
			Cluster: c, Self: self, Elected: 1, Reader: disk{}, Transmit: w.Send, Random: random.Uint64, Note: func(event.Name) {},
			Wall:    time.Now,
			Propose: func(kv.Batch) { w.events = append(w.events, func() { w.leaders[self.DC()].Committed(w.now) }) },
		}, 0))
	}
	w.config = host.Config{
		Addr: wire.HostAddr(1), Name: "host",
		Kinds: []*host.Kind{{Name: kindName, Methods: []string{"do"}, SleepAfter: time.Hour, CallTimeout: time.Second}},
	}
	w.host = host.NewShard(&w.config, 0, w)
	return w
}

func (w *world) submit(origin int, op wire.Op, actor int) {
	m := &wire.Request{Op: op, Key: keyOf(actor)}
	if op == wire.Op_CALL {
		m.Method = "do"
	}
	w.gateways[origin].Submit(w.now, m, func(reply *wire.Reply) {
		if reply.Error != nil {
			panic(reply.Error)
		}
	})
	w.settle()
}

func (w *world) run(length time.Duration) {
	for range length / host.TickEvery {
		if w.now%host.HeartbeatEvery == 0 {
			w.Heartbeat()
		}
		w.now += host.TickEvery
		w.host.Tick(w.now)
		for _, g := range w.gateways {
			g.Tick(w.now)
		}
		w.settle()
	}
}

func (w *world) settle() {
	for more := true; more; more = len(w.events) > 0 {
		events := w.events
		w.events = nil
		for _, event := range events {
			event()
		}
		for _, l := range w.leaders {
			l.Settle(w.now)
		}
	}
}

// Send encodes and decodes a frame, so that its two ends share no memory.
func (w *world) Send(sent wire.Frame) {
	f, err := wire.ParseFrame(sent.Append(nil)[wire.LengthSize:])
	if err != nil {
		panic(err)
	}
	f.From = sent.From
	w.events = append(w.events, func() {
		switch {
		case sent.To.IsHost():
			w.host.Receive(w.now, f)
		case gateway.Takes(f.Body):
			w.gateways[f.To.DC()].Receive(w.now, f)
		default:
			w.leaders[f.To.DC()].Receive(w.now, f)
		}
	})
}

func (w *world) Run(c *host.Call) {
	w.events = append(w.events, func() { w.host.Finish(w.now, c, w.handle(c), nil) })
}

func (w *world) Heartbeat() {
	beat := &wire.Heartbeat{AskedAt: int64(w.now)}
	w.config.Introduce(beat)
	w.Send(wire.Frame{From: w.config.Addr, To: wire.NodeAddr(0, 0), Body: beat})
}

func keyOf(actor int) string { return fmt.Sprintf("%s/%020d", kindName, actor) }

// disk keeps nothing, and has every key bound to an actor of the first datacenter.
type disk struct{}

func (d disk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if lead.Table(from[0]) != lead.Bindings {
		return
	}
	for i := range actors {
		key := string(lead.Bindings) + keyOf(i)
		if value, _ := d.Get([]byte(key)); string(from) <= key && key < string(to) && !visit([]byte(key), value) {
			return
		}
	}
}

func (disk) Get(key []byte) ([]byte, bool) {
	if lead.Table(key[0]) != lead.Bindings || wire.KindOf(string(key[1:])) != kindName {
		return nil, false
	}
	return wire.Marshal(&wire.Record{Binding: &wire.Binding{Version: 1, Id: string(key[len(key)-wire.IDLength:])}}), true
}
