package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
)

var (
	sqlSeed   = flag.Uint64("sql-seed", 0, "the story sql draws its statements from this seed, if it is not 0")
	sqlRounds = flag.Int("sql-rounds", 2, "it kills so many hosts")
)

const (
	sqlSchema = `create table t(id integer primary key, n integer unique, body text);
		create virtual table words using fts5(text)`
	sqlContents = `select id, n, length(body), substr(body, 1, 8), substr(body, -8) from t
		union all select rowid, text, 0, 0, 0 from words`
	endlessRows = "with recursive r(i) as (select 1 union all select i+1 from r) "
)

func randomStatement(r *rand.Rand) string {
	id, n := r.IntN(60), r.IntN(200)
	body := fmt.Sprintf("replace(hex(zeroblob(%d)), '0', '%d')", []int{0, 10, 300, 1500}[r.IntN(4)], n)
	statements := []string{
		fmt.Sprintf("insert into t values (%d, %d, %s)", id, n, body),
		fmt.Sprintf("insert or replace into t values (%d, %d, %s), (%d, null, %[3]s)", id, n, body, r.IntN(60)),
		fmt.Sprintf("update or fail t set n = n + 1, body = %s where id between %d and %[2]d + 9", body, id),
		fmt.Sprintf("delete from t where id between %d and %[1]d + 2 returning id", id),
		fmt.Sprintf("insert or replace into words(rowid, text) values (%d, 'w%d w%d')", id, n%7, n),
		fmt.Sprintf("select rowid from words('w%d') order by 1", n%7),
		[]string{"create index by_body on t(substr(body, 1, 500))", "drop index by_body"}[n%2],
		"select count(*), sum(n), sum(length(body)), sum(unicode(substr(body, -1))) from t",
	}
	return statements[r.IntN(len(statements))]
}

// plainSQLite is SQLite with nothing of Berth's.
type plainSQLite struct{ *sqlite3.Conn }

func (s *story) openPlainSQLite(name string) plainSQLite {
	conn, err := sqlite3.Open(name)
	s.must(err)
	s.Cleanup(func() { s.must(conn.Close()) })
	s.must(fts5.Register(conn))
	return plainSQLite{conn}
}

// answer returns what the probes do for one statement.
func (p plainSQLite) answer(sql string) any {
	stmt, _, err := p.Prepare(sql)
	if err != nil {
		return "error"
	}
	defer p.Savepoint().Release(&err)
	rows := [][]any{}
	for stmt.Step() {
		rows = append(rows, make([]any, stmt.ColumnCount()))
		_ = stmt.Columns(rows[len(rows)-1]...) // or the rows will differ
	}
	if err = stmt.Close(); err != nil {
		return "error"
	}
	return rows
}

func (s *story) inJSON(value any) string {
	text, err := json.Marshal(value)
	s.must(err)
	return string(text)
}

func (s *story) sqlOrder(statements ...string) string {
	return s.inJSON(map[string]any{"statements": statements})
}

// tellSQL compares an actor's database with plain SQLite on random statements. Some handlers fail, and hosts die in the middle
// of others, each to be followed by one in the other language. Every handler also replaces a key, which must stay in step.
func tellSQL(s *story) {
	seed := *sqlSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	s.Logf("-sql-seed %d", seed)
	r, plain := rand.New(rand.NewPCG(seed, 0)), s.openPlainSQLite(":memory:")
	s.withLazyKeys()
	s.must(plain.Exec(sqlSchema))
	s.call("k", "sql", s.sqlOrder(sqlSchema), "[[]]")

	calls, mark := 0, ""
	call := func(then string) {
		calls++
		s.must(plain.Exec("begin"))
		statements, want := make([]string, 1+r.IntN(6)), []any{mark}
		for i := range statements {
			statements[i] = randomStatement(r)
			want = append(want, plain.answer(statements[i]))
		}
		a := <-s.begin("k", "sql", s.inJSON(map[string]any{"statements": statements, "mark": calls, "then": then, "host": s.first.name}))
		if then == "fail" && a.Code == "actor_error" {
			s.must(plain.Exec("rollback"))
			return
		}
		s.expect(a, s.inJSON(want))
		s.must(plain.Exec("commit"))
		mark = fmt.Sprint(calls)
	}
	for range *sqlRounds {
		for range 60 {
			call([]string{"fail", "", "", ""}[r.IntN(4)])
		}
		second := s.second()
		call("die")
		s.first.kill() // in case it had lost the actor by then
		s.first, s.firstLanguage, s.next = second, s.next, s.firstLanguage
	}

	// In Go the handler's time runs out, and in TypeScript the statement's.
	if a := <-s.begin("k", "sql", s.sqlOrder("delete from t;"+endlessRows+"select count(*) from r")); a.Code != "actor_timeout" {
		s.expect(a, `["error"]`)
	}
	s.serves(s.host(s.next, euWest), euWest, "k")
	s.change("POST", "k/move", `{"home": "eu-west"}`)
	contents := s.inJSON(plain.answer(sqlContents))
	s.call("k", "sql", s.sqlOrder("pragma integrity_check", sqlContents), `[[["ok"]],`+contents+"]")
	shown, err := s.berth("", "actor", "get", s.kind, "k")
	s.must(err)
	if !strings.Contains(shown, "mark") || len(shown) > 2000 {
		s.Errorf("an inspection should show the one key, and no page: %.2000s", shown)
	}

	file := filepath.Join(s.TempDir(), "export.db")
	s.must(os.WriteFile(file, []byte(s.call("k", "export", "", "").Body), 0o600))
	if got := s.inJSON(s.openPlainSQLite(file).answer(sqlContents)); got != contents {
		s.Errorf("the export has %s; want %s", got, contents)
	}
	s.Run("shell", func(t *testing.T) {
		shell, err := exec.LookPath("../../bin/sqlite3")
		if err != nil {
			t.Skip("run `make sqlite3` first")
		}
		if got := run(t, ".", shell, file, "pragma integrity_check; select count(*) > 0 from words('w*')"); got != "ok\n1\n" {
			t.Errorf("the shell says %q of the export", got)
		}
	})
}
