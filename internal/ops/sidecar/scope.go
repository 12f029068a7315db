package sidecar

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/sdkcore/foreign"
	"berth.dev/berth/internal/wire"
)

// inbox never blocks the link's reader, which must go on to the answer of a ping while the host is paused.
// The child bounds it: it waits for an answer after each megabyte of writes.
type inbox[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

func newInbox[T any]() *inbox[T] { return &inbox[T]{ready: make(chan struct{}, 1)} }

func (in *inbox[T]) put(item T) {
	in.mu.Lock()
	in.items = append(in.items, item)
	in.mu.Unlock()
	select {
	case in.ready <- struct{}{}:
	default:
	}
}

func (in *inbox[T]) take() (items []T) {
	in.mu.Lock()
	defer in.mu.Unlock()
	items, in.items = in.items, nil
	return items
}

// each serves the items in order, until stop is closed.
func (in *inbox[T]) each(stop <-chan struct{}, serve func(T)) {
	for {
		select {
		case <-stop:
			return
		case <-in.ready:
			for _, item := range in.take() {
				serve(item)
			}
		}
	}
}

// scope is one run of one of the program's functions.
type scope struct {
	number   uint64
	requests *inbox[*request]
	// A handler's scope has its context, and a channel that is closed once its transaction has ended.
	ctx   *actor.Context
	ended chan struct{}
}

func (p *program) open(ctx *actor.Context) *scope {
	s := &scope{number: p.numbers.Add(1), requests: newInbox[*request](), ctx: ctx, ended: make(chan struct{})}
	p.scopes.put(s.number, s)
	return s
}

// run has the child run a function, and serves its requests in order until it is done.
func (p *program) run(ctx context.Context, s *scope, what *job, parts [][]byte, serve func(*request)) (done *request) {
	defer func() {
		if done == nil { // a read has panicked, since the state of a handler that hung has been freed
			p.link.send(notice{Op: "cancel", Scope: s.number, Error: errOver})
		}
	}()
	p.link.send(notice{Op: "run", Scope: s.number, Value: what}, parts...)
	loop.Waiting()
	for cancelled := ctx.Done(); ; {
		select {
		case <-cancelled:
			cancelled = nil
			p.link.send(notice{Op: "cancel", Scope: s.number})
		case <-s.requests.ready:
			for _, r := range s.requests.take() {
				if r.after != nil {
					<-r.after
				}
				if r.Op == "done" {
					return r
				}
				serve(r)
			}
		}
	}
}

// job says which function a scope runs, and for whom.
type job struct {
	// Role is "method", "task", "step", "transaction", "schedule", "next", or the name of a hook.
	Role string `json:"role"`
	Kind string `json:"kind,omitempty"`
	Name string `json:"name,omitempty"`
	// Ask is the request with which the child gave the function, for a step or a transaction.
	Ask     uint64 `json:"ask,omitempty"`
	Details any    `json:"details,omitempty"`

	Key        string `json:"key,omitempty"`
	ID         string `json:"id,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	Host       string `json:"host,omitempty"`

	// The rest is only for a handler.
	Subject    string `json:"subject,omitempty"`
	Datacenter string `json:"datacenter,omitempty"`
	Version    uint64 `json:"version,omitempty"`
	Streaming  bool   `json:"streaming,omitempty"`
	BytesInput bool   `json:"bytes_input,omitempty"`
	// StartBy is on the child's clock. A handler that has not started by then must first wait for a lease.
	StartBy float64 `json:"start_by,omitempty"`
	// StateTag stands for a typed state that is too large to send with each call.
	StateTag uint64 `json:"state_tag,omitempty"`

	// starting, if it is set, is called just before the handler starts. The child is made to ask for its lease then.
	starting func() error
}

// failure returns the error with which a function has ended, in the form that package actor gives the same code.
func (r *request) failure() error {
	switch e := r.Error; {
	case e == nil:
		return nil
	case e.Code == wire.CodeActorPanic:
		return foreign.ErrPanic
	case e.Code == wire.CodeBadRequest:
		return actor.Terminal(e)
	case e.Code == wire.CodeActorError:
		return e
	default: // that of a call to another actor, for which a step may be excused
		return &client.Error{Code: e.Code, Detail: e.Detail, Retryable: e.Retryable, Maybe: e.Maybe}
	}
}

func errUnknown(r *request) error { return fmt.Errorf("%q cannot be asked for here", r.Op) }

// table holds things by the numbers that the child knows them by.
type table[T any] struct {
	mu    sync.Mutex
	items map[uint64]T
}

func (t *table[T]) put(number uint64, item T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.items == nil {
		t.items = map[uint64]T{}
	}
	t.items[number] = item
}

func (t *table[T]) get(number uint64) (item T, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	item, ok = t.items[number]
	return item, ok
}

func (t *table[T]) all() []T {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.items))
}

func (t *table[T]) remove(numbers ...uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, number := range numbers {
		delete(t.items, number)
	}
}
