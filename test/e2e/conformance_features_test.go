package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/coder/websocket"
)

func tellHooks(s *story) {
	s.serves(s.first, s.dc, "hooked", "witness")
	s.call("hooked", "get", "", `{"count":0,"log":"wake;"}`)
	s.call("hooked", "nap", "", "")
	s.first.await("slept")
	s.call("hooked", "get", "", `{"count":0,"log":"wake;sleep;wake;"}`)
	var w witness
	w.sees(s, "hooked", func() { s.call("hooked", "get", "", "") })

	// One that is asleep is woken for its hook.
	host := s.first
	strand := func() {
		s.call("k", "add", "", "1")
		next := s.second()
		host.stop()
		host = next
	}
	strand()
	w.sees(s, "k", strand)
}

// witness is the actor to which each hook for a destroy adds one.
type witness struct{ destroys, count int }

// sees destroys a key's actor, and requires that its hook had called by then, once. Berth promises that only of a hook
// that needs under 2 s. So if the destroy took that long and the hook had not, it tries again with another actor.
func (w *witness) sees(s *story, key string, another func()) {
	s.Helper()
	const hookLimit = 2 * time.Second
	s.until("a hook for a destroy has time to finish", func() bool {
		before, began := w.count, time.Now()
		s.change("DELETE", key, "")
		took := time.Since(began)
		w.destroys, w.count = w.destroys+1, s.call("witness", "get", "", "").Count
		if w.count > w.destroys || w.count <= before && took < hookLimit {
			s.Fatalf("destroy %d took %v, and the witness went from %d to %d", w.destroys, took, before, w.count)
		}
		if w.count <= before {
			another()
		}
		return w.count > before
	})
}

func tellStreams(s *story) {
	const parts = 20_000 // several windows
	var want strings.Builder
	for i := range parts {
		fmt.Fprintf(&want, "data: %d\n\n", i)
	}
	a := s.admitted("k", "count", fmt.Sprint(parts), "Accept", "text/event-stream")
	a.Body = strings.ReplaceAll(a.Body, ":\n\n", "")
	s.expect(a, want.String()+"event: result\ndata: 1\n\n")
	s.call("k", "count", "3", "2")

	// A reader that leaves cancels the handler, which saves nothing.
	s.must(s.endless().Close())
	s.first.await("aborted")
	s.call("k", "add", "", "3")

	// Nor does one whose generation ends, and its reader is told.
	broken := s.endless()
	defer broken.Close()
	s.second()
	s.first.stop()
	if rest, _ := io.ReadAll(broken); !strings.Contains(string(rest), `"stream_broken"`) {
		s.Fatalf("the stream ended with %q", rest[max(0, len(rest)-200):])
	}
	s.call("k", "add", "", "4")
}

// endless returns a stream that has begun.
func (s *story) endless() io.ReadCloser {
	var response *http.Response
	s.until("a stream is admitted", func() bool {
		request, err := http.NewRequest(http.MethodPost, s.url("k")+"/call/count", strings.NewReader("-1"))
		s.must(err)
		request.Header.Set("Accept", "text/event-stream")
		response, err = http.DefaultClient.Do(request) //nolint:bodyclose // the caller does
		s.must(err)
		return response.StatusCode != http.StatusTooManyRequests
	})
	if line, _ := bufio.NewReader(response.Body).ReadString('\n'); response.StatusCode != http.StatusOK {
		s.Fatalf("the stream began with %d %s", response.StatusCode, line)
	}
	return response.Body
}

func tellRelay(s *story) {
	s.serves(s.first, s.dc, "a", "b", "c")
	s.call("a", "relay", `{"keys": ["b", "c"]}`, "1")
	s.call("a", "relay", `{"keys": ["b", "c", "a"]}`, "-1")
	s.call("a", "relay", `{"keys": ["a"]}`, "-1")

	// The key's next actor is found, though the last one's ID may be remembered.
	s.change("DELETE", "c", "")
	s.call("b", "relay", `{"keys": ["c"]}`, "1")

	// A handler that runs again, in another language, does not repeat its inner call.
	second := s.second()
	held := s.begin("a", "relay", fmt.Sprintf(`{"keys": ["c"], "holdOn": %q}`, s.first.name))
	s.first.await("holding")
	s.first.kill()
	s.expectFrom(second, s.expect(<-held, "2"))
	s.call("c", "add", "", "3")
}

