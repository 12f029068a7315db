package quorum

import (
	"cmp"
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestASetHoldsEveryDatacenter(t *testing.T) {
	if all := First(MaxDatacenters); all.Len() != MaxDatacenters || !all.Has(MaxDatacenters-1) {
		t.Errorf("the set of all is %b", all)
	}
	if got := slices.Collect(Of(31, 0, 7).All()); !slices.Equal(got, []wire.DC{0, 7, 31}) {
		t.Errorf("the members are %v", got)
	}
}

// This tries every two sets of voters among five datacenters, and every two sets that might answer.
func TestQuorumsOverlap(t *testing.T) {
	const asker, sets = 0, Set(1 << 5)
	for present := Set(1); present < sets; present++ {
		for next := range sets {
			joint := Voters{present, next}
			for _, other := range []Voters{joint, {Present: present}, {Present: cmp.Or(next, present)}} {
				for pair := range sets * sets {
					a, b := pair/sets, pair%sets
					if joint.Quorum(a) && other.Quorum(b) && a&b == 0 {
						t.Fatalf("%b decides under %v, and %b under %v", a, joint, b, other)
					}
					if joint.VouchFor(asker, a) && (other.Quorum(b) || other.VouchFor(asker, b)) && a&b&^Of(asker) == 0 {
						t.Fatalf("%b vouches under %v, and knows nothing of %b under %v", a, joint, b, other)
					}
				}
			}
		}
	}
}
