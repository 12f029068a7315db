package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The record of a run shows a broken rule only if a caller happens to look at the wrong moment.
// These checks see every disk, so they catch the rule being broken.

type version struct {
	shard  wire.Shard // each has its own key for holds
	key    string
	number uint64
}

// inspectWrite requires that all datacenters commit the same decision for each version of a key.
func (w *world) inspectWrite(g *group, op kv.Op, key, value []byte) {
	if inCopy(key) {
		return // see copies.go
	}
	if w.agents != nil {
		w.inspectAgentWrite(g, op, key, value)
	}
	if w.operator != nil {
		w.inspectOperatorsWrite(g, op, key, value)
	}
	if op == kv.Put && lead.Table(key[0]) == lead.States && !g.savesInVain(key) {
		w.inspectReceipts(key[1:], value)
		w.inspectDeeds(key[1:], value)
		g.inspectJournal(key)
	}
	if op == kv.Put && lead.Table(key[0]) == lead.Placements {
		g.inspectPlacement(string(key[1:]), value)
	}
	if op == kv.Put && lead.Table(key[0]) == lead.Suspects {
		w.inspectSuspect(value)
	}
	if op != kv.Put || lead.Table(key[0]) != lead.Bindings {
		return
	}
	var r wire.Record
	lead.Decode(value, &r)
	b := r.Binding
	b.Key = string(key[1:])
	v, dc := version{g.shard, b.Key, b.Version}, g.dc
	switch first := w.decided[v]; {
	case first == nil:
		w.logf("%s commits the decision %v", dc.name, b)
		w.decided[v] = b
		w.inspectToken(v, b)
		w.inspectBirth(v, b)
		w.inspectHome(b)
		w.inspectEvacuation(g, b)
		w.inspectFollowing(v, b)
		w.inspectFailover(g.shard, b)
		w.inspectGrowth(g, v, b)
		w.inspectRetirement(g, b)
		g.inspectTakeover(b)
	case !same(first, b):
		w.failf("two decisions: %s commits {%v} after {%v}", dc.name, b, first)
	}
	if b.Version > w.latest[b.Key].GetVersion() {
		w.latest[b.Key] = b
	}
}

// inspectReceipts requires that no two actors save one call, and that its writes first commit while its generation is current.
func (w *world) inspectReceipts(key, value []byte) {
	id, own := string(key[:wire.IDLength]), key[wire.IDLength+len(lead.Number(0)):]
	if len(own) == 0 || own[0] != wire.ReceiptPrefix || w.workers != nil && w.workers.ids[id] { // see noteOnce
		return
	}
	err := wire.EachReceipt(value, func(idempotencyKey, reply []byte) {
		if bytes.HasPrefix(idempotencyKey, []byte("?")) { // the mark of a success that wrote nothing, which is no receipt
			return
		}
		if byAgent(reply) {
			w.inspectAgentReceipt(id, reply)
			return
		}
		if len(reply) == 0 || w.plan.sockets && !isResult(reply) { // a fence has no reply
			return
		}
		r := parseResult(reply)
		e := &w.executions[r.execution]
		if !w.saved[r.execution] {
			h, key := w.hosts[wire.HostAddr(uint64(e.Host))], w.keys[e.Key].name
			w.inspectGeneration(h, key, id, e.Generation)
			w.inspectResult(h, key, r) // since any later generation may now send its reply
			w.saved[r.execution] = true
		}
		op := w.ops[e.Op]
		w.inspectSaver(&op.savedBy, id, "operation", int(op.Number))
		w.inspectDecline(op)
	})
	if err != nil {
		w.failf("%s saves a receipt that its home cannot read", id)
	}
}

// inspectSaver requires that every receipt of a call is written by one actor.
func (w *world) inspectSaver(savedBy *string, id, what string, number int) {
	switch *savedBy {
	case "":
		*savedBy, w.firstSaves = id, append(w.firstSaves, savedBy)
	case id:
	default:
		w.failf("not pinned: %s %d is saved by %s and by %s", what, number, *savedBy, id)
	}
}

// forgetSaves is for the calls that were first saved after so many others, if nobody saw that and no copy is left.
// Should such a save come back, it is written again, and so inspected again.
func (w *world) forgetSaves(after int) {
	for _, savedBy := range w.firstSaves[after:] {
		*savedBy = ""
	}
}

// inspectPin requires that two actors answer one call, even one that wrote nothing, only if it has had an outcome query.
func (w *world) inspectPin(op *operation, id string) {
	if op.answeredBy = cmp.Or(op.answeredBy, id); op.answeredBy != id && !w.outcomeQueries[op.idempotencyKey] {
		w.failf("not pinned: operation %d is answered by %s and by %s", op.Number, op.answeredBy, id)
	}
}

