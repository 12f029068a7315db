package actor

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// turnContext is done when a handler's turn is over, or its deadline has passed.
// [context.WithDeadline] will not do, since a pause of the host moves that deadline.
type turnContext struct {
	context.Context // for its values
	deadline        time.Time
	done            chan struct{}
	end             sync.Once
	err             error // may be read once done is closed
}

func newTurnContext(values context.Context, sh *shard, call *host.Call) *turnContext {
	t := &turnContext{Context: values, done: make(chan struct{})}
	var timer *time.Timer // guarded by the shard's lock
	check := func(core *host.Shard, now time.Duration) {
		if left := core.TimeLeft(now, call); left <= 0 {
			t.finish(context.DeadlineExceeded)
		} else if call.Running() {
			timer.Reset(left)
		}
	}
	sh.do(func(core *host.Shard, now time.Duration) {
		left := core.TimeLeft(now, call)
		// A library that copies the deadline must not fail for the time that a hook spent waiting for another actor.
		t.deadline, timer = time.Now().Add(left+call.WaitLeft()), time.AfterFunc(left, func() { sh.do(check) })
		check(core, now)
		call.OnEnd(func() {
			timer.Stop()
			if sh.server.now() >= call.Deadline {
				t.finish(context.DeadlineExceeded)
			} else {
				t.finish(context.Canceled)
			}
		})
	})
	return t
}

func (t *turnContext) finish(err error) {
	t.end.Do(func() {
		t.err = err
		close(t.done)
	})
}

func (t *turnContext) Deadline() (time.Time, bool) { return t.deadline, true }

func (t *turnContext) Done() <-chan struct{} { return t.done }

func (t *turnContext) Err() error {
	select {
	case <-t.done:
		return t.err
	default:
		return nil
	}
}

// logOverruns has the host log each handler that runs out of time. For an alarm or a hook, nobody else hears of that.
func (s *server) logOverruns() {
	s.cfg.Overran = func(call *host.Call, err *wire.Error) {
		s.log.Warn("a handler ran out of time, and saved nothing", "key", call.Request.Key, "method", call.Request.Method, "error", err.Detail)
	}
	s.cfg.InstanceFailed = func(key string, err *wire.Error) {
		s.log.Warn("a queued send or transaction was refused, so the actor's sockets are closed", "key", key, "code", err.Code, "error", err.Detail)
	}
	s.cfg.Hung = func(key string, handlers int) {
		s.log.Error("handlers that were given up on have not returned; they should heed their context", "key", key, "handlers", handlers)
	}
}
