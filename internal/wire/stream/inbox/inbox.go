// Package inbox gives a stream.Reader a lock and a clock, for the Go client and for HTTP.
package inbox

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

const tickEvery = stream.FlowEvery / 2

// Inbox keeps a stream alive, and holds its parts until they are taken. It is safe for concurrent use.
type Inbox struct {
	send func(*wire.Flow)
	news chan struct{}

	mu     sync.Mutex
	reader *stream.Reader
	flows  []*wire.Flow // to send once mu is free
	ticker *time.Timer
}

// New starts on a stream that has just been opened. It calls send with no lock held, and never from Receive.
func New(send func(*wire.Flow)) *Inbox {
	in := &Inbox{send: send, news: make(chan struct{}, 1)}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.reader = stream.NewReader(clock.Now(), func(m *wire.Flow) { in.flows = append(in.flows, m) })
	in.ticker = time.AfterFunc(0, in.tick)
	return in
}

// Receive takes the stream's next frame. It does not block.
func (in *Inbox) Receive(m *wire.Part) {
	in.mu.Lock()
	in.reader.Receive(clock.Now(), m)
	in.mu.Unlock()
	in.notify()
}

// Take returns the next part, or else nil. Its last is an END.
func (in *Inbox) Take() (part *wire.Part) {
	in.do(func(r *stream.Reader) { part = r.Take(clock.Now()) })
	return part
}

// Wait returns when a frame may have come since the last Take, or ctx has ended.
func (in *Inbox) Wait(ctx context.Context) {
	select {
	case <-in.news:
	case <-ctx.Done():
	}
}

// Close cancels the stream, unless it has ended.
func (in *Inbox) Close() {
	in.do(func(r *stream.Reader) { r.Cancel(stream.Broken("the caller has gone")) })
	in.ticker.Stop()
	in.notify()
}

func (in *Inbox) tick() {
	in.do(func(r *stream.Reader) {
		if r.Tick(clock.Now()); r.Ended() {
			in.notify()
		} else {
			in.ticker.Reset(tickEvery)
		}
	})
}

func (in *Inbox) notify() {
	select {
	case in.news <- struct{}{}:
	default:
	}
}

func (in *Inbox) do(f func(*stream.Reader)) {
	in.mu.Lock()
	f(in.reader)
	flows := in.flows
	in.flows = nil
	in.mu.Unlock()
	for _, m := range flows {
		in.send(m)
	}
}
