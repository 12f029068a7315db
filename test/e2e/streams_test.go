package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/client"
)

var endless = question{Parts: 1 << 30, Gap: 10 * time.Millisecond}

// agents is a cluster with hosts of the agent, and a client far from their home.
type agents struct {
	*world
	far   *client.Client
	hosts map[string]*os.Process
}

func TestStreamsCallsAndHooks(t *testing.T) {
	w := start(t, 3)
	a := agents{w, w.client(apNortheast), map[string]*os.Process{}}
	for name, dc := range map[string]string{"a": usEast, "b": usEast, "c": usEast, "d": euWest} {
		a.hosts[name] = w.hostAgents(dc, name)
	}
	a.create("in-europe", euWest)
	long := a.ask(w.ctx, a.create("long", euWest), question{Parts: 13, Gap: time.Second})
	for _, step := range []struct {
		name string
		run  func(agents)
	}{
		{"events", agents.events}, {"failure", agents.failure}, {"cancellation", agents.cancellation},
		{"slow reader", agents.slowReader}, {"changes", agents.changes}, {"calls", agents.calls}, {"hooks", agents.hooks},
		{"dead hosts", agents.deadHosts},
		{"longer than any call", func(a agents) { a.finishes(long, 13, nil) }},
		{"dead nodes and links", agents.deadNodesAndLinks},
	} {
		t.Run(step.name, func(t *testing.T) {
			own := *w
			own.T = t
			step.run(agents{&own, a.far, a.hosts})
		})
	}
}

func (a agents) create(key, home string) client.Ref {
	ref := a.far.Actor("default", "agent", key)
	a.until(key+" is awake", func() bool { return ref.CallJSON(a.ctx, "get", nil, nil, client.Home(home)) == nil })
	return ref
}

func (a agents) state(ref client.Ref) (state agent) {
	a.Helper()
	a.must(ref.CallJSON(a.ctx, "get", nil, &state))
	return state
}

func (a agents) hostOf(ref client.Ref) string {
	result, err := ref.Call(a.ctx, "get", nil)
	a.must(err)
	return result.Host
}

func (a agents) ask(ctx context.Context, ref client.Ref, q question, options ...client.Option) *client.Stream {
	body, err := json.Marshal(q)
	a.must(err)
	return ref.Stream(ctx, "ask", body, options...)
}

// read checks that parts come in order, does something after the third, and returns their count and the stream's error.
func (a agents) read(s *client.Stream, meanwhile func()) (n int, _ error) {
	a.Helper()
	for part := range client.JSONParts[token](s) {
		if part.N != n {
			a.Fatalf("part %d says that it is part %d", n, part.N)
		}
		if n++; n == 3 && meanwhile != nil {
			meanwhile()
		}
	}
	_, err := s.Result()
	return n, err
}

func (a agents) finishes(s *client.Stream, parts int, want error) {
	a.Helper()
	if n, err := a.read(s, nil); n != parts || !errors.Is(err, want) {
		a.Fatalf("got %d parts and %v; want %d and %v", n, err, parts, want)
	}
}

// breaks does something to an endless stream, which must then end in an error, and save nothing.
func (a agents) breaks(ref client.Ref, fault func()) {
	a.Helper()
	if n, err := a.read(a.ask(a.ctx, ref, endless), fault); n < 3 || !errors.Is(err, client.ErrStreamBroken) {
		a.Fatalf("got %d parts and %v; want it broken", n, err)
	}
}

func (a agents) hasAnswered(ref client.Ref, want int) {
	a.Helper()
	var state agent
	if a.until("the agent answers", func() bool { return ref.CallJSON(a.ctx, "get", nil, &state) == nil }); state.Answers != want {
		a.Fatalf("it has saved %d answers; want %d", state.Answers, want)
	}
}

func (a agents) url(key string) string {
	return a.processes("node", usWest)[0].URL + "/v1/namespaces/default/actors/agent/" + key + "/call/ask"
}

func (a agents) events() {
	ref := a.create("events", usEast)
	body, err := json.Marshal(question{Parts: 2}) // a repeat must have the same bytes
	a.must(err)
	got := fetch("POST", a.url("events"), string(body), "Accept", "text/event-stream", "Idempotency-Key", "once")
	const want = "data: {\"N\":0}\n\ndata: {\"N\":1}\n\nevent: result\ndata: 1\n\n"
	if strings.ReplaceAll(got.Body, ":\n\n", "") != want || got.Home != usEast {
		a.Fatalf("got %+v", got)
	}
	a.finishes(a.ask(a.ctx, ref, question{Parts: 2}, client.IdempotencyKey("once")), 0, client.ErrPartsLost)
	if got := fetch("POST", a.url("events"), string(body), "Idempotency-Key", "once"); got.Body != "1" {
		a.Fatalf("a repeat that does not stream got %+v", got)
	}
	a.finishes(a.ask(a.ctx, ref, question{Parts: 200, Padding: 10_000}), 200, nil) // eight windows
}

