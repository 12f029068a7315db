package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/provision"
)

// opsFailMachine crashes a node's machine. Its folder and its disk stay on it, and its address is free for a new machine.
// The returned name starts the old machine again. It can dial out, but the address no longer leads to it.
func (s *opsSite) opsFailMachine(name string) (old string) {
	s.kill(name)
	old = "old-" + name
	folder, n := filepath.Join(s.dir, "cluster"), s.place(old)
	s.must(os.CopyFS(filepath.Join(folder, old), os.DirFS(filepath.Join(folder, name))))
	s.must(os.Chmod(filepath.Join(folder, old, "key.pem"), 0o600)) // CopyFS keeps no modes, and a node refuses an open key
	s.wipe(name)
	var config cluster.Config
	text, err := os.ReadFile(provision.ConfigPath(folder, old))
	s.must(err)
	s.must(json.Unmarshal(text, &config))
	config.Listen, config.HTTP = n.address, strings.TrimPrefix(n.url, "http://")
	text, err = json.Marshal(config)
	s.must(err)
	s.must(os.WriteFile(provision.ConfigPath(folder, old), text, 0o600))
	return old
}

// opsWriters add to counters, one call at a time for each, and check every answer.
type opsWriters struct {
	stop           func()
	acknowledged   atomic.Int64
	longestWait    atomic.Int64
	mu             sync.Mutex
	wrong, refused []string
}

func (s *opsSite) opsWrite(dc string, from int) *opsWriters {
	w := new(opsWriters)
	var urls []string
	for _, name := range s.in(dc) {
		urls = append(urls, s.nodes[name].url)
	}
	var writing sync.WaitGroup
	var done atomic.Bool
	for key := range s.keys {
		writing.Go(func() {
			path := fmt.Sprintf("/v1/namespaces/default/actors/counter/%s-%d/call/add", dc, key)
			for want := from + 1; !done.Load(); want++ {
				began, a := time.Now(), answer{Retryable: true}
				for ; a.Retryable && !done.Load(); time.Sleep(10 * time.Millisecond) {
					a = fetch("POST", urls[rand.IntN(len(urls))]+path, "",
						"Authorization", "Bearer "+s.token, "Idempotency-Key", fmt.Sprint(began.UnixNano()), "Berth-Timeout-Ms", "1000")
				}
				w.mu.Lock()
				w.longestWait.Store(max(w.longestWait.Load(), int64(time.Since(began))))
				switch {
				case a.Retryable:
				case a.Status != http.StatusOK:
					w.refused = append(w.refused, a.Body)
				case a.Count != want:
					w.wrong = append(w.wrong, fmt.Sprintf("%s-%d was acknowledged at %d, and the next add gave %s", dc, key, want-1, strings.TrimSpace(a.Body)))
					want = a.Count
				default:
					w.acknowledged.Add(1)
				}
				w.mu.Unlock()
			}
		})
	}
	w.stop = sync.OnceFunc(func() { done.Store(true); writing.Wait() })
	s.Cleanup(w.stop)
	return w
}

// opsSupervise keeps nodes running for a while, as berth.service does, and returns how often each had to be started.
func (s *opsSite) opsSupervise(span time.Duration, names ...string) map[string]int {
	starts := map[string]int{}
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		for _, name := range names {
			if !s.running(name) {
				starts[name]++
				s.start(name)
			}
		}
	}
	return starts
}

func (w *opsWriters) check(s *opsSite) {
	s.Helper()
	w.stop()
	s.Logf("%d writes were acknowledged, and the longest wait was %v", w.acknowledged.Load(), time.Duration(w.longestWait.Load()).Round(time.Millisecond))
	if len(w.wrong)+len(w.refused) > 0 {
		s.Errorf("%d wrong counts and %d final errors:\n%s", len(w.wrong), len(w.refused),
			strings.Join(append(w.wrong[:min(len(w.wrong), 8)], w.refused[:min(len(w.refused), 2)]...), "\n"))
	}
}

// "A new machine that takes over the address is the same case" as a lost disk, says docs/operations.md.
// The old machine is repaired later, and boots with its unit still enabled.
func TestAReplacedMachineThatBootsAgainDoesNoHarm(t *testing.T) {
	s := newOpsSite(t, 6, 3, 1, 1)
	s.host("a")
	s.expect(1, s.counts("a", "a", "add"))
	old := s.opsFailMachine("a-node-1")
	s.start("a-node-1")
	s.awaitReady(s.in("a")...)

	writers := s.opsWrite("a", 1)
	time.Sleep(3 * time.Second)
	t.Logf("%d writes in the 3 s before", writers.acknowledged.Load())
	before := s.contents(s.disk(old))
	s.start(old)
	if restarts := s.opsSupervise(30*time.Second, append(s.in("a"), old)...); len(restarts) != 1 || restarts[old] == 0 {
		t.Errorf("only the old machine should have stopped, and these were started again: %v", restarts)
	}
	s.kill(old)
	if !strings.Contains(s.log(old), "another process answers at this node's address") {
		t.Errorf("the old machine stopped for another reason:\n%s", s.log(old))
	}
	if after := s.contents(s.disk(old)); !maps.Equal(before, after) {
		t.Errorf("the old machine's folder held\n%v\nand now holds\n%v", before, after)
	}
	s.opsSupervise(10*time.Second, s.in("a")...)
	writers.check(s) // and the nodes' logs are checked for panics
	for _, problem := range s.overview("b").Problems {
		if problem.DC == "a" && strings.Contains(problem.Summary, "lost data") {
			t.Errorf("berth status: %s", problem.Summary)
		}
	}
}

