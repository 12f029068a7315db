package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

const (
	// outputSilence is how long a node may say nothing. It says something every second or two while it hears from the actor's home.
	outputSilence = 12 * time.Second
	// outputPatience is how long a reader goes on connecting again with no success.
	outputPatience = time.Minute
	// It waits for twice as long after each failure in a row, between these.
	firstOutputWait, longestOutputWait = 50 * time.Millisecond, 2 * time.Second
	// maxOutputLine is more than a result takes in base64.
	maxOutputLine = 2 * wire.MaxBody
)

// OutputEvent is one event of a task's output.
type OutputEvent struct {
	// ID is what to give [Ref.Output] in order to go on after this event.
	ID string
	// Step is the step that emitted it, or empty if a handler did.
	Step string
	Data []byte
	// If Discard is not 0, there is no Data: the step runs again, and so many of its events, the latest, are void.
	Discard int
	// If Reset is set, all events so far are void, because the actor has lost state. The output starts again.
	Reset bool
}

// Output reads what a task emits. Range over [Output.Events], and then ask for [Output.Result]. It is for one goroutine.
type Output struct {
	ref         Ref
	ctx         context.Context
	task, after string

	ended  bool
	result []byte
	err    error
}

// Output returns a reader of one of the actor's tasks, from after the event with some ID, or from the start if that is empty.
// Every reader gets the same events in the same order. Reading wakes nothing, and a reader that leaves cancels nothing.
//
// After a break it goes on from its last event, and gives up only after a minute with no connection. Ending ctx ends it.
func (r Ref) Output(ctx context.Context, task, after string) *Output {
	return &Output{ref: r, ctx: ctx, task: task, after: after}
}

// Events yields the events that have not yet been taken, until the task has ended.
func (o *Output) Events() iter.Seq[OutputEvent] {
	return func(yield func(OutputEvent) bool) {
		ctx, cancel := context.WithCancel(o.ctx)
		defer cancel()
		defer context.AfterFunc(o.ref.client.life, cancel)()
		k := &connect{Ref: o.ref, tries: map[*link]int{}}
		for wait, heardAt := firstOutputWait, time.Now(); !o.ended; wait = min(2*wait, longestOutputWait) {
			opened, err := o.read(ctx, k, yield)
			if opened {
				wait, heardAt = firstOutputWait, time.Now()
			}
			switch {
			case err == nil:
				return
			case ctx.Err() != nil:
				o.ended, o.err = true, k.blame(k.cutShort(ctx))
			case err.Retryable && err.Code != wire.CodeStaleActor && time.Since(heardAt) < outputPatience, opened && err.Code == wire.CodeUnauthenticated: // its token has run out
				select {
				case <-time.After(wait):
				case <-ctx.Done():
				}
			default:
				o.ended, o.err = true, err
			}
		}
	}
}

// Result waits for the task's end, passing over any events that are left, and returns what the task did.
// If that has not completed, the error is [ErrTaskFailed], [ErrTaskCancelled] or [ErrStateLost].
func (o *Output) Result() ([]byte, error) {
	o.Events()(func(OutputEvent) bool { return true })
	return o.result, o.err
}

func lostTouch(cause error) *Error {
	return &Error{Code: wire.CodeUnavailable, Detail: cause.Error(), Retryable: true}
}

// read makes one request. It returns no error if the task has completed, or the loop was left.
func (o *Output) read(ctx context.Context, k *connect, yield func(OutputEvent) bool) (opened bool, _ *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(outputSilence, cancel)
	defer silence.Stop()
	body, err := o.open(ctx, k)
	if err != nil {
		return false, err
	}
	defer func() { _ = body.Close() }() // nothing was written to it

	lines := bufio.NewScanner(body)
	lines.Buffer(nil, maxOutputLine)
	event, name := OutputEvent{}, ""
	for ; lines.Scan(); silence.Reset(outputSilence) {
		silence.Stop() // the loop's body may be slow
		switch field, value, _ := bytes.Cut(lines.Bytes(), []byte(": ")); {
		case string(field) == "id":
			event.ID = string(value)
		case string(field) == "step":
			event.Step = string(value)
		case string(field) == "event":
			name = string(value)
		case string(field) == "data":
			event.Data = append(append(event.Data, value...), '\n')
		case len(field) == 0 && event.Data != nil:
			if more, err := o.deliver(name, event, yield); !more {
				return true, err
			}
			event, name = OutputEvent{}, ""
		}
	}
	return true, lostTouch(errors.New("the output ended before its result"))
}

func (o *Output) deliver(name string, event OutputEvent, yield func(OutputEvent) bool) (more bool, _ *Error) {
	var err error
	event.Data = event.Data[:len(event.Data)-1]
	if strings.HasSuffix(name, "base64") {
		event.Data, err = base64.StdEncoding.AppendDecode(nil, event.Data)
	}
	switch name {
	case "problem":
		return false, readProblem(bytes.NewReader(event.Data))
	case "retry":
		err, event.Data = json.Unmarshal(event.Data, &struct{ Discard *int }{&event.Discard}), nil
	case "reset":
		event.Reset, event.Data = true, nil
	}
	if err != nil {
		return false, lostTouch(err)
	}
	if o.ended = strings.HasPrefix(name, "result"); o.ended {
		o.result = event.Data
		return false, nil
	}
	o.after = event.ID
	return yield(event), nil
}

func (o *Output) open(ctx context.Context, k *connect) (io.ReadCloser, *Error) {
	c := o.ref.client
	token, err := c.tokens.Token(ctx)
	if errors.Is(err, bearer.ErrSlow) {
		return nil, lostTouch(err)
	} else if err != nil {
		return nil, &Error{Code: wire.CodeUnauthenticated, Detail: err.Error()}
	}
	if _, err := o.ref.intent(Request{Op: OpCall}); err != nil {
		return nil, &Error{Code: wire.CodeBadRequest, Detail: err.Error()}
	}
	l, _ := k.choose()
	if l == nil {
		return nil, lostTouch(errors.New("no node can be reached"))
	}
	namespace, name, key := wire.SplitKey(o.ref.key)
	address := "http://localhost/v1/namespaces/" + namespace + "/actors/" + name + "/" + url.PathEscape(key) + "/output/" + url.PathEscape(o.task)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"?after="+url.QueryEscape(o.after), nil)
	if err != nil {
		return nil, &Error{Code: wire.CodeBadRequest, Detail: err.Error()}
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if o.ref.pin != "" {
		request.Header.Set("Berth-Actor-Id", o.ref.pin)
	}
	once := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		way, _, err := transport.Dial(ctx, l.address, c.tls, webHello)
		if err != nil {
			return nil, err
		}
		return way.Stream(), nil
	}}
	response, err := once.RoundTrip(request)
	if err != nil {
		return nil, lostTouch(err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }() // nothing was written to it
	if response.StatusCode == http.StatusUnauthorized {
		c.tokens.Doubt()
	}
	return nil, readProblem(response.Body)
}

func readProblem(from io.Reader) *Error {
	var problem struct {
		Code, Detail string
		Retryable    bool
	}
	if err := json.NewDecoder(from).Decode(&problem); err != nil {
		return lostTouch(err)
	}
	return &Error{Code: problem.Code, Detail: problem.Detail, Retryable: problem.Retryable}
}
