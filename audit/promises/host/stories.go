//go:build linux

package main

import (
	"os"
	"strings"

	"berth.dev/berth/actor"
)

// stories makes every handler log the alarms and connections that it finds, and what it does to them. ../storychecks.go compares those.
var stories = os.Getenv("AUDIT_STORIES") != ""

// kicked is the code of an actor's own close, whose reason is the write that made it.
const kicked = 4001

func alarmEntry(name string) string    { return "alarm " + name }
func connEntry(conn actor.Conn) string { return "conn " + conn.ID() }

// look notes each alarm's payload, and each connection's attachment.
func (e *exec) look(c *actor.Context) {
	found := map[string]string{}
	for _, a := range c.Alarms() {
		found[alarmEntry(a.Name)] = string(a.Payload)
	}
	for conn := range c.Conns() {
		found[connEntry(conn)] = string(conn.Attachment())
	}
	if c.Err() == nil { // a handler that was given up on is shown nothing
		e.Found, e.Owes = found, len(found) > 0
	}
}

// had notes what a hook is for, which the lists leave out or already have. An empty value means that it was not there.
func (e *exec) had(entry, value string) {
	if delete(e.Found, entry); e.Found != nil && value != "" {
		e.Found[entry] = value
	}
}

// leaves notes a change. An empty value removes the entry.
func (e *exec) leaves(entry, value string) {
	if stories {
		e.Changes = map[string]string{entry: value}
	}
}

// nameOf returns a socket's name, with which its attachment begins.
func nameOf(conn actor.Conn) string {
	name, _, _ := strings.Cut(string(conn.Attachment()), " ")
	return name
}

// obey does what a message asks of its own connection, after the broadcast of its write.
func obey(c *actor.Context, conn actor.Conn, o order, head string) {
	if o.Attaches {
		conn.Attach([]byte(o.Name + " " + head))
	}
	if o.Closes {
		conn.Close(kicked, head)
		c.Broadcast(aside("ephemeral", head, kicked)) // only the others may hear it
	}
}
