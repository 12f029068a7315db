package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// maxTransfer is the most that a driver reads or writes at once.
	maxTransfer = 256 << 10
	// maxDebt is how much CPU time a connection may owe before it has to pay.
	maxDebt = time.Millisecond
	// maxInlineDecoding is the price above which a frame is left for settle to decode.
	maxInlineDecoding = 4 * time.Millisecond
	// A debt that took this long to build up is forgiven, so that an honest connection never waits because of its pings.
	forgiveAfter = 10 * time.Second
)

// errUnpaid means that a connection must not be read further until Conn.settle has returned.
var errUnpaid = errors.New("the connection has to wait for its account")

// meter charges an external connection's frames to its account, each before it is decoded, and a large one before it is even read.
// Whoever reads the connection owns it. A small frame of ordinary content costs nothing, and takes no lock.
type meter struct {
	account              *limit.Account
	maxFrame, maxDecoded int

	debt   time.Duration
	paidAt time.Duration

	// These are about the next frame.
	wanted    int // the memory to reserve for it
	reserved  int
	footprint wire.Footprint // once it has been measured
	decoded   *decoded       // if settle has done that
	shedding  shedding
}

type decoded struct {
	frame wire.Frame
	err   error
}

// ChargeTo names the account of a client or host that has dialled. It must precede Run.
func (c *Conn) ChargeTo(account *limit.Account) { c.externalConn.meter.account = account }

// Charge counts CPU time that an external connection's frame has wasted. Only Run's receive may call it.
func (c *Conn) Charge(price time.Duration) { c.externalConn.meter.debt += price }

// next is decoder.next for an external connection. After errUnpaid it goes on with the same frame.
func (m *meter) next(d *decoder) (f wire.Frame, ok bool, err error) {
	if done := m.decoded; done != nil {
		m.decoded = nil
		return done.frame, done.err == nil, done.err
	}
	m.shedding.skip(d)
	length, frame, err := d.peek(m.maxFrame)
	if err != nil {
		return f, false, err
	}
	if length > limit.Small && m.wanted == 0 {
		if m.shedding.lacksHead(d) {
			return f, false, nil
		}
		m.wanted = length + maxTransfer // the second part is for what has been read ahead, should it have to wait
		m.debt += time.Duration(length) * limit.BulkBytePrice
		if !m.account.TryReserve(m.wanted) {
			return f, false, errUnpaid
		}
		m.reserved = m.wanted
		if !m.tryPay() {
			return f, false, errUnpaid
		}
	}
	if frame == nil {
		if length > limit.Small {
			d.resize(wire.LengthSize + length)
		}
		return f, false, nil
	}
	if m.footprint.Bytes == 0 {
		if m.footprint, err = wire.Measure(frame, m.maxDecoded); err != nil {
			return f, false, fmt.Errorf("%w: %w", errProtocol, err)
		}
		price := decodingPrice(length, m.footprint)
		m.debt += price
		if price > maxInlineDecoding || m.debt >= maxDebt && !m.forgive() && !m.tryPay() {
			return f, false, errUnpaid
		}
	}
	f, err = m.decode(d, frame)
	return f, err == nil, err
}

func (m *meter) decode(d *decoder, frame []byte) (wire.Frame, error) {
	f, err := d.take(frame, m.footprint.Parse)
	m.debt += handlingPrice(f.Body)
	m.finishFrame(d)
	return f, err
}

// decodingPrice leaves free as much as an ordinary frame grows when it is decoded.
func decodingPrice(length int, p wire.Footprint) time.Duration {
	free := min(1<<10+8*length, limit.Small)
	return time.Duration(max(0, p.Bytes-length-free)) * limit.DecodedBytePrice
}

// handlingPrice is for the frames that no other limit counts.
func handlingPrice(body wire.Message) time.Duration {
	switch body.(type) {
	case *wire.Ping:
		return limit.PingPrice
	case *wire.Refresh:
		return limit.TokenPrice
	case nil, *wire.Welcome: // the first is of an unknown kind
		return limit.RefusalPrice
	}
	return 0
}

func (m *meter) forgive() bool {
	now := clock.Now()
	if m.debt >= 2*maxDebt || now-m.paidAt < forgiveAfter {
		return false
	}
	m.debt, m.paidAt = 0, now
	return true
}

func (m *meter) tryPay() bool {
	if !m.account.TryPay(m.debt) {
		return false
	}
	m.debt, m.paidAt = 0, clock.Now()
	return true
}

// finishFrame gives back the frame's memory. A buffer that was kept for the next large frame would be counted nowhere.
func (m *meter) finishFrame(d *decoder) {
	if m.wanted > 0 && cap(d.buf) > 2*limit.Small {
		d.resize(0)
	}
	m.account.Release(m.reserved)
	m.wanted, m.reserved, m.footprint = 0, 0, wire.Footprint{}
}

// readSize is how much the driver may read ahead. What it has read stays in memory while the connection waits for room.
func (c *Conn) readSize() int {
	if m := &c.externalConn.meter; c.externalConn.is && m.reserved == 0 && m.account.Tight() {
		return maxRecord
	}
	return maxTransfer
}

// await waits until the account has room and time for the next frame.
func (m *meter) await(ctx context.Context) error {
	if m.reserved == 0 {
		m.wanted = max(m.wanted, maxTransfer)
		if err := m.account.Reserve(ctx, m.wanted); err != nil {
			return err
		}
		m.reserved = m.wanted
	}
	if err := m.account.Pay(ctx, m.debt); err != nil {
		return err
	}
	m.debt, m.paidAt = 0, clock.Now()
	return nil
}

// settle waits until the next frame has been paid for or refused, or the connection closes.
func (c *Conn) settle() error {
	m := &c.externalConn.meter
	length, _, _ := c.in.peek(m.maxFrame)                                     // which has been checked
	if m.shedding.allowed && length > limit.Small && m.footprint.Bytes == 0 { // a large frame has yet to be read
		if shard, seq, ok := wire.PeekRequest(c.in.buf[c.in.start:]); ok {
			return c.admitOrShed(shard, seq, length)
		}
	}
	if err := m.await(c.alive); err != nil {
		return err
	}
	// A frame that has had to wait is decoded here. On the loop, a costly one would keep every other
	// socket from being read: 60 ms for a Save of 460,000 entries.
	if m.footprint.Bytes > 0 {
		_, frame, _ := c.in.peek(m.maxFrame) // it has been measured, so it is whole
		m.decoded = new(decoded)
		m.decoded.frame, m.decoded.err = m.decode(&c.in, frame)
	}
	return nil
}

// resume follows settle, and goes on as open does.
func (c *Conn) resume() (frames int, _ error) {
	if c.stale(clock.Now()) { // frames that were decrypted before the wait have aged too
		return 0, ErrStale
	}
	return c.open(c.socket.unread)
}

// stopReading is the last that a driver does with the meter.
func (c *Conn) stopReading() {
	if m := &c.externalConn.meter; m.reserved > 0 {
		m.account.Release(m.reserved)
		m.reserved = 0
	}
}
