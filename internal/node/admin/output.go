package admin

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

const (
	// maxUnread bounds the output that waits for a node's readers. Namespaces share it. A frame beyond it is dropped, and asked for again.
	maxUnread = 64 << 20
	// unreadOverhead is about what a frame takes beside its batches.
	unreadOverhead = 256
	// maxDecoded bounds the events that one reader holds decoded, at about 150 bytes each beside their data.
	maxDecoded = 64
	// While that room is full, a reader that takes this long over what it was given is hung up on. It goes on from its last event.
	stalledAfter = 2 * time.Second
	// A home that has shown a reader nothing for this long may have been declared lost.
	suspectAfter = 2 * maxWait
)

// outputInboxes holds the frames that have come for each reader of a task's output.
type outputInboxes struct {
	mu     sync.Mutex
	bySeq  map[uint64]*outputInbox
	unread limiter.Shares
	shedAt time.Time
}

type outputInbox struct {
	namespace string
	arrived   chan struct{}
	frames    []*wire.Tailed
	waiting   int // the bytes of those
	taken     int // and of the last that were taken, which a slow reader may still hold
	takenAt   time.Time
	hangUp    func()
}

func (b *outputInboxes) open(seq uint64, key string, hangUp func()) (_ *outputInbox, closeIt func()) {
	in := &outputInbox{namespace: wire.NamespaceOf(key), arrived: make(chan struct{}, 1), hangUp: hangUp}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bySeq == nil {
		b.bySeq = map[uint64]*outputInbox{}
	}
	b.bySeq[seq] = in
	return in, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.bySeq, seq)
		b.unread.Add(in.namespace, -in.waiting-in.taken)
	}
}

func (b *outputInboxes) receive(m *wire.Tailed, now time.Time) {
	bytes := m.SizeVT() + unreadOverhead
	b.mu.Lock()
	defer b.mu.Unlock()
	if in := b.bySeq[m.Seq]; in != nil && b.unread.Admits(in.namespace, maxUnread) {
		b.unread.Add(in.namespace, bytes)
		in.frames, in.waiting = append(in.frames, m), in.waiting+bytes
		offer(in.arrived, struct{}{})
	} else if in != nil && now.Sub(b.shedAt) >= stalledAfter/4 {
		b.shed(now)
	}
}

// shed keeps a few dozen readers that have stopped reading from stalling all the others of their namespace.
func (b *outputInboxes) shed(now time.Time) {
	b.shedAt = now
	for _, in := range b.bySeq {
		if in.taken > 0 && now.Sub(in.takenAt) >= stalledAfter && !b.unread.Admits(in.namespace, maxUnread) {
			in.hangUp()
		}
	}
}

func (b *outputInboxes) take(in *outputInbox, now time.Time) (frames []*wire.Tailed) {
	b.mu.Lock()
	defer b.mu.Unlock()
	frames, in.frames, in.taken, in.waiting, in.takenAt = in.frames, nil, in.waiting, 0, now
	return frames
}

// shown follows each take.
func (b *outputInboxes) shown(in *outputInbox) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unread.Add(in.namespace, -in.taken)
	in.taken = 0
}

// ReadOutput gives show a task's events after a position, as they come, and returns the task's result or why there is none.
// It calls show with no events whenever the home has only said that there are no more yet. It follows the actor if that moves,
// and gives up once the home has been out of reach for as long as any request may take.
// hangUp must make a show that is stuck return. It is called from another goroutine, and must not block.
func (a *Admin) ReadOutput(ctx context.Context, key, pin, task string, after stream.Position, show func([]stream.Event), hangUp func()) ([]byte, *wire.Error) {
	if err := a.NeedVersion(wire.Version2, "a task's output"); err != nil {
		return nil, err
	}
	r := &outputReader{a: a, key: key, pin: pin, task: task, seq: a.lastSeq.Add(1), lookup: wire.Op_LOOKUP, output: stream.ResumeOutput(after), heardAt: time.Now()}
	r.namesSteps = a.cfg.Versions().Active >= wire.Version3
	in, closeInbox := a.outputs.open(r.seq, key, hangUp)
	defer closeInbox()
	r.again = time.NewTimer(maxWait)
	defer r.again.Stop()
	for r.ask(); r.failed == nil && r.output.Outcome == nil; {
		select {
		case <-ctx.Done():
			return nil, wire.Errorf(wire.CodeStreamBroken, "the reader has left, or its node is stopping")
		case <-r.again.C:
			r.ask()
		case <-in.arrived:
			r.take(a.outputs.take(in, time.Now()), show)
			a.outputs.shown(in)
		}
	}
	if outcome := r.output.Outcome; outcome != nil {
		return outcome.Result, outcome.Error
	}
	return nil, r.failed
}

