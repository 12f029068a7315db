package node

import (
	"context"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store"
)

// maxAside bounds the work that leaders have set aside. Whoever asked for any that is dropped asks again.
const maxAside = 256

// aside runs leaders' slow reads, one at a time, on a goroutine that no call waits for.
type aside chan func()

func (a aside) add(work func()) {
	select {
	case a <- work:
	default:
	}
}

func (a aside) run(ctx context.Context) {
	defer func() {
		switch cause := recover().(type) {
		case nil, store.ReadError: // the store stops, and says why
		default:
			panic(cause)
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case work := <-a:
			kv.DuringTerm(work) // whoever asked a deposed leader asks its successor
		}
	}
}
