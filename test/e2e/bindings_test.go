package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

// Two of a datacenter's four nodes are down, so some of its shards have no leader. The others serve, and every datacenter hears them.
func TestARefusedDeclarationOfLossLosesNothing(t *testing.T) {
	w := start(t, 4)
	kept := w.counters(euWest)
	down := w.processes("node", euWest)[2:]
	w.each(w.Kill, down...)
	time.Sleep(5 * time.Second)

	out, err := w.berth("", "dc", "declare-lost", euWest, "--yes")
	t.Logf("declare-lost: %v: %s", err, out)
	if err == nil || !strings.Contains(out, "still hears") {
		t.Fatal("the declaration was not refused, though eu-west is heard")
	}

	w.each(w.Start, down...)
	time.Sleep(10 * time.Second)
	lost := 0
	for key, before := range kept.last {
		var a answer
		w.until(key+" is answered", func() bool {
			a = w.once(usEast, "POST", key+"/call/add", "")
			return !a.Retryable
		})
		if a.Status != http.StatusOK || a.Count < 2 || a.Home != before.Home {
			lost++
			t.Logf("%s counted 1 in %s, and now answers %d in %s: %s", key, before.Home, a.Status, a.Home, strings.TrimSpace(a.Body))
		}
	}
	if lost > 0 {
		ready := fetch("GET", down[0].URL+"/readyz", "")
		t.Errorf("the declaration was refused, yet %d of %d actors have lost their state. %s says: %s", lost, len(kept.last), down[0].Name, ready.Body)
	}
}

// The third node has links to every other datacenter, and answers `berth status`.
func TestADatacenterWithARunningNodeIsNotDeclaredLost(t *testing.T) {
	soak(t)
	w := start(t, 3)
	w.counters(euWest)
	w.each(w.Kill, w.processes("node", euWest)[1:]...)
	time.Sleep(5 * time.Second)
	status, _ := w.berth("", "status", "--dc", usEast)
	if out, err := w.berth("", "dc", "declare-lost", euWest, "--yes"); err == nil {
		t.Errorf("%s\nJust before, the status was:\n%s", out, status)
	}
}

// Both of the operator's promises are true: no disk is an old copy, and the node that does not answer is off.
func TestATrueVouchBringsBackNoBinding(t *testing.T) {
	w := start(t, 3)
	nodes := w.processes("node", usEast)
	destroyed, moved := w.add(usEast, "destroyed", 1), w.add(usEast, "moved", 1)
	time.Sleep(2 * time.Second)

	// One node crashes, and keeps its disk. The other two go on.
	w.each(w.Kill, nodes[2])
	time.Sleep(2 * time.Second)
	w.do(http.StatusOK, usEast, "DELETE", "destroyed", "")
	w.do(http.StatusOK, usEast, "POST", "moved/move", fmt.Sprintf(`{"home":%q}`, euWest))
	w.add(euWest, "moved", 2)

	// The datacenter is cut off, and loses power. One machine stays off, and another comes back with a new disk.
	w.must(w.Cut(w.ctx, []string{usEast}, nil, false))
	w.each(w.Kill, nodes[0])
	w.each(w.Wipe, nodes[1])
	w.each(w.Start, nodes[1], nodes[2])
	w.untilReported(usEast, saysVouch)
	out, err := w.berth("", "dc", "vouch", usEast, "--off", nodes[0].Name, "--cut-off", "--yes")
	t.Logf("vouch: %v: %s", err, out)

	// The shards may go on refusing, as retryable. They must not serve what was destroyed or has moved.
	var old, twin answer
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if old.Status != http.StatusOK {
			old = w.once(usEast, "POST", "destroyed/call/add", "", "Berth-Actor-Id", destroyed.ID)
		}
		if twin.Status != http.StatusOK {
			twin = w.once(usEast, "POST", "moved/call/add", "")
		}
		if old.Status == http.StatusOK && twin.Status == http.StatusOK {
			break
		}
	}
	if old.Status == http.StatusOK {
		t.Errorf("P4: %s was destroyed, and answers in %s: %s", old.ID, old.Home, old.Body)
		if a := w.once(usEast, "GET", "destroyed?consistent=true", ""); a.ID == destroyed.ID {
			t.Errorf("P4: an authoritative lookup returns it: %s", a.Body)
		}
	}
	if twin.Status == http.StatusOK {
		abroad := w.do(http.StatusOK, euWest, "POST", "moved/call/add", "")
		t.Errorf("P1: %s runs twice: it counts %d in %s, and %d in %s", moved.ID, twin.Count, twin.Home, abroad.Count, abroad.Home)
	}
}

