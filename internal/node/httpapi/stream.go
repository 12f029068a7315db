package httpapi

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/munnerz/goautoneg"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream/inbox"
)

const (
	eventStream = "text/event-stream"
	// writeTimeout is how long a caller may read nothing at all. It replaces the server's limit on a whole response.
	writeTimeout = 45 * time.Second
	// headersDue is when a caller is told that its stream is open, if nothing else has told it.
	headersDue = wire.MaxTimeout - 400*time.Millisecond
)

// comment is an event that says nothing.
var comment = []byte(":\n\n")

// ticketText is how a wire.Ticket is written in JSON and in a header.
var ticketText = base64.RawURLEncoding

// maxTicketText is more than any ticket needs.
const maxTicketText = 64

func wantsStream(h http.Header) bool {
	for _, value := range h["Accept"] {
		for _, accepted := range goautoneg.ParseAccept(strings.ToLower(strings.ReplaceAll(value, "\t", " "))) {
			if accepted.Type+"/"+accepted.SubType == eventStream && accepted.Q > 0 {
				return true
			}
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
	key := req.Key
	namespace, _, _ := wire.SplitKey(key)
	due := time.Now().Add(headersDue)
	if timeout := time.Duration(req.TimeoutMs) * time.Millisecond; timeout > 0 && timeout < headersDue {
		due = time.Now().Add(timeout) // or the caller would give up on a stream that has started
	}
	// The ticket is used only once the stream has opened, so that it is still good after a refusal.
	useTicket := sync.OnceValue(func() *wire.Error { return h.useTicket(r, key, due) })
	h.backend.Stream(req, func(reply *wire.Reply, flow func(*wire.Flow)) {
		if reply.Opened {
			in.Store(inbox.New(func(m *wire.Flow) {
				// The first starts the handler, which must not run a second time, or for a caller that has left.
				m.Cancel = m.Cancel || useTicket() != nil || r.Context().Err() != nil
				flow(m)
			}))
		}
		replies <- reply
	}, func(part *wire.Part) {
		heard.Store(true)
		in.Load().Receive(part)
	})
	reply, parts := <-replies, in.Load()
	if parts != nil {
		defer parts.Close()
	}
	// If another copy of this request had the parts that are lost, the caller has repeated nothing: its stream broke.
	if parts != nil || reply.Error.GetCode() == wire.CodePartsLost {
		if err := useTicket(); err != nil {
			setActorHeaders(w, reply)
			setServerTiming(w, reply.Timing)
			refuse(w, &wire.Error{Code: err.Code, Detail: err.Detail, CutOff: err.CutOff, Maybe: true}) // another copy may have run
			return
		}
	}
	if parts == nil {
		respond(w, req.Op, reply)
		return
	}

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	early, cancelEarly := context.WithDeadline(ctx, due)
	defer cancelEarly()
	var lapsed atomic.Pointer[wire.Error]
	defer h.gate.Watch(pass, namespace, func(why *wire.Error) { lapsed.Store(why); cancel() }).Stop()

	events := eventWriter{w: w, control: http.NewResponseController(w), opening: reply}
	for events.err == nil {
		part := parts.Take()
		// A node that has been frozen finds parts from after a revocation that it has yet to hear of.
		if part != nil && part.Error == nil {
			h.gate.AwaitCurrent(ctx) // if that fails, the token has lapsed or the caller has left
		}
		why := lapsed.Load()
		if why == nil && r.Context().Err() != nil {
			// It may have closed only its side for writing, and would take an empty answer for a success.
			why = wire.Errorf(wire.CodeStreamBroken, "the caller has closed its connection")
		}
		if why != nil {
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
			events.problem(part.Error)
			return
		default:
			p := problemOf(part.Error)
			p.StreamOpened = true
			setActorHeaders(w, reply)
			setServerTiming(w, reply.Timing)
			refuseWith(w, p)
			return
		}
	}
}

// useTicket returns nil if a request has no ticket, or no other copy of it has used that or ever can.
func (h *handler) useTicket(r *http.Request, key string, due time.Time) *wire.Error {
	text := r.Header.Get(headerTicket)
	if text == "" {
		return nil
	}
	ticket, err := ticketText.DecodeString(text)
	switch {
	case err != nil || len(text) > maxTicketText:
		return badRequest("%s is not a ticket", headerTicket)
	case r.Context().Err() != nil: // the ticket is left for the copy that a browser sends next
		return wire.Errorf(wire.CodeStreamBroken, "the caller has gone")
	}
	timeout := uint32(min(max(time.Until(due).Milliseconds(), 1), maxTimeoutMs))
	return h.submit(&wire.Request{Op: wire.Op_TICKET, Key: key, Body: ticket, TimeoutMs: timeout, Resumed: true}, nil).Error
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

func (e *eventWriter) problem(why *wire.Error) {
	e.data("problem", bytes.TrimSpace(marshal(problemOf(why))))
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
	if !e.begun && e.opening != nil {
		setActorHeaders(e.w, e.opening)
		setServerTiming(e.w, e.opening.Timing)
		setHeader(e.w, headerDurability, e.opening.Durability())
	}
	if !e.begun {
		setHeader(e.w, "Content-Type", eventStream)
		setHeader(e.w, "Cache-Control", "no-store, no-transform") // a proxy that compresses would hold parts back
		setHeader(e.w, "X-Accel-Buffering", "no")
	}
	e.begun, e.wroteAt = true, time.Now()
	_ = e.control.SetWriteDeadline(e.wroteAt.Add(writeTimeout)) // a writer that has none needs none
	_, e.err = e.w.Write(text)
}