func tellAlarms(s *story) {
	s.call("k", "remind", `{"name": "later", "ms": 3600000}`, "")
	s.call("k", "remind", `{"name": "never", "ms": 1800000}`, "")
	s.call("k", "alarms", "", `"never;later;"`)
	s.call("k", "forget", `"never"`, "")
	s.call("k", "remind", `{"name": "flaky", "ms": 300}`, "")
	s.call("k", "nap", "", "")
	s.first.await("rang flaky")
	s.call("k", "get", "", `{"count":0,"log":"flaky FLAKY 1;"}`)

	// With nobody calling, it rings on whichever host is left.
	s.call("k", "remind", `{"name": "orphan", "ms": 3000}`, "")
	s.first.kill()
	s.host(s.next, s.dc).await("rang orphan")
	s.call("k", "get", "", `{"count":0,"log":"flaky FLAKY 1;orphan ORPHAN 0;"}`)
	s.call("k", "alarms", "", `"later;"`)
}

// An operator sees an actor's sockets and alarms, and the start of an alarm's last error as harmless text.
func tellShown(s *story) {
	s.visit("ada", 1)
	s.visit("bob", 2)
	s.call("k", "remind", `{"name": "later", "ms": 3600000}`, "")
	s.call("k", "remind", `{"name": "broken", "ms": 0}`, "")
	var shown string
	failed := regexp.MustCompile(`\nbroken +\S+ +[1-9]`)
	s.until("the alarm has failed", func() bool {
		shown, _ = s.berth("", "actor", "get", s.kind, "k") // a refusal shows no alarm
		return failed.MatchString(shown)
	})
	for _, line := range []string{`Sockets +2`, `later +\S+Z +0`, `broken +\S+Z +\d+ +"no\\x1b\[2J mail €{20,35}"`} {
		if !regexp.MustCompile(`(?m)^` + line + `$`).MatchString(shown) {
			s.Errorf("no line is %s in:\n%s", line, shown)
		}
	}
}

func tellSockets(s *story) {
	if _, status := s.dial(""); status != http.StatusUnprocessableEntity {
		s.Fatalf("a socket with no name got %d", status)
	}
	ada, bob, cy := s.visit("ada", 1), s.visit("bob", 2), s.visit("cy", 3)
	ada.say("one")
	allHear("ada: one", ada, bob, cy)
	cy.say("fail")
	cy.closes(1011)
	allHear("cy left with 1011", ada, bob)

	// Sockets, their attachments and their order outlast the host.
	s.second()
	s.first.kill()
	bob.say("two")
	bob.say("three")
	allHear("bob: two", ada, bob)
	allHear("bob: three", ada, bob)
	bob.say("bye")
	bob.closes(4000)
	allHear("bob left with 4000", ada)
	s.change("DELETE", "k", "")
	ada.closes(4410)
}

// The gateway repeats the three messages while the first one's handler overruns. Run again, it would succeed.
func tellOverrun(s *story) {
	ada, bob := s.visit("ada", 1), s.visit("bob", 2)
	for _, text := range []string{"overrun once", "two", "three"} {
		ada.say(text)
	}
	ada.closes(1011)
	allHear("ada left with 1011", bob)
	s.first.logs("ran out of time")
}

func tellLate(s *story) {
	ada, bob := s.visit("ada", 1), s.visit("bob", 2)
	ada.say("answer late")
	ada.closes(1012)
	allHear("ada left with 1012", bob)
	s.until("the host has logged the lost message", func() bool { return strings.Contains(s.first.output(), "its handler had returned") })
}

// A connection is kept on a host that its actor then leaves. The send that is lost there closes the socket all the same.
func tellKept(s *story) {
	ada, bob := s.visit("ada", 1), s.visit("bob", 2)
	ada.say("keep")
	allHear("kept", ada, bob)
	abroad := s.host(s.next, euWest)
	s.serves(abroad, euWest, "k")
	s.change("POST", "k/move", `{"home": "eu-west"}`)
	other := unique()
	s.serves(s.first, s.dc, other)
	s.expectFrom(s.first, s.call(other, "sendKept", "", ""))
	ada.closes(1012)
	allHear("ada left with 1012", bob)
}

