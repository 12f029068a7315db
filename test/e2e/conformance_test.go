package e2e

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

// A story starts with its actor's only host in one language, and goes on with a host in the next.
// So each language meets every fault, and must read all that the other saved.
var stories = map[string]func(*story){
	"kill": tellKill, "freeze": tellFreeze, "block": tellBlock, "pause": tellPause, "drain": tellDrain, "deploy": tellDeploy, "reschedule": tellReschedule, "move": tellMove,
	"repeat": tellRepeat, "fail": tellFail, "entries": tellEntries, "fields": tellFields,
	"abandon": tellAbandon, "reuse": tellReuse, "fence": tellFence,
	"hooks": tellHooks, "streams": tellStreams, "relay": tellRelay, "resend": tellResend, "changed": tellChanged, "flush": tellFlush, "alarms": tellAlarms, "sockets": tellSockets, "subject": tellSubject,
	"lazy": tellLazy, "overrun": tellOverrun, "late": tellLate, "kept": tellKept, "parting": tellParting,
	"tasks": tellTasks, "task-ends": tellTaskEnds, "sql": tellSQL,
	"hang": tellHang, "linger": tellLinger, "blink": tellBlink, "limit": tellLimit,
	"locals": tellLocals, "trail": tellTrail, "named": tellNamed, "renamed": tellRenamed, "wait": tellWait, "bound": tellBound, "shared": tellShared, "carry": tellCarry,
	"cursors": tellCursors, "timers": tellTimers, "large": tellLarge, "schedules": tellSchedules, "shown": tellShown, "timing": tellTiming,
	"spread": tellSpread,
}

// harmfulStory harms nodes, so it has a datacenter to itself, and takes the languages in turn.
type harmfulStory struct {
	name, dc string
	tell     func(*story)
}

func allStories() map[string]func(*story) {
	all := maps.Clone(stories)
	all["old-host"] = tellOldHost // which old nodes cannot tell
	return all
}

func TestConformance(t *testing.T) {
	conform(t, start(t, 3), buildProbes(t), allStories(), harmfulStory{"leaders", usWest, tellLeaders})
}

func TestConformanceAfterALossWithNoCopy(t *testing.T) {
	conform(t, startUncopied(t, 3), buildProbes(t), nil, harmfulStory{"loss", euCentral, tellLoss})
}

func conform(t *testing.T, w *world, languages []language, stories map[string]func(*story), harmful harmfulStory) {
	tell := func(name, dc string, i int, tell func(*story)) {
		t.Run(name+"/"+languages[i].name, func(t *testing.T) {
			own := *w
			own.T = t
			s := &story{world: &own, kind: name + "-" + languages[i].name, dc: dc, firstLanguage: languages[i], next: languages[(i+1)%len(languages)]}
			s.first = s.host(languages[i], dc)
			s.serves(s.first, dc, "k")
			tell(s)
		})
	}
	// They mostly wait for leases to lapse, so they need not wait for cores, as parallel tests would.
	// But each starts processes. All at once, those would keep a small machine's nodes from granting leases.
	var all sync.WaitGroup
	atOnce := len(stories) * len(languages)
	if runtime.NumCPU() < 32 {
		atOnce = 2 * runtime.NumCPU()
	}
	telling := make(chan struct{}, atOnce)
	for name, story := range stories {
		for i := range languages {
			all.Go(func() {
				telling <- struct{}{}
				defer func() { <-telling }()
				tell(name, usEast, i, story)
			})
		}
	}
	for i := range languages {
		tell(harmful.name, harmful.dc, i, harmful.tell)
	}
	all.Wait()

	// The stories have had Saves repeated to new leaders, and made after wakes, moves, losses and restores.
	for _, event := range []string{"a host named no Save", "refused a Save that did not follow the last", "caught a host understating an actor's size"} {
		if count := w.events(event); count > 0 {
			t.Errorf("%d times: %s", count, event)
		}
	}
}

func buildProbes(t *testing.T) []language {
	probe := filepath.Join(t.TempDir(), "probe")
	run(t, ".", "go", append(append([]string{"build"}, buildFlags...), "-o", probe, "./probe")...)
	return []language{
		{"go", []string{probe}},
		{"typescript", []string{"node", filepath.Join(typescript(t), "dist/e2e/probe.js")}},
	}
}

// language says how to start a host like test/e2e/probe.
type language struct {
	name    string
	command []string
}

// story has a kind of actor, and hosts of it, that no other uses.
type story struct {
	*world
	kind, dc            string
	firstLanguage, next language
	first               *probeHost
	env                 []string // of every host
}

// probeHost is a host's process, and all that it has printed.
type probeHost struct {
	*world
	name    string
	command *exec.Cmd
	input   io.Writer
	ended   func() error

	mu      sync.Mutex
	printed bytes.Buffer
}

