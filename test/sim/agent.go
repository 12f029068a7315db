package sim

import (
	"bytes"
	"fmt"
	"time"

	"berth.dev/berth/internal/base/kv"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// The agent streams, calls other agents, and has every hook. Package check knows only calls that are answered
// once and within 10 s, so agents have keys of their own, outside the record, and the checks here and in quests.go.
const (
	agentKind = namespace + "/agent"
	// agentSeeds is the bit of a seed that gives it agents. Seeds that lack it keep the courses that they had.
	agentSeeds = 1 << 32

	agentMark  = "agent" // starts each of its replies and parts
	donePrefix = "done/"
)

// agents is what the checks know of them.
type agents struct {
	keys    []string
	quests  []*quest
	open    int // quests that have not ended
	repeats int // how many of those only repeat one that has
	runs    []*run

	woken     map[generation]bool
	warned    map[string]bool // the IDs whose hook for a destroy has started, or cannot
	streamed  map[string]bool // the idempotency keys whose handler has started, with a stream
	lostAHost map[*group]bool
	running   map[generation]*run // the latest handler or hook
	wanted    map[birth]int       // by how many calls that are waiting, or have failed
}

type birth struct {
	key  string
	home wire.DC
}

// want notes that a call may create an agent, until it succeeds.
func (w *world) want(key string, from *datacenter) (answered func(*wire.Reply)) {
	b := birth{key, from.index}
	w.agents.wanted[b]++
	return func(reply *wire.Reply) {
		if reply.Error == nil {
			w.agents.wanted[b]--
		}
	}
}

type generation struct {
	id     string
	number uint64
}

// run is one run of an agent's handler or hook.
type run struct {
	*host
	call    *hosting.Call
	shard   *hosting.Shard
	number  int
	saw     uint32 // how many calls had written before it
	emitted int
	wrote   bool
	saved   bool   // its receipt has committed
	shown   uint32 // the highest count that anything which has left its host depends on
}

func (w *world) agentKind() *hosting.Kind {
	kind := w.counterKind()
	kind.Lazy = false
	kind.Name, kind.StreamTimeout, kind.StreamIdle = agentKind, 14*time.Second, 3*time.Second
	kind.Restores, kind.Wakes, kind.Sleeps, kind.Destroys = true, true, true, true
	return kind
}

func isAgent(key string) bool { return wire.KindOf(key) == agentKind }

func byAgent(body []byte) bool { return bytes.HasPrefix(body, []byte(agentMark)) }

// say makes a part or a reply, which names its run and how many parts that has emitted.
func (r *run) say(padding int) []byte {
	body := order.AppendUint32(order.AppendUint32([]byte(agentMark), uint32(r.number)), uint32(r.emitted))
	return append(body, make([]byte, padding)...)
}

func (w *world) heard(body []byte) (_ *run, emitted int) {
	body = body[len(agentMark):]
	return w.agents.runs[order.Uint32(body)], int(order.Uint32(body[4:]))
}

func (h *host) runAgent(c *hosting.Call, shard *hosting.Shard) {
	w, m := h.w, c.Request
	r, at := &run{host: h, call: c, shard: shard, number: len(w.agents.runs)}, generation{m.Id, m.Generation}
	stored, _ := c.Get(counterKey)
	r.saw = parseResult(stored).count
	w.agents.runs, w.agents.running[at] = append(w.agents.runs, r), r
	h.logf("starts run %d: %s of %s at generation %d", r.number, m.Method, m.Id, m.Generation)
	if c.Hook && m.Method != hosting.HookSleep && m.Method != hosting.HookDestroy {
		r.prelude(at)
		return
	}
	if !w.agents.woken[at] {
		w.failf("not woken: %s runs %s of %s before its hook for waking has succeeded", h.name, m.Method, m.Id)
	}
	if c.Hook {
		w.agents.warned[m.Id] = w.agents.warned[m.Id] || m.Method == hosting.HookDestroy
		h.after(w.spread(3*time.Second), func() { r.finish(true, w.oneIn(10)) })
		return
	}
	q, step := w.agents.quests[order.Uint32(m.Body)], int(m.Body[4])
	if _, done := c.Get(q.done(step)); done {
		w.failf("took effect twice: %s runs step %d of quest %d, which it has saved", m.Id, step, q.number)
	}
	if (q.replicated || step > 0 && w.plan.standby.kindsWait) && !m.Replicated {
		w.failf("not replicated: %s runs step %d of quest %d as a local call", m.Id, step, q.number)
	}
	if c.Streaming() {
		if w.agents.streamed[m.IdempotencyKey] {
			w.failf("streamed twice: %s starts quest %d again", m.Id, q.number)
		}
		w.agents.streamed[m.IdempotencyKey] = true
	}
	if q.writes {
		c.Put(q.done(step), nil)
	}
	h.after(w.spread(q.gap), func() { r.proceed(q, step) })
}

// prelude is the hook for lost state or for waking. Once it is slow or fails, a destroy may go on without its own.
func (r *run) prelude(at generation) {
	w, fails := r.w, r.w.oneIn(20)
	r.after(w.spread(20*time.Millisecond), func() {
		fails = fails || r.shard.TimeLeft(r.clock(), r.call) <= 0
		w.agents.warned[at.id] = w.agents.warned[at.id] || fails
		w.agents.woken[at] = w.agents.woken[at] || !fails && r.call.Request.Method == hosting.HookWake
		r.finish(w.oneIn(2), fails)
	})
}

// proceed emits the next part, or else calls the next agent, or else finishes.
func (r *run) proceed(q *quest, step int) {
	w, again := r.w, func() { r.after(r.w.spread(q.gap), func() { r.proceed(q, step) }) }
	switch {
	case step == 0 && r.emitted < q.parts:
		switch taken, err := r.shard.Emit(r.clock(), r.call, r.say(q.padding), again); {
		case err != nil:
			r.finish(q.writes, true)
		case taken:
			r.emitted++
			again()
		default:
			w.note("sim: a handler waited for its reader")
		}
	case step+1 < len(q.path):
		answered := w.want(q.path[step+1], r.dc)
		r.shard.Call(r.clock(), r.call, q.path[step+1], method, q.body(step+1), nil, func(reply *wire.Reply) {
			if answered(reply); reply.Error.GetCode() == wire.CodeCallCycle {
				w.note("sim: a call was refused as a cycle")
			}
			r.after(w.spread(q.gap), func() { r.finish(q.writes, q.fails) })
		})
	default:
		r.finish(q.writes, q.fails)
	}
}

func (r *run) finish(writes, fails bool) {
	var err *wire.Error
	if fails {
		err = wire.Errorf(wire.CodeActorError, "as asked")
	}
	if r.wrote = writes; writes {
		r.call.Put(counterKey, result{count: r.saw + 1}.encode())
	}
	r.shard.Finish(r.clock(), r.call, r.say(0), err)
}

// inspectAgent requires that what a handler says or asks leaves under a lease, from the current generation,
// and after the writes that it has seen are saved. It reports whether the frame is an agent's.
func (h *host) inspectAgent(body wire.Message) bool {
	var r *run
	switch m := body.(type) {
	case *wire.Part:
		if byAgent(m.Body) {
			r, _ = h.w.heard(m.Body)
			if m.Kind == wire.Part_END {
				r.inspectEnd()
			}
		}
	case *wire.Request:
		if len(m.Chain) > 0 && m.Method != wire.SocketMethod { // the report of a lost send is the host's own, and no handler's
			r = h.latestRun(m.Chain[len(m.Chain)-1])
		}
	case *wire.Reply:
		if m.Opened {
			r = h.w.agents.running[generation{m.Id, m.Generation}]
			h.w.inspectRun(h, r.call.Request.Key, m.Id, m.Generation)
		} else if byAgent(m.Body) { // perhaps from the receipt of an earlier generation
			r, _ = h.w.heard(m.Body)
			r.inspectEnd()
			h.w.inspectRun(h, r.call.Request.Key, m.Id, m.Generation)
			h.w.inspectResult(h, r.call.Request.Key, result{count: r.saw})
		}
		return m.Opened || byAgent(m.Body)
	}
	if r != nil {
		m := r.call.Request
		r.shown = max(r.shown, r.saw)
		h.w.inspectRun(h, m.Key, m.Id, m.Generation)
		h.w.inspectResult(h, m.Key, result{count: r.saw})
		h.w.requireCountCopied("a part or a call", m.Key, m.Id, r.saw)
	}
	return r != nil
}

// inspectEnd requires that a result leaves only after its own writes are saved too.
func (r *run) inspectEnd() {
	if r.wrote && !r.saved {
		r.w.failf("released before it was saved: the result of run %d", r.number)
	}
	if r.shown = r.saw; r.wrote {
		r.shown++
	}
}

// inspectAgentReceipt is inspectReceipts for an agent. An inner call may be saved by two actors, if its caller ran twice.
func (w *world) inspectAgentReceipt(id string, reply []byte) {
	r, _ := w.heard(reply)
	m := r.call.Request
	if !r.saved {
		w.inspectGeneration(r.host, m.Key, id, m.Generation)
		w.inspectResult(r.host, m.Key, result{count: r.saw + 1})
		r.saved = true
	}
	if q := w.agents.quests[order.Uint32(m.Body)]; m.Body[4] == 0 {
		w.inspectSaver(&q.savedBy, id, "quest", q.number)
	}
}

func (h *host) latestRun(id string) *run {
	for i := len(h.w.agents.runs) - 1; ; i-- {
		if r := h.w.agents.runs[i]; r.host == h && r.call.Request.Id == id {
			return r
		}
	}
}

// inspectAgentWrite requires that a call that failed with "no" saves nothing, and that an agent's
// hook starts before it is destroyed, unless its home has had to do without a host.
func (w *world) inspectAgentWrite(g *group, op kv.Op, key, value []byte) {
	switch table := lead.Table(key[0]); {
	case table == lead.Sessions && op != kv.Put:
		w.agents.lostAHost[g] = true
	case table == lead.States && op == kv.Put:
		var number, step int
		if _, after, ok := bytes.Cut(key, []byte(donePrefix)); ok {
			if _, err := fmt.Sscanf(string(after), "%d/%d", &number, &step); err == nil && step == 0 {
				w.agents.quests[number].saved = true
				w.judge(w.agents.quests[number])
			}
		}
	case table == lead.Bindings && op == kv.Put && isAgent(string(key[1:])):
		var r wire.Record
		lead.Decode(value, &r)
		was := w.decided[version{g.shard, string(key[1:]), r.Binding.Version - 1}]
		if r.Binding.Destroyed && was.Live() && !w.agents.warned[was.Id] && !w.agents.lostAHost[w.datacenters[was.Home].groups[g.shard]] {
			w.failf("no hook: %s is destroyed, and its hook never started", was.Id)
		}
	}
}

// inStream reports whether a frame is one of those that a stream needs in order.
func inStream(m wire.Message) bool {
	reply, _ := m.(*wire.Reply)
	_, part := m.(*wire.Part)
	return part || reply.GetOpened()
}

// bigPadding fills the window in two parts.
const bigPadding = stream.Window / 2
