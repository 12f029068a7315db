package actor

import (
	"time"

	"berth.dev/berth/internal/sdkcore/foreign"
	"berth.dev/berth/internal/sdkcore/host"
)

func init() { foreign.TurnOf = func(ctx any) foreign.Turn { return foreignTurn{ctx.(*Context)} } }

// foreignTurn is the context of a handler that runs in another process.
type foreignTurn struct{ *Context }

func (t foreignTurn) State() (encoded, shared []byte) {
	encoded, _, shared = t.getState()
	return encoded, shared
}

func (t foreignTurn) End(encoded, shared []byte) {
	// Only the handler's own goroutine writes here, so this never has to try again.
	t.endUnlessWritten(t.writes.Load(), stateChange{encoded: encoded, shared: shared, relists: shared != nil})
}

func (t foreignTurn) StartBy() time.Duration { return t.startBy }

func (t foreignTurn) AwaitLease() error { return t.awaitLease() }

func (t foreignTurn) TimeLeft() (left time.Duration) {
	t.shard.do(func(core *host.Shard, now time.Duration) {
		if t.call.Running() {
			left = max(0, core.TimeLeft(now, t.call))
		}
	})
	return left
}

func (t foreignTurn) GiveBack(waited time.Duration) {
	t.shard.do(func(core *host.Shard, now time.Duration) { core.MayStart(now, t.call, waited) })
}

func (t foreignTurn) BytesInput() bool { return t.call.Request.BytesInput }

func (t foreignTurn) Connection(id string) any { return Conn{t.Context, id} }

func (t foreignTurn) SetNextRun(name string, next func(time.Time) time.Time, due time.Time) error {
	return t.setNextRun(host.Schedule{Name: name, Next: next}, due)
}

// pause holds every lock, so that no shard sees an event until it resumes. Each then finds a gap in its time, as after a freeze.
func (s *server) pause() (resume func()) {
	s.mu.Lock()
	shards := s.allShards()
	for _, sh := range shards {
		sh.mu.Lock()
	}
	return func() {
		for _, sh := range shards {
			sh.mu.Unlock()
		}
		s.mu.Unlock()
	}
}