func (a agents) failure() {
	ref := a.create("failure", usEast)
	a.finishes(a.ask(a.ctx, ref, question{Parts: 1}), 1, nil)
	before := a.state(ref)
	a.finishes(a.ask(a.ctx, ref, question{Parts: 2, Fail: true}), 2, client.ErrActor)
	if after := a.state(ref); before.Uses != 1 || after.Uses != 0 || after.Answers != 1 {
		a.Fatalf("a failed call took the agent from %+v to %+v", before, after)
	}
}

// cancellation shows that the handler has ended by calling the actor, which would otherwise be busy for an hour.
func (a agents) cancellation() {
	ref := a.create("cancelled", usEast)
	for range a.ask(a.ctx, ref, question{Parts: 2, Gap: time.Hour}).Parts() {
		break
	}
	a.state(ref)

	request, err := http.NewRequestWithContext(a.ctx, http.MethodPost, a.url("cancelled"), strings.NewReader(`{"Parts": 2, "Gap": 3600000000000}`))
	a.must(err)
	request.Header.Set("Accept", "text/event-stream")
	response, err := http.DefaultClient.Do(request)
	a.must(err)
	_, err = bufio.NewReader(response.Body).ReadString('\n')
	a.must(errors.Join(err, response.Body.Close()))
	if state := a.state(ref); state.Answers != 0 {
		a.Fatalf("a cancelled call saved %+v", state)
	}
}

func (a agents) slowReader() {
	ref := a.create("slow", usEast)
	unread := a.ask(a.ctx, ref, question{Parts: 1 << 30, Padding: 10_000})
	a.state(ref)
	a.finishes(unread, 26, client.ErrStreamBroken) // one window
}

func (a agents) changes() {
	ref := a.create("changed", usEast)
	a.breaks(ref, func() { _, err := ref.Reschedule(a.ctx); a.must(err) })
	a.breaks(ref, func() { _, err := ref.Move(a.ctx, euWest); a.must(err) })
	a.hasAnswered(ref, 0)
	a.breaks(ref, func() { _, err := ref.Destroy(a.ctx); a.must(err) })
}

func (a agents) calls() {
	ref := a.create("relay", usEast)
	for path, want := range map[string]string{"in-europe new": "end", "relay": "call_cycle", "in-europe new relay": "call_cycle"} {
		var got string
		if a.must(ref.CallJSON(a.ctx, "relay", strings.Fields(path), &got)); got != want {
			a.Errorf("a note for %s came to %q; want %q", path, got, want)
		}
	}
	if state := a.state(a.far.Actor("default", "agent", "new")); state.Notes != 2 {
		a.Errorf("the last agent has %+v", state)
	}
}

func (a agents) hooks() {
	ref := a.create("hooked", usEast)
	_, err := ref.Reschedule(a.ctx)
	if a.must(err); a.state(ref) != (agent{Wakes: 2, Sleeps: 1}) {
		a.Errorf("after a reschedule it has %+v", a.state(ref))
	}
	asleep := a.far.Actor("default", "agent", "asleep")
	_, err = asleep.GetOrCreate(a.ctx, client.Home(usEast))
	a.must(err)
	for key, ref := range map[string]client.Ref{"hooked": ref, "asleep": asleep} {
		_, err = ref.Destroy(a.ctx)
		a.must(err)
		a.add(usEast, "destroyed-"+key, 2)
	}
}

func (a agents) deadHosts() {
	ref := a.create("mortal", usEast)
	var count int
	if a.must(ref.CallJSON(a.ctx, "count", a.hostOf(ref), &count)); count != 1 {
		a.Errorf("a handler that ran twice counted to %d", count)
	}
	a.add(usEast, "for-mortal", 2)

	host := a.hosts[a.hostOf(ref)]
	a.breaks(ref, func() { a.must(host.Signal(syscall.SIGSTOP)) })
	a.hasAnswered(ref, 0)
	a.must(host.Signal(syscall.SIGCONT))
	host = a.hosts[a.hostOf(ref)]
	a.breaks(ref, func() { a.must(host.Signal(syscall.SIGTERM)) })
	a.hasAnswered(ref, 0)
}

func (a agents) deadNodesAndLinks() {
	ref := a.create("stranded", usEast)
	a.breaks(ref, func() { _, err := a.berth("", "fault", "cut", apNortheast); a.must(err) })
	_, err := a.berth("", "fault", "heal")
	a.must(err)
	a.hasAnswered(ref, 0)
	a.breaks(ref, func() { a.each(a.Kill, a.processes("node", apNortheast)...) })
	a.hasAnswered(a.client(usEast).Actor("default", "agent", "stranded"), 0)
}
