package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/cli"
)

// A write that dies with its host is made once, by the next.
func tellKill(s *story) {
	s.call("k", "add", "", "1")
	second := s.second()
	held := s.begin("k", "hold", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.first.kill()
	s.expectFrom(second, s.expect(<-held, "2"))
	s.call("k", "add", "", "3")
}

func tellFreeze(s *story) {
	before := s.call("k", "add", "", "1")
	second := s.second()
	s.first.freeze()
	s.outlive(second, before)
}

// A read that was under way when its host got stuck is answered by the next.
func tellBlock(s *story) {
	before := s.call("k", "add", "", "1")
	second := s.second()
	read := s.begin("k", "block", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.outlive(second, before)
	s.expectFrom(second, s.expect(<-read, ""))
}

// A host that pauses for longer than its lease loses the actor that is called meanwhile, and keeps the other.
func tellPause(s *story) {
	neighbour := unique()
	for s.shardOf(neighbour) != s.shardOf("k") {
		neighbour = unique()
	}
	before := s.call("k", "add", "", "1")
	kept := s.call(neighbour, "add", "", "1")
	second := s.second()
	began := time.Now()
	s.first.freeze()
	s.expectFrom(second, s.call("k", "add", "", "2"))
	s.first.signal(syscall.SIGCONT)
	paused := time.Since(began)
	s.serves(s.first, s.dc, "k") // until the home has heard from it, a call would rightly move the neighbour too
	after := s.call(neighbour, "add", "", "2")
	// On a busy machine the pause may have outlasted the session too.
	if paused < 2*time.Second && after.generation() != kept.generation() {
		s.Fatal("the host lost an actor that nobody called during its pause")
	}
	s.expectFrom(second, s.call("k", "add", "", "3"))
	// The host logs only the generation, which the neighbour may share with k.
	allowed := 1
	for _, a := range []answer{kept, after} {
		if a.host() == s.first.name && a.generation() == before.generation() {
			allowed++
		}
	}
	runs := s.first.said(fmt.Sprint("add ", before.generation()))
	if runs > allowed {
		s.Fatal("the revoked generation ran a handler")
	}
}

// outlive has calls wait in a stuck host's sockets until its actor has gone on elsewhere. It must never run them.
func (s *story) outlive(second *probeHost, before answer) {
	var waiting []<-chan answer
	for range 8 {
		waiting = append(waiting, s.begin("k", "add", ""))
	}
	for _, answers := range waiting {
		s.expectFrom(second, s.expect(<-answers, ""))
	}
	s.first.signal(syscall.SIGCONT)
	_, err := s.first.input.Write([]byte{0})
	s.must(err)

	second.stop()
	after := s.expectFrom(s.first, s.call("k", "add", "", "10"))
	s.first.await(fmt.Sprint("add ", after.generation()))
	if runs := s.first.said(fmt.Sprint("add ", before.generation())); runs != 1 {
		s.Fatalf("the stale generation ran %d handlers", runs-1)
	}
}

// A host that is told to end finishes what it has started, and hands over the rest.
func tellDrain(s *story) {
	s.serves(s.first, s.dc, "idle")
	s.call("k", "add", "", "1")
	s.call("idle", "add", "", "1")
	second := s.second()
	held := s.begin("k", "hold", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.first.signal(syscall.SIGTERM)
	s.first.await("slept")
	s.first.signal(syscall.SIGUSR2)
	s.expectFrom(s.first, s.expect(<-held, "2"))
	s.must(s.first.ended())
	s.expectFrom(second, s.call("k", "add", "", "3"))
	s.expectFrom(second, s.call("idle", "add", "", "2"))
}

// An actor is handed past an old host to a new one, and then never goes back, unless under a higher version.
func tellDeploy(s *story) {
	s.call("k", "add", "", "1")
	s.second()
	newer := s.host(s.next, s.dc, "BERTH_HOST_VERSION=2")
	s.serves(newer, s.dc, "k")
	s.first.stop()
	s.expectFrom(newer, s.call("k", "add", "", "2"))

	newer.stop()
	waiting := s.begin("k", "add", "")
	s.until("the actor is kept from the old host", func() bool { return s.events("kept an actor from an older host") > 0 })
	s.until("the status names the kind and the version", func() bool {
		return slices.ContainsFunc(s.status(s.dc).Problems, func(p status.Problem) bool {
			return strings.HasPrefix(p.Summary, "Actors of default/"+s.kind+" in "+s.dc+" have run on version 2,")
		})
	})
	rolledBack := s.host(s.next, s.dc, "BERTH_HOST_VERSION=3")
	s.expectFrom(rolledBack, s.expect(<-waiting, "3"))
}

func tellReschedule(s *story) {
	s.call("k", "add", "", "1")
	s.second()
	s.count("k", 1, func() {
		for range 6 {
			s.change("POST", "k/reschedule", "")
		}
	})
}

// tellSpread keeps one host's actors too busy to sleep, and adds a second host. Each of their calls must count once.
func tellSpread(s *story) {
	const actors, enough = 8, 2
	var callers sync.WaitGroup
	var hosts [actors]atomic.Value
	var done atomic.Bool
	defer callers.Wait()
	defer done.Store(true)
	for i := range actors {
		key := unique()
		s.serves(s.first, s.dc, key)
		s.call(key, "add", "", "1")
		callers.Go(func() {
			for count := 2; !done.Load(); count++ {
				a := <-s.begin(key, "pause", "300") // so long that the host is busy even if a slow machine takes seconds over each call
				if a.Body != strconv.Itoa(count) {
					s.Errorf("call %d of an actor got %d %s", count, a.Status, a.Body)
					return
				}
				hosts[i].Store(a.host())
			}
		})
	}
	second := s.second()
	s.until("busy actors have moved to the new host", func() bool {
		moved := 0
		for i := range hosts {
			if hosts[i].Load() == second.name {
				moved++
			}
		}
		return moved >= enough || s.Failed()
	})
}

// count adds from many callers while a fault is made, and requires every add to have counted once.
func (s *story) count(key string, from int, fault func()) {
	s.Helper()
	const callers = 8
	done, counts := make(chan struct{}), make(chan []answer)
	for range callers {
		go func() {
			var got []answer
			for finished := false; !finished; got = append(got, <-s.begin(key, "add", "")) {
				select {
				case <-done:
					finished = true
				default:
				}
			}
			counts <- got
		}()
	}
	func() {
		defer close(done)
		fault()
	}()
	seen := map[string]bool{}
	for range callers {
		for _, a := range <-counts {
			if s.expect(a, ""); seen[a.Body] {
				s.Fatalf("two calls counted %s", a.Body)
			}
			seen[a.Body] = true
		}
	}
	s.call(key, "add", "", strconv.Itoa(from+len(seen)+1))
}

func tellMove(s *story) {
	first := s.expect(s.ask("POST", "k/call/add", "", "once"), "1")
	abroad := s.host(s.next, euWest)
	s.serves(abroad, euWest, "k")
	s.change("POST", "k/move", `{"home": "eu-west"}`)
	s.expectFrom(abroad, s.expect(s.ask("POST", "k/call/add", "", "once"), "1"))
	if moved := s.call("k", "add", "", "2"); moved.ID != first.ID || moved.generation() <= first.generation() {
		s.Fatalf("%s at generation %d became %s at %d", first.ID, first.generation(), moved.ID, moved.generation())
	}
	s.change("POST", "k/move", `{"home": "us-east"}`)
	s.expectFrom(s.first, s.call("k", "add", "", "3"))
}

// A repeat joins a call that is running, and gets the receipt of one that is over, whoever saved that.
func tellRepeat(s *story) {
	joined := make(chan answer, 2)
	for range cap(joined) {
		go func() { joined <- s.ask("POST", "k/call/hold", strconv.Quote(s.first.name), "key-0") }()
	}
	s.first.await("holding")
	s.first.signal(syscall.SIGUSR2)
	s.expect(<-joined, "1")
	s.expect(<-joined, "1")
	again := func() {
		s.expect(s.ask("POST", "k/call/hold", strconv.Quote(s.first.name), "key-0"), "1")
		for i := 1; i < 40; i++ {
			s.expect(s.ask("POST", "k/call/add", "", fmt.Sprint("key-", i)), strconv.Itoa(i+1))
		}
		s.expect(s.ask("POST", "k/call/pad", "2000", "long"), strconv.Quote(strings.Repeat("x", 2000)))
	}
	again()
	again()
	s.second()
	s.first.stop()
	again()
	s.call("k", "add", "", "42")
}

// A call that fails, in whatever way, leaves no trace.
func tellFail(s *story) {
	s.fails("fail", `"error"`, "actor_error")
	s.fails("fail", `"panic"`, "actor_panic")
	if a := s.ask("POST", "k/call/fail", `"panic"`, unique()); a.Code != "actor_panic" || strings.Contains(a.Body, "a bug") {
		s.Fatalf("the caller of a handler that panics gets %s", a.Body)
	}
	s.until("the host has logged the panic", func() bool { return strings.Contains(s.first.output(), "a bug") })
	if a := s.ask("POST", "k/call/fail", `"error"`, unique()); !strings.Contains(a.Body, `"detail":"no"`) {
		s.Fatalf("the caller of a handler that says no gets %s", a.Body)
	}
	s.fails("fail", `"large"`, "too_large")
	s.fails("fail", `"large, then drain"`, "too_large")
	if a := s.ask("POST", "k/call/fail", `"unsavable"`, unique()); a.Code != "actor_error" && a.Code != "actor_panic" {
		s.Fatalf("a handler whose state would not read back gets %d %s", a.Status, a.Body)
	}
	s.fails("fail", `{not json`, "bad_request")
	s.fails("missing", "", "unknown_method")
	s.until("a handler is cut off by its caller's timeout", func() bool {
		a := s.failed("hold", strconv.Quote(s.first.name), "timeout", "Berth-Timeout-Ms", "1500")
		return a.Code == "timeout" && s.first.said("holding") > 0
	})
	s.first.await("aborted")
	s.call("k", "scan", `""`, `""`)
	s.call("k", "add", "", "1")
}

// fails requires that a call fails with a code, and in the end says "no".
// A gateway that has waited a second for a host, or lost its way there, repeats the call and rightly says "maybe".
func (s *story) fails(method, body, code string) {
	s.Helper()
	s.until(code+" says that it was not executed", func() bool {
		a := s.failed(method, body, code)
		return a.Code == code && a.Executed == "no"
	})
}

// failed makes a call once. It must fail with the code, unless the cluster says to try again, and leave no trace.
func (s *story) failed(method, body, code string, headers ...string) answer {
	s.Helper()
	a := s.try("k", method, body, headers...)
	if a.Code != code && !a.refused() {
		s.Fatalf("got %d %s; want %s", a.Status, a.Body, code)
	}
	s.call("k", "scan", `""`, `""`)
	s.call("k", "get", "", `{"count":0,"log":""}`)
	return a
}

// A program that is rolled back keeps the field that it does not know, through a read and a write.
func tellFields(s *story) {
	running := s.first
	deploy := func(env ...string) {
		next := s.second(env...)
		running.stop()
		running = next
	}
	deploy("PROBE_NEWER=1")
	s.serves(running, s.dc, "k")
	s.call("k", "extend", `"new"`, "")
	deploy()
	s.call("k", "get", "", "")
	s.call("k", "add", "", "1")
	deploy("PROBE_NEWER=1")
	s.call("k", "get", "", `{"count":1,"log":"","added":"new"}`)
}

// Keys sort by their UTF-8, which UTF-16 does not, and a state of many pages loads whole.
func tellEntries(s *story) {
	s.call("k", "put", `{"a/😀": "", "a/！": "é", "a/b": "x", "a/gone": "x", "b": "x"}`, "")
	s.call("k", "scan", `"a/"`, `"a/b=1;a/gone=1;a/！=2;a/😀=0;"`)
	s.call("k", "put", `{"a/gone": null, "a/a": "xyz"}`, "")
	var large strings.Builder
	for i := range 6 {
		body, _ := json.Marshal(map[string]string{fmt.Sprint("large/", i): strings.Repeat("x", 500_000)})
		s.call("k", "put", string(body), "")
		fmt.Fprintf(&large, "large/%d=500000;", i)
	}
	want := `"a/a=3;a/b=1;a/！=2;a/😀=0;b=1;` + large.String() + `"`
	s.call("k", "scan", `""`, want)
	s.second()
	s.first.stop()
	s.call("k", "scan", `""`, want)
}

// Each node dies in turn, so the actor's shard changes its leader at least once.
func tellLeaders(s *story) {
	s.count("k", 0, func() {
		nodes := s.processes("node", s.dc)
		for _, node := range nodes {
			s.each(s.Kill, node)
			s.call("k", "get", "", "")
			s.each(s.Start, node)
			s.ready(nodes...)
		}
	})
}

// One actor starts afresh. Another, of many pages, is restored, and is told so once.
// A third is told with no call, and one with no hook starts empty, both only once an operator says so.
func tellLoss(s *story) {
	s.serves(s.first, s.dc, "saved")
	s.call("saved", "add", "", "1")
	for i := range 3 {
		s.call("saved", "put", fmt.Sprintf(`{"%d": %q}`, i, strings.Repeat("x", 500_000)), "")
	}
	var backup cli.Contents
	file := filepath.Join(s.TempDir(), "backup")
	s.until("a backup is made", func() bool {
		out, err := s.berth("", "backup", file, "--json", "--dc", s.dc)
		return err == nil && json.Unmarshal([]byte(out), &backup) == nil
	})
	s.call("saved", "add", "", "2")

	s.serves(s.first, s.dc, "idle")
	s.call("idle", "add", "", "1")
	bare := &story{world: s.world, kind: s.kind + "-bare", dc: s.dc}
	bare.serves(bare.host(s.next, s.dc), s.dc, "k")
	bare.call("k", "add", "", "1")

	before := s.call("k", "add", "", "1")
	nodes := s.processes("node", s.dc)
	s.each(s.Wipe, nodes...)
	s.each(s.Start, nodes...)
	s.ready(nodes...)
	s.release()
	if after := s.call("k", "add", "", "1001"); after.ID != before.ID {
		s.Fatalf("%s became %s", before.ID, after.ID)
	}
	if out, err := s.berth("", "restore", file, "--dc", s.dc); err != nil {
		s.Fatalf("berth restore: %v: %s", err, out)
	}
	told := fmt.Sprintf(`{"count":1001,"log":"restored %d;"}`, backup.Taken.UnixMilli())
	s.expectFrom(s.first, s.call("saved", "get", "", told))
	s.call("saved", "scan", `""`, `"0=500000;1=500000;2=500000;"`)

	s.until("the actor with no hook is refused", func() bool { return bare.try("k", "add", "").Code == "state_lost" })
	if s.first.said("told idle") > 0 {
		s.Fatal("a plain release woke an actor")
	}
	s.until("the actors start afresh", func() bool { _, err := s.berth("", "restore", "release", s.dc, "--afresh"); return err == nil })
	s.first.await("told idle")
	s.until("the actor with no hook serves", func() bool { return bare.try("k", "get", "").Status == http.StatusOK })
	bare.call("k", "add", "", "1")

	s.second()
	s.first.stop()
	s.call("k", "add", "", "1002")
	s.call("saved", "get", "", told)
}

// A try that arrives after its call's repeat has been answered runs only if its caller names the fence, on whichever host.
func tellFence(s *story) {
	id := s.call("k", "add", "", "1").Header.Get("Berth-Actor-Id")
	try := func(more ...string) answer {
		return s.admitted("k", "get", "", append(more, "Idempotency-Key", "once", "Berth-Actor-Id", id)...)
	}
	if a := try("Berth-Attempt", "first"); a.Status != http.StatusOK || a.Header.Get("Berth-Unsaved") == "" {
		s.Fatalf("the first try got %+v", a)
	}
	if a := try("Berth-Attempt", "repeat"); a.Status != http.StatusOK || a.Header.Get("Berth-Unsaved") != "" {
		s.Fatalf("the repeat got %+v", a)
	}
	second := s.second()
	s.first.stop()
	s.expectFrom(second, s.call("k", "add", "", "2"))
	var refusal struct{ Code, Fence string }
	late := try("Berth-Attempt", "first")
	if err := json.Unmarshal([]byte(late.Body), &refusal); err != nil || refusal.Code != "unavailable" || refusal.Fence == "" {
		s.Fatalf("a late try got %+v", late)
	}
	s.expect(try("Berth-Attempt", "repeat", "Berth-Fence", refusal.Fence), `{"count":2,"log":""}`)
	s.expect(try(), `{"count":2,"log":""}`) // a request of its own
}
