package actorsql

import (
	"container/list"
	"context"
	"io"

	"berth.dev/berth/internal/sdkcore/dbfile"
)

func init() {
	dbfile.NewEngine = func(random io.Reader) dbfile.Engine {
		return &engine{random: random, idle: pool{byActor: map[string]*list.Element{}}}
	}
}

// engine implements dbfile.Engine, with only the smallest heap.
type engine struct {
	random io.Reader
	idle   pool
}

func (e *engine) Exec(keys dbfile.Keys, actorID string, migrations []string, sql string, args ...any) ([][]any, error) {
	f, err := openFile(keys)
	if err != nil {
		return nil, err
	}
	f.random = e.random
	result, err := e.idle.exec(context.Background(), actorID, f, 0, migrations, sql, args, func(Result) error { return nil })
	return result.Rows, err
}

func (e *engine) Close() {
	for actorID := range e.idle.byActor {
		e.idle.remove(actorID).conn.close()
	}
}
