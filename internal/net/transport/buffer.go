package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

const (
	// maxRecord is the most that TLS seals, and opens, in one piece.
	maxRecord = 16 << 10
	// minBuffer is what an idle connection may keep in each of its buffers.
	minBuffer = 2 << 10
	// A buffer is given up once it has been mostly empty so many times in a row, and for so long. Pings alone get there
	// in eight seconds. By the count alone, a busy connection would grow its buffers again many times a second.
	maxWait, leastWait = 32, time.Second
)

var errProtocol = errors.New("the peer does not speak Berth's protocol")

// usage notices when a buffer has outlived the burst that it grew for.
type usage struct {
	slack int
	since time.Duration // when that was half of maxWait
}

// wasteful notes one use of a buffer, and reports whether to give it up.
func (u *usage) wasteful(used, capacity int) bool {
	if capacity <= minBuffer || used > capacity/16 {
		u.slack = 0
		return false
	}
	switch u.slack++; {
	case u.slack == maxWait/2:
		u.since = clock.Now()
	case u.slack%maxWait == 0 && clock.Now()-u.since >= leastWait:
		u.slack = 0
		return true
	}
	return false
}

// poison overwrites bytes that nothing may use any more, so that whatever still does gets garbage at once, and not now and then
// another caller's bytes. It costs a pass over every frame, so only builds with the race detector do it, as most tests are.
// See journal/waking-on-packets.md.
func poison(spent []byte) {
	if poisons && len(spent) > 0 {
		spent[0] = 0xdb
		for n := 1; n < len(spent); n *= 2 {
			copy(spent[n:], spent[:n])
		}
	}
}

// decoder cuts a stream of bytes into frames.
type decoder struct {
	buf   []byte
	start int // buf[start:] has yet to be decoded
	used  usage
}

// read returns the next frame, if it is no longer than limit.
func (d *decoder) read(r io.Reader, limit int) (wire.Frame, error) {
	return d.readWith(r, limit, wire.ParseFrame)
}

func (d *decoder) readWith(r io.Reader, limit int, parse func([]byte) (wire.Frame, error)) (wire.Frame, error) {
	for {
		_, frame, err := d.peek(limit)
		if frame != nil {
			return d.take(frame, parse)
		}
		if err == nil {
			err = d.fill(r)
		}
		if err != nil {
			return wire.Frame{}, err
		}
	}
}

// next returns a frame if the whole of one has been read.
func (d *decoder) next(limit int) (f wire.Frame, ok bool, err error) {
	_, frame, err := d.peek(limit)
	if frame == nil {
		return f, false, err
	}
	f, err = d.take(frame, wire.ParseFrame)
	return f, err == nil, err
}

// peek returns the next frame's length once that has been read, and what follows the length once all of it has.
func (d *decoder) peek(limit int) (length int, frame []byte, _ error) {
	rest := d.buf[d.start:]
	if len(rest) < wire.LengthSize {
		return 0, nil, nil
	}
	announced := binary.BigEndian.Uint32(rest)
	if announced > uint32(limit) {
		return 0, nil, fmt.Errorf("%w: a frame of %d bytes exceeds the limit of %d", errProtocol, announced, limit)
	}
	length, rest = int(announced), rest[wire.LengthSize:]
	if len(rest) < length {
		return length, nil, nil
	}
	return length, rest[:length], nil
}

// take decodes the frame that peek has returned.
func (d *decoder) take(frame []byte, parse func([]byte) (wire.Frame, error)) (wire.Frame, error) {
	d.start += wire.LengthSize + len(frame)
	f, err := parse(frame)
	poison(frame)
	if err != nil {
		return wire.Frame{}, fmt.Errorf("%w: %w", errProtocol, err)
	}
	return f, nil
}

// resize makes the buffer just large enough for so many bytes, or else for what it holds.
func (d *decoder) resize(size int) {
	rest := d.buf[d.start:]
	if size = max(size, len(rest), minBuffer); size != cap(d.buf) {
		d.buf, d.start = append(make([]byte, 0, size), rest...), 0
	}
	d.used = usage{} // or fill would shrink it again while a large frame trickles in
}

// fill reads once. The buffer grows with the bytes that arrive, never with the length that a peer announces.
func (d *decoder) fill(r io.Reader) error {
	rest := d.buf[d.start:]
	switch {
	case len(d.buf) == cap(d.buf) && (cap(d.buf) < 2*maxRecord || len(rest) > cap(d.buf)/2):
		d.buf = append(make([]byte, 0, max(2*cap(d.buf), minBuffer)), rest...)
	case d.used.wasteful(len(d.buf), cap(d.buf)):
		d.buf = append(make([]byte, 0, max(2*len(rest), minBuffer)), rest...)
	case d.start > 0:
		d.buf = append(d.buf[:0], rest...)
	}
	d.start = 0

	n, err := r.Read(d.buf[len(d.buf):cap(d.buf)])
	d.buf = d.buf[:len(d.buf)+n]
	if n > 0 {
		return nil // TLS repeats its error at the next read, after these bytes have been decoded
	}
	return err
}
