package httpapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// maxLargeMessageTime is how long a client has for the rest of a message, once that has passed wire.MaxPost.
const maxLargeMessageTime = 2 * time.Minute

// readRest reads a message whose start has turned out to be over wire.MaxPost. The start is reserved, and so are as many bytes as it returns.
//
// Nothing tells how long the message will be, so memory is reserved as it comes. Readers that each hold a part could then wait for
// each other. So one at a time in a namespace goes on without reserving, and keeps that right until its message has been handled.
func (s *socket) readRest(start []byte, rest io.Reader) (data []byte, reserved int, err error) {
	account, chunks, size := s.meter.account(), [][]byte{start}, len(start)
	reserved, overdrawn := size, false
	s.awaitHandled()
	s.unfinished.Reset(maxLargeMessageTime)
	for err == nil && size <= wire.MaxMessage {
		switch {
		case overdrawn:
		case !account.Tight() && account.TryReserve(wire.PieceBytes):
			reserved += wire.PieceBytes
		default:
			overdrawn, err = true, s.meter.wait(s.overdraw)
		}
		if err != nil || !s.meter.pay(2*wire.PieceBytes*limit.BulkBytePrice) {
			err = errNoRoom
			break
		}
		var chunk []byte
		chunk, err = readChunk(payload{rest, s.meter})
		chunks, size = append(chunks, chunk), size+len(chunk)
		s.heard.Store(true) // its answer to a ping is behind the message
	}
	if size > wire.MaxMessage {
		err = &http.MaxBytesError{Limit: wire.MaxMessage}
	}
	if err != io.EOF { //nolint:errorlint // an error that only wraps it is of a connection that broke
		account.Release(reserved)
		s.tellReader(s.repay)
		return nil, 0, err
	}
	return bytes.Join(chunks, nil), reserved, nil
}

// readChunk is not io.ReadFull, which reports the end of a message as it does a connection that broke.
func readChunk(r io.Reader) (chunk []byte, err error) {
	chunk = make([]byte, 0, wire.PieceBytes)
	for err == nil && len(chunk) < cap(chunk) {
		var n int
		n, err = r.Read(chunk[len(chunk):cap(chunk)])
		chunk = chunk[:len(chunk)+n]
	}
	return chunk, err
}

// awaitHandled waits for the client's earlier messages, so that a socket has one large one at most, and that is the next to be Handled.
func (s *socket) awaitHandled() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && !s.disconnected && s.unhandled > 0 {
		s.readable.Wait()
	}
}

func (s *socket) overdraw(ctx context.Context) error {
	select {
	case s.backlog.overdraft <- struct{}{}:
		s.tellReader(func() { s.overdrawn = true })
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// repay needs the lock.
func (s *socket) repay() {
	if s.overdrawn {
		s.overdrawn = false
		<-s.backlog.overdraft
	}
}

// Hold implements sockets.Client.
func (s *socket) Hold(post *wire.Post) (release func()) {
	if !s.backlog.hold(post) {
		return nil
	}
	return func() { s.backlog.release(post) }
}
