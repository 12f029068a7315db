package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
)

func TestACutOffDatacenterServesItsOwn(t *testing.T) {
	w := start(t, 3)
	own, foreign := w.counters(euWest), w.counters(usEast)
	own.add(usEast)

	w.must(w.Cut(w.ctx, []string{euWest}, nil, false))
	w.until("it knows that it is cut off", func() bool {
		return w.once(euWest, "GET", "nobody?consistent=true", "").Code == "no_majority"
	})
	own.add(euWest)
	w.do(200, euWest, "POST", "eu-west-0/reschedule", "")
	w.do(200, euWest, "PUT", "eu-west-1", "")
	w.do(200, euWest, "GET", "eu-west-2?consistent=true", "")
	w.each(w.Kill, w.processes("host", euWest)[0], w.processes("node", euWest)[1])
	own.add(euWest)

	for _, a := range []answer{
		w.once(euWest, "PUT", "new", ""), w.once(euWest, "DELETE", "eu-west-3", ""),
		w.once(usEast, "POST", "eu-west-3/call/add", ""), w.once(usEast, "DELETE", "eu-west-3", ""),
	} {
		if !a.refused() {
			t.Errorf("across the cut: %d %s", a.Status, a.Body)
		}
	}
	if a := w.do(200, usWest, "PUT", "eu-west-3", ""); a.ID != own.last["eu-west-3"].ID {
		t.Errorf("us-west made a second actor for a key of eu-west: %s", a.Body)
	}
	missed := w.counters(usWest)
	foreign.add(usEast)
	w.do(200, usEast, "DELETE", "us-east-0", "")

	w.must(w.Heal(w.ctx))
	own.add(usEast)
	if a := w.do(201, euWest, "PUT", "us-east-0", ""); a.ID == foreign.last["us-east-0"].ID {
		t.Error("get-or-create returned an actor that was destroyed during the cut")
	}
	for key := range missed.last {
		w.until("eu-west has caught up on "+key, func() bool { return w.once(euWest, "GET", key, "").Status == http.StatusOK })
	}
}

func TestAThirdDatacenterRelays(t *testing.T) {
	w := start(t, 3)
	c := w.counters(euWest)
	for _, oneWay := range []bool{false, true} {
		w.must(w.Cut(w.ctx, []string{usEast}, []string{euWest, usWest}, oneWay))
		c.add(usEast)
		key := fmt.Sprint("relayed-", oneWay)
		w.add(usEast, key, 1)
		w.do(200, usWest, "POST", key+"/move", `{"home": "eu-west"}`)
		w.add(usEast, key, 2)
		w.must(w.Heal(w.ctx))
	}
	if sealed, refused := w.events("sealed a frame"), w.events("refused a forged frame"); sealed == 0 || refused > 0 {
		t.Errorf("%d frames were sealed, and %d refused", sealed, refused)
	}
}

func TestThreeDatacentersCreateOnTheFastPath(t *testing.T) {
	w := start(t, 1)
	w.each(w.Kill, append(w.processes("", usEast), w.processes("", euWest)...)...)
	round := 0
	w.until("every claim of a round takes one round trip", func() bool {
		round++
		before := w.events("decided fast")
		for _, dc := range []string{usWest, euCentral, apNortheast} {
			w.do(201, dc, "PUT", fmt.Sprint(dc, round), "")
		}
		return w.events("decided fast") == before+3
	})
}

func TestAClaimOutlivesItsProposer(t *testing.T) {
	w := start(t, 1)
	// Claims leave, and votes never come back. Until the links give up, that is; so the keys are tried at once.
	w.must(w.Cut(w.ctx, everywhere[1:], []string{usEast}, true))
	var proposing sync.WaitGroup
	for i := range 24 {
		proposing.Go(func() { w.once(usEast, "PUT", fmt.Sprint("hung-", i), "") })
	}
	w.until("another datacenter steps in", func() bool { return w.events("decided slowly") > 0 })
	w.each(w.Kill, w.processes("", usEast)...)
	proposing.Wait()
	for i := range 24 {
		key := fmt.Sprint("hung-", i)
		if a, b := w.do(201, usWest, "PUT", key, ""), w.do(200, euCentral, "PUT", key, ""); a.ID != b.ID {
			t.Errorf("%s has the actors %s and %s", key, a.ID, b.ID)
		}
	}
}

func TestFrozenProcessesReleaseNothingStale(t *testing.T) {
	w := start(t, 3)
	c := w.counters(usWest)
	for _, role := range []string{"host", "node"} {
		p := w.processes(role, usWest)[1]
		w.each(w.Pause, p)
		c.add(usWest)
		c.add(usWest)
		w.each(w.Resume, p)
		c.add(usEast)
	}
}
