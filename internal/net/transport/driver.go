package transport

import (
	"errors"
	"runtime"

	"berth.dev/berth/internal/base/clock"
)

// driver moves a connection's bytes.
type driver interface {
	// wake has it call seal soon.
	wake()
	// listen has it call open with whatever arrives. It may block until the connection ends.
	listen()
	// drop closes the socket. It may be repeated.
	drop()
}

// plainDriver has two goroutines of its own. It works on any system and any net.Conn, at the price of more wake-ups.
type plainDriver struct {
	conn  *Conn
	woken chan struct{}
}

func newPlainDriver(c *Conn) driver {
	d := &plainDriver{conn: c, woken: make(chan struct{}, 1)}
	go d.write()
	return d
}

func (d *plainDriver) wake() {
	select {
	case d.woken <- struct{}{}:
	default:
	}
}

func (d *plainDriver) write() {
	defer close(d.conn.written)
	var (
		buf  []byte
		used usage
	)
	for range d.woken {
		runtime.Gosched() // whoever is ready to run may have more to send
		sealed, last, err := d.conn.seal(buf[:0], clock.Now())
		if buf = sealed; used.wasteful(len(buf), cap(buf)) {
			buf = nil
		}
		if err == nil && len(sealed) > 0 {
			_, err = d.conn.socket.Conn.Write(sealed)
		}
		d.conn.recycle()
		if err != nil {
			d.conn.abort(err)
		}
		if err != nil || last {
			return
		}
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
		} else if n, err = d.conn.socket.Conn.Read(buf); n > 0 {
			_, err = d.conn.open(buf[:n])
		}
	}
	d.conn.abort(err)
}

func (d *plainDriver) drop() { d.conn.socket.drop() }