func (s *story) host(l language, dc string, env ...string) *probeHost {
	s.Helper()
	h := &probeHost{world: s.world, name: fmt.Sprintf("%s-%d", l.name, serial.Add(1))}
	h.command = exec.Command(l.command[0], append(l.command[1:len(l.command):len(l.command)], s.kind)...)
	h.command.Env = slices.Concat(os.Environ(), dev.HostEnvironment(s.cluster.Manifest(), dc, h.name), s.env, env)
	h.command.Stdout, h.command.Stderr = h, h
	var err error
	h.input, err = h.command.StdinPipe()
	s.must(err)
	s.must(h.command.Start())
	h.ended = sync.OnceValue(h.command.Wait)
	s.Cleanup(func() {
		h.kill()
		if s.Failed() || strings.Contains(h.output(), "DATA RACE") {
			s.Errorf("%s printed:\n%s", h.name, h.output())
		}
	})
	return h
}

// serves waits until a datacenter's first host serves the shards of some keys, whose actors it leaves uncreated.
// Each shard hears of a kind by itself, and until then says that no host has ever run it.
func (s *story) serves(h *probeHost, dc string, keys ...string) {
	s.Helper()
	for _, key := range keys {
		s.until(h.name+" serves the shard of "+key, func() bool {
			other := unique()
			for s.shardOf(other) != s.shardOf(key) {
				other = unique()
			}
			a := s.try(other, "get?home="+dc, "")
			return a.Status == http.StatusOK && a.host() == h.name
		})
	}
}

func (s *story) shardOf(key string) wire.Shard {
	return wire.ShardOf("default/"+s.kind+"/"+key, cluster.FewShards(s.options.NodesPerDC))
}

// second starts a host in the next language, and waits until it is given actors.
func (s *story) second(env ...string) *probeHost {
	s.Helper()
	h := s.host(s.next, s.dc, env...)
	s.until("the second host serves", func() bool { return s.try(unique(), "get", "").host() == h.name })
	return h
}

func (h *probeHost) Write(p []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.printed.Write(p)
}

func (h *probeHost) output() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.printed.String()
}

func (h *probeHost) said(line string) int { return strings.Count(h.output(), line+"\n") }

func (h *probeHost) await(line string) {
	h.Helper()
	h.until(h.name+" says "+line, func() bool { return h.said(line) > 0 })
}

// freeze returns once the host has stopped. Until then it may rightly answer, though the signal has been sent.
func (h *probeHost) freeze() {
	h.signal(syscall.SIGSTOP)
	_, err := syscall.Wait4(h.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	h.must(err)
}

func (h *probeHost) signal(signal syscall.Signal) { h.must(h.command.Process.Signal(signal)) }

func (h *probeHost) kill() {
	_ = h.command.Process.Kill() // it may have ended
	_ = h.ended()
}

func (h *probeHost) stop() {
	h.Helper()
	h.signal(syscall.SIGTERM)
	h.must(h.ended())
}

var serial atomic.Int64

func unique() string { return fmt.Sprintf("unique-%d", serial.Add(1)) }

func (a answer) host() string { return a.Header.Get("Berth-Host") }

func (s *story) url(key string) string {
	for _, p := range s.processes("node", s.dc) {
		if p.State == "running" {
			return p.URL + "/v1/namespaces/default/actors/" + s.kind + "/" + key
		}
	}
	return "http://127.0.0.1:1"
}

func (s *story) try(key, method, body string, headers ...string) answer {
	return fetch("POST", s.url(key)+"/call/"+method, body, headers...)
}

// admitted makes a call once, not counting the times that a busy machine refuses it as overload.
func (s *story) admitted(key, method, body string, headers ...string) (a answer) {
	s.until(method+" is admitted", func() bool {
		a = s.try(key, method, body, headers...)
		return a.Code != "overloaded"
	})
	return a
}

// ask repeats a request, under one idempotency key, until it gets a final answer. Any goroutine may use it.
func (s *story) ask(method, path, body, idempotencyKey string, headers ...string) (a answer) {
	headers = append(headers, "Idempotency-Key", idempotencyKey)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if a = fetch(method, s.url(path), body, headers...); !a.Retryable {
			break
		}
	}
	return a
}

// begin makes a call in the background.
func (s *story) begin(key, method, body string) <-chan answer {
	answers := make(chan answer, 1)
	go func() { answers <- s.ask("POST", key+"/call/"+method, body, unique()) }()
	return answers
}

// call makes a call, which must succeed with the given reply unless that is empty.
func (s *story) call(key, method, body, want string) answer {
	s.Helper()
	return s.expect(<-s.begin(key, method, body), want)
}

// change is pinned, or the repeat of a destroy would find no actor.
func (s *story) change(method, path, body string) {
	s.Helper()
	key, _, _ := strings.Cut(path, "/")
	id := s.expect(s.ask("GET", key+"?consistent=true", "", unique()), "").ID
	s.expect(s.ask(method, path, body, unique(), "Berth-Actor-Id", id), "")
}

func (s *story) expect(a answer, want string) answer {
	s.Helper()
	if a.Status != http.StatusOK || want != "" && a.Body != want {
		end := func(text string) string { return text[max(0, len(text)-400):] }
		s.Fatalf("got %d, ending %q, from %q; want it to end %q", a.Status, end(a.Body), a.host(), end(want))
	}
	return a
}

func (s *story) expectFrom(h *probeHost, a answer) answer {
	s.Helper()
	if a.host() != h.name {
		s.Fatalf("%q answered %s at generation %d; want %s to", a.host(), a.Body, a.generation(), h.name)
	}
	return a
}
