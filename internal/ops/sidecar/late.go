package sidecar

import (
	"sync"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/foreign"
)

// lateSends is what the program sends outside any handler: through a connection that it has kept, or through an instance.
// One goroutine does all of that in order. A handler's own requests wait for what came before them, or its message could
// overtake the close that stands for a lost one, and a socket would go on past a gap.
type lateSends struct {
	queue *inbox[func()]
	last  chan struct{} // closed once the last that was queued has been done; only the link's reader uses this field

	instances table[*instance]
	numbers   sync.Map // of each *actor.Instance
}

// instance is an [actor.Instance] that the child knows by a number.
type instance struct {
	*actor.Instance
	kind *kind
	ctx  *actor.Context // of any handler that ran in it
}

// sendLate takes a request whose Name is the operation. It goes through the scope's context, or else through the instance Of.
func (p *program) sendLate(r *request, s *scope) {
	done := make(chan struct{})
	p.late.last = done
	p.late.queue.put(func() {
		defer close(done)
		switch i, ok := p.late.instances.get(r.Of); {
		case s != nil && s.ctx != nil:
			<-s.ended
			post(s.ctx, r.Name, r)
		case !ok:
			go p.link.answer(r, nil, errOver)
		case r.Name == "submit":
			i.submit(r)
		case r.Ephemeral:
			i.BroadcastEphemeral(messageOf(r), connections(i.ctx, r.Except)...)
		default:
			i.Broadcast(messageOf(r), connections(i.ctx, r.Except)...)
		}
	})
}

func (i *instance) submit(r *request) {
	saved := actor.Submit(i.Instance, func(c *actor.Context, _ *stateless) error {
		_, err := i.kind.handle(c, job{Role: "transaction", Ask: r.Ask}, nil)
		return err
	})
	go func() { i.kind.link.answer(r, nil, <-saved) }()
}

// post sends, broadcasts or closes.
func post(c *actor.Context, op string, r *request) {
	switch {
	case op == "close":
		connection(c, r.ID).Close(int(r.Number), string(r.part(0)))
	case op == "send" && r.Ephemeral:
		connection(c, r.ID).SendEphemeral(messageOf(r))
	case op == "send":
		connection(c, r.ID).Send(messageOf(r))
	case r.Ephemeral:
		c.BroadcastEphemeral(messageOf(r), connections(c, r.Except)...)
	default:
		c.Broadcast(messageOf(r), connections(c, r.Except)...)
	}
}

func messageOf(r *request) actor.Message { return actor.Message{Data: r.part(0), Text: r.Text} }

func connection(c *actor.Context, id string) actor.Conn {
	return foreign.TurnOf(c).Connection(id).(actor.Conn)
}

func connections(c *actor.Context, ids []string) (all []actor.Conn) {
	for _, id := range ids {
		all = append(all, connection(c, id))
	}
	return all
}

// instanceNumber tells the child of the handler's instance if that is new, and later of its end.
// It fails in a handler that was given up on, since whatever that went on to queue would outlive its failure.
func (t *turn) instanceNumber() (uint64, error) {
	i := t.ctx.Instance()
	if t.ctx.Err() != nil {
		return 0, errOver
	}
	known, old := t.late.numbers.LoadOrStore(i, t.numbers.Add(1))
	number := known.(uint64)
	if !old {
		t.late.instances.put(number, &instance{i, t.kind, t.ctx})
		t.link.send(notice{Op: "keep", Value: number})
		go func() {
			<-i.Done()
			t.late.numbers.Delete(i)
			t.late.instances.remove(number)
			t.link.send(notice{Op: "drop", Value: number})
		}()
	}
	return number, nil
}

// memory stands for all of an actor's locals, which are in the child. They are dropped together, so one [actor.Local] will do.
type memory struct {
	link   *link
	number uint64
}

func (p *program) newMemory(*actor.Context) (*memory, error) {
	m := &memory{p.link, p.numbers.Add(1)}
	p.link.send(notice{Op: "keep", Value: m.number})
	return m, nil
}

func (m *memory) Close() error {
	m.link.send(notice{Op: "drop", Value: m.number})
	return nil
}

func (t *turn) memoryNumber() (uint64, error) {
	m, err := t.memory.Get(t.ctx)
	if err != nil {
		return 0, errOver
	}
	return m.number, nil
}
