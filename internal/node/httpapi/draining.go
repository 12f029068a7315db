package httpapi

import "github.com/gorilla/websocket"

// sendingSocket is a connection that can tell what arrival.Sending does.
type sendingSocket interface {
	Sending() (acknowledged uint64, waiting bool)
}

// draining follows a client through TCP's send buffer, in which a ping may wait behind messages.
type draining struct {
	socket       sendingSocket // nil if the connection cannot tell
	acknowledged uint64
	waiting      bool
}

func drainingOf(ws *websocket.Conn) draining {
	socket, _ := hijackedOf(ws).beneath().(sendingSocket)
	return draining{socket: socket}
}

// advanced reports whether the client has made room for bytes that were waiting at the last call.
// Acknowledgements alone show nothing, since a frozen client's kernel sends them until its buffer is full.
func (d *draining) advanced() bool {
	if d.socket == nil {
		return false
	}
	before := *d
	d.acknowledged, d.waiting = d.socket.Sending()
	return before.waiting && d.acknowledged > before.acknowledged
}
