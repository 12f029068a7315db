package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

const probeInPython = "sdk/python/e2e/probe.py"

// python returns the interpreter that imports this checkout's package.
func python(t *testing.T) string {
	t.Helper()
	path, _ := filepath.Abs("../../bin/python/bin/python")
	if _, err := os.Stat(path); err != nil {
		t.Fatal("Python's tools are not installed: run `make python`")
	}
	return path
}

// pythonAndGo has each of Python's stories go on in Go, and the reverse.
func pythonAndGo(t *testing.T) []language {
	return []language{pythonHost(t, probeInPython), buildProbes(t)[0]}
}

func TestPythonConformance(t *testing.T) {
	conform(t, start(t, 3), pythonAndGo(t), allStories(), harmfulStory{"leaders", usWest, tellLeaders})
}

func TestPythonConformanceAfterALossWithNoCopy(t *testing.T) {
	conform(t, startUncopied(t, 3), pythonAndGo(t), nil, harmfulStory{"loss", euCentral, tellLoss})
}

// pythonHost hosts a program of the repository.
func pythonHost(t *testing.T, path string) language {
	path, _ = filepath.Abs("../../" + path)
	return language{"python", []string{binary, "host", "--", python(t), path}}
}

// child returns the process of a host's Python.
func (h *probeHost) child() *os.Process {
	out, err := exec.Command("ps", "-A", "-o", "ppid=", "-o", "pid=").Output()
	h.must(err)
	for line := range strings.Lines(string(out)) {
		var parent, pid int
		if _, _ = fmt.Sscan(line, &parent, &pid); parent == h.command.Process.Pid {
			child, err := os.FindProcess(pid)
			h.must(err)
			return child
		}
	}
	h.Fatal("the host has no child")
	return nil
}

func TestAPythonHostAndItsChildAreOne(t *testing.T) {
	w, probe := startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 1, Shards: 1, HostsPerDC: 1}), pythonHost(t, probeInPython)
	for name, tell := range map[string]func(*story){
		"block": tellBlockedChild, "kill": tellKilledChild, "end": tellEndedChild, "orphan": tellOrphanedChild, "stuck": tellStuckChild,
		"read": tellChildThatOnlyReads,
	} {
		t.Run(name, func(t *testing.T) {
			own := *w
			own.T = t
			s := &story{world: &own, kind: name, dc: usEast, next: probe}
			s.first = s.host(probe, usEast, "PROBE_CALL_TIMEOUT_MS=3000")
			s.serves(s.first, usEast, "k")
			s.call("k", "add", "", "1")
			s.call("neighbour", "add", "", "1")
			tell(s)
		})
	}
}

// One actor blocks the event loop while another is in a handler, and a third's waits to start. Neither call fails, and no stale handler starts.
func tellBlockedChild(s *story) {
	queued := s.call("queued", "add", "", "1")
	second := s.second()
	held := s.begin("neighbour", "hold", strconv.Quote(s.first.name))
	s.first.await("holding")
	blocked := s.begin("k", "block", strconv.Quote(s.first.name))
	s.until("the event loop is blocked", func() bool { return s.first.said("holding") > 1 })
	runs := s.first.said(fmt.Sprint("add ", queued.generation()))
	s.expectFrom(second, s.call("queued", "add", "", "2"))
	s.expectFrom(second, s.expect(<-held, "2"))
	s.expectFrom(second, s.expect(<-blocked, "1"))
	s.first.logs("in block\n")

	_, err := s.first.input.Write([]byte{0})
	s.must(err)
	s.first.await("aborted")
	s.first.stop()
	if s.first.said(fmt.Sprint("add ", queued.generation())) != runs {
		s.Error("a handler started after its actor had gone elsewhere")
	}
}

// A handler that keeps reading blocks the event loop, but the host cannot pause, since it has those reads to answer.
func tellChildThatOnlyReads(s *story) {
	reading := s.begin("k", "read_for_ever", "")
	s.first.await("reading")
	s.call("neighbour", "take_a_second", "", "2")
	if a := <-reading; a.Code != "actor_timeout" {
		s.Errorf("the handler that was at fault ends with %d %s", a.Status, a.Body)
	}
}