// directoryMiss has ap-northeast miss something that us-east decides, and come back only once us-east is down.
// Four datacenters of five are then in reach of each other.
func directoryMiss(w *world, decide func()) {
	w.Helper()
	w.must(w.Cut(w.ctx, []string{apNortheast}, nil, false))
	time.Sleep(5 * time.Second) // so that no connection outlasts the cut
	decide()
	time.Sleep(time.Second)
	w.each(w.Kill, w.processes("node", usEast)...)
	w.must(w.Heal(w.ctx))
	w.add(apNortheast, "shows-that-it-has-a-majority", 1)
	time.Sleep(5 * time.Second)
}

// directoryCall repeats a call for as long as it fails as retryable, and returns the last answer.
func directoryCall(url string, limit time.Duration) (a answer) {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if a = fetch("POST", url, ""); !a.Retryable {
			break
		}
	}
	return a
}

// The actor is alive in eu-west, which ap-northeast reaches.
func TestACallFindsAnActorThatLeftADatacenterWhichIsNowDown(t *testing.T) {
	soak(t)
	w := start(t, 3)
	w.add(usEast, "k", 1)
	w.add(apNortheast, "k", 2)
	directoryMiss(w, func() { w.do(http.StatusOK, usEast, "POST", "k/move", fmt.Sprintf(`{"home":%q}`, euWest)) })
	w.add(usWest, "k", 3)

	url := w.processes("node", apNortheast)[0].URL + "/v1/namespaces/default/actors/counter/k/call/add"
	if a := directoryCall(url, 30*time.Second); a.Status != http.StatusOK {
		w.do(http.StatusOK, apNortheast, "GET", "k?consistent=true", "")
		t.Errorf("for 30 s every call failed, the last with %s\nAfter one authoritative lookup, a call gets %s", a.Body, directoryCall(url, 5*time.Second).Body)
	}
}

// Both actors are alive in eu-west. ap-northeast has missed their creates, and could not have made them itself.
func TestAnActorThatExistsIsNotRefusedAsACreate(t *testing.T) {
	soak(t)
	w := start(t, 3)
	w.host(euWest, actor.Spec[actor.NoState]{Name: "board", Methods: actor.Methods[actor.NoState]{
		"ping": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) { return nil, nil },
	}})
	actors := func(dc string) string { return w.processes("node", dc)[0].URL + "/v1/namespaces/default/actors/" }
	w.add(usEast, "one", 1)
	directoryMiss(w, func() {
		for _, path := range []string{"board/b/call/ping", "counter/c/call/add"} {
			w.until(path+" is created", func() bool { return fetch("POST", actors(usEast)+path+"?home="+euWest, "").Status == http.StatusOK })
		}
	})

	if a := directoryCall(actors(apNortheast)+"board/b/call/ping", 15*time.Second); a.Status != http.StatusOK {
		t.Errorf("the board exists, and us-west gets %d for it, but ap-northeast gets %s",
			directoryCall(actors(usWest)+"board/b/call/ping", 15*time.Second).Status, a.Body)
	}

	w.until("a quota is set", func() bool {
		_, err := w.berth("", "namespace", "set", "default", "--limit", "actors=1", "--dc", usWest)
		return err == nil
	})
	time.Sleep(3 * time.Second)
	if a := directoryCall(actors(apNortheast)+"counter/c/call/add", 15*time.Second); a.Status != http.StatusOK {
		t.Errorf("the counter exists, and us-west gets %d for it, but ap-northeast gets %s",
			directoryCall(actors(usWest)+"counter/c/call/add", 15*time.Second).Status, a.Body)
	}
}
