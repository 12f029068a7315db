package sim

import (
	"cmp"
	"fmt"
	"slices"

	"berth.dev/berth/internal/wire"
)

// afreshSeeds is the bit of a seed that has more losses, and an operator whose releases may start actors afresh. The last one does.
// Other seeds keep their course. Besides all the other promises, it is required that:
//
//   - No actor goes on with nothing, and with no hook, before an operator has said so.
//   - After the last release each actor that has lost state is told, with no call to wake it, and none answers state_lost.
const afreshSeeds = 1 << 57

func (w *world) planAfresh() {
	p := &w.plan
	p.afresh, p.restores, p.hostsWitness = true, w.oneIn(2), false
	p.faults = append(p.faults, named(pick(w, "wipe", "lose"), pick(w, "wipe", "lose", "roll back"))...)
}

// drawHold returns a hold or a release.
func (w *world) drawHold(on bool) *wire.Hold {
	return &wire.Hold{On: on, Afresh: !on && w.plan.afresh && w.oneIn(2)}
}

// inspectAccepted takes the whole of an actor's state, which its home says that an operator has accepted.
func (w *world) inspectAccepted(m *wire.State) {
	if len(m.Entries) > 0 || len(m.From) > 0 {
		return
	}
	if !w.admin.askedAfresh {
		w.failf("not told: %s is to go on with no state, and no operator has said so", m.Id)
	}
	w.note("sim: an actor with no state started afresh")
	if !w.plan.restores {
		w.admin.wentOnIn[m.Id] = max(w.admin.wentOnIn[m.Id], m.Generation)
		w.admin.emptiedIn[m.Id] = cmp.Or(w.admin.emptiedIn[m.Id], m.Generation)
	}
}

// startedAfresh reports whether a call finds no count because its actor, which has no hook, went on with nothing.
// The generation that did so may have been woken only to be told, and have run no call.
func (w *world) startedAfresh(m *wire.Request, stored []byte) bool {
	since := w.admin.emptiedIn[m.Id]
	return len(stored) == 0 && since != 0 && since <= m.Generation
}

// stillEmpty reports whether such an actor has saved no entry of its program's since.
func (w *world) stillEmpty(g *group, prefix string) bool {
	own := func(e entry) bool {
		return e.key[1+len(prefix)] == wire.UserPrefix || e.key[1+len(prefix):] == wire.JournalKey
	}
	return w.admin.emptiedIn[prefix[:wire.IDLength]] != 0 && !slices.ContainsFunc(g.data.state(prefix), own)
}

// awaitRejoins comes before the last release, which covers only the losses that have shown.
func (w *world) awaitRejoins(alive []*datacenter) {
	w.await(recoveryTime, "no progress", func() string {
		if i := slices.IndexFunc(alive, func(dc *datacenter) bool { return !dc.sound() }); i >= 0 {
			return alive[i].name + " has not rejoined"
		}
		return ""
	})
}

// owesAfresh reports whether the last release must be given again, since its datacenter had yet to hear of some loss.
func (w *world) owesAfresh(alive []*datacenter) bool {
	return w.plan.afresh && slices.ContainsFunc(alive, func(dc *datacenter) bool {
		return slices.ContainsFunc(dc.groups, func(g *group) bool {
			return !g.data.binding("/hold").StartsAfresh(wire.WithLife(nil, dc.index, g.data.progress().LossReportedIn))
		})
	})
}

// awaitAfresh follows the last release.
func (w *world) awaitAfresh() {
	w.await(2*recoveryTime, "not told", func() string {
		if b := w.untoldActor(); b != nil {
			return fmt.Sprintf("%s has lost state, and nothing wakes it", b.Id)
		}
		return ""
	})
	w.admin.allAfresh = true
}

func (w *world) untoldActor() *wire.Binding {
	for _, k := range w.keys {
		if b := w.latest[k.name]; b.Live() && w.untold(k, b) {
			return b
		}
	}
	return nil
}

// untold reports whether an actor is an orphan, has nothing after a loss, or has older state of which no host has heard.
func (w *world) untold(k *key, b *wire.Binding) bool {
	home := w.datacenters[b.Home]
	data, prefix := home.groups[k.shard].data, statePrefix(b)
	if home.loss != nil || b.HomeLife < data.firstLife(home.index) {
		return true
	}
	return (b.StateLost || b.HomeLife < data.progress().IntactSince) && data.blank(prefix) || data.leftByLoss(prefix)
}
