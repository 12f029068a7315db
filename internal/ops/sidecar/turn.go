package sidecar

import (
	"bytes"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/foreign"
)

// pageBytes ends a page of a scan.
const pageBytes = 256 << 10

// turn is a handler that the child is running.
type turn struct {
	*kind
	ctx      *actor.Context
	inner    foreign.Turn
	state    []byte
	starting func() error
}

// handle runs a method, a hook or a transaction.
// The parts of its "run" are the input, the typed state and its list of shared values. Those of its "done" are the result and the same two.
func (k *kind) handle(c *actor.Context, what job, input []byte) ([]byte, error) {
	t := &turn{kind: k, ctx: c, inner: foreign.TurnOf(c), starting: what.starting}
	state, shared := t.inner.State()
	if t.state = state; len(state) > largeState {
		what.StateTag, state = k.states.tag(c.ID(), state), nil
	}
	what.Kind, what.Key, what.ID, what.Generation, what.Host = k.name, c.Key(), c.ID(), c.Generation(), c.Host()
	what.Subject, what.Datacenter, what.Version = c.Subject(), c.Datacenter(), c.HostVersion()
	what.Streaming, what.BytesInput, what.StartBy = c.Streaming(), t.inner.BytesInput(), (t.inner.StartBy() + k.ahead).Seconds()
	if what.starting != nil {
		what.StartBy = -1
	}

	s := k.open(c)
	defer close(s.ended)
	if !k.takesSockets { // or else the program may keep a connection, and says when it has none
		defer k.scopes.remove(s.number)
	}
	done := k.run(c, s, &what, [][]byte{input, state, shared}, t.serve)
	if err := done.failure(); err != nil {
		t.inner.End(nil, nil)
		return nil, err
	}
	// An empty state is an unchanged one. A list that is unchanged is left out, since an empty one deletes it.
	// The actor keeps both for long, so they must not hold on to the frame.
	var changed []byte
	if len(done.part(1)) > 0 {
		changed = bytes.Clone(done.part(1))
	}
	if len(changed) > largeState {
		k.states.remember(c.ID(), changed, writtenTag(s.number))
	}
	t.inner.End(changed, bytes.Clone(done.part(2)))
	return done.part(0), nil
}

func (t *turn) serve(r *request) {
	if r.Op == "call" { // these may run side by side
		go t.call(r)
	} else if !t.write(r) {
		value, parts, err := t.answer(r)
		t.link.answer(r, value, err, parts...)
	}
}

// write reports whether the request was one of those that need no answer.
func (t *turn) write(r *request) bool {
	switch c := t.ctx; r.Op {
	case "put":
		c.Put(string(r.part(0)), r.part(1))
	case "delete":
		c.Delete(string(r.part(0)))
	case "sleep_after":
		c.SleepAfter(r.duration())
	case "held_up":
		t.inner.GiveBack(r.duration())
	case "set_alarm":
		c.SetAlarm(r.Name, time.UnixMilli(r.Number), r.part(0))
	case "cancel_alarm":
		c.CancelAlarm(r.Name)
	case "attach":
		connection(c, r.ID).Attach(r.part(0))
	case "send", "broadcast", "close":
		post(c, r.Op, r)
	default:
		return false
	}
	return true
}

func (t *turn) answer(r *request) (value any, parts [][]byte, err error) {
	switch c := t.ctx; r.Op {
	case "flush":
	case "state":
		parts = [][]byte{t.state}
	case "lease":
		if t.inner.AwaitLease() != nil {
			err = errOver
		} else if t.starting != nil {
			err = t.starting()
		}
	case "time_left":
		value = t.inner.TimeLeft().Seconds()
	case "now":
		value = c.Now().UnixMilli()
	case "emit":
		if err = c.Emit(r.part(0)); err != nil && c.Err() != nil {
			err = errOver
		}

	case "get":
		if found, ok := c.Get(string(r.part(0))); ok {
			parts = [][]byte{found}
		}
	case "scan":
		value, parts = t.scan(r)
	case "sql":
		return t.execute(r)
	case "export":
		var file bytes.Buffer
		err = t.sqlProblem(t.database.Export(c, &file))
		parts = [][]byte{file.Bytes()}

	case "alarm":
		if a, ok := c.Alarm(r.Name); ok {
			value, parts = describeAlarms([]actor.Alarm{a})
		}
	case "alarms":
		value, parts = describeAlarms(c.Alarms())
	case "connection":
		_, value = c.Conn(r.ID)
	case "connections":
		for conn := range c.Conns() {
			parts = append(parts, []byte(conn.ID()))
		}
	case "attachment":
		parts = [][]byte{connection(c, r.ID).Attachment()}
	case "memory":
		value, err = t.memoryNumber()
	case "instance":
		value, err = t.instanceNumber()

	case "start_task":
		value = c.StartTask(r.Name, r.part(0)).ID
	case "cancel_task":
		value = c.CancelTask(r.ID)
	case "send_event":
		value = c.SendEvent(r.ID, r.Event, r.part(0))
	case "emit_to":
		value = c.EmitTo(r.ID, r.part(0))
	case "task":
		if info, ok := c.Task(r.ID); ok {
			value, parts = describeTask(info), [][]byte{info.Result}
		}
	case "tasks":
		value = c.Tasks()
	default:
		err = errUnknown(r)
	}
	return value, parts, err
}

// scan returns one page, as keys and values in turn, and whether there may be more. The parts ask for a prefix and a start,
// which is left out if the scan is Past it.
func (t *turn) scan(r *request) (more bool, parts [][]byte) {
	size, start := 0, string(r.part(1))
	for key, value := range t.ctx.Range(actor.Range{Prefix: string(r.part(0)), From: start, Reverse: r.Reverse}) {
		if r.Past && key == start {
			continue
		}
		parts, size = append(parts, []byte(key), value), size+len(key)+len(value)
		if int64(len(parts)/2) >= r.Number || size >= pageBytes {
			return true, parts
		}
	}
	return false, parts
}

func (t *turn) call(r *request) {
	var reply []byte
	var err error
	if r.ID == "" {
		reply, err = t.ctx.Call(r.Kind, r.Key, r.Name, r.part(0))
	} else {
		reply, err = t.ctx.CallWithID(r.ID, r.Kind, r.Key, r.Name, r.part(0))
	}
	if err != nil && t.ctx.Err() != nil {
		err = errOver
	}
	t.link.answer(r, nil, err, reply)
}
