package transport

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/wire"
)

// assemblies are the decoders in which fragments are put together. A connection has one only while a frame is incomplete.
var assemblies = sync.Pool{New: func() any { return new(decoder) }}

// nextFromNode is decoder.next for a link that has classes.
func (c *Conn) nextFromNode() (f wire.Frame, ok bool, err error) {
	for !ok && err == nil {
		_, frame, _ := c.in.peek(wire.MaxFrame) // next reports any error
		fragment, isFragment := wire.ParseFragment(frame)
		if !isFragment {
			return c.in.next(wire.MaxFrame)
		}
		c.in.start += wire.LengthSize + len(frame)
		f, ok, err = assemble(&c.incomplete[fragment.Class], fragment.Data)
		// The fragment left after the ping of the newest echo, and its frame was sent its Age before that.
		if age := time.Duration(c.heard.Load()-c.echoed.Load()) + fragment.Age; ok && age >= f.MaxAge() {
			ok = false
		}
	}
	return f, ok, err
}

// assemble adds a fragment to a frame, and returns that if it is now complete.
func assemble(incomplete **decoder, data []byte) (wire.Frame, bool, error) {
	if *incomplete == nil {
		*incomplete = assemblies.Get().(*decoder)
	}
	d := *incomplete
	d.buf = append(d.buf, data...)
	length, frame, err := d.peek(wire.MaxFrame)
	switch {
	case err != nil:
		return wire.Frame{}, false, err
	case frame == nil:
		d.buf = slices.Grow(d.buf, wire.LengthSize+length-len(d.buf))
		return wire.Frame{}, false, nil
	case len(d.buf) > wire.LengthSize+length:
		return wire.Frame{}, false, fmt.Errorf("%w: a fragment goes on past the end of its frame", errProtocol)
	}
	f, err := d.take(frame, wire.ParseFrame)
	d.buf, d.start, *incomplete = d.buf[:0], 0, nil
	assemblies.Put(d)
	return f, err == nil, err
}
