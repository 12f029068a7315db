package main

import (
	"cmp"
	"slices"

	"berth.dev/berth/client"
)

// checkKey checks that a key's actors lived one after another, each begun by a request and ended by a destroy.
func (c *checker) checkKey(ops []*op, lives []*life) {
	lives = slices.DeleteFunc(slices.Clone(lives), func(l *life) bool { return l.first == nil })
	for _, l := range lives {
		for _, o := range ops {
			if l.disprovedBy(o) && (l.dead == nil || o.End < l.dead.End) {
				l.dead = o
			}
		}
		c.checkSightings(l)
	}
	c.checkBirths(ops, lives)
	c.checkDeaths(ops, lives)
}

// disprovedBy reports whether o's answer means that the actor is gone.
func (l *life) disprovedBy(o *op) bool {
	switch {
	case o.ok() && o.Kind == destroy && o.ID == l.id, o.Code == "stale_actor" && o.target() == l.id:
		return true
	case o.Start < l.first.End || !o.authoritative():
		return false
	}
	return o.ok() && o.ID != l.id || o.Code == "not_found"
}

func (c *checker) checkSightings(l *life) {
	var creator *op
	for _, o := range l.sightings {
		c.judge(oneActor)
		if l.dead != nil && o.Start > l.dead.End {
			rule := oneActor
			if l.dead.Kind == destroy && l.dead.ok() {
				rule = destroyFinal
			}
			c.violate(rule, "an actor was there, gone, and there again", l.first, l.dead, o)
			break
		}
		if !o.Created {
			continue
		}
		c.judge(oneCreator)
		if creator != nil || l.first.End < o.Start {
			c.violate(oneCreator, cmp.Or(creator, l.first), o)
		}
		creator = o
	}
}

// checkBirths needs n requests that might create, before a key's nth actor is seen.
func (c *checker) checkBirths(ops []*op, lives []*life) {
	creators := slices.DeleteFunc(slices.Clone(ops), func(o *op) bool {
		// A call that fails with "no" may still have created its actor. A get-or-create may not.
		mayCreate := o.Kind == create && (o.ok() || o.Maybe) || (o.call() || o.Kind == connect) && o.Pin == "" && !o.NoCreate
		return !mayCreate || o.Expires
	})
	slices.SortFunc(lives, func(a, b *life) int { return cmp.Compare(a.first.End, b.first.End) })
	for i, l := range lives {
		c.judge(unasked)
		if i >= len(creators) || creators[i].Start > l.first.End {
			c.violate(unasked, "nothing can have created this actor; the key's first request, and the actor's first sighting", ops[0], l.first)
		}
		c.checkRebirth(ops, creators, l)
	}
}

// checkRebirth checks that an actor which outlived another's destroy was not made by a request that had succeeded before that began.
func (c *checker) checkRebirth(ops, creators []*op, l *life) {
	if len(l.sightings) == 0 {
		return
	}
	var last *op
	for _, o := range ops {
		if o.Kind == destroy && o.ok() && o.authoritative() && o.ID != l.id && o.End < l.sightings[len(l.sightings)-1].Start {
			last = o
		}
	}
	if last != nil && !slices.ContainsFunc(creators, func(o *op) bool { return o.Start < l.first.End && (!o.ok() || o.End > last.Start) }) {
		c.violate(unasked, "all who asked for an actor had been answered before the last was destroyed", last, l.first)
	}
}

// checkDeaths gives each actor that is gone a destroy of its own, which was acknowledged or may have taken effect.
func (c *checker) checkDeaths(ops []*op, lives []*life) {
	aimed := map[string]moment{}
	var unaimed []*op
	for _, o := range ops {
		if o.Kind != destroy || !o.ok() && !o.Maybe {
			continue
		}
		if o.target() == "" {
			unaimed = append(unaimed, o)
		} else if _, ok := aimed[o.target()]; !ok {
			aimed[o.target()] = o.Start
		}
	}
	dead := slices.DeleteFunc(slices.Clone(lives), func(l *life) bool { return l.dead == nil })
	slices.SortFunc(dead, func(a, b *life) int { return cmp.Compare(a.dead.End, b.dead.End) })
	for _, l := range dead {
		c.judge(saved, destroyFinal)
		if start, ok := aimed[l.id]; ok && start < l.dead.End {
			continue
		}
		if len(unaimed) > 0 && unaimed[0].Start < l.dead.End {
			c.checked["deaths put down to an unanswered destroy"]++
			unaimed = unaimed[1:]
			continue
		}
		story := []any{"an actor is gone, and no destroy can have done it", l.first, l.dead}
		for _, o := range ops {
			if o.Kind == destroy && o.Start < l.dead.End && o.End > l.first.End {
				story = append(story, o)
			}
		}
		c.violate(saved, story...)
	}
}

// A stay is a span outside which some request cannot be the reason that an actor is at a home.
type stay struct {
	home       string // empty for any
	start, end moment
	cause      *op
	ender      *op
}

