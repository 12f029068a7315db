package logqueue

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// reader is the other end of a log.
type reader struct {
	before func() // each line
	mu     sync.Mutex
	lines  []string
}

func (r *reader) Write(line []byte) (int, error) {
	r.before()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines = append(r.lines, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (r *reader) read() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lines
}

func newLog(before func()) (*slog.Logger, Handler, *reader) {
	r := &reader{before: before}
	h := New(slog.NewTextHandler(r, nil))
	return slog.New(h).With("node", "a"), h, r
}

// Nothing can flush a log after a panic on another goroutine, or a kill.
func TestALineIsOutBeforeItsCallerGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _, r := newLog(func() { time.Sleep(50 * time.Microsecond) })
		for i := range 200 {
			log.Info("line", "i", i)
			if got := r.read(); len(got) != i+1 || !strings.HasSuffix(got[i], fmt.Sprint("node=a i=", i)) {
				t.Fatalf("after line %d, the log is %q", i, got)
			}
		}
	})
}

func TestAStuckLogStopsNobodyAndKeepsItsLastLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extra = 500
		reading := make(chan struct{})
		log, h, r := newLog(func() { <-reading })
		began := time.Now()
		for i := range 1 + extra + maxLines {
			log.Info("line", "i", i)
		}
		h.Flush()
		if took := time.Since(began); took > FlushTimeout+2*longestWait {
			t.Errorf("logging and flushing took %v", took)
		}

		close(reading)
		h.Flush()
		got := r.read()
		if len(got) != 2+maxLines || !strings.HasSuffix(got[1], fmt.Sprint("node=a dropped=", extra)) {
			t.Fatalf("the log has %d lines, and begins with %q", len(got), got[:2])
		}
		for i, line := range got[2:] {
			if !strings.HasSuffix(line, fmt.Sprint(" i=", 1+extra+i)) {
				t.Fatalf("line %d is %q", i, line)
			}
		}
	})
}

func TestASlowLogTakesLittleOfItsCallersTimeAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, every = 1000, 20 * time.Millisecond
		log, h, r := newLog(func() { time.Sleep(every / 2) })
		began := time.Now()
		for range lines {
			time.Sleep(every)
			log.Info("line")
		}
		took := time.Since(began)
		if waited := took - lines*every; waited > longestWait+took/waitShare {
			t.Errorf("the caller waited for %v of %v", waited, took)
		}
		if h.Flush(); len(r.read()) != lines {
			t.Errorf("%d lines were written", len(r.read()))
		}
	})
}
