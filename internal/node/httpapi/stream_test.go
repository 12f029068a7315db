package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

func (b *backend) Stream(req *wire.Request, done func(*wire.Reply, func(*wire.Flow)), receive func(*wire.Part)) {
	b.got = req
	done(b.reply, func(*wire.Flow) {})
	for i, part := range b.parts {
		part.Index = uint64(i)
		receive(part)
	}
}

func streaming(t *testing.T, parts ...*wire.Part) (*backend, *httptest.ResponseRecorder, string) {
	b := &backend{reply: &wire.Reply{Id: id, Generation: 3, Opened: true}, parts: parts}
	w := b.do(t, "POST "+actors+"k/call/ask", "", "Accept: text/event-stream")
	return b, w, w.Body.String()
}

func TestPartsBecomeEvents(t *testing.T) {
	b, response, body := streaming(t,
		&wire.Part{Body: []byte(" one")}, &wire.Part{Body: []byte("two\nlines\n")}, &wire.Part{}, &wire.Part{Body: []byte("a\rb")},
		&wire.Part{Kind: wire.Part_END, Body: []byte{0xff}})
	const want = "data:  one\n\ndata: two\ndata: lines\ndata: \n\ndata: \n\nevent: base64\ndata: YQ1i\n\nevent: result-base64\ndata: /w==\n\n"
	if h := response.Header(); body != want || !b.got.Stream || h.Get("Content-Type") != eventStream || h.Get(headerActorID) != id {
		t.Errorf("got %v and %q", h, body)
	}
}

func TestAnErrorAfterPartsIsAnEvent(t *testing.T) {
	_, response, body := streaming(t, &wire.Part{Body: []byte("a")}, &wire.Part{Kind: wire.Part_END, Error: wire.Errorf(wire.CodeActorError, "no")})
	const want = "data: a\n\nevent: problem\ndata: " + `{"type":"about:blank","title":"Unprocessable Entity","status":422,` +
		`"detail":"no","code":"actor_error","retryable":false,"executed":"no"}` + "\n\n"
	if response.Code != http.StatusOK || body != want {
		t.Errorf("got %d and %q", response.Code, body)
	}
}

func TestAnErrorBeforeAnyPartHasItsStatus(t *testing.T) {
	_, response, body := streaming(t, &wire.Part{Kind: wire.Part_END, Error: wire.Errorf(wire.CodeBadRequest, "no")})
	if response.Code != http.StatusBadRequest {
		t.Errorf("got %d and %q", response.Code, body)
	}
}

// Both errors are retryable, but only after the first would a retry be a second run of the handler.
func TestAnEarlyErrorSaysWhetherTheStreamHadOpened(t *testing.T) {
	const opened = `"stream_opened":true`
	overloaded := wire.Errorf(wire.CodeOverloaded, "no")
	_, _, after := streaming(t, &wire.Part{Kind: wire.Part_END, Error: overloaded})
	b := &backend{reply: &wire.Reply{Error: overloaded}}
	before := b.do(t, "POST "+actors+"k/call/ask", "", "Accept: text/event-stream").Body.String()
	if !strings.Contains(after, opened) || strings.Contains(before, opened) {
		t.Errorf("after the opening: %s\nbefore it: %s", after, before)
	}
}

// lateOpener opens a stream once its caller has left, and keeps the first Flow, which is what starts a handler.
type lateOpener struct {
	backend
	leave func()
	first *wire.Flow
}

func (b *lateOpener) Stream(_ *wire.Request, done func(*wire.Reply, func(*wire.Flow)), _ func(*wire.Part)) {
	flows := make(chan *wire.Flow, 16)
	b.leave()
	done(&wire.Reply{Id: id, Opened: true}, func(m *wire.Flow) { flows <- m })
	b.first = <-flows
}

func TestACallerThatHasLeftStartsNoHandler(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	b := &lateOpener{leave: leave}
	r := httptest.NewRequestWithContext(ctx, "POST", "http://localhost"+actors+"k/call/ask", nil)
	r.Header.Set("Accept", eventStream)
	if Handler(b, http.HandlerFunc(ok)).ServeHTTP(httptest.NewRecorder(), r); !b.first.GetCancel() {
		t.Errorf("the opening was answered with {%v}", b.first)
	}
}

// ticketed opens every stream, and refuses its ticket if it has an error to do that with.
type ticketed struct {
	backend
	flows chan *wire.Flow
}

func (b *ticketed) Stream(_ *wire.Request, done func(*wire.Reply, func(*wire.Flow)), receive func(*wire.Part)) {
	done(&wire.Reply{Id: id, Opened: true}, func(m *wire.Flow) {
		if b.flows <- m; !m.Cancel {
			receive(&wire.Part{Kind: wire.Part_END})
		}
	})
}

func (b *ticketed) Submit(req *wire.Request, _ gateway.Presence, done func(*wire.Reply)) {
	time.Sleep(200 * time.Millisecond) // time for a reader that does not wait to answer the opening
	b.backend.Submit(req, nil, done)
}