func tellKilledChild(s *story) {
	second := s.second()
	held := s.begin("neighbour", "hold", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.must(s.first.child().Kill())
	s.expectFrom(second, s.expect(<-held, "2"))
	if s.first.ended() == nil || !strings.Contains(s.first.output(), "ended while it was serving") {
		s.Error("the host should fail, and say why")
	}
}

// A supervisor may signal either process, or both.
func tellEndedChild(s *story) {
	held := s.begin("neighbour", "hold", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.must(s.first.child().Signal(syscall.SIGTERM))
	s.first.await("slept")
	s.first.signal(syscall.SIGUSR2)
	s.expectFrom(s.first, s.expect(<-held, "2"))
	s.must(s.first.ended())
}

// A child that is blocked does not outlive its host. The wait for the host is also one for the end of the output that they share.
func tellOrphanedChild(s *story) {
	s.second()
	blocked := s.begin("k", "block", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.first.signal(syscall.SIGKILL)
	var ended atomic.Bool
	go func() { _ = s.first.ended(); ended.Store(true) }()
	s.until("the child has ended", ended.Load)
	s.expect(<-blocked, "1")
}

// A host that is told to end does so, though its child stays blocked.
func tellStuckChild(s *story) {
	s.second()
	blocked := s.begin("k", "block", strconv.Quote(s.first.name))
	s.first.await("holding")
	s.expect(<-blocked, "1")
	s.first.signal(syscall.SIGTERM)
	if s.first.ended() == nil || !strings.Contains(s.first.output(), "cannot be handed over") {
		s.Error("the host should fail, and say why")
	}
}

// The example agent is cut off in its first answer by the death of its Python, and in its second by that of its host.
// It is deployed while it waits for approval, and then moved.
func TestThePythonAgentOutlivesItsHosts(t *testing.T) {
	w, agent := startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 1, Shards: 1, HostsPerDC: 1}), pythonHost(t, "examples/python/agent.py")
	s := &story{world: w, kind: "py-agent", dc: usEast, env: []string{"STAND_IN_PAUSE=0.2"}}
	var hosts []*probeHost
	start := func(dc string, env ...string) *probeHost {
		hosts = append(hosts, s.host(agent, dc, env...))
		return hosts[len(hosts)-1]
	}
	abroad, first := start(euWest, "BERTH_HOST_VERSION=2"), start(usEast)
	first.logs("hosting actors")
	follow, _ := filepath.Abs("../../sdk/python/e2e/follow.py")
	reader := s.host(language{"reader", []string{python(t), follow}}, usEast)

	reader.await("word of think 1")
	s.must(first.child().Kill())
	second := start(usEast)
	reader.await("word of think 3")
	second.kill()
	third := start(usEast)
	reader.await("question")
	start(usEast, "BERTH_HOST_VERSION=2").logs("hosting actors")
	third.logs("hosting actors")
	third.stop()
	task, _, _ := strings.Cut(strings.TrimPrefix(reader.output(), "task "), "\n")
	s.call("k", "decide", `{"task": "`+strings.Repeat("0", len(task))+`", "approved": true}`, "false") // which wakes it on the new version
	abroad.logs("hosting actors")
	s.until("the agent has moved", func() bool { return s.ask("POST", "k/move", `{"home": "eu-west"}`, "move").Status == http.StatusOK })
	s.expectFrom(abroad, s.call("k", "decide", `{"task": "`+task+`", "approved": true}`, "true"))

	s.must(reader.ended())
	const last = "That is all from me. The email has been sent."
	reader.await("words: Let me look up that order for you. I found it. Order 7 has shipped. I will tell the customer so. " + last)
	reader.await("result: " + last)
	abroad.stop()
	var printed string
	for _, h := range hosts {
		printed += h.output()
	}
	if strings.Count(printed, "looked up order 7") != 1 || strings.Count(printed, "sent an email") != 1 {
		t.Error("each tool should have run once")
	}
	t.Log("answers that were cut off:", reader.said("retry of think 1")+reader.said("retry of think 3"))
}

func TestThePythonClients(t *testing.T) {
	w, probe := startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 3, Shards: 1, HostsPerDC: 1}), pythonHost(t, probeInPython)
	s := &story{world: w, kind: "py-probe", dc: usEast}
	east, west, counter := s.host(probe, usEast), s.host(probe, usWest), s.host(pythonHost(t, "examples/python/counter.py"), usEast)
	s.serves(east, usEast, "k")
	s.serves(west, usWest, "k")
	counting := &story{world: w, kind: "py-counter", dc: usEast}
	counting.serves(counter, usEast, "k")
	counting.call("k", "add", "", `{"count":1}`)

	tests, _ := filepath.Abs("../../sdk/python/e2e/test_cluster.py")
	pytest := (&story{world: w, kind: tests}).host(language{"pytest", []string{python(t), "-m", "pytest", "-qsx", "-pno:cacheprovider"}}, usEast,
		"BERTH_TOKEN="+w.cluster.Manifest().Token)
	s.until("the tests are ready for faults, or have failed", func() bool {
		return pytest.said("ready for faults") > 0 || strings.Contains(pytest.output(), "short test summary")
	})
	nodes := w.processes("node", usEast)
	for _, node := range nodes {
		w.each(w.Kill, node)
		counting.call("k", "get", "", "")
		w.each(w.Start, node)
		w.ready(nodes...)
	}
	s.must(pytest.input.(io.Closer).Close())
	s.must(pytest.ended())
}
