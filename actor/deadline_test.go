package actor

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/sdkcore/harness"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

func TestAHandlersContextOutlastsAPauseOfItsHost(t *testing.T) {
	const limit = 50 * time.Millisecond
	var clock atomic.Int64
	contexts := make(chan context.Context)
	h, err := newHarnessed(harness.World{
		Now: func() time.Duration { return time.Duration(clock.Load()) }, Wall: time.Now,
		Send: func(wire.Frame) {}, Go: func(handler func()) { go handler() },
	}, []Kind{Spec[NoState]{Name: "job", CallTimeout: limit, Methods: Methods[NoState]{
		"wait": func(ctx *Context, _ *NoState, _ []byte) ([]byte, error) {
			done := ctx.Done()
			contexts <- ctx
			<-done
			return nil, nil
		},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range []wire.Message{
		&wire.Lease{Term: 1, Session: 1, Duration: int64(time.Hour)},
		&wire.State{Term: 1, Session: 1, Key: "default/job/k", Id: "id", Generation: 1},
		&wire.Request{Op: wire.Op_CALL, Key: "default/job/k", Id: "id", Generation: 1, Method: "wait"},
	} {
		h.Do(func(core *host.Shard, now time.Duration) {
			core.Receive(now, wire.Frame{From: wire.NodeAddr(0, 0), Body: m})
		})
	}
	ctx := <-contexts

	clock.Add(int64(time.Second))
	time.Sleep(2 * limit) // for its timer to fire
	if ctx.Err() != nil {
		t.Fatalf("after a pause the context has ended with %v", ctx.Err())
	}
	h.Do((*host.Shard).Tick)
	clock.Add(int64(limit))
	if <-ctx.Done(); !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Errorf("at its deadline the context ends with %v", ctx.Err())
	}
}
