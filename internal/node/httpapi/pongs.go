package httpapi

import (
	"sync"
	"time"
)

// pongEvery is well under the time for which WebSocket libraries wait for a pong.
const pongEvery = 3 * time.Second

// pongs are sent unasked while a socket's reader waits for its actor, since a ping may be among what it has yet to read.
// RFC 6455 allows that. They need no answer, so a client that reads slowly is none the worse.
type pongs struct {
	write func() error // set before the socket is read

	mu           sync.Mutex
	waiting, due bool
}

// begin and end enclose a wait of the reader.
func (p *pongs) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting = true; !p.due {
		p.due = true
		time.AfterFunc(pongEvery, p.send)
	}
}

func (p *pongs) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = false
}

func (p *pongs) send() {
	if p.write() != nil {
		return // the socket has closed
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due = p.waiting; p.due {
		time.AfterFunc(pongEvery, p.send)
	}
}
