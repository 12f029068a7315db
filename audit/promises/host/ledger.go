//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actorsql"
)

var ledger = actorsql.New("create table ledger(n integer primary key, head text unique, pad blob)")

// post requires that a database has a row for each of the actor's last 40 writes but this one, and then adds that.
// It panics if a page cannot be served, which is no wrong answer.
func post(c *actor.Context, s *state, parent string) string {
	query := func(sql string, args ...any) []string {
		rows, err := actorsql.Query[string](c, ledger, sql, args...)
		if err != nil {
			panic(err)
		}
		return rows
	}
	before := s.N
	if s.Head != parent {
		before--
	}
	want := fmt.Sprint(min(before, 40), " ", parent)
	if got := query("select count(*) || ' ' || coalesce((select head from ledger order by n desc limit 1), '') from ledger"); !slices.Equal(got, []string{want}) {
		return fmt.Sprintf("the ledger has %q, for %q", got, want)
	}
	if s.Head != parent {
		if _, err := ledger.Exec(c, "insert into ledger values (?, ?, ?); delete from ledger where n = ?", s.N, s.Head, filler(s.Head, rand.N(9000)), s.N-40); err != nil {
			panic(err)
		}
	}
	if rand.N(10) == 0 {
		if got := query("pragma integrity_check"); !slices.Equal(got, []string{"ok"}) {
			return fmt.Sprint("the database is damaged: ", got)
		}
	}
	return ""
}
