package shard

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// askLife is how long an Ask is worth answering. Its gateway repeats it well before then.
const askLife = 3 * time.Second

// ask is a gateway's question on its way through the directory and then, if it concerns one of ours, the home.
type ask struct {
	*wire.Ask
	l       *Leader
	from    wire.Addr
	expires time.Duration
	due     time.Duration // see home.Change
	handed  bool          // to the home, as a change
}

func (l *Leader) onAsk(from wire.Addr, m *wire.Ask) {
	a := &ask{Ask: m, l: l, from: from, expires: l.t.Now + askLife}
	if m.LeftMs != 0 {
		a.due = l.t.Now + time.Duration(m.LeftMs)*time.Millisecond
	}
	if m.Deadline != 0 {
		// The directory drops a query that has expired. So a request whose caller has given up creates, wakes and changes
		// nothing, whether it waited on its way here or waits behind another change.
		a.expires = min(a.expires, time.Duration(m.Deadline))
	}
	switch waiting := l.dir.Waiting(); {
	case l.t.Now > a.expires: // its gateway has failed the request, and needs no answer
	case m.Op == wire.Op_LOOKUP && m.UnansweredBy != 0: // only a report, for which nobody waits
		if waiting == nil {
			a.query(directory.Routine, a.noteUnfinishedStream)
		}
	case m.Op == wire.Op_DECLARE_LOST: // even while the shard waits, since it may be waiting for that datacenter
		firstLife, err := l.dir.DeclareLost(m.Home, m.FirstLife)
		l.t.Send(from, &wire.Answer{Seq: m.Seq, Error: err, FirstLife: firstLife})
	case m.Op == wire.Op_TICKET: // it depends on nothing that the shard has saved
		l.t.SendNow(from, l.tickets.answer(l.t, m))
	case waiting != nil:
		refusal := wire.Errorf(wire.CodeUnavailable, "the key's shard in %s %v", l.t.Cluster.Datacenters[l.t.DC()].Name, waiting)
		refusal.CutOff = l.dir.CutOff()
		a.tell(directory.Result{Err: refusal})
	default:
		l.dir.Learn(m.Learned)
		a.resolve()
	}
}

// resolve asks the directory for a binding that is fresh enough for the operation, and says what is to follow.
func (a *ask) resolve() {
	switch a.Op {
	case wire.Op_LOOKUP:
		a.query(directory.Routine, a.tell)
	case wire.Op_LOOKUP_AUTHORITATIVE:
		a.query(directory.Authoritative, a.tell)
	case wire.Op_GET_OR_CREATE:
		a.query(directory.Current, a.gotOrCreated)
	case wire.Op_CALL:
		a.query(directory.Routable, a.route)
	case wire.Op_INQUEST:
		a.query(directory.Routine, a.outcomeQuery)
	case wire.Op_AWAIT_COPY:
		a.query(directory.Routine, a.awaitCopy)
	default: // a destroy, move or reschedule
		a.query(directory.Routable, a.change)
	}
}

func (a *ask) query(need directory.Need, done func(directory.Result)) {
	q := &directory.Query{
		Key: a.Key, Need: need, ID: a.Id, Version: a.Version,
		Create: a.Create, Home: a.Home, NamedHome: a.NamedHome, Method: a.Method, Repeat: a.Repeat, Fence: a.Fence,
		Destroys: a.Op == wire.Op_DESTROY, Crowded: a.Crowded, LacksTurn: a.LacksTurn, NoRoomToCreate: a.NoRoomToCreate,
		Adoptions: a.l.home.Recovery, Done: done, Expires: a.expires,
	}
	if a.WantsCandidates {
		q.Candidates = a
	}
	a.l.dir.Resolve(q)
}

// OnCandidate implements directory.CandidateListener. A candidate promises nothing, so it waits for no commit.
func (a *ask) OnCandidate(claim *wire.Binding) {
	a.l.t.SendNow(a.from, &wire.Answer{Seq: a.Seq, Candidate: claim})
}

// ours reports whether the actor that was asked for is alive and homed here.
func (a *ask) ours(r directory.Result) bool {
	return a.l.dir.Owns(r.Binding) && (a.Id == "" || a.Id == r.Binding.Id)
}

