package sim

import (
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

// receiptSeeds is the bit of a seed whose homes copy brief receipts, as nodes do. In others every recovery of a busy actor waits.
const receiptSeeds = 1 << 63

// planReceipts has some runs leave out a part of them.
func (w *world) planReceipts() { w.copiedReceiptBytes = pick(w, 128, standby.CopiedReceiptBytes) }

func (e entry) brief() bool {
	return e.key[0] == wire.ReceiptPrefix && len(e.value) > 0 && e.value[0] == wire.BriefReceipts
}

// noteReceipts remembers when each slot of brief receipts was first committed.
func (w *world) noteReceipts(id string, state contents) {
	if w.receiptsSaved == nil {
		w.receiptsSaved = map[string]time.Duration{}
	}
	for _, e := range state {
		if e.brief() && w.receiptsSaved[id+string(e.value)] == 0 {
			w.receiptsSaved[id+string(e.value)] = w.now
		}
	}
}

// inspectReceipts judges a recovered state by what its home had saved, and not by what its holder says that it lacks.
func (g *group) inspectReceipts(b *wire.Binding, taken *wire.Revision, state contents) {
	w := g.w
	for _, e := range w.revisions[revisedAt(b.Id, taken)] {
		if _, has := (&disk{state}).find(e.key); has || !e.brief() {
			continue
		}
		if age := w.now - w.receiptsSaved[b.Id+string(e.value)]; clock.Outlast(age) < receiptLife {
			w.failf("too soon: %s recovers %s without a receipt that was saved %v ago", g.dc.name, b.Id, age)
		}
	}
}
