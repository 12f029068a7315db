package httpapi

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"berth.dev/berth/internal/auth"
	"berth.dev/berth/internal/stream/inbox"
	"berth.dev/berth/internal/wire"
)

const (
	eventStream = "text/event-stream"
	// writePatience is how long a caller may read nothing at all. It replaces the server's limit on a whole response.
	writePatience = 45 * time.Second
	// headersDue is when a caller is told that its stream is open, if nothing else has told it.
	headersDue = wire.MaxTimeout - 400*time.Millisecond
)

// comment is an event that says nothing.
var comment = []byte(":\n\n")

func wantsStream(h http.Header) bool {
	for _, value := range h["Accept"] {
		if strings.Contains(strings.ToLower(value), eventStream) {
			return true
		}
	}
	return false
}

// serveStream answers as any call does until the stream has something to say, so that an early error has its status.
func (h *handler) serveStream(w http.ResponseWriter, r *http.Request, req *wire.Request, pass *auth.Pass) {
	var (
		replies = make(chan *wire.Reply, 1)
		in      atomic.Pointer[inbox.Inbox]
		heard   atomic.Bool
	)
	req.Stream = true
	namespace, _, _ := wire.SplitKey(req.Key)
	due := time.Now().Add(headersDue)
	if timeout := time.Duration(req.TimeoutMs) * time.Millisecond; timeout > 0 && timeout < headersDue {
		due = time.Now().Add(timeout) // or the caller would give up on a stream that has started
	}
	h.backend.Stream(req, func(reply *wire.Reply, flow func(*wire.Flow)) {
		if reply.Opened {
			in.Store(inbox.New(func(m *wire.Flow) {
				m.Cancel = m.Cancel || r.Context().Err() != nil // or the first would start the handler for a caller that has left
				flow(m)
			}))
		}
		replies <- reply
	}, func(part *wire.Part) {
		heard.Store(true)
		in.Load().Receive(part)
	})
	reply, parts := <-replies, in.Load()
	if parts == nil {
		respond(w, req.Op, reply)
		return
	}
	defer parts.Close()

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	early, cancelEarly := context.WithDeadline(ctx, due)
	defer cancelEarly()
	var lapsed atomic.Pointer[wire.Error]
	defer h.gate.Watch(pass, namespace, func(why *wire.Error) { lapsed.Store(why); cancel() }).Stop()

	events := eventWriter{w: w, control: http.NewResponseController(w), opening: reply}
	for r.Context().Err() == nil && events.err == nil {
		part := parts.Take()
		// A node that has been frozen finds parts from after a revocation that it has yet to hear of.
		if part != nil && part.Error == nil && !h.gate.AwaitCurrent(ctx) && lapsed.Load() == nil {
			return // the caller has left
		}
		if why := lapsed.Load(); why != nil {
			part = &wire.Part{Kind: wire.Part_END, Error: &wire.Error{Code: why.Code, Detail: why.Detail, Maybe: true}}
		}
		switch {
		case part == nil && !events.begun && early.Err() != nil:
			events.write(comment)
		case part == nil:
			if events.flush(heard.Swap(false)); events.begun {
				parts.Wait(ctx)
			} else {
				parts.Wait(early)
			}
		case part.Kind == wire.Part_DATA:
			events.data("", part.Body)
		case part.Error == nil:
			events.data("result", part.Body)
			return
		case events.begun:
			events.data("problem", bytes.TrimSpace(marshal(problemOf(part.Error))))
			return
		default:
			p := problemOf(part.Error)
			p.StreamOpened = true
			setActorHeaders(w, reply)
			refuseWith(w, p)
			return
		}
	}
}

// eventWriter writes server-sent events.
type eventWriter struct {
	w       http.ResponseWriter
	control *http.ResponseController
	opening *wire.Reply
	begun   bool
	wroteAt time.Time
	err     error
}

// data writes one event. Events cannot hold a carriage return, or what is not UTF-8, so such a body goes in base64 under another name.
func (e *eventWriter) data(name string, body []byte) {
	if !utf8.Valid(body) || bytes.ContainsRune(body, '\r') {
		name, body = strings.TrimPrefix(name+"-base64", "-"), base64.StdEncoding.AppendEncode(nil, body)
	}
	var event []byte
	if name != "" {
		event = append(append(append(event, "event: "...), name...), '\n')
	}
	for line := range bytes.SplitSeq(body, []byte{'\n'}) {
		event = append(append(append(event, "data: "...), line...), '\n')
	}
	e.write(append(event, '\n'))
}

// flush sends what is written. If the host is alive and has long had nothing to say, so does a comment, or a proxy might hang up.
func (e *eventWriter) flush(alive bool) {
	if e.wroteAt.IsZero() {
		e.wroteAt = time.Now()
	}
	if alive && time.Since(e.wroteAt) >= time.Second {
		e.write(comment)
	}
	if e.begun && e.err == nil {
		e.err = e.control.Flush()
	}
}

func (e *eventWriter) write(text []byte) {
	if !e.begun {
		setActorHeaders(e.w, e.opening)
		setHeader(e.w, "Content-Type", eventStream)
		setHeader(e.w, "Cache-Control", "no-store")
		setHeader(e.w, "X-Accel-Buffering", "no")
	}
	e.begun, e.wroteAt = true, time.Now()
	_ = e.control.SetWriteDeadline(e.wroteAt.Add(writePatience)) // a writer that has none needs none
	_, e.err = e.w.Write(text)
}
