package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPendingActsAsAMapWhenRequestsOutliveTheRing(t *testing.T) {
	p, model := pending{older: map[uint64]*request{}}, map[uint64]*request{}
	random := rand.New(rand.NewPCG(1, 1))
	for number := uint64(1); number <= 8*recentRequests; number++ {
		model[number] = &request{number: number}
		p.add(model[number])
		ended := model[1+random.Uint64N(number)]
		if ended != nil {
			p.remove(ended)
			delete(model, ended.number)
		}
		asked := random.Uint64N(number + recentRequests)
		if p.get(asked) != model[asked] || p.count() != len(model) {
			t.Fatalf("after request %d: found %v under %d, and counted %d of %d", number, p.get(asked), asked, p.count(), len(model))
		}
	}
	if got, want := p.numbers(), slices.Sorted(maps.Keys(model)); !slices.Equal(got, want) {
		t.Errorf("listed %v, want %v", got, want)
	}
}
