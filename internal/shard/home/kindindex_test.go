package home

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAKindHasTheHostsOfEveryProgramThatRunsIt(t *testing.T) {
	const kinds = 6
	random, index := rand.New(rand.NewPCG(1, 2)), kindIndex{}
	var all hosts
	for number := range uint64(3000) {
		if len(all) > random.IntN(12) {
			s := all[random.IntN(len(all))]
			all = all.without(s)
			if s.remove(s); len(s.hosts) == 0 {
				index.leave(&s.runs)
			}
		} else {
			s := &session{program: new(program), number: number, host: wire.HostAddr(random.Uint64()), version: random.Uint64N(3)}
			if len(all) > 0 && random.IntN(2) == 0 {
				s.program = all[random.IntN(len(all))].program
			} else {
				var names []string
				for _, kind := range random.Perm(kinds)[:random.IntN(kinds+1)] {
					names = append(names, fmt.Sprint(kind))
				}
				index.enter(&s.runs, names)
			}
			all = all.with(s)
			s.add(s)
		}
		for kind := range kinds {
			name := fmt.Sprint(kind)
			want := slices.DeleteFunc(slices.Clone(all), func(s *session) bool { return !slices.Contains(s.runs.kinds, name) })
			if _, listed := index[name]; !slices.Equal(index.of(name), want) || listed != (len(want) > 0) {
				t.Fatalf("after step %d, kind %s has %d hosts, want %d", number, name, len(index.of(name)), len(want))
			}
		}
	}
}
