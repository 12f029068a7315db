package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/ops/check"
)

// temptWithThePast sets up a second history, which faults that are drawn one by one almost never do.
//
// One node falls behind, and the shard has time to go on without it: a node that was away may return, and replicas may move.
// Then some of the other nodes restart on disks from when it fell behind, and can reach only each other and that node.
func (w *world) temptWithThePast(victim *process) {
	dc := victim.dc
	if len(dc.nodes) == 1 {
		return
	}
	stale, away := w.twoNodes(dc)
	if w.oneIn(2) {
		w.leaveBehind(stale)
		return
	}
	absence, lasts := w.makeAbsent(away), w.upTo(longAbsence)
	w.endAfter(lasts+w.spread(2*time.Second), absence)
	w.after(lasts, func() { w.leaveBehind(dc.nodes[stale.addr.Index()]) })
}

func (w *world) leaveBehind(stale *node) {
	dc, losses := stale.dc, len(stale.dc.losses)
	if !w.striking() || dc.loss != nil {
		return
	}
	moments := [][]diskCopy{dc.copyDisks()}
	w.after(w.spread(time.Second), func() { moments = append(moments, dc.copyDisks()) })
	var absence *fault
	if w.oneIn(3) {
		stale.pause()
		absence = w.inflict(w.trouble(check.Pause, stale.process), stale.resume)
	} else {
		absence = w.splitOff(dc, []int{stale.addr.Index()})
	}
	lasts := time.Second + pick(w, w.upTo(2*time.Second), w.upTo(longAbsence))
	for range w.IntN(4) {
		w.after(w.spread(lasts), func() { w.strike(faultKind{name: "move replicas", strike: (*world).moveReplicas}, stale.process) })
	}
	w.after(lasts, func() {
		if w.striking() && len(dc.losses) == losses && w.mayDamage(dc) {
			w.joinWithOldDisks(stale, pick(w, moments...))
		}
		w.end(absence)
	})
}

func (w *world) joinWithOldDisks(stale *node, copies []diskCopy) {
	dc := stale.dc
	if !w.witnessed(dc, copies[0].committed) {
		return
	}
	w.note("sim: store: old disks met a node that had fallen behind")
	others := slices.DeleteFunc(w.Perm(len(copies)), func(i int) bool { return i == stale.addr.Index() })
	others = others[:1+w.IntN(2)]
	disks := map[int]*vfs.MemFS{}
	for _, i := range others {
		disks[i] = copies[i].fs
	}
	lasts := 2*time.Second + w.upTo(longAbsence)
	if len(others)+1 < len(dc.nodes) {
		w.endAfter(lasts, w.splitOff(dc, append(others, stale.addr.Index())))
	}
	if w.oneIn(2) {
		w.endAfter(lasts, w.isolate(dc))
	}
	for _, f := range w.swapDisks(check.Rollback, dc, disks) {
		w.endAfter(w.spread(time.Second), f)
	}
}

// splitOff cuts some of a datacenter's nodes off from its other nodes. Hosts, clients and the wide area still reach both sides.
func (w *world) splitOff(dc *datacenter, indexes []int) *fault {
	var these, others []*process
	for i, n := range dc.nodes {
		if slices.Contains(indexes, i) {
			these = append(these, n.process)
		} else {
			others = append(others, n.process)
		}
	}
	w.logf("FAULT splits nodes %v of %s from the others", indexes, dc.name)
	there, back := w.sever(these, others), w.sever(others, these)
	return w.inflict(check.Fault{Kind: check.Pause, In: dc.set(), Nodes: len(indexes)}, func() { there(); back() })
}