func TestOnlyTheCopyThatUsesItsTicketStartsAHandler(t *testing.T) {
	for _, refusal := range []*wire.Error{nil, {Code: wire.CodeStreamBroken}, {Code: wire.CodeTimeout}} {
		t.Run(refusal.GetCode(), func(t *testing.T) {
			b := &ticketed{backend{reply: &wire.Reply{Error: refusal}}, make(chan *wire.Flow, 64)}
			r, w := httptest.NewRequest(http.MethodPost, "http://localhost"+actors+"k/call/ask", nil), httptest.NewRecorder()
			r.Header.Set("Accept", eventStream)
			r.Header.Set(headerTicket, "YWJj")
			Handler(b, http.HandlerFunc(ok)).ServeHTTP(w, r)
			started := false
			for len(b.flows) > 0 {
				started = !(<-b.flows).Cancel || started
			}
			if started != (refusal == nil) {
				t.Fatalf("the ticket got {%v}, and whether the handler started is %v", refusal, started)
			}
			if b.got.GetOp() != wire.Op_TICKET || b.got.Key != key || string(b.got.Body) != "abc" {
				t.Errorf("submitted %v", b.got)
			}
			if refusal != nil && (problemIn(t, w).Code != refusal.Code || problemIn(t, w).Executed != "maybe") {
				t.Errorf("answered %s", w.Body)
			}
		})
	}
}

// finished has a receipt for every stream.
type finished struct{ backend }

func (*finished) Stream(_ *wire.Request, done func(*wire.Reply, func(*wire.Flow)), _ func(*wire.Part)) {
	done(&wire.Reply{Id: id, Error: &wire.Error{Code: wire.CodePartsLost, Maybe: true}}, nil)
}

func TestAStreamIsBrokenIfAnotherCopyHadItsParts(t *testing.T) {
	used := &wire.Error{Code: wire.CodeStreamBroken}
	for name, c := range map[string]struct {
		ticket  string
		refusal *wire.Error
		want    string
	}{
		"the browser's copy":      {"YWJj", used, wire.CodeStreamBroken},
		"the page's own repeat":   {"YWJj", nil, wire.CodePartsLost},
		"a repeat with no ticket": {"", used, wire.CodePartsLost},
	} {
		r, w := httptest.NewRequest(http.MethodPost, "http://localhost"+actors+"k/call/ask", nil), httptest.NewRecorder()
		r.Header.Set("Accept", eventStream)
		if c.ticket != "" {
			r.Header.Set(headerTicket, c.ticket)
		}
		Handler(&finished{backend{reply: &wire.Reply{Error: c.refusal}}}, http.HandlerFunc(ok)).ServeHTTP(w, r)
		if p := problemIn(t, w); p.Code != c.want || p.Executed != "maybe" || w.Header().Get(headerActorID) != id {
			t.Errorf("%s got %s, want %s", name, w.Body, c.want)
		}
	}
}

// slowOpener opens a stream after most of its time, and then says nothing.
type slowOpener struct{ backend }

func (b *slowOpener) Stream(_ *wire.Request, done func(*wire.Reply, func(*wire.Flow)), _ func(*wire.Part)) {
	time.Sleep(wire.MaxTimeout - 600*time.Millisecond)
	done(&wire.Reply{Id: id, Opened: true}, func(*wire.Flow) {})
}

func TestAStreamsHeadersComeInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, leave := context.WithTimeout(t.Context(), wire.MaxTimeout)
		defer leave()
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", "http://localhost"+actors+"k/call/ask", nil)
		r.Header.Set("Accept", eventStream)
		if Handler(new(slowOpener), http.HandlerFunc(ok)).ServeHTTP(w, r); !w.Flushed || w.Header().Get(headerActorID) != id {
			t.Errorf("by its limit the caller had %v and %q", w.Header(), w.Body)
		}
	})
}

// silentOpener opens a stream at once, and sends no part.
type silentOpener struct{ slowOpener }

func (b *silentOpener) Stream(_ *wire.Request, done func(*wire.Reply, func(*wire.Flow)), _ func(*wire.Part)) {
	done(&wire.Reply{Id: id, Opened: true}, func(*wire.Flow) {})
}

// A caller's timeout bounds only the start of a stream, so it must hear by then that its stream has started.
func TestAStreamsHeadersComeWithinTheCallersTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, leave := context.WithTimeout(t.Context(), 800*time.Millisecond)
		defer leave()
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", "http://localhost"+actors+"k/call/ask", nil)
		r.Header.Set("Accept", eventStream)
		r.Header.Set("Berth-Timeout-Ms", "720")
		if Handler(new(silentOpener), http.HandlerFunc(ok)).ServeHTTP(w, r); !w.Flushed {
			t.Errorf("by its timeout the caller had %v and %q", w.Header(), w.Body)
		}
	})
}

// A caller that has closed only its side for writing looks gone, and still reads.
func TestACallerThatSeemsToHaveLeftIsToldThatItsStreamBroke(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	leave()
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+actors+"k/call/ask", nil)
	r.Header.Set("Accept", eventStream)
	Handler(&backend{reply: &wire.Reply{Id: id, Opened: true}}, nil).ServeHTTP(w, r)
	if body := w.Body.String(); w.Code == http.StatusOK || !strings.Contains(body, wire.CodeStreamBroken) || !strings.Contains(body, `"maybe"`) {
		t.Errorf("a stream that never ran ends with %d and %q", w.Code, body)
	}
}

func TestOnlyACallerThatAcceptsEventsGetsThem(t *testing.T) {
	for accept, want := range map[string]bool{
		"text/event-stream": true, "application/json,\tText/Event-Stream; q=0.5": true, "text/event-stream;charset=utf-8": true,
		"text/event-stream;q=0": false, "*/*, text/event-stream ; Q=0.000": false, "text/event-streams": false, "*/*": false, "": false,
	} {
		if got := wantsStream(http.Header{"Accept": {accept}}); got != want {
			t.Errorf("%q gets events: %v", accept, got)
		}
	}
}
