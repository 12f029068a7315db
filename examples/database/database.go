// Package database is the example of SQL that `berth dev` hosts. Each actor is a SQLite database, and runs what its callers send.
package database

import (
	"bytes"
	"fmt"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actorsql"
)

var db = actorsql.New()

type statement struct {
	SQL string `json:"sql"`
}

type answer struct {
	Rows [][]any `json:"rows"`
}

// Kind returns default/database. Its method query takes {"sql": "…"}, and answers {"rows": [[…], …]}, with blobs in base64.
// export answers with the database's file, if that fits in a reply.
func Kind() actor.Kind {
	return actor.Spec[actor.NoState]{
		Name:        "database",
		Lazy:        true,
		Methods:     actor.Methods[actor.NoState]{"query": actor.JSON(query), "export": export},
		OnStateLost: func(*actor.Context, *actor.NoState) error { return nil },
	}
}

func query(ctx *actor.Context, _ *actor.NoState, s statement) (answer, error) {
	if s.SQL == "" {
		return answer{}, fmt.Errorf(`%w: query takes {"sql": "…"}`, actor.ErrBadRequest)
	}
	result, err := db.Exec(ctx, s.SQL)
	return answer{result.Rows}, err
}

func export(ctx *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
	var file reply
	err := db.Export(ctx, &file)
	return file.Bytes(), err
}

// reply stops an export that no reply could hold, before it has filled the host's memory.
type reply struct{ bytes.Buffer }

func (r *reply) Write(p []byte) (int, error) {
	const maxReply = 1 << 20
	if r.Len()+len(p) > maxReply {
		return 0, fmt.Errorf("it has over %d bytes, which is more than a reply holds", maxReply)
	}
	return r.Buffer.Write(p)
}
