package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// TransactionMethod is the method of a call that runs a queued transaction. No caller can name it.
const TransactionMethod = "$transaction"

// Generation is one generation of an actor, as code that outlives a handler refers to it.
type Generation struct{ actor *actor }

// Generation returns the one in which the call runs. It may be called at any time.
func (c *Call) Generation() Generation { return Generation{c.actor} }

// Transaction is a turn that the host's own program asks for, from outside a handler.
//
// It is queued, run, charged, saved and released as a call is. It has no receipt or fence, since it cannot outlive its
// generation. It never runs out of time while it waits, or a later one could take effect without it.
type Transaction struct {
	// Handler tells the driver what to run.
	Handler any
	// Body is that of its call's Request, and counts towards the limits on waiting calls.
	Body []byte
	// Done is called once: when the result may leave, or with stale_route if the generation ends first. The error has Maybe if
	// the writes may have been saved all the same. Done must not block or call the Shard.
	Done func(reply []byte, err *wire.Error)

	instance   *Instance // that queued it, if one did
	hookFailed bool      // so it never ran

	// Only tasks set these.
	key    string                          // of its calls to other actors, which a later generation may repeat
	work   string                          // see Call.repeatedWork
	run    *TaskRun                        // without which it must not start
	record func(*Call, []byte) *wire.Error // adds to the writes of a handler that has succeeded
}

// Transaction returns what a call of TransactionMethod runs, and nil for any other call. It may be called at any time.
func (c *Call) Transaction() *Transaction { return c.submitted }

// Submit queues a transaction behind the actor's calls. If it is refused, Done is called at once.
func (s *Shard) Submit(now time.Duration, g Generation, t *Transaction) {
	s.setTime(now)
	if s.submit(g.actor, t) {
		s.advance(g.actor)
		s.advanceTrials()
	}
}

// submit reports whether it has queued the transaction.
func (s *Shard) submit(a *actor, t *Transaction) bool {
	err := staleRoute()
	if a.phase == serving {
		err = s.refuse(a)
	}
	if err != nil {
		t.finish(nil, err)
		return false
	}
	request := &wire.Request{Key: a.key, Id: a.id, Generation: a.generation, Method: TransactionMethod, Body: t.Body}
	request.KeepReceipt = t.key != ""
	s.submitted++
	request.Seq = s.submitted // which tells its calls to other actors from those of another transaction
	s.enqueue(a, request, never).submitted = t
	return true
}

func (t *Transaction) unwanted() bool { return t != nil && t.run != nil && t.run.over }

// endsTask reports whether it is the hook for a task's end, before which that task's result cannot expire.
func (t *Transaction) endsTask() bool { return t != nil && t.key != "" && t.run == nil }

// finish does nothing for a call that is no transaction, or has been finished.
func (t *Transaction) finish(reply []byte, err *wire.Error) {
	if t != nil && t.Done != nil {
		done := t.Done
		t.Done = nil
		done(reply, cloneError(err))
	}
}
