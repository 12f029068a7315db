package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/client"
)

// stall is well past the time in which a socket must either go on or close.
const stall = 45 * time.Second

// A wire is a WebSocket, through either interface.
type wire interface {
	Send(context.Context, client.Message) error
	Receive(context.Context) (client.Message, error)
	Close() error
}

type plainWire struct {
	*websocket.Conn
	raw   io.Writer       // the connection beneath it
	ended context.Context // by the first read that fails
	end   context.CancelCauseFunc
}

// upgrading is a transport that keeps the connection which its request has upgraded.
type upgrading struct{ raw io.Writer }

func (u *upgrading) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := web.Transport.RoundTrip(request)
	if err == nil {
		u.raw, _ = response.Body.(io.Writer)
	}
	return response, err
}

func dialPlain(ctx context.Context, address string) (wire, *http.Response, error) {
	var u upgrading
	conn, response, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: &http.Client{Transport: &u}})
	if err != nil {
		return nil, response, err
	}
	conn.SetReadLimit(-1)
	ended, end := context.WithCancelCause(context.WithoutCancel(ctx))
	return plainWire{conn, u.raw, ended, end}, response, nil
}

func (w plainWire) Send(ctx context.Context, m client.Message) error {
	if m.Text {
		return w.Write(ctx, websocket.MessageText, m.Data)
	}
	return w.Write(ctx, websocket.MessageBinary, m.Data)
}

func (w plainWire) Receive(ctx context.Context) (client.Message, error) {
	_, data, err := w.Read(ctx)
	if err != nil {
		w.end(err)
	}
	if end, ok := errors.AsType[websocket.CloseError](err); ok {
		err = &client.CloseError{Code: int(end.Code), Reason: end.Reason}
	}
	return client.Message{Data: data}, err
}

// Close leaves the answer to Receive. The library's own Close would read beside that, and take bytes out of a message
// (journal/bugs/audit-garbles-a-closing-socket.md).
func (w plainWire) Close() error {
	const (
		normalClose = "\x88\x82\x00\x00\x00\x00\x03\xe8" // a frame with the code 1000, masked by zeros
		answerWait  = 5 * time.Second
	)
	drop := func() { _ = w.CloseNow() } // it may be closed already
	defer drop()
	defer time.AfterFunc(answerWait, drop).Stop()
	if _, err := io.WriteString(w.raw, normalClose); err != nil {
		return err
	}
	<-w.ended.Done()
	if err := context.Cause(w.ended); websocket.CloseStatus(err) != websocket.StatusNormalClosure {
		return err
	}
	return nil
}

// A line is an open socket, which records all that passes.
type line struct {
	*recorder
	wire
	op    *op
	drop  context.CancelFunc // breaks the connection
	ended context.Context    // is done once nothing more will be heard
	acks  chan struct{}

	mu    sync.Mutex
	acked int
}

// connect returns nil if the socket did not open. Otherwise its caller must hang up.
func (r *recorder) connect(request op) *line {
	request.Kind = connect
	o := r.enter(request)
	query := url.Values{"input": {string(mustJSON(input{Op: o.N, Fail: o.Refuse}))}}
	var w wire
	w, o.answer = r.dial(o, query)
	o.End = r.now()
	if !o.ok() {
		return nil
	}
	o.Socket = &socket{}
	open, drop := context.WithCancel(context.Background())
	ended, end := context.WithCancel(context.Background())
	l := &line{recorder: r, wire: w, op: o, drop: drop, ended: ended, acks: make(chan struct{}, 1)}
	go func() {
		defer end()
		l.listen(open)
	}()
	return l
}

func (r *recorder) dial(o *op, query url.Values) (wire, answer) {
	ctx, cancel := context.WithTimeout(context.Background(), giveUp)
	defer cancel()
	if o.Node == "" {
		s, err := r.ref(o).Connect(ctx, query)
		if err != nil {
			return nil, goAnswer(client.Result{}, err)
		}
		return s, goAnswer(s.Actor, nil)
	}
	if o.Pin != "" {
		query.Set("berth-actor-id", o.Pin)
	}
	w, response, err := dialPlain(ctx, r.url(o)+"/connect?"+query.Encode()) //nolint:bodyclose // Dial does
	switch {
	case err == nil:
		return w, readHeaders(response.Header)
	case response != nil:
		return nil, readAnswer(o, response)
	}
	return nil, unanswered(err)
}

