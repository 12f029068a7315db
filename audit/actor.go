package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"strconv"
	"time"

	"berth.dev/berth/actor"
)

// state names the last few writes, each of which is also in the key-value space.
type state struct {
	Count  int
	Recent [8]string
}

// last is the execution that wrote the state, if any did.
func (s *state) last() string { return s.Recent[s.Count%len(s.Recent)] }

// An input is the body of a call or of a socket's message.
type input struct {
	Op          int           // the call, or the socket's connect
	Number      int           `json:",omitempty"` // of a message, from 1
	Work        time.Duration `json:",omitempty"`
	StallUntil  moment        `json:",omitempty"` // the handler takes until then, so a later run of it is quick
	Fail        bool          `json:",omitempty"`
	From, Cause string        `json:",omitempty"` // see acts
	Deeds       deeds         `json:",omitzero"`
}

// owing ends the reply to a get, if an alarm or a close hook has yet to run.
const owing = "+"

// A handler is an execution that is under way.
type handler struct {
	execution
	host  *witness
	ctx   *actor.Context
	state *state
}

func (w *witness) spec(name string) actor.Spec[state] {
	spec := actor.Spec[state]{Name: name, Methods: actor.Methods[state]{}, SleepAfter: 400 * time.Millisecond}
	for _, method := range []string{add, get, fail} {
		spec.Methods[method] = actor.JSON(func(ctx *actor.Context, s *state, in input) (string, error) {
			method, in := vary(ctx, method, in)
			h := w.begin(ctx, s, name, execution{Method: method, Op: in.Op, acts: acts{From: in.From, Cause: in.Cause}})
			if method == get && h.owing() {
				return h.Run + owing, h.finish(in)
			}
			return h.Run, h.finish(in)
		})
	}
	spec.OnConnect = func(ctx *actor.Context, s *state, conn actor.Conn, request actor.ConnectRequest) error {
		var in input
		if err := json.Unmarshal([]byte(request.Query.Get("input")), &in); err != nil {
			return err
		}
		h := w.begin(ctx, s, name, execution{Method: connect, acts: acts{Socket: in.Op, Conn: conn.ID(), Attaches: true}})
		conn.Attach([]byte(h.Run))
		h.post(post{To: h.Conn}, 0)
		h.post(post{Except: h.Conn}, 0)
		return h.finish(in)
	}
	spec.OnMessage = func(ctx *actor.Context, s *state, conn actor.Conn, m actor.Message) error {
		var in input
		if err := json.Unmarshal(m.Data, &in); err != nil {
			return err
		}
		h := w.begin(ctx, s, name, execution{Method: message, acts: acts{
			Socket: in.Op, Conn: conn.ID(), Number: in.Number, Attached: string(conn.Attachment()), Attaches: in.Number%5 == 0,
		}})
		if h.Attaches {
			conn.Attach([]byte(h.Run))
		}
		h.post(post{To: h.Conn}, in.Number)
		return h.finish(in)
	}
	spec.OnClose = func(ctx *actor.Context, s *state, conn actor.Conn, code int, _ string) error {
		h := w.begin(ctx, s, name, execution{Method: closed, acts: acts{Conn: conn.ID(), Attached: string(conn.Attachment()), Code: code}})
		ctx.Delete(kick + h.Conn)
		return h.finish(input{Deeds: deeds{Post: toAll}})
	}
	spec.OnAlarm = func(ctx *actor.Context, s *state, a actor.Alarm) error {
		p := payloadOf(a)
		rang := &ringing{setting{a.Name, p.By, a.At.UnixMilli(), p.After}, time.Since(time.UnixMilli(p.At)), a.Failures}
		h := w.begin(ctx, s, name, execution{Method: ring, acts: acts{Rang: rang, Cause: p.By}})
		return h.finish(input{Fail: a.Failures < p.Fails, Deeds: p.Then})
	}
	hook := func(method string) func(*actor.Context, *state) error {
		return func(ctx *actor.Context, s *state) error {
			return w.begin(ctx, s, name, execution{Method: method}).finish(input{Deeds: deeds{Post: toAll}})
		}
	}
	if name != bare {
		spec.OnStateLost = func(ctx *actor.Context, s *state) error {
			older := w.discardOlder(ctx, s)
			return w.begin(ctx, s, name, execution{Method: restore, Older: older}).finish(input{Deeds: deeds{Post: toAll}})
		}
	}
	if name == dutiful {
		spec.OnWake, spec.OnSleep, spec.OnDestroy = hook(wake), hook(doze), hook(farewell)
	}
	return spec
}

// discardOlder describes the older state that the hook for lost state is told of, if any, and starts afresh.
// State of which it is not told stays, for the checker to find.
func (w *witness) discardOlder(ctx *actor.Context, s *state) *olderState {
	asOf, ok := ctx.StateAsOf()
	if !ok {
		return nil
	}
	older := &olderState{Last: s.last(), AsOf: moment(asOf.UnixNano() - w.epoch), Torn: torn(ctx, s) && ctx.Err() == nil}
	*s = state{}
	for key := range maps.Collect(ctx.Scan("")) {
		ctx.Delete(key)
	}
	for _, alarm := range ctx.Alarms() {
		ctx.CancelAlarm(alarm.Name)
	}
	return older
}

// torn reports whether the typed state and the key-value space disagree.
func torn(ctx *actor.Context, s *state) bool {
	for slot, want := range s.Recent {
		if value, _ := ctx.Get(strconv.Itoa(slot)); string(value) != want {
			return true
		}
	}
	return false
}

// begin notes all that a handler finds.
func (w *witness) begin(ctx *actor.Context, s *state, name string, e execution) *handler {
	e.At, e.Run = since(w.epoch), fmt.Sprintf("%s:%d", filepath.Base(w.log.Name()), w.runs.Add(1))
	e.Prev = s.last()
	e.Key, e.ID, e.Generation, e.Host, e.DC = name+"/"+ctx.Key(), ctx.ID(), ctx.Generation(), ctx.Host(), ctx.Datacenter()
	deadline, ok := ctx.Deadline()
	e.Overdue = ok && time.Now().After(deadline)
	e.Torn = torn(ctx, s)
	h := &handler{e, w, ctx, s}
	h.look()
	h.Void = ctx.Err() != nil // a handler that was given up on has no say
	h.Torn = h.Torn && !h.Void
	return h
}

// finish writes, and does as it is asked.
func (h *handler) finish(in input) error {
	if h.Method != get {
		h.state.Count++
		slot := h.state.Count % len(h.state.Recent)
		h.state.Recent[slot] = h.Run
		h.ctx.Put(strconv.Itoa(slot), []byte(h.Run))
	}
	h.Failed = in.Fail
	h.stage(in.Deeds)
	h.log()
	time.Sleep(max(in.Work, in.StallUntil-since(h.host.epoch)))
	if in.Deeds.Parts > 0 || len(in.Deeds.Calls) > 0 {
		err := h.reachOut(in.Deeds)
		h.Lasted, h.Failed = since(h.host.epoch)-h.At, h.Failed || err != nil
		h.log()
	}
	if h.Failed {
		return errors.New("failed as asked")
	}
	return nil
}

// log is unbuffered, and comes before anything can leave, so whatever Berth saves or says is in the log even after a kill.
func (h *handler) log() {
	if err := json.NewEncoder(h.host.log).Encode(h.execution); err != nil {
		log.Fatal(err)
	}
}
