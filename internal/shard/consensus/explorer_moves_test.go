package consensus

import (
	"fmt"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// An event is a delivery, a proposal or a recovery, at a datacenter in a given state.
type event struct {
	at                *local
	deliver           *letter
	propose, fallback *wire.Binding
	recover           bool
	lost              quorum.Set // those that it knows to have been declared lost
}

type result struct {
	*local
	sent []*letter
	loud bool // it saved or sent something
}

func (r result) same(other result) bool {
	return r.local == other.local && slices.Equal(r.sent, other.sent)
}

type move struct {
	event
	to siteID
}

// options are what one datacenter can do next.
type options struct {
	moves     []move
	decisions []*wire.Binding
}

// A view is all of a world that bears on one datacenter's options.
type view struct {
	dc    wire.DC
	world world
	lost  quorum.Set
}

func (e *explorer) optionsOf(dc wire.DC, w world) *options {
	v := view{dc, w, e.declared(w)}
	for other := range wire.DC(e.datacenters) {
		if other != dc {
			v.world[other] = e.heard[w[other]][dc]
		}
	}
	o := e.options[v]
	if o == nil {
		o = e.findOptions(e.sites[w[dc]], e.admitted(e.sites[w[dc]], e.inbox(dc, w)), v.lost)
		e.options[v] = o
	}
	return o
}

func (e *explorer) findOptions(s site, inbox []*letter, lost quorum.Set) *options {
	o := &options{}
	if s.survey != nil {
		return o
	}
	var taken []result
	for _, at := range e.quietly(inbox, s.local, e.restart(s.local)) {
		if at.decided != nil {
			if !slices.Contains(o.decisions, at.decided) {
				o.decisions = append(o.decisions, at.decided)
			}
			continue
		}
		for _, ev := range e.events(s, at, inbox, lost) {
			r := e.step(ev)
			if r.loud && (ev.deliver == nil || !slices.ContainsFunc(taken, r.same)) {
				taken = append(taken, r)
				o.moves = append(o.moves, move{ev, e.advance(s, ev, r, inbox)})
			}
		}
	}
	return o
}

func (e *explorer) events(s site, at *local, inbox []*letter, lost quorum.Set) []event {
	self := at.in.cfg.Self
	events := make([]event, 0, len(inbox)+2+len(e.proposers))
	for _, l := range inbox {
		for known := range subsetsOf(lost) {
			events = append(events, event{at: at, deliver: l, lost: known})
		}
	}
	if at.in.Claim() == nil && !s.deposed && slices.Contains(e.proposers, self) {
		events = append(events, event{at: at, propose: e.claims[self][s.proposals]})
	}
	if s.recoveries < e.recoveries && (e.recoverers == nil || slices.Contains(e.recoverers, self)) {
		events = append(events, event{at: at, recover: true})
		for _, p := range e.proposers {
			for _, claim := range e.claims[p] {
				ev := event{at: at, recover: true, fallback: claim}
				if !e.step(ev).same(e.step(event{at: at, recover: true})) {
					events = append(events, ev)
				}
			}
		}
	}
	return events
}

// quietly returns every state that deliveries lead to without a save or a message.
func (e *explorer) quietly(inbox []*letter, states ...*local) []*local {
	states = slices.Compact(states)
	for i := 0; i < len(states); i++ {
		if states[i].decided != nil {
			continue
		}
		for _, l := range inbox {
			if r := e.step(event{at: states[i], deliver: l}); !r.loud && !slices.Contains(states, r.local) {
				states = append(states, r.local)
			}
		}
	}
	return states
}

// advance returns the site that a loud step leaves behind.
func (e *explorer) advance(s site, ev event, r result, inbox []*letter) siteID {
	s.earlier, s.local = e.history(s), r.local
	undecided := *r.local
	undecided.decided = nil
	if fresh := e.restart(e.local(undecided)); fresh != r.local && slices.Contains(e.quietly(inbox, fresh), r.local) {
		s.local = fresh
	}
	for _, l := range r.sent {
		if !s.sent.has(l) {
			s.sent = intern(e.mail, mail{l, s.sent}, &mail{l, s.sent})
		}
	}
	if ev.propose != nil {
		s.proposals++
	}
	if ev.recover {
		s.recoveries++
	}
	return e.siteID(s)
}

// step runs the real code, once for each distinct event.
func (e *explorer) step(ev event) result {
	if r, ok := e.steps[ev]; ok {
		return r
	}
	l := *ev.at
	l.in.cfg = l.in.cfg.knowing(ev.lost)
	var out Output
	switch {
	case ev.deliver != nil:
		out = l.in.Step(ev.deliver.from, ev.deliver.Body)
	case ev.propose != nil && e.offersTo != nil && e.nonVoters.Has(l.in.cfg.Self):
		out = l.in.Offer(e.offersTo[e.datacenters-1-int(l.in.cfg.Self)], ev.propose)
	case ev.propose != nil:
		out = l.in.Propose(ev.propose)
	default:
		l.in.hearOf(ev.fallback)
		out = l.in.Recover()
	}
	l.in.cfg = ev.at.in.cfg
	e.mark(ev, out)
	if out.Save != nil {
		l.saved = intern(e.votes, string(wire.Marshal(out.Save)), out.Save)
	}
	if out.Decided != nil {
		l = l.restarted() // the instance is dropped
		l.decided = out.Decided
	}
	r := result{local: e.local(l), loud: l.saved != ev.at.saved || len(out.Send) > 0}
	for _, m := range out.Send {
		from := l.in.cfg.Self
		if e.shortcut == hidesLives && m.Body.Lives != nil {
			m.Body.Lives = make([]uint32, e.datacenters)
			m.Body.Lives[from] = l.lives()[from]
		}
		key := fmt.Sprintf("%d %d %x %v", from, m.To, wire.Marshal(m.Body), l.lives())
		r.sent = append(r.sent, intern(e.letters, key, &letter{from, m, l.lives()}))
	}
	e.steps[ev] = r
	return r
}

// hearOf is what the directory does with a claim that a read has found. A recovery falls back on it.
func (in *Instance) hearOf(claim *wire.Binding) {
	if claim != nil && in.Claim() == nil {
		*in = *New(in.cfg, &wire.Vote{Claim: claim})
	}
}

func (e *explorer) restart(l *local) *local { return e.local(l.restarted()) }

func (e *explorer) local(l local) *local { return intern(e.locals, l, &l) }
