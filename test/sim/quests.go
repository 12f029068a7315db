package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// clientID is how a gateway knows its datacenter's client.
var clientID = wire.HostAddr(1 << 40)

// quest is one thing that a caller wants of an agent. If it is a call, each agent on its path calls the next.
type quest struct {
	number int
	path   []string

	parts, padding int
	gap            time.Duration
	writes, fails  bool
	replicated     bool
	readEvery      time.Duration
	leaveAfter     int // parts; 0 to stay

	saved   bool // by the first agent
	savedBy string
	end     *wire.Error
}

func (q *quest) body(step int) []byte {
	return append(order.AppendUint32(nil, uint32(q.number)), byte(step))
}

func (q *quest) done(step int) string { return fmt.Sprintf("%s%d/%d", donePrefix, q.number, step) }

func (w *world) hireAgents() {
	w.agents = &agents{
		woken: map[generation]bool{}, warned: map[string]bool{}, streamed: map[string]bool{}, lostAHost: map[*group]bool{}, running: map[generation]*run{},
		wanted: map[birth]int{},
	}
	for i := range 2 + w.IntN(4) {
		w.agents.keys = append(w.agents.keys, fmt.Sprint(agentKind, "/a", i))
	}
}

func (w *world) offerQuests() {
	if !w.turmoil {
		return
	}
	if dc := pick(w, w.datacenters...); dc.loss == nil && w.oneIn(5) {
		intent := attempt.Intent{Op: pick(w, wire.Op_DESTROY, wire.Op_MOVE, wire.Op_RESCHEDULE), Key: pick(w, w.agents.keys...)}
		if intent.Op == wire.Op_MOVE {
			intent.Home = pick(w, w.datacenters...).name
		}
		dc.client.seek(intent, func(*wire.Reply, bool) {})
	} else if dc.loss == nil {
		dc.client.embark(w.newQuest())
	}
	w.after(w.upTo(time.Second), w.offerQuests)
}

func (w *world) newQuest() *quest {
	const ms = time.Millisecond
	q := &quest{
		number: len(w.agents.quests), gap: pick(w, 5*ms, 5*ms, 100*ms), writes: !w.oneIn(4), fails: w.oneIn(10),
		parts: pick(w, 0, 3, 10), readEvery: pick(w, 10*ms, 10*ms, 900*ms), leaveAfter: pick(w, 0, 0, 0, 2),
	}
	switch w.IntN(16) {
	case 0:
		q.parts, q.gap = 25, 3200*ms
	case 1:
		q.parts, q.padding = 5, bigPadding
	}
	for range pick(w, 1, 1, 2, 3) {
		q.path = append(q.path, pick(w, w.agents.keys...))
	}
	w.agents.quests = append(w.agents.quests, q)
	return q
}

// seek follows a plan that is not for the record. done also hears whether an earlier attempt is in doubt.
func (c *client) seek(intent attempt.Intent, done func(reply *wire.Reply, inDoubt bool)) {
	w := c.w
	intent.IdempotencyKey = cmp.Or(intent.IdempotencyKey, wire.NewID(w.Uint64))
	plan := attempt.New(intent, c.clock(), wire.MaxTimeout, w.Uint64)
	var try func()
	follow := func(step attempt.Step) {
		if step.Result == nil {
			c.after(step.Wait, try)
			return
		}
		w.agents.open--
		done(step.Result, plan.InDoubt())
	}
	try = func() {
		if c.clock() >= plan.Deadline() {
			follow(attempt.Step{Result: plan.Abandon(wire.CodeTimeout, "no answer came in time")})
			return
		}
		request := new(wire.Request)
		plan.Next(request, c.clock())
		left := c.exchange(wire.ShardOf(intent.Key, w.cluster.Shards), request, plan.Deadline(), func(reply *wire.Reply) {
			if reply == nil {
				reply = &wire.Reply{Error: plan.Unanswered(wire.CodeUnavailable, "lost touch with the node")}
			}
			follow(plan.Answered(reply, c.clock()))
		})
		if !left {
			follow(plan.Unsent(c.clock()))
		}
	}
	w.agents.open++
	try()
}

func (c *client) embark(q *quest) {
	intent := attempt.Intent{Op: wire.Op_CALL, Key: q.path[0], Method: method, Body: q.body(0), Stream: q.parts > 0}
	intent.IdempotencyKey = wire.NewID(c.w.Uint64)
	q.replicated = !intent.Stream && c.w.wantsReplicated(q.number)
	intent.Replicated = q.replicated
	c.logf("begins quest %+v", *q)
	answered := c.w.want(intent.Key, c.dc)
	c.seek(intent, func(reply *wire.Reply, inDoubt bool) {
		switch answered(reply); {
		case reply.Opened:
			intent.Pin = reply.Id
			c.read(q, c.readers[reply.Seq], inDoubt, intent)
		case intent.Stream && reply.Error == nil:
			c.w.failf("skipped parts: quest %d has a result, and no stream", q.number)
		default:
			q.end = reply.Error
			c.w.judge(q)
		}
	})
}

