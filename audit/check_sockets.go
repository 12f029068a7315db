package main

import (
	"maps"
	"slices"

	"berth.dev/berth/client"
)

// replayConns checks what a run found of its actor's connections, and applies what it did to them.
func (c *checker) replayConns(e *execution, conns map[string]connection) {
	own, known := conns[e.Conn]
	switch e.Method {
	case connect:
		if first := c.hooksOf[e.Conn][0]; known || first.Socket != 0 && first.Socket != e.Socket {
			c.accuse(connsKept, e, "a connection's ID was used again", first)
		}
	case message:
		c.judge(handledInOrder)
		if !known || own.closing || e.Number != own.received+1 {
			c.accuse(handledInOrder, e, "it is not the next message of an open connection", c.op(e.Socket))
		} else if fails := c.op(e.Socket).Socket; fails != nil && fails.Fails != 0 && e.Number > fails.Fails {
			c.accuse(handledInOrder, e, "it came after one that failed", c.op(e.Socket))
		}
	case closed:
		if !known {
			c.accuse(closeHookRuns, e, "the connection was never accepted, or has closed already")
		}
		delete(conns, e.Conn)
	}
	if known && e.Method != connect {
		c.judge(attachmentKept)
		if e.Attached != own.attachment {
			c.accuse(attachmentKept, e, "the attachment should be", own.attachment)
		}
	}
	c.checkListed(e, conns)

	if e.Attaches {
		own.attachment = e.Run
	}
	if e.Method == connect || e.Method == message {
		own.received = e.Number
		conns[e.Conn] = own
	}
	for _, p := range e.Posts {
		if conn, ok := conns[p.To]; ok && p.Close {
			conn.closing = true
			conns[p.To] = conn
		}
	}
}

func (c *checker) checkListed(e *execution, conns map[string]connection) {
	if c.void(e) {
		return
	}
	open := map[string]string{}
	for id, conn := range conns {
		switch _, listed := e.Conns[id]; {
		case conn.closing:
		case !listed && c.closeHookOverran(id):
			delete(conns, id)
		default:
			open[id] = conn.attachment
		}
	}
	if len(open)+len(e.Conns) > 0 {
		c.judge(connsKept)
	}
	if !maps.Equal(open, e.Conns) {
		c.accuse(connsKept, e, "the connections and their attachments should be", open)
	}
}

// closeHookOverran reports whether a connection may have closed with its hook's own writes dropped.
func (c *checker) closeHookOverran(conn string) bool {
	return slices.ContainsFunc(c.hooksOf[conn], func(e *execution) bool {
		return e.Method == closed && c.witness[e] == nil && (!c.timed || e.Void || e.Overdue)
	})
}

func (c *checker) checkSocket(o *op, l *life, homes stays) {
	s := o.Socket
	c.checkCloseCode(o, l, homes)
	if c.timed {
		c.checkSocketTime(o, l)
	}
	if len(s.Heard) == 0 {
		return
	}
	c.judge(heardInOrder)
	accepted := c.byRun[s.Heard[0].Run]
	if accepted == nil || accepted.Method != connect || accepted.Socket != o.N || accepted.ID != o.ID {
		c.violate(heardInOrder, "the first thing heard is not the greeting", o, s.Heard[0])
		return
	}
	c.checkHeard(o, accepted)
	if s.Code == client.CloseFailed {
		c.checkFailedSocket(o, accepted.Conn)
	}
	if c.timed {
		c.checkLastWords(o, accepted.Conn, l, homes)
	}
}

// checkHeard checks that a client heard some beginning of what the saved runs posted to it.
func (c *checker) checkHeard(o *op, accepted *execution) {
	s, conn := o.Socket, accepted.Conn
	rest, outlasted := s.Heard, map[string]bool{}
	if slices.ContainsFunc(rest, func(h heard) bool { return c.byRun[h.Run] != nil && c.byRun[h.Run].Failed }) {
		return // sentIsSaved has said so
	}
	defer func() {
		for what := range outlasted {
			c.checked["sockets that outlasted "+what]++
		}
	}()
	last := accepted
	for e := accepted; e != nil && (e.Method != closed || e.Conn != conn); e = c.next[e] {
		for i, p := range e.Posts {
			switch {
			case p.To != "" && p.To != conn || p.Except == conn:
				continue
			case p.Close && len(rest) == 0 && (s.Code != kicked || s.Reason == e.Run):
				return
			case len(rest) == 0 && s.Code != kicked:
				return
			case len(rest) == 0:
				c.violate(heardInOrder, "the actor's close came before all that it had sent", o, e)
				return
			case p.Close || rest[0].Run != e.Run || rest[0].Index != i || rest[0].Size != p.Size:
				c.violate(heardInOrder, o, "should next have heard from", e, "but", rest[0], c.byRun[rest[0].Run])
				return
			}
			c.judge(heardInOrder)
			if p.To == "" {
				c.checked["broadcasts heard"]++
			}
			if e.Generation != last.Generation {
				outlasted[c.between(last, e)] = true
			}
			rest, last = rest[1:], e
		}
	}
	if len(rest) > 0 {
		c.violate(heardInOrder, "it heard more than was sent to it", o, rest[0], c.byRun[rest[0].Run])
	} else if s.Code == kicked {
		c.violate(properClose, "the actor did not close it", o)
	}
}

// between names what came between two runs of different generations.
func (c *checker) between(a, b *execution) string {
	switch {
	case a.DC != b.DC:
		return "a move"
	case c.during(a.At, b.At, func(f *fault) bool { return f.Process == a.Host && f.Start > a.At }):
		return "their host"
	}
	return "a sleep or reschedule"
}