func (l *line) listen(ctx context.Context) {
	s := l.op.Socket
	for {
		m, err := l.Receive(ctx)
		if end, ok := errors.AsType[*client.CloseError](err); ok {
			l.end(end.Code, end.Reason)
			return
		} else if err != nil {
			l.end(client.CloseBroken, err.Error())
			return
		}
		h := hear(l.now(), m.Data)
		l.mu.Lock()
		s.Heard, l.acked = append(s.Heard, h), max(l.acked, h.Ack)
		l.mu.Unlock()
		select {
		case l.acks <- struct{}{}:
		default:
		}
	}
}

// end notes whichever side's close comes first, and reports whether this one did.
func (l *line) end(code int, reason string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.op.Socket
	first := s.Ended == 0
	if first {
		s.Ended, s.Code, s.Reason = l.now(), code, reason
	}
	return first
}

// say sends a message, and reports whether the socket is worth going on with.
func (l *line) say(in input) bool {
	s := l.op.Socket
	s.Sent = append(s.Sent, l.now())
	in.Op, in.Number = l.op.N, len(s.Sent)
	if in.Fail && s.Fails == 0 {
		s.Fails = in.Number
	}
	ctx, cancel := context.WithTimeout(context.Background(), stall)
	defer cancel()
	if l.Send(ctx, client.Message{Data: mustJSON(in), Text: in.Number%2 == 0}) != nil {
		sleep(l.ended, stall) // to hear why
		return false
	}
	return l.ended.Err() == nil
}

// sync sends a message, and waits for its acknowledgement, which follows all that was posted before.
func (l *line) sync() bool {
	if !l.say(input{}) {
		return false
	}
	for late := time.After(stall); ; {
		l.mu.Lock()
		done := l.acked == len(l.op.Socket.Sent)
		l.mu.Unlock()
		if done {
			return true
		}
		select {
		case <-l.acks:
		case <-l.ended.Done():
			return false
		case <-late:
			return false
		}
	}
}

func (l *line) hangUp(politely bool) {
	if l.end(0, "") && politely {
		l.op.Socket.Polite = l.Close() == nil
	}
	l.drop()
	<-l.ended.Done()
	_ = l.Close() // only to free it
}

// stream makes a call that asks for one.
func (r *recorder) stream(o *op) answer {
	s := *o.Stream // a repeat must not share the first's
	s.Opened, s.Parts, o.Stream = 0, nil, &s
	ctx, cancel := context.WithTimeout(context.Background(), stall)
	defer cancel()
	take := func(part []byte) (more bool) {
		if s.Parts = append(s.Parts, hear(r.now(), part)); len(s.Parts) == 1 {
			if s.first != nil {
				close(s.first)
			}
			time.Sleep(s.Dawdle)
		}
		return len(s.Parts) != s.Leave
	}
	if o.Node != "" {
		return r.streamOverHTTP(ctx, o, take)
	}
	options := []client.Option{client.Home(o.To), client.IdempotencyKey(o.idempotencyKey())}
	if o.NoCreate {
		options = append(options, client.NoCreate())
	}
	parts := r.ref(o).Stream(o.traced(ctx), o.method(), o.body(), options...)
	s.Opened = r.now()
	for part := range parts.Parts() {
		if !take(part) {
			break
		}
	}
	return goAnswer(parts.Result())
}

func (r *recorder) streamOverHTTP(ctx context.Context, o *op, take func([]byte) bool) answer {
	request, err := r.httpRequest(o)
	if err != nil {
		return answer{Code: malformed, Detail: err.Error()}
	}
	request.Header.Set("Accept", "text/event-stream")
	response, err := (&http.Client{Transport: web.Transport}).Do(request.WithContext(ctx))
	if err != nil {
		return unanswered(err)
	}
	defer response.Body.Close()
	o.Stream.Opened = r.now()
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		return readAnswer(o, response)
	}
	a := readHeaders(response.Header)
	var event, data string
	for lines := bufio.NewReader(response.Body); ; {
		text, err := lines.ReadString('\n')
		if err != nil {
			return unanswered(err)
		}
		switch name, value, _ := strings.Cut(strings.TrimSuffix(text, "\n"), ": "); {
		case name == "event":
			event = value
		case name == "data":
			data += value
		case text != "\n" || data == "": // a comment
		case event == "result":
			a.Run = runIn([]byte(data))
			return a
		case event == "problem":
			return readProblem([]byte(data), a.ID)
		case !take([]byte(data)):
			return answer{Code: canceled, Maybe: true, ID: a.ID}
		default:
			event, data = "", ""
		}
	}
}