// repeat asks again for a stream that has succeeded and written. Its receipt must not pass for a stream that had no parts.
func (c *client) repeat(q *quest, intent attempt.Intent) {
	c.w.agents.repeats++
	c.seek(intent, func(reply *wire.Reply, _ bool) {
		switch c.w.agents.repeats--; {
		case reply.Opened: // the actor has lost its state since
			c.readers[reply.Seq].Cancel(stream.Broken("the caller has gone"))
		case reply.Error == nil:
			c.w.failf("skipped parts: a repeat of quest %d has a result, and no stream", q.number)
		case reply.Error.Code == wire.CodePartsLost:
			c.w.note("sim: a repeat was told that its parts are lost")
		}
	})
}

// salvage repeats a stream that may have saved as a plain call, so that its handler may run again, and make its calls again.
// One that failed with "no" is left alone, since it must then never be saved.
func (c *client) salvage(intent attempt.Intent) {
	intent.Stream = false
	c.w.agents.repeats++
	c.seek(intent, func(*wire.Reply, bool) { c.w.agents.repeats-- })
}

// open makes a reader for a stream that has been opened, or cancels it if nobody waits for it.
func (c *client) open(from *process, f wire.Frame, seq uint64) {
	send := func(m *wire.Flow) {
		m.Seq = seq
		c.send(from, wire.Frame{Shard: f.Shard, Body: m})
	}
	if c.awaiting[seq] == nil {
		send(&wire.Flow{Cancel: true})
	} else {
		c.readers[seq] = stream.NewReader(c.clock(), send)
	}
}

// read requires that a caller gets one run's parts, in order from the first, and its result only after them all.
func (c *client) read(q *quest, reader *stream.Reader, inDoubt bool, intent attempt.Intent) {
	w, opened := c.w, c.w.now
	var (
		from  *run
		count int
		poll  func()
	)
	poll = func() {
		reader.Tick(c.clock())
		part := reader.Take(c.clock())
		if part != nil && part.Error == nil {
			r, emitted := w.heard(part.Body)
			if from != nil && r != from || emitted != count {
				w.failf("skipped parts: after %d, quest %d gets what run %d said after %d", count, q.number, r.number, emitted)
			}
			from, count = r, count+1
		}
		if part.GetKind() != wire.Part_END {
			if count == q.leaveAfter && count > 0 {
				reader.Cancel(stream.Broken("the caller has gone"))
			}
			c.after(q.readEvery, poll)
			return
		}
		if q.end = part.Error; q.end != nil {
			q.end.Maybe = q.end.Maybe || inDoubt
		} else if w.now-opened > wire.MaxTimeout {
			w.note("sim: a stream outlasted any request")
		}
		if part.Error == nil && q.writes && !q.saved {
			w.failf("released before it was saved: the result of quest %d", q.number)
		}
		if part.Error == nil && q.writes && w.oneIn(4) {
			c.repeat(q, intent)
		}
		c.logf("ends quest %d after %d parts: %v", q.number, count, q.end)
		w.agents.open--
		if w.judge(q); q.end.GetMaybe() {
			c.salvage(intent)
		}
	}
	w.agents.open++
	poll()
}

func (w *world) judge(q *quest) {
	if q.saved && q.end != nil && !q.end.Maybe {
		w.failf("not never: quest %d is saved, and has failed with {%v}", q.number, q.end)
	}
}

// dismissAgents requires that every quest ends, and that every agent can then be destroyed.
func (w *world) dismissAgents(alive []*datacenter) {
	w.await(recoveryTime+w.agentKind().StreamTimeout, "no progress", func() string {
		if w.agents.open > w.agents.repeats {
			return "a quest has not ended"
		}
		return ""
	})
	// A repeat begins only when its quest has ended, however late that is, and its handler may take all of a call's time.
	w.await(clock.Outlast(wire.MaxTimeout), "no progress", func() string {
		if w.agents.open > 0 {
			return "the repeat of a quest has not ended"
		}
		return ""
	})
	w.runFor(wire.MaxTimeout + wire.MaxFrameAge) // for calls that were given up on, which may create
	w.require(func(e errands) {
		for _, key := range slices.DeleteFunc(slices.Clone(w.agents.keys), func(key string) bool { return !w.latest[key].Live() }) {
			e.run("destroy "+key, func(report func(bool)) {
				pick(w, alive...).client.seek(attempt.Intent{Op: wire.Op_DESTROY, Key: key}, func(*wire.Reply, bool) { report(!w.latest[key].Live()) })
			})
		}
	})
}

// callFor is the gateway of a call that an agent makes.
func (n *node) callFor(host wire.Addr, shard wire.Shard, m *wire.Request) {
	n.gateways[wire.ShardOf(m.Key, len(n.gateways))].Submit(n.clock(), m, func(reply *wire.Reply) {
		n.send(n.w.hosts[host].process, wire.Frame{Shard: shard, Body: reply})
	})
}
