package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
)

// From RFC 6455.
const finalBit, maskBit, opcodeClose, opcodePong = 0x80, 0x80, 0x08, 0x0a

// controls writes a WebSocket's closes and pongs. The library would give each five seconds and then hang up, though
// on a slow link, or to an actor that is behind, the message ahead of it may rightly take longer.
type controls struct {
	raw     net.Conn
	turn    chan struct{} // a lock on writing, so that no frame lands inside a message
	ponging atomic.Bool
}

func newControls(raw net.Conn) *controls { return &controls{raw: raw, turn: make(chan struct{}, 1)} }

// onPing answers without holding up the reader, and returns false so that the library does not answer too.
func (c *controls) onPing(_ context.Context, payload []byte) bool {
	if c.ponging.CompareAndSwap(false, true) { // else the pong that is waiting shows just as well that the client is alive
		go func(payload []byte) {
			defer c.ponging.Store(false)
			c.write(opcodePong, payload)
		}(bytes.Clone(payload))
	}
	return false
}

// write takes a payload of at most 125 bytes.
func (c *controls) write(opcode byte, payload []byte) {
	var mask [4]byte
	rand.Read(mask[:])
	frame := append([]byte{finalBit | opcode, maskBit | byte(len(payload))}, mask[:]...)
	for i, b := range payload {
		frame = append(frame, b^mask[i%len(mask)])
	}
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	_, _ = c.raw.Write(frame) // the reader sees a failure too
}
