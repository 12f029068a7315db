package node

import (
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

// commitCopies is about how many times a batch's bytes are held until it commits: by the batch, by the Saves that
// wait for it, and by the log's next write.
const commitCopies = 3

// memoryBudget is the node's memory: its plan, and the pools that all shards and connections draw from.
type memoryBudget struct {
	memory.Plan
	monitor *memory.Monitor // nil until the node runs

	requests, commits, links *limit.Pool
}

func newMemoryBudget(size memory.Size) *memoryBudget {
	p := memory.NodePlan(size)
	return &memoryBudget{
		Plan:     p,
		requests: limit.PoolOf(p.Requests), commits: limit.PoolOf(p.Commits), links: limit.PoolOf(p.Links),
	}
}

// enforce sizes the pools that belong to the process, and starts the monitor. It returns how to stop that.
func (b *memoryBudget) enforce() (stop func()) {
	limit.Reads.Resize(b.Reads)
	limit.Sends.Resize(b.Sends)
	httpapi.SocketBacklogs.Resize(b.Sockets)
	b.monitor = memory.Watch(b.Monitor())
	return b.monitor.Release
}

func (b *memoryBudget) reading() memory.Reading {
	if b.monitor == nil {
		return memory.Reading{}
	}
	return b.monitor.Reading()
}

func (b *memoryBudget) tight() bool { return b.reading().Pressure >= memory.Tight }

func (b *memoryBudget) exhausted() bool { return b.reading().Pressure >= memory.Exhausted }

// refuses reports whether memory is too short for another connection of a party. Hosts are let in for longer than clients,
// since one that cannot connect loses its leases. But not any number of them, or one namespace's idle hosts could take the
// node to where it refuses every request.
func (b *memoryBudget) refuses(p limit.Party, held int) bool {
	const manyHosts = 256
	if p.Hosts && held < manyHosts {
		return b.exhausted()
	}
	return b.tight()
}

// roomForRequests returns how many bytes of requests one of so many gateways may have, given what it has. Each gets an
// equal part of what is free, so that together they cannot overdraw the pool, and a busy one grows from tick to tick.
func (b *memoryBudget) roomForRequests(has, gateways int) int {
	if b.exhausted() {
		return 0
	}
	free := int(b.Requests - b.requests.Used())
	// The pool's last quarter is kept for gateways that have little, so that one stalled shard cannot starve the others.
	reserve := int(b.Requests) / 4
	return max(has+(free-reserve)/gateways, reserve/gateways)
}

// mostShardsLed is about how many shards this node holds, all of which it may come to lead.
func (n *node) mostShardsLed() int {
	shards, nodes := n.cluster.Shards, len(n.nodes().NodesOf(n.self.DC()))
	return min(shards, 1+3*shards/max(nodes, 1))
}

// usualShardsLed is this node's even share of the shards, or how many it is about to lead if that is more. Caches that are sized by
// this at each election are three times as large as by mostShardsLed, and come to about twice their share if the node gets all.
func (n *node) usualShardsLed() int {
	led := 1
	for _, l := range n.leaders {
		if l.term.Load() != 0 {
			led++
		}
	}
	nodes := max(1, len(n.nodes().NodesOf(n.self.DC())))
	return max(led, (n.cluster.Shards+nodes-1)/nodes)
}

// reportMemory lists the shares with what each holds now, for the metrics and the status. Caches of routes and bindings are not measured.
func (n *node) reportMemory() *wire.MemoryReport {
	b, now := n.memory, n.memory.reading()
	cached, buffered := n.store.Memory()
	r := &wire.MemoryReport{Budget: b.Budget, Resident: now.Resident, Pressure: uint32(now.Pressure)}
	add := func(name string, size, used int64) {
		r.Shares = append(r.Shares, &wire.MemoryShare{Name: name, Size: size, Used: used})
	}
	add("heap", now.Limit, now.Live)
	add("block_cache", b.BlockCache, cached)
	add("hosts", b.Hosts, n.senders.methods.Used())
	add("reads", b.Reads, limit.Reads.Used())
	add("requests", b.Requests, b.requests.Used())
	add("inboxes", b.Inboxes, n.senders.pool.Used())
	add("commits", b.Commits, b.commits.Used())
	add("links", b.Links, b.links.Used())
	add("write_buffers", memory.WriteBuffers*b.WriteBuffer, buffered)
	add("sends", b.Sends, limit.Sends.Used())
	add("sockets", b.Sockets, httpapi.SocketBacklogs.Used())
	return r
}

func (s scraper) memoryUse(p page) {
	r := s.reportMemory()
	p.metric("berth_memory_budget_bytes", "The memory that this node keeps within.")(float64(r.Budget))
	p.metric("berth_memory_pressure", "0 or 1 while there is room, 2 while no actor is woken and no client let in, and 3 while requests are refused.")(float64(r.Pressure))
	size := p.metric("berth_memory_share_bytes", "The size of each share of the budget. The heap includes the others, but for the block cache.", "share")
	used := p.metric("berth_memory_used_bytes", "What each share holds.", "share")
	for _, share := range r.Shares {
		size(float64(share.Size), share.Name)
		used(float64(share.Used), share.Name)
	}
}
