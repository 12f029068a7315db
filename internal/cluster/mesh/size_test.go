package mesh

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// largeMesh has heard every node of nine datacenters of forty, but for those of the first few.
func largeMesh(cutOff int) *Mesh {
	const datacenters, nodes, shards = 9, 40, 120
	c := &cluster.Cluster{Shards: shards}
	for rank := range datacenters {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Rank: rank, Nodes: make([]cluster.Node, nodes)})
	}
	linked := c.Nodes()[cutOff*nodes:]
	m := New(c, linked[len(linked)-1], 0)
	m.CompactStatuses()
	for _, node := range linked[:len(linked)-1] {
		s := &wire.Status{Leads: make([]uint64, shards)}
		for shard := node.Index(); shard < shards; shard += nodes {
			s.Leads[shard] = 3
		}
		for _, other := range linked {
			if other != node {
				s.Hears = append(s.Hears, uint32(other))
			}
		}
		m.Heard(0, node, s)
	}
	return m
}

func BenchmarkSurvey(b *testing.B) {
	for cutOff := range 2 {
		b.Run(fmt.Sprint(cutOff, "_cut_off"), func(b *testing.B) {
			m := largeMesh(cutOff)
			for b.Loop() {
				m.survey(0)
			}
			_, status := m.Settle(0)
			b.ReportMetric(float64(status.SizeVT()), "B/status")
		})
	}
}

func TestAStatusOfALargeClusterIsSmallAndSaysTheSame(t *testing.T) {
	m := largeMesh(1)
	_, status := m.Settle(0)
	if size := status.SizeVT(); size > 250 {
		t.Errorf("a status has %d bytes", size)
	}
	for _, node := range m.nodes {
		if want := node.DC() != 0 && node != m.self; heardBy(status).has(node) != want {
			t.Errorf("%v is heard: %v", node, !want)
		}
	}
}
