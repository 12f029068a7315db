package transport

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
)

// driver moves a connection's bytes.
type driver interface {
	// wake has it call seal soon.
	wake()
	// hurry is wake, but ahead of the process's other work.
	hurry()
	// listen has it call open with whatever arrives. It may block until the connection ends.
	listen()
	// drop closes the socket. It may be repeated.
	drop()
}

// plainDriver has two goroutines of its own. It works on any system and any net.Conn, at the price of more wake-ups.
type plainDriver struct {
	conn   *Conn
	socket io.ReadWriter
	woken  chan struct{}

	writing sync.Mutex // held by the goroutine that writes, or by flush
	buf     []byte
	used    usage
	unsent  []byte // the end of buf
	last    bool   // nothing will follow it
	err     error
}

func newPlainDriver(c *Conn) driver {
	d := &plainDriver{conn: c, socket: withRawCalls(c.socket.Conn), woken: make(chan struct{}, 1)}
	go d.write()
	return d
}

func (d *plainDriver) wake() {
	select {
	case d.woken <- struct{}{}:
	default:
	}
}

func (d *plainDriver) hurry() { d.wake() }

func (d *plainDriver) write() {
	defer close(d.conn.written)
	for range d.woken {
		runtime.Gosched() // whoever is ready to run may have more to send
		d.writing.Lock()
		d.send(d.socket.Write) // what a flush has left
		time.Sleep(d.conn.untilWrite(clock.Now()))
		d.seal()
		d.send(d.socket.Write)
		if d.err != nil {
			d.conn.abort(d.err)
		}
		if d.err != nil || d.last {
			return // with the lock, so that nobody else writes
		}
		d.writing.Unlock()
	}
}

// flush is wake, but writes on the caller's goroutine as much as it can without waiting.
func (d *plainDriver) flush() {
	socket, ok := d.socket.(interface{ writeNow([]byte) (int, error) })
	if !ok || !d.writing.TryLock() {
		d.wake()
		return
	}
	defer d.writing.Unlock()
	held := len(d.unsent) > 0 || d.conn.untilWrite(clock.Now()) > 0
	if !held {
		d.seal()
		d.send(socket.writeNow)
	}
	if held || len(d.unsent) > 0 || d.err != nil || d.last {
		d.wake()
	}
}

func (d *plainDriver) seal() {
	if d.err != nil || d.last {
		return
	}
	d.unsent, d.last, d.err = d.conn.seal(d.buf[:0], clock.Now())
	if d.buf = d.unsent; d.used.wasteful(len(d.buf), cap(d.buf)) {
		d.buf = nil
	}
}

func (d *plainDriver) send(write func([]byte) (int, error)) {
	if d.err != nil || len(d.unsent) == 0 {
		return
	}
	var n int
	n, d.err = write(d.unsent)
	if d.unsent = d.unsent[n:]; len(d.unsent) == 0 {
		d.unsent = nil
		d.conn.recycle()
	}
}

func (d *plainDriver) listen() {
	defer close(d.conn.ended)
	defer d.conn.stopReading()
	buf := make([]byte, 2*maxRecord)
	_, err := d.conn.open(nil) // frames may have come with the greeting
	for err == nil || errors.Is(err, errUnpaid) {
		var n int
		if err != nil {
			if err = d.conn.settle(); err == nil {
				_, err = d.conn.resume()
			}
		} else if n, err = d.socket.Read(buf); n > 0 {
			_, err = d.conn.open(buf[:n])
		}
	}
	d.conn.abort(err)
}

func (d *plainDriver) drop() { d.conn.socket.drop() }
