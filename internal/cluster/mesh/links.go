package mesh

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// link is what was last heard from a node. It is zero unless that was of late.
type link struct {
	heardAt time.Duration
	status  *wire.Status
	hears   nodeSet
}

func (l link) heard() bool { return l.status != nil }

// links is no map, since a survey may look up every pair of nodes.
type links struct {
	byPlace [][]link      // by datacenter and index
	oldest  time.Duration // none was last heard before this
}

func (all *links) of(node wire.Addr) link {
	if dc, i := int(node.DC()), node.Index(); dc < len(all.byPlace) && i >= 0 && i < len(all.byPlace[dc]) {
		return all.byPlace[dc][i]
	}
	return link{}
}

func (all *links) set(node wire.Addr, l link) {
	dc := int(node.DC())
	for len(all.byPlace) <= dc {
		all.byPlace = append(all.byPlace, nil)
	}
	for len(all.byPlace[dc]) <= node.Index() {
		all.byPlace[dc] = append(all.byPlace[dc], link{})
	}
	all.byPlace[dc][node.Index()] = l
}

// expire calls closed for each node that has fallen silent. It follows every Status, so it looks only when one may have.
func (all *links) expire(now time.Duration, closed func(wire.Addr)) {
	if now-all.oldest <= doubtAfter {
		return
	}
	all.oldest = now
	for dc, row := range all.byPlace {
		for i, l := range row {
			switch {
			case !l.heard():
			case now-l.heardAt > doubtAfter:
				closed(wire.NodeAddr(wire.DC(dc), i))
			default:
				all.oldest = min(all.oldest, l.heardAt)
			}
		}
	}
}
