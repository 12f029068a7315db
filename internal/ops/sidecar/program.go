package sidecar

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/release"
)

// protocol rises with any change to the frames that the other side cannot ignore. sdk/python/berth/_link.py has the same.
const protocol = 1

// descriptorVariable tells the process that was started which of its descriptors is the socket.
const descriptorVariable = "BERTH_SIDECAR_FD"

// program is the process at the other end of a link.
type program struct {
	link  *link
	kinds []actor.Kind
	// ahead is at most how far the program's clock is ahead of the host's.
	ahead time.Duration

	numbers atomic.Uint64
	scopes  table[*scope]
	states  stateTags
	late    lateSends
	memory  *actor.Local[*memory]

	pongs chan struct{}
	// other takes the requests that belong to no scope. It must not block.
	other func(*request)
	// ended is closed once the link has, and err then says why.
	ended chan struct{}
	err   error
}

// greet waits for the program to describe itself, and then serves its requests until the link ends.
func greet(conn net.Conn, other func(*request)) (*program, error) {
	p := &program{link: newLink(conn), other: other, pongs: make(chan struct{}, 1), ended: make(chan struct{})}
	hello, err := p.link.read()
	if err != nil {
		return nil, err
	}
	if hello.Op != "hello" || hello.Number != protocol {
		return nil, fmt.Errorf("the program's package berth is of release %.32s, and speaks protocol %d, but this command is of release %s, and speaks %d: install both from one release",
			hello.Name, hello.Number, release.Number, protocol)
	}
	var specs []kindSpec
	if err := json.Unmarshal(hello.part(0), &specs); err != nil {
		return nil, fmt.Errorf("the program's kinds of actor: %w", err)
	}
	for _, spec := range specs {
		p.kinds = append(p.kinds, p.define(spec))
	}
	p.ahead, p.memory, p.late.queue = hello.duration()-clock.Now(), actor.NewLocal(p.newMemory), newInbox[func()]()
	go p.late.queue.each(p.ended, func(send func()) { send() })
	go p.listen()
	return p, nil
}

func (p *program) listen() {
	defer close(p.ended)
	for {
		r, err := p.link.read()
		if p.err = err; err != nil {
			return
		}
		switch s, open := p.scopes.get(r.Scope); {
		case r.Op == "pong":
			if p.scopes.remove(r.Released...); r.Of != 0 {
				p.excuseOthers(r.Of, min(r.Seconds, 2*pingEvery.Seconds())) // a longer silence has paused the host
			}
			select {
			case p.pongs <- struct{}{}:
			default:
			}
		case r.Op == "late":
			p.sendLate(r, s)
		case open:
			r.after = p.late.last
			s.requests.put(r)
		case r.Scope == 0:
			p.other(r)
		default:
			slog.Debug("a request came after its scope had ended", "op", r.Op)
		}
	}
}

// excuseOthers gives handlers back the time for which one of them has kept the event loop, while it went on reading.
func (p *program) excuseOthers(holder uint64, seconds float64) {
	for _, s := range p.scopes.all() {
		select {
		case <-s.ended:
		default:
			if s.ctx != nil && s.number != holder {
				s.requests.put(&request{Op: "held_up", Seconds: seconds})
			}
		}
	}
}

// ping never blocks, though the socket may be full. Its answer comes from the program's event loop.
func (p *program) ping() { go p.link.send(notice{Op: "ping"}) }
