package main

import (
	"time"

	"berth.dev/berth/client"
)

const conn = "c"

// hook runs one, a second later.
func (t *tale) hook(method string) *execution {
	t.now += time.Second
	return t.execute(method, 0)
}

// deliver has the client hear a run's next post, and keeps its socket open until then.
func (t *tale) deliver(e *execution, p post) {
	s := t.socket.Socket
	s.Ended = t.now + time.Second/2
	s.Heard = append(s.Heard, heard{At: s.Ended, Run: e.Run, Index: len(e.Posts), Ack: e.Number})
	e.Posts = append(e.Posts, p)
}

// open connects, and has a message acknowledged.
func (t *tale) open() *socket {
	t.socket = t.ask(connect)
	t.socket.Node, t.socket.Socket = "east-node-1", &socket{}
	e := t.execute(connect, 0)
	e.Socket, e.Conn, e.Attaches, t.conns[conn] = t.socket.N, conn, true, e.Run
	t.deliver(e, post{To: conn})
	t.say()
	return t.socket.Socket
}

func (t *tale) say() *execution {
	e, s := t.hook(message), t.socket.Socket
	s.Sent = append(s.Sent, t.now)
	e.Socket, e.Conn, e.Number, e.Attached = t.socket.N, conn, len(s.Sent), t.conns[conn]
	t.deliver(e, post{To: conn})
	return e
}

func (t *tale) broadcast() *execution {
	_, e := t.call(add)
	t.deliver(e, post{})
	return e
}

func (t *tale) closes(code int, after time.Duration) {
	s := t.socket.Socket
	t.now += after
	s.Ended, s.Code, s.Reason = t.now+time.Second/2, code, "some_code: and its detail"
}

func (t *tale) freezeItsNode() {
	t.fault(nodeFroze, "east", t.socket.Node)
	t.now += time.Second
	t.Faults[len(t.Faults)-1].End = t.now
}

// hangUp closes from the client's side, and runs the hook.
func (t *tale) hangUp() *execution {
	attached := t.conns[conn]
	delete(t.conns, conn)
	e := t.hook(closed)
	e.Conn, e.Attached, e.Code, t.socket.Socket.Polite = conn, attached, 1000, true
	t.call(get)
	return e
}

// closeEarly runs the close hook with 1012, two seconds before the client closes.
func (t *tale) closeEarly() {
	s := t.open()
	e := t.hangUp()
	e.Code, s.Ended = client.CloseLost, e.At+2*time.Second
}

func (t *tale) kick() {
	e := t.broadcast()
	e.Posts = append(e.Posts, post{To: conn, Close: true})
	t.closes(kicked, 0)
	t.socket.Socket.Reason = e.Run
}

func (t *tale) readLast() { o, _ := t.call(get); o.Final = true }

func (t *tale) cut(dc string) {
	t.fault(links, "", "")
	t.fault(isolate, dc, "")
	for _, f := range t.Faults[len(t.Faults)-2:] {
		f.End = t.now + 20*time.Second
	}
	// So that the cut-off datacenter is seen to write.
	o := t.ask(add)
	o.DC, o.Key, o.ID, o.Home, o.Start, o.End = dc, hooked+"/other", "O", dc, t.now+15*time.Second, t.now+16*time.Second
	o.Run, o.Host = "other:1", "other"
	t.Executions = append(t.Executions, &execution{Run: o.Run, Op: o.N, Method: add, Key: o.Key, ID: o.ID, Generation: o.Generation, Host: o.Host, DC: dc, At: o.Start})
}

