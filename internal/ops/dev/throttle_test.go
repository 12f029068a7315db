package dev

import (
	"io"
	"math"
	"net"
	"net/http"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/provision"
)

// govern runs a process that would use so many cores for ten minutes, and returns what it got and the share of the time that it was stopped.
func govern(t Throttle, wants float64) (cores, stopped float64) {
	const length = 10 * time.Minute
	g, used := newGovernor(t, "a node", time.Hour), time.Hour
	for now := governEvery; now <= length; now += governEvery {
		if g.stops(now, used) {
			stopped += float64(governEvery) / float64(length)
		} else {
			used += time.Duration(wants * float64(governEvery))
		}
	}
	return float64(used-time.Hour) / float64(length), stopped
}

func TestAThrottleGivesWhatItSays(t *testing.T) {
	const freeze = 40 * time.Millisecond
	for _, c := range []struct {
		throttle              Throttle
		wants, cores, stopped float64
	}{
		{Throttle{Cores: 0.2}, 2, 0.2, 0.9},
		{Throttle{Cores: 0.2}, 0.1, 0.1, 0},
		{Throttle{Freeze: freeze}, 1, 0.5, 0.5},
		{Throttle{Freeze: freeze, FrozenShare: 0.1}, 1, 0.9, 0.1},
		{Throttle{Cores: 0.2, Freeze: freeze}, 1, 0.1, 0.9},
	} {
		if cores, stopped := govern(c.throttle, c.wants); math.Abs(cores-c.cores) > 0.015 || math.Abs(stopped-c.stopped) > 0.015 {
			t.Errorf("%+v gave %.3f of %v cores, and stopped it for %.3f of the time; want %v and %v", c.throttle, cores, c.wants, stopped, c.cores, c.stopped)
		}
	}
}

func TestAThrottleOutlastsOtherFaults(t *testing.T) {
	o, ctx := small(t), t.Context()
	c, control := start(t, o)
	const name = "us-west-node-1"
	m, err := c.member(name)
	check(t, err)
	wantFreezes := func() {
		t.Helper()
		wantState(t, o.Dir, name, provision.StateRunning)
		run := m.live()
		if !run.isSlowing() {
			t.Fatal("it is not throttled")
		}
		run.mu.Lock()
		defer run.mu.Unlock()
		for _, paused := range []bool{true, false, true} {
			for run.paused != paused {
				run.changed.Wait()
			}
		}
	}
	wantError(t, control.Throttle(ctx, name, Throttle{Cores: -1}), "-1 cores")
	wantError(t, control.Throttle(ctx, name, Throttle{Cores: 1, FrozenShare: 0.5}), "the length of a freeze")
	check(t, control.Throttle(ctx, name, Throttle{Freeze: 10 * time.Millisecond}))
	wantFreezes()

	check(t, control.Pause(ctx, name))
	check(t, control.Throttle(ctx, name, Throttle{Freeze: 5 * time.Millisecond}))
	wantState(t, o.Dir, name, provision.StatePaused)
	check(t, control.Resume(ctx, name))
	wantFreezes()
	check(t, control.Snapshot(ctx, name))
	wantFreezes()
	check(t, control.Stop(ctx, name))
	check(t, control.Start(ctx, name))
	wantFreezes()

	check(t, control.Throttle(ctx, name, Throttle{}))
	if m.live().isSlowing() {
		t.Error("it is still throttled")
	}
	check(t, await(ctx, http.MethodGet, m.URL+"/healthz", m))
}

func TestALocalTripDelaysANodesOwnDatacenter(t *testing.T) {
	o := small(t)
	o.LocalTrip = 30 * time.Millisecond
	c, _ := start(t, o)
	manifest := c.Manifest()
	node, began := manifest.Processes[0], time.Now()
	conn, err := net.Dial("tcp", node.Address)
	check(t, err)
	defer conn.Close()
	said, err := io.ReadAll(conn)
	check(t, err)
	if took := time.Since(began); string(said) != node.Name || took < o.LocalTrip || manifest.LocalTripMS != 30 {
		t.Errorf("%q answered for %s after %v, and the manifest says %v ms", said, node.Name, took, manifest.LocalTripMS)
	}
	if view := c.layout.view(0); view.Datacenters[0].Nodes[0].Address != node.Address {
		t.Errorf("its neighbours dial %s, and its clients %s", view.Datacenters[0].Nodes[0].Address, node.Address)
	}
}
