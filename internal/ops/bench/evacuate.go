package bench

import (
	"context"
	"errors"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// evacuate is recorded as no fault, so that it excuses no failure. It fails if it takes longer than the fault lasts.
func (s *saboteur) evacuate(ctx context.Context, f workload.Fault) (err error) {
	ctx, cancel := context.WithTimeout(ctx, f.ForS.Duration())
	defer cancel()
	for _, dc := range f.In {
		s.announce("evacuate " + dc.String())
		err = errors.Join(err, s.operate(ctx, "", "dc", "evacuate", dc.String()))
		s.announce("end of evacuate " + dc.String())
	}
	return err
}

// recordEvacuations tells the checkers of the moves that each evacuation asked for: one for each actor that was ever seen there,
// to the first other home in which it was seen afterwards.
func (g *generator) recordEvacuations() {
	for _, f := range g.w.Faults {
		if f.Do != workload.Evacuate {
			continue
		}
		closed, run := setOf(f.In), &g.history.Run
		run.Evacuations = append(run.Evacuations, check.List{DCs: (1<<g.w.DCs() - 1) &^ closed, From: f.Start(), Until: check.Forever})
		there, first := map[check.ID]bool{}, map[check.ID]check.Op{}
		for actor := range g.history.Actors() {
			there[actor.ID] = closed.Has(actor.Home)
		}
		for op := range g.history.Ops() {
			switch earlier, seen := first[op.ID]; {
			case op.Code != check.OK || op.Kind == check.Destroy || op.Kind == check.Reschedule || op.Kind == check.Move:
			case closed.Has(op.Home):
				there[op.ID] = true
			case op.Answered > f.Start() && (!seen || op.Answered < earlier.Answered):
				first[op.ID] = *op
			}
		}
		for id, op := range first {
			if there[id] {
				g.history.Add(check.Op{
					Kind: check.Move, Key: op.Key, Pin: id, Origin: op.Origin, To: op.Home, Sent: f.Start(), Answered: op.Answered,
					Code: check.Unavailable, Flags: check.Maybe | check.Background,
				})
			}
		}
	}
}