// inspectToken requires that a destroy or move, however often it is repeated, makes one version at most.
func (w *world) inspectToken(v version, b *wire.Binding) {
	v.number--
	if !w.decided[v].Live() {
		return // a new actor only passes the token on
	}
	for ; v.number > 0 && b.Token != 0; v.number-- {
		if w.decided[v].GetToken() == b.Token {
			w.failf("made twice: one change made versions %d and %d of %s", v.number, b.Version, b.Key)
		}
	}
}

// inspectBirth requires that a key's next actor is wanted, in that home, by an operation that is still waiting or has failed.
func (w *world) inspectBirth(v version, b *wire.Binding) {
	if v.number--; !b.Live() || !w.decided[v].GetDestroyed() {
		return
	}
	wants := func(op *operation) bool {
		in, home := op.intent, op.Origin
		if op.Has(check.Placed) {
			home = op.To
		}
		creates := in.Op == wire.Op_GET_OR_CREATE || in.Op == wire.Op_CALL && in.Pin == "" && !in.NoCreate
		rehomed := (!op.Has(check.Placed) || w.everClosed(wire.DC(home))) && w.everInstead(wire.DC(home), b.Home)
		return creates && in.Key == b.Key && (home == check.DC(b.Home) || rehomed) && (op.Answered == 0 || op.Code != check.OK)
	}
	agentWants := func(dc *datacenter) bool {
		return w.agents != nil && w.agents.wanted[birth{b.Key, dc.index}] > 0 && (dc.index == b.Home || w.everInstead(dc.index, b.Home))
	}
	importWants := b.Import != nil && !w.imports.ended[b.Import.Token]
	if !importWants && !slices.ContainsFunc(w.ops, wants) && !slices.ContainsFunc(w.datacenters, agentWants) {
		w.failf("unwanted actor: {%v} is created, though all who asked for one have been answered", b)
	}
}

func same(a, b *wire.Binding) bool { return bytes.Equal(wire.Marshal(a), wire.Marshal(b)) }

// inspectFrame requires that a leader tells of no decision before some datacenter has committed it.
// It also passes on what bears on leases.
func (t *term) inspectFrame(f wire.Frame) {
	g, w, from := t.group, t.group.w, t.leader.node
	t.inspectWithheld(f.Body)
	g.noteMoveIn(f)
	g.inspectFailoverFrame(f)
	var told []*wire.Binding
	switch m := f.Body.(type) {
	case *wire.Lease:
		g.grant(w.hosts[f.To], m)
	case *wire.State:
		t.inspectState(m)
	case *wire.Tailed:
		w.inspectTailed(g, m)
	case *wire.Inspected:
		w.inspectInspection(from, m)
	case *wire.Reply:
		w.failf("unwitnessed: %s answers for %s, whose host may not have heard of the commit", from.name, m.Id)
	case *wire.Answer:
		told = append(told, m.Binding)
		if t.leader.probed != nil {
			t.leader.inspectProbe(m)
		}
	case *wire.Consensus:
		told = append(told, m.Previous)
		changes := m.Kind == wire.Consensus_CLAIM && m.Previous.Live() && m.Previous.Home == g.dc.index
		if changes && w.plan.probing && g.current == t && m.Claim != t.probedFor {
			t.probedFor = m.Claim
			g.probeHolders(m.Claim)
		}
	case *wire.Decided:
		told = append(told, m.Binding)
	case *wire.ReadResult:
		told = append(told, m.Decided)
	case *wire.Copy:
		told = append(told, m.Binding)
	case *wire.Feed:
		told = m.Bindings
	case *wire.Surveyed:
		if m.Next != "" {
			w.note("sim: a survey outgrew a page")
		}
	default:
		told = g.inspectStandbyFrame(m)
	}
	for _, b := range told {
		if b == nil || b.Erased() && w.deleted(b.Key) {
			continue
		}
		if decided := w.decided[version{f.Shard, b.Key, b.Version}]; decided == nil || !same(decided, b) {
			w.failf("told before it was durable: %s sends {%v} in a %T", from.name, b, f.Body)
		}
	}
}

