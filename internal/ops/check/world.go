package check

import (
	"cmp"
	"slices"
	"time"
)

const (
	// healing is how long Berth may take to serve again after a fault is undone.
	healing = 10 * time.Second
	// restoring is the same for a node that comes back with an old or empty disk.
	restoring = 30 * time.Second
	// rerouting is how long Berth may take to find a way around a cut link.
	rerouting = 5 * time.Second
	// suspending is how long a shard may take to go on without a dead node.
	suspending = 10 * time.Second
)

// world is what all keys share: the cluster, its clocks and its faults.
type world struct {
	Run
	everyone DCs
	faults   []Fault         // by Start, with To filled in, and widened by the skew
	back     []time.Duration // for each fault, when the nodes that it hit could first rejoin
}

func newWorld(run Run, faults []Fault) *world {
	w := &world{Run: run, everyone: 1<<len(run.Datacenters) - 1, faults: slices.Clone(faults)}
	if len(w.Voters) == 0 {
		w.Voters = Always(w.everyone)
	}
	slices.SortStableFunc(w.faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	for i := range w.faults {
		f := &w.faults[i]
		f.Start, f.End, f.To = f.Start-run.Skew, f.End+run.Skew, cmp.Or(f.To, w.everyone&^f.In)
	}
	for i := range w.faults {
		w.back = append(w.back, w.rejoin(&w.faults[i]))
	}
	return w
}

// before reports whether a was surely answered before b was sent.
func (w *world) before(a, b *Op) bool { return a.Answered+w.Skew < b.Sent }

// effectiveUntil is the last time at which an operation may take effect.
func (w *world) effectiveUntil(op *Op, unsettled bool) time.Duration {
	if unsettled {
		return Forever
	}
	return op.Answered + w.Skew
}

// stateLosers returns the datacenters in which a fault may have left no good copy of some actor's state.
func (w *world) stateLosers(f *Fault) DCs {
	if f.Kind == Lose {
		return f.In
	}
	if !f.harmsDisks() {
		return 0
	}
	var losers DCs
	for dc := range f.In.all() {
		disks := 0
		for i := range w.faults {
			if o := &w.faults[i]; o.harmsDisks() && o.In.Has(dc) && o.during(f.Start, f.End, restoring) {
				disks += o.Nodes
			}
		}
		if w.tooMany(disks) {
			losers |= SetOf(dc)
		}
	}
	return losers
}

// tooMany reports whether that many of a datacenter's nodes may be a majority of some shard's replicas.
func (w *world) tooMany(nodes int) bool { return nodes >= min(2, max(1, w.NodesPerDC)) }

// around returns the other faults that hit nodes of the same datacenters during a fault, or so shortly before that they had yet to heal.
func (w *world) around(f *Fault) (others []*Fault) {
	for i := range w.faults {
		if o := &w.faults[i]; o != f && o.Nodes > 0 && o.In&f.In != 0 && o.during(f.Start, f.End, healing) {
			others = append(others, o)
		}
	}
	return others
}

// mayLeaveNoVoucher reports whether a fault, with those around it, may leave no running replica that can vouch for the disks of a shard.
// The third replica still can if just two processes ended. It cannot if two nodes fell silent, since they may have gone on without it.
func (w *world) mayLeaveNoVoucher(f *Fault, others []*Fault) bool {
	switch {
	case f.Nodes == 0 || f.Kind == Lose:
		return false
	case w.NodesPerDC == 1:
		return f.Kind != Pause
	case w.NodesPerDC >= 3 && len(others) == 1 && f.endsOneProcess() && others[0].endsOneProcess():
		return false
	}
	return w.tooMany(f.Nodes) || len(others) > 0
}

// rejoin returns when the nodes that a fault hit could first serve again. A shard that may have lost
// data must first hear from other datacenters, so it waits for whatever other faults are then in force.
func (w *world) rejoin(f *Fault) time.Duration {
	end, others := f.End, w.around(f)
	if w.mayLeaveNoVoucher(f, others) || f.Kind != Lose && w.stateLosers(f) != 0 {
		for _, o := range w.faults {
			if (o.cuts() || o.Kind == Lose || o.Nodes > 0) && o.Start <= end+healing {
				end = max(end, o.End)
			}
		}
		return end
	}
	// A node joins only once it has heard from every member, so it may wait for one that the shard had yet to go on without.
	for _, o := range others {
		if f.endsOneProcess() && f.Start < o.Start+suspending {
			end = max(end, o.End)
		}
	}
	return end
}

// conditions are the worst that the faults made of the cluster at any time during one operation.
type conditions struct {
	*world
	op       *Op
	everyone DCs         // that had been added by its end
	severed  [maxDCs]DCs // for each datacenter, those with which it had no round trip
	freshCut bool        // a cut began just before the operation ended
	troubled DCs         // some machine was down or recovering
	down     DCs         // some shard had no majority
	hostless DCs
	rehomed  DCs // declared lost long enough ago that its actors should be served elsewhere
}

func (w *world) conditionsOf(op *Op) conditions {
	c := conditions{world: w, op: op, everyone: w.everyone}
	for dc, at := range w.Added {
		if op.Answered < at {
			c.everyone &^= SetOf(dc)
		}
	}
	var nodesDown [maxDCs]int
	for i := range w.faults {
		f := &w.faults[i]
		after := w.back[i] - f.End + healing
		if f.harmsDisks() {
			after += restoring - healing
		}
		switch active := f.during(op.Sent, op.Answered, after); {
		case f.Kind == Lose && f.Start <= op.Answered:
			c.down |= f.In
			if active {
				c.troubled |= f.In
			} else {
				c.rehomed |= f.In
			}
		case !active || f.Kind == Latency:
		case f.cuts():
			c.sever(f.In, f.To)
			c.sever(f.To, f.In)
			c.freshCut = c.freshCut || op.Answered <= f.Start+rerouting
		default:
			c.troubled |= f.In
			for dc := range f.In.all() {
				if nodesDown[dc] += f.Nodes; w.tooMany(nodesDown[dc]) {
					c.down |= SetOf(dc)
				}
			}
			if f.AllHosts {
				c.hostless |= f.In
			}
		}
	}
	return c
}

func (c *conditions) sever(from, to DCs) {
	for dc := range from.all() {
		c.severed[dc] |= to &^ SetOf(dc)
	}
}

// neighbours returns the working datacenters to which dc has a direct link, itself included.
func (c *conditions) neighbours(dc DC) DCs { return c.everyone &^ c.severed[dc] &^ c.down }

func (c *conditions) hasMajority(dc DC) bool {
	return !slices.ContainsFunc(c.Voters, func(v Voters) bool {
		return v.From <= c.op.Answered && c.op.Sent <= v.Until && (c.neighbours(dc)&v.Are).len() <= v.Are.len()/2
	})
}

// serves reports whether home could take part in an operation from origin, if need be through a third datacenter.
func (c *conditions) serves(home, origin DC) bool {
	return !(c.down | c.hostless).Has(home) && c.hasMajority(home) && c.neighbours(home)&c.neighbours(origin) != 0
}

// cutAt reports whether any of the datacenters was at one end of a cut.
func (c *conditions) cutAt(dcs DCs) bool {
	for dc := range dcs.all() {
		if c.severed[dc] != 0 {
			return true
		}
	}
	return false
}

// anyCutOff reports whether a cut, and not just a detour, kept some datacenter from the others.
func (c *conditions) anyCutOff() bool {
	for dc := range (c.everyone &^ c.down).all() {
		if !c.hasMajority(dc) {
			return true
		}
	}
	return false
}