type stays []stay

func (all stays) allow(home string, start, end moment) bool {
	return slices.ContainsFunc(all, func(s stay) bool { return (s.home == "" || s.home == home) && s.start <= end && start <= s.end })
}

// checkHomes checks that an actor is only ever where its creation, a move or a takeover put it, and returns where it may have been.
func (c *checker) checkHomes(l *life) stays {
	if l.first == nil {
		return stays{{end: never}}
	}
	seen := slices.DeleteFunc(slices.Clone(l.sightings), func(o *op) bool { return o.Kind == destroy })
	// until ends a stay that had begun by then, at the first later answer to name another home.
	until := func(s stay, begun moment) stay {
		s.end = never
		for _, o := range seen {
			if o.Start > begun && o.Home != s.home && o.End < s.end {
				s.end, s.ender = o.End, o
			}
		}
		return s
	}

	birth := stay{start: c.byKey[l.key][0].Start, cause: l.first}
	homes := []string{}
	for _, o := range seen {
		if o.Created && o.Start <= l.first.End {
			birth.start = o.Start
			if want := cmp.Or(o.To, o.DC); o.Home != want && !c.lostBy(want, o.End) {
				c.violate(homeFollows, "created in the wrong place", o)
			}
		}
		homes = append(homes, o.Home)
	}
	for _, f := range c.Faults {
		homes = append(homes, f.DC)
	}
	var all stays
	for _, birth.home = range slices.Compact(slices.Sorted(slices.Values(homes))) {
		if birth.home != "" {
			all = append(all, until(birth, l.first.End))
		}
	}

	// A move and its repeats take effect once, by the first acknowledgement.
	moves, acknowledged := []*op{}, map[int]moment{}
	var again stays // if they do not, which should be reported as that and nothing else
	for _, o := range c.byKey[l.key] {
		if o.Kind != move || !o.ok() && !o.Maybe || o.target() != "" && o.target() != l.id {
			continue
		}
		if _, ok := acknowledged[o.first()]; !ok {
			moves, acknowledged[o.first()] = append(moves, o), never
		} else {
			c.judge(movesOnce)
			done := never
			if o.ok() {
				done = o.End
			}
			again = append(again, until(stay{home: o.To, start: o.Start}, done))
		}
		if o.ok() {
			acknowledged[o.first()] = min(acknowledged[o.first()], o.End)
			if o.Home != o.To && o.authoritative() && !c.lostBy(o.To, o.End) {
				c.violate(homeFollows, "moved to the wrong place", o)
			}
		}
	}
	for _, o := range moves {
		all = append(all, until(stay{home: o.To, start: o.Start, cause: o}, acknowledged[o.first()]))
	}
	for _, f := range c.Faults {
		if f.Kind == lost && slices.Concat(all, again).allow(f.DC, f.Start, never) {
			all = append(all, stay{start: f.Start, end: never})
		}
	}

	var twice *op
	for _, o := range seen {
		c.judge(homeFollows)
		if all.allow(o.Home, o.Start, o.End) {
			continue
		}
		if !again.allow(o.Home, o.Start, o.End) {
			c.violate(homeFollows, c.explain(all, o)...)
			break
		}
		if twice == nil {
			twice = o
			c.violate(movesOnce, c.explain(all, o)...)
		}
	}
	return slices.Concat(all, again)
}

// explain tells how the last stay at o's home began and ended, and what moves were asked for since.
func (c *checker) explain(all stays, o *op) []any {
	var last stay
	for _, s := range all {
		if s.home == o.Home && s.start <= o.End && s.end > last.end {
			last = s
		}
	}
	story := []any{"nothing can have put the actor back at this home", last.cause, last.ender}
	for _, m := range c.byKey[o.Key] {
		if m.Kind == move && m.To == o.Home && m.Start < o.End && m.Start > last.start {
			story = append(story, m)
		}
	}
	return append(story, o)
}

// checkListings holds each datacenter's list against the last reading of each key, since which nothing has changed.
func (c *checker) checkListings() {
	lags := !c.timed || c.during(0, never, func(f *fault) bool { return f.Kind == lost })
	for dc, listings := range c.Listings {
		listed := map[string]client.Listing{}
		for _, l := range listings {
			key := l.Name + "/" + l.Key
			if c.judge(listedOnce); listed[key].ID != "" {
				c.violate(listedOnce, "it is listed twice", dc, l)
			}
			listed[key] = l
		}
		for _, o := range c.Ops {
			if l := listed[o.Key]; !lags && o.Final && o.Kind == consistent && !o.Retryable && (l.ID != o.ID || l.Home != o.Home) {
				c.violate(listedOnce, dc, l, o)
			}
		}
	}
}

func (c *checker) lostBy(dc string, at moment) bool {
	return slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.Kind == lost && f.DC == dc && f.Start < at })
}
