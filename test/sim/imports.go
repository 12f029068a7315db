package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/sdkcore/attempt"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// importSeeds is the bit of a seed whose operator imports actors of another cluster, called parcels. It repeats imports, walks
// away from some, and runs several at once, while callers call, move and destroy the parcels. It requires that:
//
//   - No handler finds a part of an imported state. Nor does one find none, unless some datacenter has lost data.
//   - No import undoes a write, with the same exception.
//   - An import that has had its verdict makes no actor afterwards, and the last one finishes once faults have ended.
const importSeeds = 1 << 36

const parcelSpace, parcelKind = "depot", "depot/parcel"

// A parcel has the same value under each of these. In a large one the middle entry is a page by itself.
var parcelEntries = []string{"a", "m", "z"}

type imports struct {
	keys    []string
	written map[string]bool // by ID: a write has been acknowledged
	ended   map[uint64]bool // by token: the import has had its verdict
	deletion
}

func isParcel(key string) bool { return strings.HasPrefix(key, parcelKind) }

func (w *world) planImports() {
	w.imports = &imports{keys: []string{parcelKind + "/p0", parcelKind + "/p1"}, written: map[string]bool{}, ended: map[uint64]bool{}}
}

func (w *world) parcelKind() *hosting.Kind {
	failsOver := w.failovers.used && !w.failovers.optionOff
	return &hosting.Kind{
		Name: parcelKind, Methods: []string{method}, SleepAfter: w.plan.sleepAfter, CallTimeout: w.plan.callTimeout, Restores: true,
		Replicated: failsOver, FailsOver: failsOver,
	}
}

func (w *world) offerImports() {
	if w.imports == nil {
		return
	}
	if len(w.standbySetting.changes) == 0 {
		w.setStandby(false, 0)
	}
	w.troubleDeletion()
	w.whileTurmoil(1500*time.Millisecond, func() {
		w.importParcel(pick(w, w.datacenters...), pick(w, w.imports.keys...), pick(w, 1, 2, 3, 12, 12), func(wire.Verdict_Kind) {})
	})
	w.whileTurmoil(200*time.Millisecond, func() {
		op := pick(w, wire.Op_CALL, wire.Op_CALL, wire.Op_CALL, wire.Op_CALL, wire.Op_MOVE, wire.Op_DESTROY)
		w.askParcel(pick(w, w.datacenters...), pick(w, w.imports.keys...), op, func(*wire.Reply) {})
	})
}

// importParcel gives up after so many questions, and then has no verdict.
func (w *world) importParcel(dc *datacenter, key string, questions int, done func(wire.Verdict_Kind)) {
	state := &wire.ActorState{Key: key, Id: strings.Repeat("0", wire.IDLength)}
	for _, name := range parcelEntries {
		value := []byte(key)
		if name == "m" && key == w.imports.keys[0] {
			value = append(value, make([]byte, wire.PageBytes)...)
		}
		state.Entries = append(state.Entries, &wire.Entry{Key: []byte(string(wire.UserPrefix) + name), Value: value})
	}
	var verdict wire.Verdict_Kind
	bundle := &wire.Bundle{Shard: uint32(wire.ShardOf(key, w.plan.shards)), Actors: []*wire.ActorState{state}}
	token := w.Uint64() | 1
	offer := backup.NewOffer(&wire.BackupHeader{Cluster: "another", Taken: 1}, token, bundle, func(_ string, v *wire.Verdict) {
		verdict, w.imports.ended[token] = v.Kind, v.Error == nil
	})
	offer.Import, offer.Again = true, true
	var step func()
	step = func() {
		m := offer.Next()
		if questions--; m == nil || questions < 0 {
			w.logf("the import of %s ends: %v", key, verdict)
			done(verdict)
			return
		}
		askLeader(w, dc, m.Datacenter, m.Shard, m, &m.Seq, func(answer *wire.Restored) {
			offer.Take(answer.GetVerdicts())
			step()
		})
	}
	step()
}

func (w *world) askParcel(dc *datacenter, key string, op wire.Op, done func(*wire.Reply)) {
	in := attempt.Intent{Op: op, Key: key}
	if op == wire.Op_MOVE {
		in.Home = pick(w, w.datacenters...).name
	}
	if op == wire.Op_CALL {
		in.Method, in.NoCreate = method, true
	}
	dc.client.once(wire.ShardOf(key, w.plan.shards), in, wire.MaxTimeout, func(reply *wire.Reply) {
		if op == wire.Op_CALL && reply.Error == nil {
			w.imports.written[reply.Id] = true
		}
		if strings.Contains(reply.Error.GetDetail(), "being imported") {
			w.note("sim: a parcel was held for its state")
		}
		done(reply)
	})
}

func (h *host) runParcel(c *hosting.Call, shard *hosting.Shard) {
	w, m := h.w, c.Request
	whole := 0
	for _, name := range parcelEntries {
		if value, _ := c.Get(name); bytes.HasPrefix(value, []byte(m.Key)) {
			whole++
		}
	}
	_, written := c.Get("written")
	switch {
	case whole == len(parcelEntries):
		w.note("sim: a parcel ran")
	case whole > 0:
		w.failf("torn state: %s has only part of an import", m.Id)
	case !w.anyDataLost():
		w.failf("not imported: %s runs without its state", m.Id)
	}
	if w.imports.written[m.Id] && !written && !w.anyDataLost() {
		w.failf("imported twice: %s has lost a write", m.Id)
	}
	c.Put("written", []byte{1})
	h.after(w.spread(5*time.Millisecond), func() { h.finish(shard, c, nil, nil) })
}

func (w *world) anyDataLost() bool {
	return slices.ContainsFunc(w.faults, func(f *fault) bool { return f.Kind == check.Rollback || f.Kind == check.Wipe }) ||
		slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool { return dc.losses != nil })
}

// dismissParcels requires that an import of each key can finish, and leaves no parcel.
func (w *world) dismissParcels(alive []*datacenter) {
	if w.imports == nil {
		return
	}
	if w.imports.deletes {
		w.finishDeletion(alive)
		return
	}
	forEach := func(what string, try func(key string, report func(bool))) {
		w.require(func(e errands) {
			for _, key := range w.imports.keys {
				e.run(what+" "+key, func(report func(bool)) { try(key, report) })
			}
		})
	}
	w.runFor(3 * wire.MaxTimeout) // for the imports and destroys that are under way
	forEach("import", func(key string, report func(bool)) {
		w.importParcel(pick(w, alive...), key, 12, func(v wire.Verdict_Kind) {
			report(v == wire.Verdict_RESTORED || v == wire.Verdict_RESTORED_BEFORE || v == wire.Verdict_WRITTEN_SINCE && w.anyDataLost())
		})
	})
	for _, op := range []wire.Op{wire.Op_CALL, wire.Op_DESTROY} {
		forEach(op.String(), func(key string, report func(bool)) {
			w.askParcel(pick(w, alive...), key, op, func(r *wire.Reply) { report(r.Error == nil || op == wire.Op_DESTROY && !w.latest[key].Live()) })
		})
	}
}
