package actorsql

import (
	"context"
	"runtime/debug"

	"github.com/ncruces/go-sqlite3"
)

// SQLite asks whether to stop only between its instructions, and one call of a function or one search can take hours.
// Each connection has memory of its own, which all of SQLite's code uses. To take that away stops it anywhere, with a panic.

// memory is that of one connection.
type memory struct {
	env    *sqlite3.ExtEnv
	mapped []byte // all that it can grow to. It never moves.
	halted bool
}

// Xsqlite3_extension_init implements [sqlite3.ExtensionLibrary], since only an extension is shown the memory.
func (*memory) Xsqlite3_extension_init(_, _, _ int32) int32 { return 0 }

func (m *memory) find(db *sqlite3.Conn) error {
	return sqlite3.ExtensionInit(db, func(env *sqlite3.ExtEnv) *memory { //nolint:staticcheck // its successor needs Go 1.27
		m.env, m.mapped = env, env.Buf[:cap(env.Buf)]
		return m
	}, func() (_, _, _, _ int64) { return 0, 0, 0, 0 })
}

// haltWith has the calling goroutine panic in SQLite once ctx is done. That goroutine must call stop before the connection is closed.
func (m *memory) haltWith(ctx context.Context) (stop func()) {
	was, taken := debug.SetPanicOnFault(true), make(chan bool)
	cancel := context.AfterFunc(ctx, func() { taken <- forbid(m.mapped) })
	return func() {
		debug.SetPanicOnFault(was)
		m.halted = !cancel() && <-taken
	}
}
