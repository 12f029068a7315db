// Package foreign lets package sidecar into package actor, without either exporting the means.
// A sidecar's handlers run in another process, which does its own encoding of the typed state, and may block while this one does not.
package foreign

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// Turn is what a sidecar needs of a handler's context, beyond the public methods. Its kind must have no typed state in Go.
type Turn interface {
	// State returns the typed state as it was saved, and its list of shared values. Neither may be changed.
	State() (encoded, shared []byte)
	// End ends the handler's transaction. It first replaces the typed state and the list, each unless it is nil.
	End(encoded, shared []byte)
	// StartBy is the reading of the host's clock from which the handler must call AwaitLease before it starts.
	StartBy() time.Duration
	AwaitLease() error
	// TimeLeft is how long the handler has until its deadline, which a pause moves.
	TimeLeft() time.Duration
	// GiveBack moves that deadline as a pause would, for time in which another handler kept this one from running.
	GiveBack(time.Duration)
	// BytesInput reports whether the caller meant the body as bytes, and not as JSON.
	BytesInput() bool
	// SetNextRun works out again, as of now, when the schedule that is running is next due.
	SetNextRun(name string, next func(after time.Time) time.Time, due time.Time) error
	// Connection returns the actor.Conn with an ID. It reads nothing, so it works after the generation has ended too.
	Connection(id string) any
}

// TurnOf is set by package actor. It takes an *actor.Context.
var TurnOf func(ctx any) Turn

// ErrPanic fails a call as a panic does, for a handler that has logged the cause itself.
var ErrPanic = errors.New("the handler failed unexpectedly")

// Pauser stops a host as if its process were frozen: it takes no event, renews no lease, and is afterwards given back the time.
type Pauser struct {
	pause atomic.Pointer[func() (resume func())]
}

type pauserKey struct{}

// WithPauser returns a context for actor.Serve, whose host p then pauses.
func WithPauser(ctx context.Context, p *Pauser) context.Context {
	return context.WithValue(ctx, pauserKey{}, p)
}

// OfferPause is called by a host as it starts.
func OfferPause(ctx context.Context, pause func() (resume func())) {
	if p, ok := ctx.Value(pauserKey{}).(*Pauser); ok {
		p.pause.Store(&pause)
	}
}

// Pause returns once the host has stopped, or nil if it has yet to start.
func (p *Pauser) Pause() (resume func()) {
	if pause := p.pause.Load(); pause != nil {
		return (*pause)()
	}
	return nil
}
