package client

import (
	"context"
	"fmt"

	"berth.dev/berth/internal/sdkcore/payload"
	"berth.dev/berth/internal/wire"
)

// Ref names a key, and so whichever actor has that key when a request arrives.
// It is a small value that holds no resources.
type Ref struct {
	client *Client
	key    string // joined; empty if the names are invalid
	pin    string
}

// Actor returns a reference to a key. It sends nothing.
func (c *Client) Actor(namespace, name, key string) Ref {
	if !wire.ValidName(namespace) || !wire.ValidName(name) {
		return Ref{client: c}
	}
	return Ref{client: c, key: wire.JoinKey(namespace, name, key)}
}

// Pin returns a reference to one actor of the key. Its calls, destroys, moves and
// reschedules never create, and fail with [ErrStaleActor] once that actor has been
// destroyed. Lookups still ask about the key. An empty id removes the pin.
func (r Ref) Pin(id string) Ref {
	r.pin = id
	return r
}

// Call runs a method of the actor, creating or waking it if needed.
func (r Ref) Call(ctx context.Context, method string, body []byte, options ...Option) (Result, error) {
	return r.Do(ctx, with(Request{Op: OpCall, Method: method, Body: body}, options))
}

// CallJSON is Call with in encoded as the body, and the reply decoded into out. Either may be nil.
// What JSON would alter is refused: an unexported field, a string that is not UTF-8, or an integer over 2^53 in an any.
// A failure to encode or decode is not an [*Error]; after one to decode, the call has taken effect.
func (r Ref) CallJSON(ctx context.Context, method string, in, out any, options ...Option) (err error) {
	var body []byte
	if in != nil {
		if body, err = payload.Marshal(in); err != nil {
			return fmt.Errorf("berth: encoding the call of %s: %w", method, err)
		}
	}
	result, err := r.Call(ctx, method, body, options...)
	if err != nil || out == nil {
		return err
	}
	if err := payload.Unmarshal(result.Body, out); err != nil {
		return fmt.Errorf("berth: decoding the reply of %s: %w", method, err)
	}
	return nil
}

// GetOrCreate returns the key's live actor, creating one if there is none.
// Callers who race, from whichever datacenters, all get the same ID.
func (r Ref) GetOrCreate(ctx context.Context, options ...Option) (Result, error) {
	return r.Do(ctx, with(Request{Op: OpGetOrCreate}, options))
}

// Lookup returns the key's actor as this datacenter knows it, or [ErrNotFound].
// It may briefly lag behind a create, move or destroy made elsewhere.
func (r Ref) Lookup(ctx context.Context) (Result, error) {
	return r.Do(ctx, Request{Op: OpLookup})
}

// LookupAuthoritative is a Lookup that never lags, and may cost a wide-area round trip.
func (r Ref) LookupAuthoritative(ctx context.Context) (Result, error) {
	return r.Do(ctx, Request{Op: OpLookupAuthoritative})
}

// Destroy ends the actor and deletes its state, for good. The key may then get a new actor.
func (r Ref) Destroy(ctx context.Context, options ...Option) (Result, error) {
	return r.Do(ctx, with(Request{Op: OpDestroy}, options))
}

// Reschedule restarts the actor on another host of its home.
func (r Ref) Reschedule(ctx context.Context, options ...Option) (Result, error) {
	return r.Do(ctx, with(Request{Op: OpReschedule}, options))
}

// Move rehomes the actor, with its ID and state, in another datacenter.
func (r Ref) Move(ctx context.Context, home string, options ...Option) (Result, error) {
	return r.Do(ctx, with(Request{Op: OpMove, Home: home}, options))
}

func with(req Request, options []Option) Request {
	for _, option := range options {
		option(&req)
	}
	return req
}