// The old machine boots while the new one is frozen, so it cannot find out by itself. Its peers tell it once the new one answers.
// The last node of the last datacenter dials no link at all.
func TestAReplacedMachineIsToldToStop(t *testing.T) {
	s := newOpsSite(t, 2, 1, 1, 3)
	for _, name := range []string{"c-node-1", "c-node-3"} {
		old := s.opsFailMachine(name)
		s.start(name)
		s.awaitReady(s.in("c")...)
		s.signal(syscall.SIGSTOP, name)
		s.start(old)
		s.until("the old machine runs", func() bool { return strings.Contains(s.log(old), "started") })
		s.signal(syscall.SIGCONT, name)
		s.until("the old machine has stopped", func() bool { return !s.running(old) })
		if code := s.nodes[old].process.ProcessState.ExitCode(); code != 8 || !strings.Contains(s.log(old), "another process answers at this node's address") {
			t.Errorf("it exited with %d, having said:\n%s", code, s.log(old))
		}
		s.awaitReady(s.in("c")...)
	}
}

// The old machine and the new one each make a majority with a different peer. Left alone they get there by chance, as their
// links displace each other. Here pauses choose the moment. No disk is lost or put back after the new machine is ready.
func TestAReplacedMachineMakesNoSecondMajority(t *testing.T) {
	soak(t)
	t.Parallel()
	for name, boots := range map[string]bool{"control": false, "the old machine boots": true} {
		t.Run(name, func(t *testing.T) {
			s := newOpsSite(t, 3, 3, 1, 1)
			s.host("a")
			s.expect(1, s.counts("a", "a", "add"))
			old := s.opsFailMachine("a-node-1")
			s.start("a-node-1")
			s.awaitReady(s.in("a")...)

			s.signal(syscall.SIGSTOP, "a-node-1")
			if boots {
				s.start(old)
			}
			time.Sleep(2500 * time.Millisecond)
			s.signal(syscall.SIGSTOP, "a-node-3")
			acknowledged := make([]atomic.Int64, s.keys)
			stop := opsKeepCalling(s.keys, func(key int) {
				url := fmt.Sprintf("%s/v1/namespaces/default/actors/counter/a-%d/call/add", s.nodes["a-node-2"].url, key)
				if a := fetch("POST", url, "", "Authorization", "Bearer "+s.token, "Berth-Timeout-Ms", "300"); a.Status == http.StatusOK {
					acknowledged[key].Store(int64(a.Count))
				}
			})
			time.Sleep(2 * time.Second)
			stop()
			s.kill(old, "a-node-2")
			s.signal(syscall.SIGCONT, "a-node-1", "a-node-3")
			time.Sleep(5 * time.Second)
			s.start("a-node-2")
			t.Logf("restarts: %v", s.opsSupervise(5*time.Second, s.in("a")...))
			s.awaitReady(s.in("a")...)

			for key, count := range s.counts("a", "a", "get") {
				if want := acknowledged[key].Load(); int64(count) < want {
					t.Errorf("a-%d was acknowledged at %d, and is now at %d", key, want, count)
				}
			}
		})
	}
}

// "An old node that is started beside the replacement's nodes exits, and says why. Neither costs the replacement anything."
func TestAnOldNodeCostsTheReplacementNothing(t *testing.T) {
	soak(t)
	t.Parallel()
	for _, name := range []string{"a-node-1", "a-node-3"} { // the last dials no node of its own datacenter
		t.Run(name, func(t *testing.T) {
			s := newOpsSite(t, 6, 3, 1, 1)
			old := s.opsFailMachine(name)
			s.wipe(s.in("a")...)
			s.insist("dc declare-lost a --yes --dir cluster")
			s.start(s.in("a")...)
			s.awaitReady(s.in("a")...)
			s.insist("restore release --dir cluster")
			s.host("a")
			s.expect(1, s.counts("a", "a", "add"))

			writers := s.opsWrite("a", 1)
			time.Sleep(3 * time.Second)
			t.Logf("%d writes in the 3 s before", writers.acknowledged.Load())
			before := strings.Count(s.log(name), "lost a link")
			t.Logf("starts: %v", s.opsSupervise(30*time.Second, append(s.in("a"), old)...))
			writers.check(s)
			if lost := strings.Count(s.log(name), "lost a link") - before; lost > 0 {
				t.Errorf("in 30 s the replacement's %s has lost a link %d times", name, lost)
			}
			if !strings.Contains(s.log(old), "was declared lost and replaced") {
				t.Error("the old node has not exited")
			}
		})
	}
}
