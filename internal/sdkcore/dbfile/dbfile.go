// Package dbfile lets package actorsql reach the keys that hold an actor's database, which package actor hides from handlers.
package dbfile

import "io"

// Keys are those keys, as one handler sees them. Both methods fail once its writes can no longer be saved.
type Keys interface {
	// Read returns nil only if the key is absent. The value must not be changed.
	Read(key string) ([]byte, error)
	// Write adds all of the values to the handler's writes, or none. It keeps them, and a nil one deletes its key.
	Write(values map[string][]byte, effect Effect) error
}

// Effect is what some statements were for. Their pages do not show that: a delete may grow the file.
type Effect struct {
	// Excused is the bytes by which deletes and migrations grew a file that existed.
	Excused int64
	// Adds says that a statement of the handler's own did more than read and delete.
	Adds bool
}

// KeysOf takes an *actor.Context. Package actor sets it.
var KeysOf func(ctx any) Keys

// Engine is the SQLite of one host, with its idle connections. It lets the simulator, which has no *actor.Context, run the real one.
type Engine interface {
	Exec(keys Keys, actorID string, migrations []string, sql string, args ...any) (rows [][]any, _ error)
	Close()
}

// NewEngine returns one that shares nothing with any other, and draws only from random. Package actorsql sets it.
var NewEngine func(random io.Reader) Engine
