// Package logqueue keeps a log that nobody reads from stopping the process that writes it.
//
// Lines are written by a goroutine of their own. Whoever logs waits for that, so that a crash in the next instant loses nothing,
// but all such waits together take at most a hundredth of the time. So a log that is slow or stuck delays nobody for long.
// Its lines then wait in a bounded queue, which drops the oldest, and says how many. See journal/a-log-that-nobody-reads.md.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxLines bounds the queue.
	maxLines = 1024
	// Callers may wait for one part in waitShare of the time, and can save up longestWait.
	waitShare   = 100
	longestWait = 50 * time.Millisecond
	// FlushTimeout is how long a stuck log may delay an exit.
	FlushTimeout = 2 * time.Second
)

// Handler is a slog.Handler that passes lines to another, in order. A line's values must not change once they have been logged.
type Handler struct {
	next  slog.Handler
	queue *queue // shared with the handlers that derive from this one
}

// New returns a Handler that passes its lines to next.
func New(next slog.Handler) Handler { return Handler{next, new(queue)} }

// Enabled implements slog.Handler.
func (h Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

// WithAttrs implements slog.Handler.
func (h Handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return Handler{h.next.WithAttrs(attrs), h.queue}
}

// WithGroup implements slog.Handler.
func (h Handler) WithGroup(name string) slog.Handler { return Handler{h.next.WithGroup(name), h.queue} }

// Handle implements slog.Handler.
func (h Handler) Handle(ctx context.Context, record slog.Record) error {
	l := &line{ctx, h.next, record.Clone(), make(chan struct{})}
	if patience := h.queue.add(l); patience > 0 {
		began := time.Now()
		l.await(patience)
		h.queue.charge(min(time.Since(began), patience))
	}
	return nil
}

// Flush waits until every line so far has been written, or for FlushTimeout. Call it before the process exits.
func (h Handler) Flush() {
	h.queue.mu.Lock()
	last := h.queue.last
	h.queue.mu.Unlock()
	if last != nil {
		last.await(FlushTimeout)
	}
}

type line struct {
	ctx     context.Context
	handler slog.Handler
	record  slog.Record
	written chan struct{}
}

func (l *line) await(patience time.Duration) {
	select {
	case <-l.written:
	case <-time.After(patience):
	}
}

type queue struct {
	mu      sync.Mutex
	lines   []*line // oldest first
	last    *line   // the newest, or nil unless a goroutine is writing
	dropped int     // since the last line that was taken
	// paidAt is when the time that callers have waited will have been earned back.
	paidAt time.Time
}

// add queues a line, and returns how long its caller may wait for it.
func (q *queue) add(l *line) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == maxLines {
		q.pop()
		q.dropped++
	}
	if q.last == nil {
		go q.write()
	}
	q.lines, q.last = append(q.lines, l), l
	return longestWait - max(0, time.Until(q.paidAt))/waitShare
}

func (q *queue) charge(waited time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	owed := max(0, time.Until(q.paidAt)) + waited*waitShare
	q.paidAt = time.Now().Add(min(owed, longestWait*waitShare))
}

func (q *queue) pop() *line {
	l := q.lines[0]
	q.lines[0], q.lines = nil, q.lines[1:]
	return l
}

// take returns the oldest line, and how many were dropped before it. With nil, its caller must end.
func (q *queue) take() (l *line, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		q.last = nil
		return nil, 0
	}
	dropped, q.dropped = q.dropped, 0
	return q.pop(), dropped
}

// write ignores errors, as slog does: there is nowhere to report them.
func (q *queue) write() {
	for l, dropped := q.take(); l != nil; l, dropped = q.take() {
		if dropped > 0 {
			slog.New(l.handler).Error("lines of this log were dropped, because it was not read in time", "dropped", dropped)
		}
		_ = l.handler.Handle(l.ctx, l.record)
		close(l.written)
	}
}
