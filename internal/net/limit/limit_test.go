package limit

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func limiting(connections int, small *wire.Limits) *Tenants {
	return NewTenants(connections, func(namespace string) *wire.Limits { return map[string]*wire.Limits{"small": small}[namespace] })
}

func TestARateAllowsOneSecondAtOnceAndThenItsPace(t *testing.T) {
	tenants, allowed := limiting(0, &wire.Limits{RequestsPerSecond: 100}), map[string]int{}
	for now := time.Hour; now <= time.Hour+10*time.Second; now += time.Millisecond {
		for _, namespace := range []string{"small", "large"} {
			if tenants.Allow(now, namespace) == nil {
				allowed[namespace]++
			}
		}
	}
	if allowed["small"] != 1100 || allowed["large"] != 10_001 {
		t.Errorf("allowed %v", allowed)
	}
}

func TestAllowingAllocatesNothing(t *testing.T) {
	limits := &wire.Limits{RequestsPerSecond: 1e6}
	tenants, namespace := NewTenants(0, func(string) *wire.Limits { return limits }), t.Name()
	if n := testing.AllocsPerRun(100, func() { _ = tenants.Allow(time.Hour, namespace) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestNoPartyTakesAllConnections(t *testing.T) {
	tenants := limiting(1003, &wire.Limits{Connections: 3})
	var got []int
	for _, p := range []Party{{Namespace: "small"}, {Namespace: "first"}, {Namespace: "second"}, {Namespace: "small", Hosts: true}, {}} {
		n := 0
		for ; tenants.Connect(Caller{Party: p}, nil) == nil; n++ {
		}
		got = append(got, n)
	}
	if want := []int{3, 800, 160, 3, 30}; !slices.Equal(got, want) {
		t.Errorf("they got %v; want %v", got, want)
	}
	small := Caller{Party: Party{Namespace: "small"}}
	if tenants.Disconnect(small); tenants.Connect(small, nil) != nil {
		t.Error("a connection that had ended still counted")
	}
}

func TestNoSubjectTakesAllConnections(t *testing.T) {
	tenants := limiting(maxConnections, &wire.Limits{Connections: 5, SubjectConnections: 3})
	caller := func(namespace, subject string) Caller {
		return Caller{Party{Namespace: namespace}, Subject{Name: subject}}
	}
	var got []int
	for _, c := range []Caller{caller("large", "mallory"), caller("large", "ada"), caller("small", "mallory"), caller("small", "ada")} {
		n := 0
		for tenants.Connect(c, nil) == nil {
			n++
		}
		got = append(got, n)
	}
	if want := []int{2000, 2000, 3, 2}; !slices.Equal(got, want) {
		t.Errorf("they got %v; want %v", got, want)
	}
	// A proxy uses one connection for many subjects, also while its namespace has no room for another.
	ada := caller("small", "ada")
	if tenants.Connect(caller("small", "mallory"), &ada) == nil || tenants.Connect(caller("small", "bob"), &ada) != nil || tenants.byCaller[ada] != 1 {
		t.Error("a connection that changed hands was counted wrongly")
	}
}