var socketDoctorings = []doctoring{
	{"a socket's whole life", "", func(t *tale) {
		t.open()
		t.move("west")
		t.broadcast()
		t.say()
		t.hangUp()
		t.readLast()
	}},
	{"the actor closes it", "", func(t *tale) { t.open(); t.kick() }},
	{"a destroy closes it", "", func(t *tale) { t.open(); t.destroy(); t.closes(client.CloseDestroyed, 0) }},
	{"its node dies", "", func(t *tale) {
		t.open()
		t.fault(nodeDown, "east", "east-node-1")
		t.closes(client.CloseBroken, time.Second)
	}},
	{"it has no way home for long", "", func(t *tale) { t.move("west"); t.open(); t.cut("west"); t.closes(client.CloseLost, 12*time.Second) }},

	{"a message is skipped", handledInOrder, func(t *tale) { s := t.open(); s.Sent = append(s.Sent, t.now); t.say() }},
	{"a message is handled twice", handledInOrder, func(t *tale) { t.open(); t.say().Number = 1 }},
	{"a message is handled after one that failed", handledInOrder, func(t *tale) { t.open().Fails = 1; t.say() }},
	{"a message is handled after the close", handledInOrder, func(t *tale) {
		t.open()
		t.hangUp()
		e := t.hook(message)
		e.Socket, e.Conn, e.Number = t.socket.N, conn, 2
	}},
	{"a broadcast is skipped", heardInOrder, func(t *tale) { s := t.open(); t.broadcast(); s.Heard = s.Heard[:2]; t.say() }},
	{"a post comes twice", heardInOrder, func(t *tale) { s := t.open(); s.Heard = append(s.Heard, s.Heard[1]) }},
	{"posts change places", heardInOrder, func(t *tale) { s := t.open(); t.broadcast(); s.Heard[1], s.Heard[2] = s.Heard[2], s.Heard[1] }},
	{"a broadcast reaches its exception", heardInOrder, func(t *tale) { t.open(); t.broadcast().Posts[0].Except = conn }},
	{"a send reaches another socket", heardInOrder, func(t *tale) { t.open(); t.broadcast().Posts[0].To = "d" }},
	{"a post is cut short", heardInOrder, func(t *tale) { t.open(); t.broadcast().Posts[0].Size = 1 }},
	{"the greeting is skipped", heardInOrder, func(t *tale) { s := t.open(); s.Heard = s.Heard[1:] }},
	{"a close overtakes a post", heardInOrder, func(t *tale) { s := t.open(); t.kick(); s.Heard = s.Heard[:2] }},
	{"a post leaves before its save", sentIsSaved, func(t *tale) { t.open(); t.state = t.say().Prev; t.call(get) }},
	{"a failed handler's post leaves", sentIsSaved, func(t *tale) { t.open(); t.say().Failed = true }},
	{"a move loses the attachment", attachmentKept, func(t *tale) { t.open(); t.move("west"); t.say().Attached = "" }},
	{"a handler that was given up on is saved", attachmentKept, func(t *tale) { t.open(); e := t.say(); e.Attached, e.Void = "", true }},
	{"a move loses the connection", connsKept, func(t *tale) { t.open(); t.move("west"); clear(t.conns); t.call(get) }},
	{"the close hook lists its connection", connsKept, func(t *tale) { t.open(); t.hangUp().Conns[conn] = "" }},
	{"4410 for the living", properClose, func(t *tale) { t.open(); t.closes(client.CloseDestroyed, 0) }},
	{"1011 with no failure", properClose, func(t *tale) { t.open(); t.closes(client.CloseFailed, 0) }},
	{"an unlisted code", properClose, func(t *tale) { t.open(); t.closes(1001, 0) }},
	{"a move closes it", staysOpen, func(t *tale) { t.open(); t.move("west"); t.closes(client.CloseLost, 0) }},
	{"its host's death closes it", staysOpen, func(t *tale) { t.open(); t.fault(hostDown, "east", "host1"); t.closes(client.CloseLost, time.Second) }},
	{"another node's death closes it", staysOpen, func(t *tale) {
		t.open()
		t.fault(nodeDown, "east", "east-node-2")
		t.closes(client.CloseLost, time.Second)
	}},
	{"its node's loss of power is seen late", "", func(t *tale) { t.open(); t.freezeItsNode(); t.closes(client.CloseBroken, 20*time.Second) }},
	{"it breaks after its node has thawed and spoken", staysOpen, func(t *tale) {
		t.open()
		t.freezeItsNode()
		t.say()
		t.closes(client.CloseBroken, 20*time.Second)
	}},
	{"it breaks long after a message to a node that was back", staysOpen, func(t *tale) {
		s := t.open()
		t.freezeItsNode()
		s.Sent = append(s.Sent, t.now+time.Second)
		t.closes(client.CloseBroken, 20*time.Second)
	}},
	{"a cut-off home closes its own", staysOpen, func(t *tale) { t.open(); t.cut("east"); t.closes(client.CloseLost, 12*time.Second) }},
	{"a short cut closes it", staysOpen, func(t *tale) { t.move("west"); t.open(); t.cut("west"); t.closes(client.CloseLost, 4*time.Second) }},
	{"it stalls", goesOn, func(t *tale) { s := t.open(); s.Sent = append(s.Sent, t.now); s.Ended += stall }},
	{"it outlives its actor", destroyCloses, func(t *tale) { s := t.open(); t.destroy(); s.Ended += 10 * time.Second }},
	{"a close overtakes a message", lastWords, func(t *tale) { s := t.open(); s.Sent = append(s.Sent, t.now); t.hangUp() }},
	{"the close hook runs before the client closes, for no cause", lastWords, func(t *tale) { t.closeEarly() }},
	{"the close hook runs before the client closes, at a frozen node", "", func(t *tale) {
		t.fault(nodeFroze, "east", "east-node-1")
		t.closeEarly()
	}},
	{"the close hook never runs", closeHookRuns, func(t *tale) { t.open(); t.readLast() }},
	{"the close hook is saved twice", closeHookRuns, func(t *tale) { t.open(); t.hangUp(); t.hangUp() }},
	{"a refused connect is accepted", noMeansNo, func(t *tale) {
		o, e := t.ask(connect), t.execute(connect, 0)
		refuse(o, "unavailable", false)
		e.Socket, e.Conn, t.conns[conn] = o.N, conn, ""
		t.call(get)
	}},
}
