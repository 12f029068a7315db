package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// flight is one recorded operation, from its first attempt to its final answer.
//
// It is its request's context too. That carries the deadline without a timer
// for each operation, and lets the record of an attempt find its operation.
type flight struct {
	context.Context
	g        *generator
	due      time.Duration
	deadline time.Duration
	pin      string
	request  client.Request
	record   check.Op
	lastNode atomic.Pointer[string] // the name of the node that its last failed attempt went to

	sample *sample // nil unless the sampler follows it
	batch  *transport.Batch
	body   []byte                     // is kept when the flight is used again
	landed func(client.Result, error) // and so is this, which ends an operation of the load
}

// Batch implements transport.Batcher.
func (f *flight) Batch() *transport.Batch { return f.batch }

// BorrowsBerthReply implements wire.BodyBorrower. Setup and the sweep read their replies after the callback.
func (f *flight) BorrowsBerthReply() bool { return f.landed != nil }

// Deadline is all that callers need to give up in time. Done tells only of the end of the whole run.
func (f *flight) Deadline() (time.Time, bool) { return f.g.localTime(f.deadline), true }

var verbs = [workload.Verbs]struct {
	op   client.Op
	kind check.Kind
}{
	workload.Call:        {client.OpCall, check.Call},
	workload.CallID:      {client.OpCall, check.Call},
	workload.GetOrCreate: {client.OpGetOrCreate, check.GetOrCreate},
	workload.Lookup:      {client.OpLookup, check.Lookup},
	workload.LookupAuth:  {client.OpLookupAuthoritative, check.LookupAuth},
	workload.Destroy:     {client.OpDestroy, check.Destroy},
	workload.Reschedule:  {client.OpReschedule, check.Reschedule},
	workload.Move:        {client.OpMove, check.Move},
}

func (g *generator) newFlight(ctx context.Context, op workload.Op, pin string, deadline time.Duration) *flight {
	f := &flight{Context: ctx, g: g}
	f.prepare(op, pin, deadline)
	return f
}

// prepare leaves the context alone, since a client may still ask that about the flight's last operation.
func (f *flight) prepare(op workload.Op, pin string, deadline time.Duration) {
	g := f.g
	f.due, f.deadline, f.pin, f.request = op.Due, deadline, pin, client.Request{Op: verbs[op.Verb].op}
	f.lastNode.Store(nil)
	f.record = check.Op{
		Number: op.Number, Kind: verbs[op.Verb].kind, Key: check.Key(op.Key),
		Origin: check.DC(op.Origin), To: check.DC(op.To), Pin: check.IDOf(pin),
	}
	if g.w.FailsOver(op.Key) {
		f.record.Flags = check.FailsOver
	}
	if op.Verb == workload.Move {
		f.request.Home = op.To.String()
	}
	if op.Verb.Calls() {
		body := testactor.Request{Number: op.Number, Sleep: g.w.SleepAfterS.Duration(), ReplyBytes: op.ReplyBytes}
		f.request.Method = testactor.Read
		if op.Write {
			f.request.Method, f.record.Flags, body.StateBytes = testactor.Write, f.record.Flags|check.Write, g.w.StateSize(op.Key)
			if f.record.Has(check.FailsOver) { // its kind waits unasked
				f.record.Flags |= check.WantsReplicated
			} else if g.w.Replicated(op.Key) {
				f.request.Replicated, f.record.Flags = true, check.Write|check.WantsReplicated
			}
		}
		f.body = body.EncodeIn(f.body, op.RequestBytes)
		f.request.Body = f.body
	}
}

// start sends the operation, and calls done with its answer. Done must not block.
func (f *flight) start(done func(client.Result, error)) {
	f.record.Sent = f.g.now()
	f.g.callers[f.record.Origin].start(f, f.g.keyName(workload.Key(f.record.Key)), f.pin, f.request, done)
}