// gotOrCreated answers a get-or-create. A call is likely to follow one that has created, so the home prepares for that in
// the same commit.
func (a *ask) gotOrCreated(r directory.Result) {
	if r.Created && a.ours(r) {
		a.l.home.Reserve(r.Binding)
	}
	a.tell(r)
}

// route answers a call's question. If the actor is homed here it is woken, unless it awaits recovery or a change has
// stopped it: then the question waits for the end of that.
func (a *ask) route(r directory.Result) {
	switch {
	case !a.ours(r):
		a.tell(r)
	case a.l.home.Recovery.Hold(r.Binding, a.resolve, a.expires):
	case !a.l.home.Hold(a.Key, a.resolve, a.expires):
		if a.UnansweredBy != 0 {
			a.l.home.NoteUnanswered(r.Binding, a.UnansweredBy)
			a.l.home.NoteOverdue(r.Binding, a.UnansweredBy, wire.HostTimeout)
		}
		if a.Unreachable != 0 {
			a.l.home.NoteUnreachable(r.Binding, a.Unreachable)
		}
		var route home.Route
		route, r.Err = a.l.home.Wake(r.Binding, a.from)
		if r.Err == nil && a.Starved {
			a.l.home.GiveTurn(a.Key)
		}
		if r.Err != nil && a.Deadline != 0 {
			r.Err = cmp.Or(a.l.home.Recovery.Outlasts(r.Binding, time.Duration(a.Deadline)), r.Err)
		}
		a.tellRoute(r, route)
	}
}

// noteUnfinishedStream has the actor become a suspect if that generation's host has died. It wakes nothing.
func (a *ask) noteUnfinishedStream(r directory.Result) {
	if a.ours(r) {
		a.l.home.NoteUnanswered(r.Binding, a.UnansweredBy)
	}
}

// change carries out a destroy, move or reschedule of the version that the gateway named.
// In every other case, and once a destroy or move is decided, the answer is simply the binding.
func (a *ask) change(r directory.Result) {
	switch {
	case a.handed && a.Op != wire.Op_RESCHEDULE && r.Binding.GetVersion() > a.Version+1:
		// The version after the named one may have been this ask's work.
		a.tell(directory.Result{Err: &wire.Error{Code: wire.CodeUnavailable, Detail: "the key keeps changing", Maybe: true}})
	case !a.ours(r) || r.Binding.Version != a.Version:
		a.tell(r)
	default:
		a.handed = true
		a.l.home.Change(home.Change{
			Op: a.Op, Binding: r.Binding, Target: a.Home, Token: a.Token, KeepToken: a.KeepToken, Pins: !a.from.IsLeader(),
			Failed: func(err *wire.Error) { a.refuseChange(r.Binding, err) },
			Done: func(generation uint64) {
				a.l.t.Send(a.from, &wire.Answer{Seq: a.Seq, Binding: r.Binding, Generation: generation, Done: true})
			},
			Retry: a.resolve, Expires: a.expires, Due: a.due,
		})
	}
}

// outcomeQuery says whether a destroyed actor saved a call. See home.Home.OutcomeQuery.
func (a *ask) outcomeQuery(r directory.Result) {
	receipt, clearMs := a.l.home.OutcomeQuery(r.Binding, a.IdempotencyKey)
	answer := &wire.Answer{Seq: a.Seq, Binding: r.Binding, SettledMs: max(r.SettledMs, clearMs), Receipt: receipt}
	a.l.t.Confirm(func() { a.l.t.SendNow(a.from, answer) })
}

func (a *ask) tell(r directory.Result) { a.tellRoute(r, home.Route{}) }

// tellRoute sends the answer, once the record that it tells of is durable.
func (a *ask) tellRoute(r directory.Result, route home.Route) {
	t := a.l.t
	answer := &wire.Answer{
		Seq: a.Seq, Error: r.Err, Binding: r.Binding, Created: r.Created, SettledMs: r.SettledMs,
		Host: uint64(route.Host), Generation: route.Generation, Woke: route.Woke, MayFailOver: a.l.dir.Failover.Expected(r.Binding),
	}
	send := func() { t.SendNow(a.from, answer) }
	if route.Host != 0 {
		a.l.home.OncePlaced(a.Key, send)
		return
	}
	t.Once(lead.Bindings, a.Key, send)
}
