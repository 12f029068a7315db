package host

import "berth.dev/berth/internal/wire"

// A large lazy actor wakes with its tasks' records, and without their values: inputs, results, steps and events.
// All the values of one task are read when something first needs any. Until then none is written, so those pages cannot be stale.

// unreadValues is how far the values of a task have been read.
type unreadValues struct {
	from    []byte
	bytes   uint32 // to ask for
	waiters []func()
}

// valueReader reads the values of an actor's tasks, one task at a time. Its question is apart from the handlers' pages.
type valueReader struct {
	wanted []*task
	page   *pageRead
}

// leaveUnread follows a load that had no values.
func (k *tasks) leaveUnread() {
	if k == nil {
		return
	}
	for _, list := range [...][]*task{k.open, k.closed} {
		for _, t := range list {
			t.unread = &unreadValues{from: []byte(wire.TaskValueKey(t.id, "")), bytes: wire.SmallEntry}
		}
	}
}

// whenRead calls then once a task's values are in memory, which may be at once, or else when the generation ends.
func (k *tasks) whenRead(t *task, then func()) {
	if t.unread == nil {
		then()
		return
	}
	if t.unread.waiters == nil {
		k.reader.wanted = append(k.reader.wanted, t)
	}
	t.unread.waiters = append(t.unread.waiters, then)
	k.askForValues()
}

// hasValues reports whether a task's values are in memory. If not, it has them read.
func (k *tasks) hasValues(t *task) bool {
	if t.unread != nil && t.unread.waiters == nil {
		k.whenRead(t, func() {})
	}
	return t.unread == nil
}

func (k *tasks) askForValues() {
	r := &k.reader
	if r.page != nil || len(r.wanted) == 0 {
		return
	}
	t := r.wanted[0]
	r.page = k.s.newPageRead(k.a)
	m := r.page.message
	m.From, m.To, m.Bytes = t.unread.from, []byte(wire.TaskValueKey(t.id, "\xff")), t.unread.bytes
	k.s.askForPages()
}

func (k *tasks) onValues(m *wire.Page) {
	r := &k.reader
	t, asked := r.wanted[0], r.page.message
	for _, e := range m.Entries {
		if k.a.garbled = k.a.garbled || garbledTask(e); !k.a.garbled {
			t.loadValue(string(e.Key[1+wire.IDLength:]), present(e.Value))
		}
	}
	k.s.dropPageRead(&r.page)
	if unread := t.unread; m.NextBytes > 0 {
		unread.from, unread.bytes = m.To, max(min(2*asked.Bytes, wire.PageBytes), m.NextBytes)
	} else {
		t.unread, r.wanted = nil, r.wanted[1:]
		for _, then := range unread.waiters {
			then()
		}
		if t.Ended() && !t.Closed {
			k.windUp(t)
		}
	}
	k.askForValues()
}

// valuesPage returns the open question about the tasks' values, or nil.
func (k *tasks) valuesPage() *pageRead {
	if k == nil {
		return nil
	}
	return k.reader.page
}

// stopReading follows the end of the generation.
func (k *tasks) stopReading() {
	if k.valuesPage() == nil {
		return
	}
	k.s.dropPageRead(&k.reader.page)
	for _, t := range k.reader.wanted {
		for _, then := range t.unread.waiters {
			then()
		}
	}
}

// NeedResult returns what the call lacks before it may use Task, or nil.
func (c *Call) NeedResult(id string) *Miss { return c.needValues(id, wire.TaskRecord_COMPLETED) }

// NeedEvents returns what the call lacks before it may use SendEvent, or nil.
func (c *Call) NeedEvents(id string) *Miss { return c.needValues(id, wire.TaskRecord_RUNNING) }

func (c *Call) needValues(id string, status wire.TaskRecord_Status) *Miss {
	if k := c.actor.tasks; k != nil && k.byID[id] != nil && k.byID[id].unread != nil && k.byID[id].Status == status {
		return &Miss{task: k.byID[id]}
	}
	return nil
}

// awaitsResult reports whether a call of wire.TaskMethod must wait until a result has been read.
func (c *Call) awaitsResult() bool {
	var m wire.TaskCall
	if c.actor.cache == nil || m.UnmarshalVT(c.Request.Body) != nil {
		return false
	}
	miss := c.NeedResult(m.Id)
	return miss != nil && !c.actor.tasks.hasValues(miss.task)
}
