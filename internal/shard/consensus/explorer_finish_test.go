package consensus

import (
	"fmt"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// maxTries outlasts every round that a scope can reach. An outbid ballot is not told so.
const maxTries = 16

// A finish is what Recover makes of a set of disks, tried alone from each datacenter that knows a claim.
type finish struct {
	decisions []*wire.Binding
	err       error
}

// checkFinish requires that whenever all serve who are not declared lost, any of them can finish the
// version with no help from old messages or memory, and only with the decision that was forgotten, if any.
func (e *explorer) checkFinish(w world, forgotten []*wire.Binding) error {
	var serving [maxDatacenters]*local
	lost := e.declared(w)
	for dc := range wire.DC(e.datacenters) {
		switch s := &e.sites[w[dc]]; {
		case lost.Has(dc):
		case s.survey != nil || s.decided != nil:
			return nil
		default:
			serving[dc] = s.local
		}
	}
	f, ok := e.finishes[serving]
	if !ok {
		f = finishFromEach(serving, lost)
		e.finishes[serving] = f
	}
	if f.err != nil || len(forgotten) == 0 {
		return f.err
	}
	if err := agree(append(forgotten, f.decisions...)); err != nil {
		return fmt.Errorf("%w, the second by one more recovery", err)
	}
	return nil
}

func finishFromEach(serving [maxDatacenters]*local, lost quorum.Set) (f finish) {
	for dc, l := range serving {
		if l == nil || l.saved == nil {
			continue
		}
		decided := finishFrom(wire.DC(dc), serving, lost)
		if decided == nil {
			return finish{err: fmt.Errorf("progress: %s cannot finish the version", names[dc])}
		}
		f.decisions = append(f.decisions, decided)
	}
	return f
}

func finishFrom(recoverer wire.DC, serving [maxDatacenters]*local, lost quorum.Set) *wire.Binding {
	var instances [maxDatacenters]*Instance
	for dc, l := range serving {
		if l != nil {
			instances[dc] = New(l.in.cfg.knowing(lost), l.saved)
		}
	}
	for range maxTries {
		queue := []letter{{from: recoverer, Message: instances[recoverer].Recover().Send[0]}}
		for ; len(queue) > 0; queue = queue[1:] {
			for dc := range wire.DC(maxDatacenters) {
				if instances[dc] == nil || !queue[0].isFor(dc) {
					continue
				}
				out := instances[dc].Step(queue[0].from, queue[0].Body)
				if out.Decided != nil {
					return out.Decided
				}
				for _, m := range out.Send {
					queue = append(queue, letter{from: dc, Message: m})
				}
			}
		}
	}
	return nil
}
