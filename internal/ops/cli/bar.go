package cli

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// bar shows progress on a terminal. One that is nil shows nothing.
type bar struct {
	out   io.Writer
	label string
	total int

	mu    sync.Mutex
	done  int
	drawn time.Time
}

func (b *bar) add(n int) {
	const width = 30
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.done = min(b.done+n, b.total); time.Since(b.drawn) >= retryEvery {
		b.drawn = time.Now()
		// The cursor is left at the start, so that a note replaces the bar.
		fmt.Fprintf(b.out, "%-12s [%-*s] %d/%d\r", b.label, width, strings.Repeat("#", width*b.done/b.total), b.done, b.total)
	}
}

func (b *bar) end() {
	if b != nil {
		fmt.Fprint(b.out, "\x1b[K")
	}
}
