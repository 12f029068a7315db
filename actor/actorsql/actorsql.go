// Package actorsql gives each actor a SQLite database, with migrations and full-text search.
//
// The database is part of the actor's state. What a handler does to it is saved together with its other writes, messages and
// alarms, or not at all, and it is copied, moved, backed up and restored with them. Make the kind Lazy, so that a wake reads
// only the pages that it needs. See docs/sql.md.
package actorsql

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/dbfile"
)

// DB stands for the database of whichever actor a context belongs to. Declare one for all actors of a kind.
// It is safe for concurrent use. SQLite's errors match the codes of github.com/ncruces/go-sqlite3, under [errors.Is].
type DB struct{ migrations []string }

// New returns a DB whose schema is made by migrations, each of one or more statements. Those that an actor lacks run in order
// before its next statement, as part of that handler. Add to the end of the list, and never change what has been deployed.
func New(migrations ...string) *DB { return &DB{slices.Clone(migrations)} }

// Result is the outcome of [DB.Exec].
type Result struct {
	// Columns and Rows are those of the last statement. A value is nil, or an int64, float64, string or []byte.
	Columns []string
	Rows    [][]any
	// Changes counts the rows that were inserted, updated or deleted, other than by triggers and foreign keys.
	Changes int64
	// LastInsertRowID is that of the database's latest insert.
	LastInsertRowID int64
}

// Exec runs one or more statements, whose parameters take args in order. If it fails it has changed nothing, and the handler may go on.
// An argument is nil, a bool, number, string or []byte, a pointer to one, or a [database/sql/driver.Valuer].
func (db *DB) Exec(ctx *actor.Context, sql string, args ...any) (Result, error) {
	return db.exec(ctx, sql, args, func(Result) error { return nil })
}

// exec saves nothing unless accept takes the result.
func (db *DB) exec(ctx *actor.Context, sql string, args []any, accept func(Result) error) (Result, error) {
	defer handlers.lock(ctx)()
	for heap := range heaps {
		if result, err := db.attempt(ctx, heap, sql, args, accept); !errors.Is(err, errNoMemory) {
			return result, err
		}
	}
	return Result{}, errNoMemory
}

func (db *DB) attempt(ctx *actor.Context, heap int, sql string, args []any, accept func(Result) error) (Result, error) {
	f, err := openFile(dbfile.KeysOf(ctx))
	if err != nil {
		return Result{}, err
	}
	turn, cancel := context.WithCancel(ctx) // so that one goroutine does for all that waits for its end
	defer cancel()
	release, err := heaps[heap].reserve(turn)
	if err != nil {
		return Result{}, err
	}
	defer release()
	return idle.exec(turn, ctx.ID(), f, heap, db.migrations, sql, args, accept)
}

// exec runs statements on an actor's file, with a connection that it keeps for the next if it can.
func (p *pool) exec(ctx context.Context, actorID string, f *file, heap int, migrations []string, sql string, args []any, accept func(Result) error) (Result, error) {
	c := &conn{heap: heap}
	if heap == 0 {
		c = p.take(actorID, f.stamp)
	}
	defer func() { c.close() }() // unless it is put back, its cache may have pages that the actor does not
	result, err := c.run(ctx, f, migrations, sql, args)
	if err == nil {
		err = accept(result)
	}
	if err == nil && c.wrote {
		f.lastRowID = result.LastInsertRowID
		err = f.save()
	}
	if err != nil {
		return Result{}, err
	}
	if heap == 0 && f.stamp != (stamp{}) {
		p.put(actorID, f.stamp, c)
		c = nil
	}
	return result, nil
}

// Export writes the database as a file that any SQLite opens. It runs no migration, and fails if the database changes meanwhile.
func (db *DB) Export(ctx *actor.Context, w io.Writer) error {
	const chunkPages = 64
	keys := dbfile.KeysOf(ctx)
	f, err := openFile(keys)
	if err != nil {
		return err
	}
	for first := uint32(0); first < f.pages; first += chunkPages {
		chunk := make([]byte, min(f.pages-first, chunkPages)*pageSize)
		for at := 0; at < len(chunk); at += pageSize {
			if _, err := f.ReadAt(chunk[at:at+pageSize], int64(first)*pageSize+int64(at)); err != nil {
				return err
			}
		}
		if now, err := openFile(keys); err != nil {
			return err
		} else if now.stamp != f.stamp {
			return errChanged
		}
		if _, err := w.Write(chunk); err != nil {
			return fmt.Errorf("exporting the database: %w", err)
		}
	}
	return nil
}
