package store

import (
	"maps"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestOnlyAnExpeditedBatchAndItsAcknowledgementsAreUrgent(t *testing.T) {
	s, l := settled(t)
	urgent := map[[2]int]int{}
	for i, m := range s.machines {
		send := m.node.Send
		m.node.Send = func(to wire.Addr, r *wire.Replication) bool {
			if r.Urgent {
				urgent[[2]int{i, to.Index()}]++
			}
			return send(to, r)
		}
	}
	l.write(3)
	s.machines[a].node.replicas[0].urgent = true
	l.write(3)
	s.run(5)
	if want := (map[[2]int]int{{a, b}: 1, {a, c}: 1, {b, a}: 1, {c, a}: 1}); !maps.Equal(urgent, want) {
		t.Errorf("urgent packets, by sender and receiver: %v; want %v", urgent, want)
	}
}