func (f *flight) land(result client.Result, err error) {
	r := &f.record
	r.Answered, r.ID = f.g.now(), check.IDOf(result.ID)
	code, flags := classify(err)
	r.Code, r.Flags = code, r.Flags|flags
	if err == nil {
		if wrong := f.accept(result); wrong != nil {
			r.Code, r.Flags = check.Other, r.Flags|check.Maybe
			f.g.wrongAnswer(r, wrong)
		} else {
			f.g.seen.saw(workload.DC(r.Origin), f.g.plan.Index(workload.Key(r.Key)), result.ID)
		}
	}
	if r.Code == check.Timeout && !r.Has(check.Sweep) {
		f.g.timedOutAt(f.lastNode.Load())
	}
	f.g.history.Add(*r)
}

// timedOutAt tells the timeouts at a frozen node from those of requests that a running node admitted.
func (g *generator) timedOutAt(node *string) {
	name := "no node"
	if node != nil {
		name = *node
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.facts.TimeoutsByNode[name]++
}

// accept checks what can be checked of an answer on its own, and records the rest for the checkers.
func (f *flight) accept(result client.Result) error {
	r := &f.record
	if !wire.ValidID(result.ID) {
		return fmt.Errorf("%q is not an actor ID", result.ID)
	}
	if result.Created {
		r.Flags |= check.Created
	}
	if result.Durability == client.DurabilityReplicated {
		r.Flags |= check.Replicated
	}
	home, known := workload.FindDC(result.Home)
	switch r.Kind {
	case check.Destroy, check.Reschedule, check.Move:
		return nil
	case check.Call:
		// The actor's own word counts, and not the headers: a reply may be a receipt that an earlier generation left.
		reply, err := checkReply(result, f.request.Body)
		if err != nil {
			return err
		}
		home, known = workload.FindDC(string(reply.Datacenter))
		r.Generation, r.Count, r.Host = reply.Generation, reply.Count, f.g.cluster.hostNumber(reply.Host)
		r.HostVersion = reply.HostVersion
		if reply.Lost {
			r.Flags |= check.Lost
		}
	}
	if !known {
		return errors.New("its home is none of the datacenters")
	}
	r.Home = check.DC(home)
	return nil
}

func checkReply(result client.Result, request []byte) (testactor.Reply, error) {
	reply, err := testactor.DecodeReply(result.Body, request)
	switch {
	case err != nil:
		return reply, err
	case string(reply.ID) != result.ID:
		return reply, fmt.Errorf("the gateway names %s, but %s replied", result.ID, reply.ID)
	case reply.Damaged:
		return reply, fmt.Errorf("the state of %s is not what its writes should have left (P6)", reply.ID)
	}
	return reply, nil
}

func classify(err error) (check.Code, check.Flags) {
	if err == nil {
		return check.OK, 0
	}
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok:
		return check.Other, check.Maybe
	case failure.Maybe:
		return check.CodeOf(failure.Code), check.Maybe
	}
	return check.CodeOf(failure.Code), 0
}

func recordClientAttempt(ctx context.Context, a client.Attempt, result client.Result, err error) {
	recordAttempt(ctx, a, result, err, false)
}

// recordAttempt leaves out a first attempt that was also the last, which the operation's own record
// describes, and the lookups that a client makes on its own account.
func recordAttempt(ctx context.Context, a client.Attempt, result client.Result, err error, separate bool) {
	f, ok := ctx.(*flight)
	if ok {
		f.sample.attempted(a)
	}
	outcomeQuery := a.Op == client.Op(wire.Op_INQUEST)
	if !ok || a.Number == 1 && err == nil || a.Op != f.request.Op && !outcomeQuery {
		return
	}
	f.lastNode.Store(f.g.cluster.nodeNames[a.Node])
	code, flags := classify(err)
	if outcomeQuery {
		flags |= check.OutcomeQuery
	}
	f.g.history.AddAttempt(check.Attempt{
		Op: f.record.Number, Key: f.record.Key, Sent: f.g.runTime(a.Sent), Answered: f.g.now(),
		ID: check.IDOf(result.ID), Code: code, Flags: flags, Separate: separate,
	})
}

func (g *generator) wrongAnswer(r *check.Op, why error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.facts.WrongAnswers++; len(g.facts.WrongExamples) < report.MaxExamples {
		g.facts.WrongExamples = append(g.facts.WrongExamples, fmt.Sprintf("%s of %s from %s at %v: %v",
			r.Kind, g.keyName(workload.Key(r.Key)), workload.DC(r.Origin), r.Sent, why))
	}
}
