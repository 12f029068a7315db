package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
)

// Requests' memory is used again, while other callers give up, are retried, and are looked at by the sweep.
func TestEachCallerGetsItsOwnAnswer(t *testing.T) {
	c := newDatacenter(t, 3, func(a arrival) {
		if a.Seq%(97<<16) == 1 { // the first attempt of some
			a.answer(&wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable}})
		} else {
			a.answer(&wire.Reply{Id: "0123456789abcdefghjk", Body: a.Body})
		}
	}).dial(t)
	var callers sync.WaitGroup
	for caller := range 24 {
		callers.Go(func() {
			var last, lastWanted []byte
			for i := range 400 {
				req := client.Request{Op: client.OpCall, Method: "echo", Body: fmt.Append(nil, caller, i)}
				ctx, cancel := context.WithCancel(t.Context())
				givesUp := i%5 == 0
				if givesUp {
					go cancel()
				}
				call := func() (client.Result, error) { return counter(c).Do(ctx, req) }
				if caller%2 == 0 {
					call = begin(ctx, counter(c), req)
				}
				result, err := call()
				if string(last) != string(lastWanted) {
					t.Errorf("the reply %q has since become %q", lastWanted, last)
				}
				if err == nil {
					last, lastWanted = result.Body, req.Body
				}
				if err != nil && !givesUp || err == nil && string(result.Body) != string(req.Body) {
					t.Errorf("the call %q got %q, %v", req.Body, result.Body, err)
				}
				cancel()
			}
		})
	}
	callers.Wait()
}