// outputReader is one ReadOutput under way.
type outputReader struct {
	namesSteps bool // see stream.Event

	a         *Admin
	key, task string
	pin       string // the one actor ID that it may reach, if it is not empty
	seq       uint64
	output    *stream.Output
	lookup    wire.Op
	actor     *wire.Reply // nil if it must be looked up
	again     *time.Timer
	heardAt   time.Time
	refusal   *wire.Error // the last since then
	failed    *wire.Error
}

func (r *outputReader) ask() {
	left := timeout - time.Since(r.heardAt)
	if left <= 0 {
		if r.failed = r.refusal; r.failed == nil || r.failed.Code == wire.CodeStaleRoute {
			r.failed = wire.Errorf(wire.CodeUnavailable, "the actor's home cannot be reached")
		}
		return
	}
	suspect := r.actor != nil && time.Since(r.heardAt) >= suspectAfter
	if suspect { // a lost home cannot say that the actor has another
		r.actor, r.lookup = nil, wire.Op_LOOKUP
	}
	if r.actor == nil && !r.find(left) {
		return
	}
	home, _ := r.a.cfg.View().Cluster().DC(r.actor.Home)
	if here := r.a.cfg.Self.DC(); suspect && home != here {
		r.send(here, &wire.Tail{Seq: r.seq, Key: r.key, Id: r.actor.Id}) // with no task, this only gets an orphan adopted
	}
	if r.send(home, r.output.Ask(&wire.Tail{Seq: r.seq, Key: r.key, Id: r.actor.Id, Task: r.task})) {
		r.again.Reset(maxWait)
	} else {
		r.again.Reset(backoff)
	}
}

func (r *outputReader) send(to wire.DC, m *wire.Tail) bool {
	cfg := r.a.cfg
	return cfg.Transmit(wire.Frame{From: cfg.Self, To: wire.LeaderAddr(to), Shard: wire.ShardOf(r.key, cfg.Cluster.Shards), Body: m})
}

// find looks the actor up. The home checks what it is told, so the local copy will do at first. Only a majority can say that there is none.
func (r *outputReader) find(left time.Duration) bool {
	replies := make(chan *wire.Reply, 1)
	r.a.cfg.Submit(&wire.Request{Op: r.lookup, Key: r.key, TimeoutMs: uint32(max(1, left.Milliseconds()))}, func(reply *wire.Reply) { replies <- reply })
	reply, routine := <-replies, r.lookup == wire.Op_LOOKUP
	missing := reply.Error.GetCode() == wire.CodeNotFound || reply.Error == nil && r.pin != "" && reply.Id != r.pin
	switch r.lookup = wire.Op_LOOKUP_AUTHORITATIVE; {
	case missing && routine:
		return r.find(left)
	case missing && r.pin != "":
		r.failed = wire.Errorf(wire.CodeStaleActor, "the key's actor is not %s", r.pin)
	case reply.Error == nil:
		r.actor = reply
	default:
		r.failed = reply.Error
	}
	return r.actor != nil
}

func (r *outputReader) take(frames []*wire.Tailed, show func([]stream.Event)) {
	var events []stream.Event
	gather := func(e stream.Event) {
		e.NamesStep = r.namesSteps
		if events = append(events, e); len(events) == maxDecoded {
			show(events)
			events = nil
		}
	}
	heard := false
	for _, m := range frames {
		if m.Error == nil {
			r.output.Take(m, gather)
			heard, r.refusal = true, nil
		} else {
			r.refused(m.Error)
		}
	}
	if heard {
		show(events)
		r.heardAt = time.Now() // only now, since the reader may be slow
	}
	if r.output.Stalled && r.output.Outcome == nil && r.failed == nil {
		r.ask()
	}
}

func (r *outputReader) refused(err *wire.Error) {
	switch r.refusal = err; err.Code {
	case wire.CodeNotFound, wire.CodeHeld:
		r.failed = err
	case wire.CodeStaleRoute:
		r.actor = nil
	case wire.CodeStateLost: // of a home that was declared lost, which says nothing of the task
		r.actor, r.refusal = nil, nil
	}
	r.again.Reset(backoff)
}
