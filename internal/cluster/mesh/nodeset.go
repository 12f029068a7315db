package mesh

import "berth.dev/berth/internal/wire"

// nodeSet is a set of nodes as wire.Status.HearsByIndex has it. Its layout depends on no roster.
type nodeSet []uint32

func (s nodeSet) has(node wire.Addr) bool {
	return node.Index() < len(s) && s[node.Index()]&(1<<node.DC()) != 0
}

func (s nodeSet) with(node wire.Addr) nodeSet {
	if node.Index() < 0 {
		return s
	}
	for len(s) <= node.Index() {
		s = append(s, 0)
	}
	s[node.Index()] |= 1 << node.DC()
	return s
}

func (s nodeSet) union(other nodeSet) nodeSet {
	for len(s) < len(other) {
		s = append(s, 0)
	}
	for i, bits := range other {
		s[i] |= bits
	}
	return s
}

// heardBy returns the nodes that the sender of a Status hears, in whichever form it has listed them.
func heardBy(s *wire.Status) (heard nodeSet) {
	if len(s.HearsByIndex) > 0 {
		return s.HearsByIndex
	}
	for _, node := range s.Hears {
		heard = heard.with(wire.Addr(node))
	}
	return heard
}
