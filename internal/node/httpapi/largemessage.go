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

const (
	// maxLargeMessageTime is how long a client has for the rest of a message, once that has passed wire.MaxPost.
	maxLargeMessageTime = 2 * time.Minute
	// retryRoom is how often such a message looks for room while it has none.
	retryRoom = 10 * time.Millisecond
)

// readRest reads a message whose start has turned out to be over wire.MaxPost. The start is reserved, and so are as many bytes as it returns.
//
// Nothing tells how long the message will be, so memory is reserved as it comes. Readers that each hold a part could then wait for
// each other. So one at a time in a namespace goes on without reserving, and keeps that right until its message has been handled.
func (s *socket) readRest(start []byte, rest io.Reader) (data []byte, reserved int, err error) {
	account, chunks, size := s.meter.account(), [][]byte{start}, len(start)
	reserved, overdrawn := size, false
	s.unfinished.Stop() // the wait for the actor is not the client's fault
	s.awaitHandled()
	s.unfinished.Reset(maxLargeMessageTime)
	for err == nil && size <= wire.MaxMessage {
		if !overdrawn {
			switch overdrawn, err = s.reservePiece(account); {
			case overdrawn: // it may be slow, and the others now have only the account
				account.Release(reserved - len(start))
				reserved = len(start)
			case err == nil:
				reserved += wire.PieceBytes
			}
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
	for !s.closed && !s.disconnected && s.unhandled+s.parked.bytes > 0 {
		s.awaitActor()
	}
}

// reservePiece waits for room for one piece, or for the right to go on without any, whichever comes first.
func (s *socket) reservePiece(account *limit.Account) (overdrawn bool, err error) {
	err = s.meter.wait(func(ctx context.Context) error {
		for account.Tight() || !account.TryReserve(wire.PieceBytes) {
			select {
			case s.backlog.overdraft <- struct{}{}:
				s.tellReader(func() { s.overdrawn, overdrawn = true, true })
				return nil
			case <-time.After(retryRoom):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return overdrawn, err
}

// repay needs the lock.
func (s *socket) repay() {
	if s.overdrawn {
		s.overdrawn = false
		<-s.backlog.overdraft
	}
}

// showsLife reports whether the client has done anything, since the last call, that makes a ping needless.
//
// A ping cannot pass a large message, so taking a piece of that counts. While one waits for the client, nothing else
// counts: a client that hardly read would keep the room for its namespace's large messages for ever.
func (s *socket) showsLife() bool {
	heard, tookPiece, reads := s.heard.Swap(false), s.tookPiece.Swap(false), s.draining.advanced()
	s.mu.Lock()
	defer s.mu.Unlock()
	return tookPiece || (heard || reads) && s.large == 0 && !s.writingLarge
}

// Hold implements sockets.Client.
func (s *socket) Hold(post *wire.Post) (release func()) {
	if !s.backlog.hold(post, s.recipient) {
		return nil
	}
	return func() { s.backlog.release(post, s.recipient) }
}
