package sim

import (
	"fmt"
	"time"

	"berth.dev/berth/internal/ops/check"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

const (
	drainTimeout = 5 * time.Second
	// busyFor is how long each half of the hosts claims to be busy, with plan.busyHosts. A home asks them to spread in the last seconds.
	busyFor = 7 * time.Second
)

// host is driven as package actor drives the real one.
type host struct {
	*process
	number   uint16
	config   hosting.Config
	shards   []*hosting.Shard
	ticks    int
	tried    map[string]bool // the keys whose trials it has begun
	short    bool            // of memory
	drainBy  time.Duration   // 0 unless it is draining
	replaced bool            // another process is due on its machine once it has drained
}

// startHost does nothing if the machine has a host, or its datacenter is lost. One that is draining is replaced later.
func (w *world) startHost(dc *datacenter, index int) {
	if old := dc.hosts[index]; old != nil && old.state != dead || dc.loss != nil {
		old.replaced = true
		return
	}
	h := &host{number: uint16(len(w.hosts)), tried: map[string]bool{}}
	h.process = w.newProcess(dc, firstHost+index, wire.HostAddr(uint64(h.number)), fmt.Sprintf(hostName, dc.index, h.number))
	h.receive, h.hangUp, h.restart = h.onFrame, h.closeLinks, func() { w.startHost(dc, index) }
	h.config = hosting.Config{Addr: h.addr, Name: h.name, Version: w.drawHostVersion(dc), Wall: h.wall, Kinds: []*hosting.Kind{w.counterKind()}}
	if w.lazy != nil {
		h.config.JournalPart = w.lazy.journalPart
	}
	h.config.Retries = new(throttle.Budget)
	h.config.Trials = &hosting.TrialSlot{Freed: func() { h.after(wakeTime, func() { h.eachShard((*hosting.Shard).ResumeTrials) }) }}
	// Most hosts have the default lease. Of the others, some ask for none, as an earlier release's do.
	h.config.Lease = [...]time.Duration{wire.ShortestLease, wire.ShortestLease, 2 * time.Second, wire.ShortestLease, 0}[int(h.number)%5]
	h.config.OutOfMemory = func() bool { return h.short }
	if w.agents != nil {
		h.config.Kinds = append(h.config.Kinds, w.agentKind())
	}
	if w.workers != nil {
		h.config.Kinds = append(h.config.Kinds, w.workerKind())
	}
	if w.imports != nil {
		h.config.Kinds = append(h.config.Kinds, w.parcelKind())
	}
	if w.schedules.on {
		h.config.Kinds = append(h.config.Kinds, w.sentryKind())
	}
	for shard := range wire.Shard(w.cluster.Shards) {
		h.shards = append(h.shards, hosting.NewShard(&h.config, shard, h))
	}
	dc.hosts[index], w.hosts[h.addr] = h, h
	h.logf("started")
	h.every(hosting.TickEvery, h.tick)
	h.Heartbeat()
}

const hostName = "dc%d.host-%x"

func hostNumber(name string) (number uint16) {
	if name == "" {
		return 0 // an outcome query answered
	}
	if _, err := fmt.Sscanf(name, hostName, new(int), &number); err != nil {
		panic(err)
	}
	return number
}

func (h *host) onFrame(from *process, f wire.Frame) {
	f.From = from.addr
	h.w.instances.noteFrame(f.Body)
	if m, ok := f.Body.(*wire.State); ok && m.Accepted && !isParcel(m.Key) {
		h.w.noteAccepted(m)
	}
	if m, ok := f.Body.(*wire.Request); ok && m.Method == wire.TaskMethod {
		h.w.workers.ids[m.Id] = true
	}
	if !h.troublePage(f) {
		h.shards[f.Shard].Receive(h.clock(), f)
	}
}

func (h *host) tick() {
	if h.ticks++; h.ticks%int(hosting.HeartbeatEvery/hosting.TickEvery) == 0 {
		h.beat(true, false)
	}
	h.varyMemory()
	h.eachShard((*hosting.Shard).Tick)
	if h.drainBy != 0 && (h.awake() == 0 || h.clock() >= h.drainBy) {
		h.leave()
	}
}

func (h *host) eachShard(event func(*hosting.Shard, time.Duration)) {
	for _, s := range h.shards {
		event(s, h.clock())
	}
}

func (h *host) awake() (n int) {
	for _, s := range h.shards {
		n += s.Awake()
	}
	return n
}

func (h *host) beat(routine, gone bool) {
	beat := &wire.Heartbeat{AskedAt: int64(h.clock()), Draining: h.drainBy != 0, Gone: gone, Patient: routine}
	h.eachShard(func(s *hosting.Shard, now time.Duration) { s.Report(now, beat) })
	h.config.Load.Report(beat)
	if h.w.plan.busyHosts && (int(h.w.now/busyFor)+int(h.number))%2 == 0 {
		beat.Concurrency = &wire.Concurrency{Mean: 10}
	}
	if h.config.Lease == 0 { // it plays an earlier release
		beat.IdleShards, beat.Concurrency = nil, nil
	}
	beat.Full = h.short
	h.config.Introduce(beat) // here any frame may be lost
	for _, n := range h.dc.nodes {
		h.send(n.process, wire.Frame{Body: beat, Lazy: beat.Patient})
	}
}

func (h *host) drain() {
	h.drainBy, h.replaced = h.clock()+drainTimeout, false
	h.beat(false, false)
	h.eachShard(func(s *hosting.Shard, now time.Duration) { s.Drain(now, drainTimeout) })
}

func (h *host) leave() {
	h.note("sim: a host drained")
	h.eachShard((*hosting.Shard).Close)
	h.beat(false, true)
	h.kill()
	if h.replaced {
		h.restart()
	}
}

func (h *host) closeLinks() {
	for _, n := range h.dc.nodes {
		n.after(localDelay, n.reconsider)
	}
}

// Heartbeat implements host.Driver.
func (h *host) Heartbeat() { h.after(wakeTime, func() { h.beat(false, false) }) }

// Send implements host.Driver.
func (h *host) Send(f wire.Frame) {
	ofAgent := h.w.concernsWorker(f.Body) || h.inspectAgent(f.Body)
	reply, isReply := f.Body.(*wire.Reply)
	switch {
	case ofAgent || !isReply || reply.Error != nil:
	case len(reply.Body) == 0, h.w.unsaved.on && isPiece(reply.Body):
		// An acknowledged receipt has lost its body, and so names no execution. Releasing it still takes a lease.
		h.dc.groups[f.Shard].inspectLease(h)
	case !h.w.plan.sockets || isResult(reply.Body):
		h.released(reply)
	}
	if stopped, ok := f.Body.(*wire.Stopped); ok {
		h.dc.groups[f.Shard].activations.stop(stopped)
	}
	if trial, ok := f.Body.(*wire.Trial); ok && !trial.Ended {
		h.tried[trial.Key] = true
	}
	h.send(h.w.node(f.To).process, f)
}

// Run implements host.Driver.
func (h *host) Run(c *hosting.Call) {
	w, request := h.w, c.Request
	w.inspectRun(h, request.Key, request.Id, request.Generation)
	shard := h.shards[wire.ShardOf(request.Key, len(h.shards))]
	if wire.KindOf(request.Key) == sentryKind {
		h.runSentry(c, shard)
		return
	}
	if isWorker(request.Key) {
		h.runWorkerLazily(c, shard)
		return
	}
	if isParcel(request.Key) {
		h.runParcel(c, shard)
		return
	}
	if isAgent(request.Key) {
		h.runAgent(c, shard)
		return
	}
	if c.Kind().Lazy {
		h.runLazily(shard, c, func() { h.runCounter(c, shard) })
	} else {
		h.runCounter(c, shard)
	}
}

func (h *host) runCounter(c *hosting.Call, shard *hosting.Shard) {
	w, request := h.w, c.Request
	if c.Hook {
		h.note("sim: restored lost state")
		w.restore(h, c)
		h.after(w.spread(10*time.Millisecond), func() { h.finish(shard, c, nil, nil) })
		return
	}
	if request.Method == hosting.AlarmMethod {
		takes, err := h.runAlarm(shard, c)
		h.after(takes, func() { h.finish(shard, c, nil, err) })
		return
	}
	if queuedOf(c) != nil {
		h.runQueued(c, shard)
		return
	}
	if c.Event() != nil {
		h.runSocketHook(c, shard)
		return
	}
	op := w.ops[order.Uint32(request.Body)]
	stored, _ := c.Get(counterKey)
	count := parseResult(stored).count
	w.inspectCount(h, request.Key, request.Id, count)
	w.inspectStart(op)
	writes, fails := w.decide(op, count)
	if writes {
		h.speak(c)
	}
	op.idempotencyKey = request.IdempotencyKey
	reply, err := w.handle(c, op, writes, len(w.executions)), (*wire.Error)(nil)
	if fails {
		reply, err = nil, wire.Errorf(wire.CodeActorError, "as asked")
	}
	if err == nil && w.plan.largeReplies {
		reply = append(reply[:len(reply):len(reply)], make([]byte, 600)...)
	}
	if writes {
		w.useAlarms(shard, c)
		w.restock(c)
	}
	var wrote uint32
	if writes && !fails {
		wrote = parseResult(reply).count
	}
	w.executions = append(w.executions, check.Execution{
		Op: op.Number, Start: w.now, Key: op.Key, ID: check.IDOf(request.Id), Generation: request.Generation,
		Host: h.number, Home: check.DC(h.dc.index), Wrote: wrote,
	})
	h.logf("runs operation %d on %s at generation %d", op.Number, request.Id, request.Generation)
	h.after(op.takes, func() { h.finish(shard, c, reply, err) })
}

// released notes that a handler's result leaves. It may be an earlier generation's, from a receipt.
func (h *host) released(reply *wire.Reply) {
	w, result := h.w, parseResult(reply.Body)
	e := &w.executions[result.execution]
	key := w.keys[e.Key].name
	w.inspectRun(h, key, reply.Id, reply.Generation)
	w.inspectResult(h, key, result)
	w.requireCountCopied("a result", key, reply.Id, result.count)
	w.released(e, reply, w.now)
}

func (w *world) released(e *check.Execution, reply *wire.Reply, at time.Duration) {
	w.inspectPin(w.ops[e.Op], reply.Id)
	if e.Generation != reply.Generation {
		w.note("sim: answered from an earlier generation's receipt")
	} else if !e.Released && !w.declined[parseResult(reply.Body).execution] { // the checker would take it for a write
		e.Released, e.End = true, at
	}
}
