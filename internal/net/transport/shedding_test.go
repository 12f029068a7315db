package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// mute is a driver that leaves what is sent in the connection's queue.
type mute struct{ driver }

func (mute) wake()  {}
func (mute) hurry() {}

func TestOnlyTheLargeCallsAreRefusedHoweverTheyAreCut(t *testing.T) {
	const room = 4 << 20
	var sent []byte
	for i, size := range []int{10, 40 << 10, 300 << 10, 10, 40 << 10, 10} {
		f := request(uint64(i+1), size)
		f.Shard = wire.Shard(i + 1)
		sent = f.Append(sent)
	}
	for name, lacksMemory := range map[string]bool{"no memory": true, "no time": false} {
		for _, piece := range []int{5, 1000, len(sent)} {
			budget := limit.NewBudget(1e-6)
			_ = budget.Pay(t.Context(), "another", time.Millisecond) // which leaves it in debt for a quarter of an hour
			account := limit.NewAccount(limit.NewPool(room), budget)
			if lacksMemory {
				account.TryReserve(room)
			}
			_, far := net.Pipe()
			c := newBareConn(far)
			c.tls, c.socket.driven, c.driver = noCipher{c.socket}, true, mute{}
			c.externalConn.meet(wire.Hello_CLIENT, false)
			c.ChargeTo(account)
			var delivered, refused []uint64
			c.receive = func(f wire.Frame) { delivered = append(delivered, f.Body.(*wire.Request).Seq) }

			neverStale := int64(clock.Now() + time.Hour)
			for some := range slices.Chunk(sent, piece) {
				c.echoed.Store(neverStale)
				_, err := c.open(some)
				for errors.Is(err, errUnpaid) {
					c.echoed.Store(int64(clock.Now() - shedAt))
					if err = c.settle(); err == nil {
						c.echoed.Store(neverStale)
						_, err = c.resume()
					}
				}
				if err != nil {
					t.Fatal(err)
				}
			}

			var replies decoder
			for queue := bytes.NewReader(c.queue); ; {
				f, err := replies.read(queue, wire.MaxFrame)
				if err != nil {
					break
				}
				if m := f.Body.(*wire.Reply); m.Error.GetCode() == wire.CodeOverloaded && !m.Error.Maybe && uint64(f.Shard) == m.Seq {
					refused = append(refused, m.Seq)
				}
			}
			if !slices.Equal(delivered, []uint64{1, 4, 6}) || !slices.Equal(refused, []uint64{2, 3, 5}) {
				t.Errorf("%s, in pieces of %d: %v were delivered, and %v refused", name, piece, delivered, refused)
			}
			if m := &c.externalConn.meter; m.reserved != 0 || m.debt != 0 || !lacksMemory && !account.TryReserve(room) {
				t.Errorf("%s, in pieces of %d: the refused calls are still charged", name, piece)
			}
		}
	}
}

// A connection that owes time waits at its next frame, however short or odd that is.
func FuzzAFrameThatHasToWait(f *testing.F) {
	call := request(1, 10).Append(nil)
	for _, frames := range [][]byte{{0, 0, 0, 0}, {0, 0, 0, 1, 0}, call, slices.Concat([]byte{0, 0, 0, 0}, call[wire.LengthSize:])} {
		f.Add(frames, uint16(0), uint16(1000))
	}
	f.Add(request(1, 40<<10).Append(nil)[:wire.RequestHead], uint16(41<<10), uint16(2))
	f.Fuzz(func(t *testing.T, frames []byte, zeros, piece uint16) {
		budget := limit.NewBudget(1e-6)
		_ = budget.Pay(t.Context(), "another", time.Millisecond) // which leaves it in debt for a quarter of an hour
		_, far := net.Pipe()
		c := newBareConn(far)
		c.tls, c.socket.driven, c.driver, c.receive = noCipher{c.socket}, true, mute{}, ignore
		c.externalConn.meet(wire.Hello_CLIENT, false)
		c.ChargeTo(limit.NewAccount(limit.NewPool(4<<20), budget))
		m := &c.externalConn.meter
		m.debt, m.shedding.begun = 2*maxDebt, true
		var err error
		for some := range slices.Chunk(slices.Concat(frames, make([]byte, zeros)), int(piece)+1) {
			c.echoed.Store(int64(clock.Now() + time.Hour))
			for _, err = c.open(some); errors.Is(err, errUnpaid); {
				length, _, _ := c.in.peek(m.maxFrame)
				alive, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond) // only a refusal ends the wait sooner
				c.alive = alive
				c.echoed.Store(int64(clock.Now() - shedAt))
				err = c.settle()
				if cancel(); err == nil && length <= limit.Small {
					t.Fatalf("a frame of %d bytes was refused as a large call", length)
				} else if err == nil {
					c.echoed.Store(int64(clock.Now() + time.Hour))
					_, err = c.resume()
				}
			}
			if err != nil {
				return
			}
		}
	})
}
