package client

import "berth.dev/berth/internal/wire"

// Error is how every request fails.
type Error struct {
	// Code says what went wrong, in the words of the HTTP interface.
	Code   string
	Detail string
	// Retryable means that a new request may succeed. After stale_actor, it must not carry the same pin.
	Retryable bool
	// Maybe means that the request may have taken effect, or may yet. Otherwise it never will.
	// To repeat such a request safely, pin it to ID and give it the same idempotency key.
	Maybe bool
	// ID is the actor that the request was aimed at, if it got that far.
	ID string

	cause error
}

// Each of these matches, under [errors.Is], any Error with its code.
var (
	// The request itself is at fault.
	ErrBadRequest       = &Error{Code: wire.CodeBadRequest}
	ErrTooLarge         = &Error{Code: wire.CodeTooLarge}
	ErrUnknownNamespace = &Error{Code: wire.CodeUnknownNamespace}
	ErrUnknownName      = &Error{Code: wire.CodeUnknownName}
	ErrUnknownMethod    = &Error{Code: wire.CodeUnknownMethod}
	ErrUnknownHome      = &Error{Code: wire.CodeUnknownHome}
	ErrNotFound         = &Error{Code: wire.CodeNotFound}
	// The idempotency key was already used for a different request to the actor.
	ErrKeyReused = &Error{Code: wire.CodeKeyReused}

	// There is no good token, or it does not allow the request.
	ErrUnauthenticated = &Error{Code: wire.CodeUnauthenticated}
	ErrForbidden       = &Error{Code: wire.CodeForbidden}

	// The request would have taken its namespace or its actor past a quota. The detail says which, and how to raise it.
	ErrQuotaExceeded = &Error{Code: wire.CodeQuotaExceeded}

	// An operator has suspended the namespace, or revoked the token's subject.
	ErrSuspended = &Error{Code: wire.CodeSuspended}
	ErrRevoked   = &Error{Code: wire.CodeRevoked}

	// The call reached its actor and failed there.
	ErrActor        = &Error{Code: wire.CodeActorError}
	ErrActorPanic   = &Error{Code: wire.CodeActorPanic}
	ErrActorTimeout = &Error{Code: wire.CodeActorTimeout}
	ErrStateLost    = &Error{Code: wire.CodeStateLost}

	// The task whose output was read has given up, or was cancelled.
	ErrTaskFailed    = &Error{Code: wire.CodeTaskFailed}
	ErrTaskCancelled = &Error{Code: wire.CodeTaskCancelled}

	// A stream was cut off. Its parts so far were in order, and a new call starts from the first.
	ErrStreamBroken = &Error{Code: wire.CodeStreamBroken}
	// A call that was to stream had already succeeded. Its result is beside the error, but its parts are not kept.
	ErrPartsLost = &Error{Code: wire.CodePartsLost}
	// An actor made a call that could only wait for that actor.
	ErrCallCycle = &Error{Code: wire.CodeCallCycle}

	// The actor that the request was meant for has been destroyed.
	ErrStaleActor = &Error{Code: wire.CodeStaleActor}

	// The client retried until its time ran out.
	ErrUnavailable = &Error{Code: wire.CodeUnavailable}
	ErrNoMajority  = &Error{Code: wire.CodeNoMajority}
	ErrHeld        = &Error{Code: wire.CodeHeld}
	ErrNoHost      = &Error{Code: wire.CodeNoHost}
	ErrTimeout     = &Error{Code: wire.CodeTimeout}

	// The call asked to be [Replicated], and no second datacenter confirmed its state. If Maybe is set, its write may be saved
	// and visible at home, and a repeat with the same idempotency key waits for the copy again.
	ErrNotReplicated = &Error{Code: wire.CodeNotReplicated}

	// A disk of the actor's home is full, or nearly so. Reads, deletes and destroys still work, and make room.
	ErrDiskFull = &Error{Code: wire.CodeDiskFull}

	// Berth has more work than it can do. Send less.
	ErrOverloaded = &Error{Code: wire.CodeOverloaded}

	// The caller gave up.
	ErrCanceled = &Error{Code: "canceled"}
	ErrClosed   = &Error{Code: "client_closed"}
)

func (e *Error) Error() string {
	text := "berth: " + e.Code
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	if e.Maybe {
		text += " (it may have taken effect)"
	}
	return text
}

// Is reports whether target is an Error with the same code.
func (e *Error) Is(target error) bool {
	t, ok := target.(*Error)
	return ok && t.Code == e.Code
}

// Unwrap returns the context's error, if the request was cut short by that or by the client's own time limit.
func (e *Error) Unwrap() error { return e.cause }

// outcome puts a reply in the caller's terms.
func outcome(reply *wire.Reply, cause error) (Result, error) {
	result := Result{
		ID:         reply.Id,
		Home:       reply.Home,
		Created:    reply.Created,
		Generation: reply.Generation,
		Host:       reply.Host,
		Body:       reply.Body,
	}
	if e := reply.Error; e != nil {
		return result, &Error{Code: e.Code, Detail: e.Detail, Retryable: e.Retryable(), Maybe: e.Maybe, ID: reply.Id, cause: cause}
	}
	if reply.Host != "" || reply.Generation != 0 {
		result.Durability = Durability(reply.Durability())
	}
	return result, nil
}
