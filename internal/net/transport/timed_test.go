package transport

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestATimedFrameSaysHowLongItWasQueued(t *testing.T) {
	const held = 20 * time.Millisecond
	var timed timedFrames
	began, f := time.Now(), wire.Frame{Body: &wire.Request{Body: []byte("timed"), Timing: wire.NewTiming()}}
	queue := request(1, 100).Append(nil)
	start := len(queue) + wire.LengthSize
	queue = f.Append(queue)
	end := len(queue)
	timed.note(f.Body, end)
	queue = request(3, 100_000).Append(queue) // which moves the queue
	time.Sleep(held)
	timed.stamp(queue)
	longest := time.Since(began) + time.Millisecond
	timed.stamp(queue) // the next queue has other frames in those places

	got, err := wire.ParseFrame(queue[start:end])
	if err != nil {
		t.Fatal(err)
	}
	m := got.Body.(*wire.Request)
	if queued := time.Duration(m.Timing.QueuedUs) * time.Microsecond; queued < held || queued > longest || string(m.Body) != "timed" {
		t.Errorf("got %v after a wait of %v to %v", m, held, longest)
	}
}

func TestAConnectionStampsOnlyTimedFrames(t *testing.T) {
	a, b := pair(t)
	arrived := make(chan *wire.Request, 2)
	go func() { _ = a.Run(ignore) }()
	go func() { _ = b.Run(func(f wire.Frame) { arrived <- f.Body.(*wire.Request) }) }()
	t.Cleanup(b.Close)

	sent := &wire.Request{Timing: wire.NewTiming()}
	a.Send(wire.Frame{Body: sent})
	a.Send(request(2, 100))
	if timed, plain := <-arrived, <-arrived; timed.Timing.QueuedUs <= sent.Timing.QueuedUs || plain.Timing != nil {
		t.Errorf("%v arrived as %v, and a frame that was not timed has %v", sent, timed, plain.Timing)
	}
}
