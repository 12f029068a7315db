package httpapi

import "sync"

// maxGathered is about the most of a socket's queue that is copied together for one write.
const maxGathered = 32 << 10

// maxUnsent bounds what the kernel keeps for a client that is behind. Otherwise each of an audience would have its own copy of
// megabytes there, in memory that the node's links need too. In the sockets' queues a broadcast is kept once, and is counted.
const maxUnsent = 16 << 10

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writer is the state of a socket's writing. At most one goroutine does that at a time, and none while the queue is empty.
type writer struct {
	// These are set once, when the socket runs.
	beating *heartbeats // nil unless the client asked for them
	pooled  bool        // the connection tells when it is full, so the pool may write it

	// These are under the socket's lock.
	claimed  bool  // it is being written, or waits in a line
	finished bool  // the close has been written, or a write has failed
	seat     *seat // of the goroutine that is writing, while that is one of the pool
	waits    int   // for room in the connection, by any goroutine
}

// startWriter lets the socket be written, beginning with what it was given during its handshake. It needs the lock.
func (s *socket) startWriter() {
	w := &s.writer
	if tcp := hijackedOf(s.conn).tcp(); tcp != nil && s.audience != nil {
		w.pooled = true
		tcp.OnFull(s.onFull)
		tcp.LimitUnsent(maxUnsent)
	}
	if s.heartbeats {
		w.beating = startHeartbeats(s.conn.WriteMessage)
		if s.takesPieces {
			w.beating.onPiece = func() { s.tookPiece.Store(true) }
		}
	}
	s.startWriting()
}

// awaitWriter returns once nothing more will be written. The socket must have been closed.
func (s *socket) awaitWriter() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.writer.finished {
		s.readable.Wait()
	}
}

// claimWriting reports whether the socket needs a writer, which the caller must then find. It needs the lock.
func (s *socket) claimWriting() bool {
	w := &s.writer
	if w.claimed || w.finished || s.conn == nil || len(s.queue) == 0 {
		return false
	}
	w.claimed = true
	return true
}

// startWriting needs the lock.
func (s *socket) startWriting() {
	if s.claimWriting() {
		writers.add(s)
	}
}

// onFull encloses any wait for the client. That need not be the writer's own: it would wait as long behind a pong, or behind TLS.
func (s *socket) onFull(full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if full {
		s.writer.waits++
		s.vacate()
	} else {
		s.writer.waits--
	}
}

// vacate gives the seat of the socket's writer, if it has one, to a new goroutine. It needs the lock.
func (s *socket) vacate() {
	if at := s.writer.seat; at != nil {
		s.writer.seat = nil
		go writers.work(at)
	}
}

// write makes one write, for a caller that has claimed that. It reports whether the caller still has its seat, if it had one.
func (s *socket) write(at *seat) (seated bool) {
	w := &s.writer
	s.mu.Lock()
	if w.seat = at; w.waits > 0 {
		s.vacate()
	}
	s.mu.Unlock()

	open := s.writeNext()
	if !open && w.beating != nil {
		w.beating.stop()
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	seated = w.seat != nil
	w.seat, w.claimed, w.finished, s.writingLarge = nil, false, !open, false
	if s.startWriting(); w.finished {
		s.readable.Broadcast()
	}
	return seated
}

// writeNext reports false after the close, or after a failure, which the reader sees too.
func (s *socket) writeNext() (open bool) {
	w, post := &s.writer, s.next()
	defer s.release(post)
	switch {
	case post.Post == nil: // the queue was given up, and its close is to come
		return true
	case post.Code != 0:
		s.writeClose(post.Post)
		return false
	}
	following := s.gather(post) // before the checks, which say nothing of what comes later
	defer func() {
		for _, post := range following {
			s.release(post)
		}
	}()
	// Once a message is withheld, no close from the queue may follow: the actor's would say that nothing was lost.
	if !s.awaitCurrent() {
		return false
	}
	if lapse := s.lapse.Load(); lapse != nil {
		s.writeClose(lapse)
		return false
	}
	var err error
	switch {
	case post.plain():
		err = s.writePlain(post, following)
	case w.beating != nil:
		err = w.beating.send(kindOf(post.Post), post.Data)
	default:
		err = s.conn.WriteMessage(kindOf(post.Post), post.Data)
	}
	if err != nil {
		s.tellReader(func() { s.unwritable = true })
	}
	return err == nil
}

// awaitCurrent reports false only if the node has hung up.
func (s *socket) awaitCurrent() bool {
	if s.gate == nil || s.gate.Current() {
		return true
	}
	s.mu.Lock()
	s.vacate() // other sockets' closes need not wait
	s.mu.Unlock()
	return s.gate.AwaitCurrent(s.running)
}

// writePlain makes one write of what gather has found.
func (s *socket) writePlain(first queued, following []queued) error {
	frames := first.Data[first.had:]
	if !first.framed || len(following) > 0 {
		buffer := gatherBuffers.Get().(*[]byte)
		defer gatherBuffers.Put(buffer)
		frames = first.appendTo((*buffer)[:0])
		for _, post := range following {
			frames = post.appendTo(frames)
		}
		*buffer = frames
	}
	if beating := s.writer.beating; beating != nil {
		defer beating.postpone()
	}
	return hijackedOf(s.conn).writeFrames(frames)
}

func (q queued) plain() bool { return q.framed || isPlain(q.Post) }

func (q queued) appendTo(frames []byte) []byte {
	if q.framed {
		return append(frames, q.Data[q.had:]...)
	}
	return appendFrame(frames, q.Post)
}

// gather takes what can share a write with a message. A client that is being waited for gains nothing by that.
func (s *socket) gather(first queued) (following []queued) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for size := first.size + first.ephemeral; first.plain() && s.writer.seat != nil && len(s.queue) > 0; {
		post := s.queue[0]
		if size += post.size + post.ephemeral; size > maxGathered || !post.plain() {
			break
		}
		following = append(following, s.pop())
	}
	return following
}

// next takes the first of the queue, if there is any.
func (s *socket) next() queued {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return queued{}
	}
	post := s.pop()
	s.writingLarge = post.Size > 0
	return post
}

func (s *socket) pop() queued {
	post := s.queue[0]
	s.unwritten, s.ephemeral, s.large = s.unwritten-post.size, s.ephemeral-post.ephemeral, s.large-int(post.Size)
	if s.queue[0], s.queue = (queued{}), s.queue[1:]; len(s.queue) == 0 {
		s.queue, s.short = s.short[:0], [1]queued{}
	}
	return post
}