// inspectLife requires that a shard serves only in a life that some member of every majority knows. One that did not
// would still take the word of its earlier lives, which may have said anything. After a reported loss, all must know it.
// So must any datacenter that the shard has stopped surveying.
func (g *group) inspectLife() {
	if !g.intact() {
		return
	}
	life, unaware := g.data.seat(g.dc.index).GetLife(), quorum.Of(g.dc.index)
	for _, dc := range g.w.datacenters {
		other := dc.groups[g.shard]
		if !other.intact() || other.data.seat(g.dc.index).GetLife() >= life {
			continue
		}
		unaware = unaware.With(dc.index)
		mayBeSilent := g.data.seat(dc.index).GetUnsurveyed() != nil && g.data.progress().LossReportedIn != life
		if !mayBeSilent || g.voters().Quorum(unaware) {
			g.w.failf("unknown life: %s serves in life %d, which %s has not met", g.dc.name, life, dc.name)
		}
	}
}

// inspectRun requires that a handler starts, and a result leaves, only for the one generation that the home's disks name.
func (w *world) inspectRun(h *host, key, id string, generation uint64) {
	h.dc.groups[wire.ShardOf(key, len(h.dc.groups))].inspectLease(h)
	h.dc.groups[wire.ShardOf(key, len(h.dc.groups))].requireFailoverLease(h, id, generation)
	w.inspectGeneration(h, key, id, generation)
}

func (w *world) inspectGeneration(h *host, key, id string, generation uint64) {
	g := h.dc.groups[wire.ShardOf(key, len(h.dc.groups))]
	if !g.intact() || w.deleted(key) {
		return // its leases outlive its memory of them
	}
	if g.failedOver(key) && g.outlivedLease(id, generation) {
		return // requireFailoverLease lets nothing run then, so this is a Save from before
	}
	var (
		placement wire.Placement
		session   wire.Session
		wrong     string
	)
	g.data.record(lead.Placements, key, &placement)
	g.data.record(lead.Sessions, lead.Number(placement.Session), &session)
	switch b := g.data.binding(key); {
	case !b.Live() || b.Id != id || b.Home != h.dc.index || b.Version != w.latest[key].Version:
		wrong = fmt.Sprintf("the key is bound to {%v}", w.latest[key])
	case g.data.inFlight(key):
		wrong = "its successor has been proposed"
	case placement.Generation != generation || wire.Addr(session.Host) != h.addr:
		wrong = fmt.Sprintf("generation %d is placed on %v", placement.Generation, wire.Addr(session.Host))
	default:
		return
	}
	w.failf("stale generation: %s runs generation %d of %s, though %s", h.name, generation, id, wrong)
}

// inspectResult requires that a result shows nothing that its home has not committed.
func (w *world) inspectResult(h *host, key string, r result) {
	g := h.dc.groups[wire.ShardOf(key, len(h.dc.groups))]
	if !g.intact() {
		return
	}
	b := g.data.binding(key)
	stored, _ := g.data.handlersValue(string(lead.States)+b.Id+lead.Number(b.Generation), counterKey)
	if saved := parseResult(stored).count; saved < r.count {
		w.failf("released before it was saved: %s answers %d for %s, whose home has %d", h.name, r.count, b.Id, saved)
	}
}

// leftovers names something that a cluster at rest should not have, if there is anything.
func (w *world) leftovers(alive []*datacenter) string {
	for _, dc := range alive {
		for _, k := range w.keys {
			if has, want := dc.groups[k.shard].data.binding(k.name).GetVersion(), w.latest[k.name].GetVersion(); has != want {
				return fmt.Sprintf("%s has version %d of %s, not %d", dc.name, has, k.name, want)
			}
		}
		if left := dc.leftovers(!w.anyActor()); left != "" {
			return left
		}
	}
	return ""
}

func (dc *datacenter) leftovers(vacant bool) string {
	for _, n := range dc.inService() {
		for shard, g := range n.gateways {
			if g.Pending() > 0 {
				return n.name + " has requests pending"
			}
			if vacant && g.Sockets(n.clock()).Count() > 0 {
				return n.name + " has sockets"
			}
			if core := n.leaders[shard].core; vacant && core != nil && core.Pending() > 0 {
				return n.name + " has versions, reads, marks, changes or awake actors in memory"
			}
		}
	}
	if !vacant {
		return ""
	}
	if problem := dc.storeProblem(); problem != "" {
		return problem
	}
	for _, h := range dc.hosts {
		if h.awake() > 0 {
			return h.name + " has actors awake"
		}
	}
	for _, g := range dc.groups {
		for _, table := range []lead.Table{lead.Votes, lead.Placements, lead.Arrivals, lead.Swaps, lead.Remains, lead.Audiences, lead.Alarms, lead.States, lead.Copies, lead.CopyIndex} {
			if left := g.data.table(table); len(left) > 0 {
				return fmt.Sprintf("%s keeps %q", dc.name, left[0].key)
			}
		}
		if !g.intact() {
			return dc.name + " has not rejoined"
		}
	}
	return ""
}
