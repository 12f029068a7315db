package actorsql

import (
	"context"
	"fmt"

	"github.com/ncruces/go-sqlite3"
)

// heap is a limit on a connection's memory, which is outside Go's, and on how many such a process uses at once.
type heap struct {
	bytes int64
	inUse chan struct{}
}

// heaps together bound SQLite's memory. An Exec that runs out of one has changed nothing, so it starts again with the next.
// A statement that rewrites 64 MiB needs as much again to undo that, and may sort as well.
var heaps = [...]heap{{2 << 20, make(chan struct{}, 128)}, {16 << 20, make(chan struct{}, 8)}, {256 << 20, make(chan struct{}, 1)}}

var errNoMemory = fmt.Errorf("the statement is out of memory: %w", sqlite3.NOMEM)

// reserve waits for a turn. That ends with ctx at the latest, or a statement that is stuck in the program's own code would keep it from all other actors.
func (h heap) reserve(ctx context.Context) (release func(), _ error) {
	select {
	case h.inUse <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	stop := context.AfterFunc(ctx, func() { <-h.inUse })
	return func() {
		if stop() {
			<-h.inUse
		}
	}, nil
}
