package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// pinParameter stands for the header Berth-Actor-Id, which a browser cannot give a WebSocket.
const pinParameter = ownPrefix + "actor-id"

// serveOutput answers as any request does until the home has found the task, so that an early error has its status.
func (h *handler) serveOutput(w http.ResponseWriter, r *http.Request, t target) {
	key, pin, after, err := parseOutput(r, t)
	if err != nil {
		refuse(w, err)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	var lapsed atomic.Pointer[wire.Error]
	defer h.gate.Watch(t.pass, t.namespace, func(why *wire.Error) { lapsed.Store(why); cancel() }).Stop()

	events := eventWriter{w: w, control: http.NewResponseController(w)}
	hangUp := func() { _ = events.control.SetWriteDeadline(time.Now()) } // a writer that has none never blocks
	refuseEarly := func(why *wire.Error) { refuseReader(w, r, why) }
	if wantsSocket(r) {
		socket, err := acceptReader(w, r, cancel)
		if err != nil {
			return
		}
		defer socket.finish()
		events, hangUp, refuseEarly = eventWriter{w: socket, control: http.NewResponseController(socket)}, socket.hangUp, socket.refuse
	}
	result, err := h.backend.ReadOutput(ctx, key, pin, t.task, after, func(news []stream.Event) {
		// A node that has been frozen finds output from after a revocation that it has yet to hear of.
		if h.gate.AwaitCurrent(ctx); ctx.Err() != nil {
			return
		}
		for _, e := range news {
			events.output(e)
		}
		if !events.begun {
			events.write(comment)
		}
		if events.flush(true); events.err != nil || r.Method == http.MethodHead {
			cancel()
		}
	}, hangUp)
	if ctx.Err() != nil { // its last events may not have been sent
		err = cmp.Or(lapsed.Load(), wire.Errorf(wire.CodeStreamBroken, "the reader has closed its connection"))
	}
	switch {
	case err == nil:
		events.data("result", result)
	case events.begun:
		events.problem(err)
	default:
		refuseEarly(err)
	}
}

// refuseReader gives an EventSource an error that will pass as an event. After any status but 200 it would never connect again.
func refuseReader(w http.ResponseWriter, r *http.Request, why *wire.Error) {
	if why.Retryable() && why.Code != wire.CodeStaleActor && wantsStream(r.Header) { // the same URL has the same pin
		(&eventWriter{w: w, control: http.NewResponseController(w)}).problem(why)
	} else {
		refuse(w, why)
	}
}

func parseOutput(r *http.Request, t target) (key, pin string, after stream.Position, err *wire.Error) {
	query, malformed := splitQuery(r.URL.RawQuery)
	if malformed != nil { // to drop the position would repeat every event
		return "", "", after, badRequest("the query is malformed: %v", malformed)
	}
	for name := range query {
		if name != "after" && name != tokenParameter && name != pinParameter {
			return "", "", after, badRequest("this route has no parameter %.64q", name)
		}
	}
	// A browser that connects again keeps its first URL, so the header is the later of the two.
	after, ok := stream.ParsePosition(cmp.Or(r.Header.Get("Last-Event-Id"), query.Get("after")))
	pins := slices.Concat(r.Header[headerActorID], query[pinParameter])
	switch pin = strings.Join(pins, ","); {
	case !ok:
		return "", "", after, badRequest("Last-Event-ID or after is not the ID of an event")
	case len(pins) > 0 && !wire.ValidID(pin):
		return "", "", after, badRequest("%s is not an actor's ID", headerActorID)
	case !wire.ValidID(t.task):
		return "", "", after, badRequest("%.64q is not the ID of a task", t.task)
	}
	key, err = t.joinedKey()
	return key, pin, after, err
}

// output writes one event of a task's.
func (e *eventWriter) output(event stream.Event) {
	if event.OutputEvent == nil {
		e.write([]byte("id: " + stream.Start + "\n"))
		e.data("reset", []byte("{}"))
		return
	}
	fields := "id: " + eventID(event) + "\n"
	if wire.ValidStepName(event.Step) { // a host may have saved anything
		fields += "step: " + event.Step + "\n"
	}
	if e.write([]byte(fields)); event.Discard > 0 {
		e.data("retry", bytes.TrimSpace(marshal(map[string]any{"step": event.Step, "discard": event.Discard})))
	} else {
		e.data("", event.Data)
	}
}

// eventID ends with the event's step, since an EventSource shows a page no field but the ID and the data.
func eventID(e stream.Event) string {
	if !e.NamesStep || !wire.ValidStepName(e.Step) {
		return e.Position.String()
	}
	return e.Position.String() + "/" + strings.ReplaceAll(url.QueryEscape(e.Step), "+", "%20")
}