// A host is told to end while it cannot report a lost send, because the actor has no other. It stays until it has.
func tellParting(s *story) {
	parting := s.second("BERTH_HOST_GRACE=2m")
	s.first.stop()
	other := unique()
	s.serves(parting, s.dc, "k", other)
	ada := s.visit("ada", 1)
	ada.say("keep")
	allHear("kept", ada)
	abroad := s.host(s.next, euWest)
	s.serves(abroad, euWest, "k")
	s.change("POST", "k/move", `{"home": "eu-west"}`)
	abroad.stop()
	s.expectFrom(parting, s.call(other, "sendKept", "", ""))
	slept := parting.said("slept")
	parting.signal(syscall.SIGTERM)
	s.until("the host drains", func() bool { return parting.said("slept") > slept })
	ended := make(chan error, 1)
	go func() { ended <- parting.ended() }()
	select {
	case err := <-ended:
		s.Fatalf("the host has ended (%v), though the close cannot have been saved", err)
	case <-time.After(time.Second):
	}
	s.host(s.next, euWest)
	ada.closes(1012)
	s.must(<-ended)
}

type probeSocket struct {
	*story
	conn *websocket.Conn
}

func (s *story) dial(name string) (conn *websocket.Conn, status int) {
	s.until("a socket is admitted", func() bool {
		opened, response, err := websocket.Dial(s.ctx, s.url("k")+"/connect?name="+name, nil) //nolint:bodyclose // Dial does
		if response == nil {
			s.Fatal(err)
		}
		conn, status = opened, response.StatusCode
		return status != http.StatusTooManyRequests
	})
	return conn, status
}

func (s *story) visit(name string, nth int) probeSocket {
	s.Helper()
	conn, status := s.dial(name)
	if conn == nil {
		s.Fatalf("%s was refused with %d", name, status)
	}
	s.Cleanup(func() { _ = conn.CloseNow() })
	v := probeSocket{s, conn}
	allHear(fmt.Sprintf("hello %s, one of %d", name, nth), v)
	return v
}

func (v probeSocket) say(text string) {
	v.must(v.conn.Write(v.ctx, websocket.MessageText, []byte(text)))
}

func (v probeSocket) read() (string, error) {
	ctx, cancel := context.WithTimeout(v.ctx, patience)
	defer cancel()
	_, data, err := v.conn.Read(ctx)
	return string(data), err
}

func allHear(want string, listeners ...probeSocket) {
	for _, v := range listeners {
		v.Helper()
		if got, err := v.read(); got != want {
			v.Fatalf("heard %q, %v; want %q", got, err, want)
		}
	}
}

func (v probeSocket) closes(code websocket.StatusCode) {
	v.Helper()
	if got, err := v.read(); websocket.CloseStatus(err) != code {
		v.Fatalf("heard %q, %v; want a close with %d", got, err, code)
	}
}

// A second run, in another language, sends the same bodies in another order, and one more. Each takes effect once, and gets its own reply.
func tellResend(s *story) {
	s.serves(s.first, s.dc, "sink")
	s.call("k", "add", "", "1")
	second := s.second()
	held := s.begin("k", "tell", fmt.Sprintf(`{"holdOn": %q, "first": ["x", "y", "x"], "second": ["y", "x", "x", "z", "x"]}`, s.first.name))
	s.first.await("holding")
	s.first.kill()
	s.expectFrom(second, s.expect(<-held, `["xy","x","xyx","xyxz","xyxzx"]`))
}

// A second run, in another language, sends another body where the first wrote. That is not saved, and the outer call fails and asks for an ID.
func tellChanged(s *story) {
	s.serves(s.first, s.dc, "sink")
	s.call("k", "add", "", "1")
	s.second()
	held := s.begin("k", "tell", fmt.Sprintf(`{"holdOn": %q, "first": ["x", "y"], "second": ["x", "z"]}`, s.first.name))
	s.first.await("holding")
	s.first.kill()
	if a := <-held; a.Code != "idempotency_key_reused" || a.Executed != "maybe" || !strings.Contains(a.Body, "give each call an ID") {
		s.Fatalf("got %d %s; want a refusal that asks for an ID", a.Status, a.Body)
	}
	s.call("sink", "note", `""`, `"xy"`)
}

// An alarm sends its items and is cut short, more come, and its host dies. None is lost, and the alarm soon succeeds.
func tellFlush(s *story) {
	s.serves(s.first, s.dc, "batches")
	s.call("k", "note", `"a"`, `"a"`)
	s.second()
	s.call("k", "remind", `{"name": "flush", "ms": 0}`, "")
	s.first.await("sent")
	pending := s.call("k", "note", `"b"`, "").Body
	s.first.kill()
	s.until("the alarm has succeeded", func() bool { return s.call("k", "alarms", "", "").Body == `""` })
	if pending == `"ab"` {
		s.call("batches", "note", `""`, `"aab"`)
	} else { // this test was held up until the alarm's second try
		s.call("batches", "note", `""`, `"a"`)
	}
}
