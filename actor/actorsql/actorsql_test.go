package actorsql

import (
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/internal/sdkcore/dbfile"
)

// subject is an actor whose handler is whatever the test gives it.
type subject struct {
	*testing.T
	*actortest.Actor
	host *actortest.Host
	next func(*actor.Context) error
	// streams gives each handler minutes, where a call has seconds.
	streams bool
}

func newSubject(t *testing.T) *subject {
	s := &subject{T: t}
	s.host = actortest.NewHost(actor.Spec[actor.NoState]{Name: "db", Lazy: true, StreamIdle: 5 * time.Minute, Methods: actor.Methods[actor.NoState]{
		"run": func(ctx *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) { return nil, s.next(ctx) },
	}, OnStateLost: func(*actor.Context, *actor.NoState) error { return nil }})
	t.Cleanup(s.host.Close)
	s.Actor = s.host.Actor("db", "k")
	return s
}

func (s *subject) handle(handler func(*actor.Context) error) error {
	s.next = handler
	if s.streams {
		_, err := s.Stream("run", nil, func([]byte) bool { return true })
		return err
	}
	_, err := s.Call("run", nil)
	return err
}

// expect runs SQL in a handler that succeeds whether or not the SQL does. want is as in testdata/statements.txt.
func (s *subject) expect(db *DB, sql, want string, args ...any) {
	s.Helper()
	var result Result
	var err error
	if failed := s.handle(func(ctx *actor.Context) error { result, err = db.Exec(ctx, sql, args...); return nil }); failed != nil {
		err = failed
	}
	rows, _ := json.Marshal(result.Rows)
	if part, fails := strings.CutPrefix(want, "!"); fails != (err != nil) || fails && !strings.Contains(err.Error(), part) || !fails && string(rows) != want {
		s.Errorf("%s gave %.200s, %v; want %s", sql, rows, err, want)
	}
}

var table = New("create table t(v)")

func TestStatements(t *testing.T) {
	text, err := os.ReadFile("testdata/statements.txt")
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	s := newSubject(t)
	for line := range strings.Lines(string(text)) {
		if sql, want, ok := strings.Cut(strings.TrimSpace(line), " => "); ok {
			s.expect(New(), sql, want)
		}
	}
	if files, _ := os.ReadDir("."); len(files) > 0 {
		t.Errorf("SQL has made %v", files)
	}
}

func TestAConnectionForgetsWhatItsActorDid(t *testing.T) {
	s := newSubject(t)
	s.expect(table, "insert into t values (1)", "[]")
	backup := s.Backup()
	if s.handle(func(ctx *actor.Context) error {
		_, err := table.Exec(ctx, "insert into t values (2)")
		return errors.Join(err, errors.New("no"))
	}) == nil {
		t.Fatal("the handler succeeded")
	}
	s.expect(table, "insert into t values (3); select v from t", "[[1],[3]]")
	s.RollBack(backup)
	s.expect(table, "select v from t", "[[1]]")
	s.LoseState()
	s.expect(table, "select v from t", "[]")
}

func TestTooManyPagesFailTheCall(t *testing.T) {
	const fill = "with recursive n(i) as (select 1 union all select i+1 from n limit ?) insert into t select zeroblob(1000000) from n"
	s := newSubject(t)
	s.expect(table, fill, "[]", 3)
	s.expect(table, fill, "!too_large", -1)
	s.Crash()
	s.expect(table, "select count(*), (select * from pragma_integrity_check) from t", `[[3,"ok"]]`)
}

func TestMigrations(t *testing.T) {
	const (
		first   = "create table p(id integer primary key); create table c(id references p on delete cascade); insert into p values (1); insert into c values (1)"
		rebuild = "create table q(id integer primary key, name); insert into q select id, 'n' from p; drop table p; alter table q rename to p"
	)
	s := newSubject(t)
	s.expect(New(first), "select * from p", "[[1]]")
	s.expect(New(first, rebuild, "oops"), "select 1", "!migration 3")
	for _, drop := range []string{"drop table p", "DROP/**/TABLE p"} {
		other := newSubject(t)
		other.expect(New(first), "insert into p values (7)", "[]")
		other.expect(New(first, drop), "select 1", "!foreign key of the table c")
		other.expect(New(first), "select * from p", "[[1],[7]]")
	}
	newSubject(t).expect(New(first, "delete from p"), "select * from c", "[]")
	s.expect(New(first, "insert into c values (2)"), "select 1", "!FOREIGN KEY")
	s.expect(New(first), "select * from p", "[[1]]")
	s.expect(New(first, rebuild), "select * from p, c", `[[1,"n",1]]`)
	s.Crash()
	s.expect(New(first), "select * from p", `[[1,"n"]]`) // a deploy is rolled back
	s.expect(New(first, rebuild), "delete from p; select * from c", "[]")
	s.expect(New(first, rebuild, "insert into c values (2); insert into p values (2, 'later')"), "select * from c", "[[2]]")
}

func TestValues(t *testing.T) {
	type row struct {
		UserID int64
		Name   string `sql:"n"`
		Ratio  float64
		Done   bool
		Data   []byte
		Note   *string
	}
	s := newSubject(t)
	err := s.handle(func(ctx *actor.Context) error {
		want := row{math.MaxInt64, "a\x00'; --", 2, true, []byte{}, nil}
		got, err := Query[row](ctx, table, "select ? user_id, ? n, 2 ratio, ? done, ? data, ? note", want.UserID, want.Name, true, want.Data, want.Note)
		if !reflect.DeepEqual(got, []row{want}) {
			t.Errorf("got %+v, %v", got, err)
		}
		for _, value := range []any{300, 1.5, "1", nil} {
			if got, err := Query[int8](ctx, table, "insert into t values (?) returning v", value); err == nil {
				t.Errorf("%v read as the int8 %v", value, got)
			}
		}
		result, err := table.Exec(ctx, "insert into t values (?), (?); create table u(v); delete from t where v = ?", 1, 2, 1)
		if result.Changes != 3 || result.LastInsertRowID != 2 {
			t.Errorf("got %+v", result)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	s.expect(table, "select typeof(?), typeof(?)", `[["text","blob"]]`, "", []byte{})
	s.expect(table, "select ?2, ?1, :a, :a", "[[2,1,3,3]]", 1, 2, 3)
	s.expect(table, "select $1, $2, $1", "[[1,2,1]]", 1, 2)
	s.expect(table, "select $2, $1", "!write ?2", 1, 2)
	s.expect(table, "select ?", "!UTF-8", "\xff")
	s.expect(table, "select ?", "!NaN", math.NaN())
	s.expect(table, "select ?", "!no type", time.Now())
	s.expect(table, "select 1", "!fewer parameters", 1)
	s.expect(table, "delete from t\x00 where 0", "!NUL")
}

func TestPagesAreNotAmongTheKeys(t *testing.T) {
	s, want := newSubject(t), []string{"a", "\xff\xff"}
	s.expect(table, "select 1", "[[1]]")
	_ = s.handle(func(ctx *actor.Context) error {
		ctx.Put(want[0], nil)
		ctx.Put(want[1], nil)
		for _, reverse := range []bool{false, true} {
			if got := slices.Sorted(maps.Keys(maps.Collect(ctx.Range(actor.Range{Reverse: reverse})))); !slices.Equal(got, want) {
				t.Errorf("a scan found %q", got)
			}
		}
		return nil
	})
	if got := slices.Sorted(maps.Keys(maps.Collect(s.Scan("")))); !slices.Equal(got, want) {
		t.Errorf("the test kit found %q", got)
	}
}

func TestAHandlerMayReturnAmidItsGoroutinesStatements(t *testing.T) {
	s := newSubject(t)
	for range 20 {
		var writers, started sync.WaitGroup
		started.Add(4)
		err := s.handle(func(ctx *actor.Context) error {
			for range 4 {
				writers.Go(func() {
					once := sync.OnceFunc(started.Done)
					for n, err := 0, error(nil); err == nil && n < 1000; n++ { // more would not fit in one call
						_, err = table.Exec(ctx, "insert into t values (zeroblob(9000))")
						once()
					}
				})
			}
			started.Wait()
			return nil
		})
		if writers.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	s.Crash()
	s.expect(table, "select count(*) >= 80, (select * from pragma_integrity_check) from t", `[[1,"ok"]]`)
}

// failingKeys serves so many reads.
type failingKeys struct {
	heap   int // of its connections
	values map[string][]byte
	reads  int
}

var errUnserved = errors.New("the page did not come")

func (k *failingKeys) Read(key string) ([]byte, error) {
	if k.reads--; k.reads < 0 {
		return nil, errUnserved
	}
	return k.values[key], nil
}

func (k *failingKeys) Write(values map[string][]byte, _ dbfile.Effect) error {
	maps.Copy(k.values, values)
	return nil
}

// newFailingKeys also returns a way to run SQL on a new connection, after the migration of table and any others.
func newFailingKeys(t *testing.T) (_ *failingKeys, run func(reads int, sql string, migrations ...string) error) {
	keys := &failingKeys{values: map[string][]byte{}}
	return keys, func(reads int, sql string, migrations ...string) error {
		keys.reads = reads
		f, err := openFile(keys)
		if err != nil {
			return err
		}
		c := &conn{heap: keys.heap}
		defer c.close()
		if _, err := c.run(t.Context(), f, slices.Concat(table.migrations, migrations), sql, nil); err != nil {
			return err
		}
		return f.save()
	}
}

// SQLite would take zeros for the last page of a value, even in its check of integrity.
func TestEveryPageIsStoredAndAMissingOneIsReported(t *testing.T) {
	keys, _ := newFailingKeys(t)
	keys.reads = 1
	f, _ := openFile(keys)
	if _, err := f.WriteAt(make([]byte, pageSize), 2*pageSize); err != nil || f.save() != nil || len(keys.values) != 4 {
		t.Errorf("three pages and the header are in %d keys: %v", len(keys.values), err)
	}
	keys, run := newFailingKeys(t)
	if err := run(100, "insert into t values (randomblob(9000))"); err != nil {
		t.Fatal(err)
	}
	f, _ = openFile(keys)
	delete(keys.values, pageKey(f.pages-1))
	if err := run(100, "select v from t"); err == nil || !strings.Contains(err.Error(), "missing") {
		t.Errorf("got %v", err)
	}
}

func TestASmallMigrationReadsLittle(t *testing.T) {
	const schema = "create table p(id integer primary key); create table c(id references p, v); insert into p values (1)"
	_, run := newFailingKeys(t)
	if err := run(1000, "insert into c select 1, zeroblob(1000) from generate_series(1, 1000)", schema); err != nil {
		t.Fatal(err)
	}
	if err := run(20, "select 1", schema, "alter table c add column w; insert into p values (2)"); err != nil {
		t.Fatal(err)
	}
}

// waiter is an argument that keeps its statement running for a while.
type waiter func()

func (w waiter) Value() (driver.Value, error) { w(); return int64(0), nil }

func TestLargeStatementsTakeTurns(t *testing.T) {
	var inside atomic.Int32
	wait := waiter(func() {
		if n := inside.Add(1); n > 1 {
			t.Errorf("%d statements hold 24 MB each", n)
		}
		time.Sleep(100 * time.Millisecond)
		inside.Add(-1)
	})
	large := func(ctx *actor.Context) error {
		const sql = "insert into t values (1); select count(distinct value || zeroblob(1000000)) from generate_series(1, 24); select count(?) from t"
		counts, err := Query[int](ctx, table, sql, wait)
		if !slices.Equal(counts, []int{1}) {
			t.Errorf("got %v, %v", counts, err)
		}
		return nil
	}
	var calls sync.WaitGroup
	for range 3 {
		s := newSubject(t) // a test's host is for one goroutine, and the heaps are the process's
		calls.Go(func() {
			if err := s.handle(large); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

// The check of integrity is a statement that goes on after a failed read.
func TestEachReadThatFailsFailsItsStatement(t *testing.T) {
	_, run := newFailingKeys(t)
	if err := run(100, "insert into t values (zeroblob(50000))"); err != nil {
		t.Fatal(err)
	}
	for reads := range 15 {
		if err := run(reads, "pragma integrity_check"); !errors.Is(err, errUnserved) {
			t.Errorf("after %d reads: %v", reads, err)
		}
	}
}

func TestErrorsHaveSQLitesCodes(t *testing.T) {
	_ = newSubject(t).handle(func(ctx *actor.Context) error {
		if _, err := table.Exec(ctx, "create unique index i on t(v); insert into t values (1), (1)"); !errors.Is(err, sqlite3.CONSTRAINT_UNIQUE) {
			t.Errorf("got %v", err)
		}
		return nil
	})
}

func TestIdleConnectionsAreBounded(t *testing.T) {
	const actors = 400
	s := newSubject(t)
	for round := range 2 {
		for i := range actors {
			s.Actor = s.host.Actor("db", fmt.Sprint(i))
			s.expect(table, "insert into t values (?); select sum(v) from t", fmt.Sprintf("[[%d]]", i*(round+1)), i)
		}
	}
	if open := len(idle.byActor); open != 50 {
		t.Errorf("%d connections are open", open)
	}
}

func TestAStatementThatOverflowsTheStackOnlyFails(t *testing.T) {
	s, other := newSubject(t), newSubject(t)
	s.streams = true // under the race detector a call's deadline would come before the overflow
	other.Actor = other.host.Actor("db", "other")
	other.expect(table, "insert into t values (1)", "[]")
	views := []string{"create view v0 as select 1 x"}
	for i := range 30 {
		views = append(views, fmt.Sprintf("create view v%d as select x%s x from v%d", i+1, strings.Repeat("+1", 900), i))
	}
	s.expect(table, strings.Join(views, ";"), "[]")
	const overflow, check = "insert into t values ('undone'); select x from v30", "select v, (select * from pragma_integrity_check) from t"
	err := s.handle(func(ctx *actor.Context) error {
		if _, err := table.Exec(ctx, overflow); err == nil || !strings.Contains(err.Error(), "the statement failed") {
			t.Errorf("got %v", err)
		}
		_, err := table.Exec(ctx, "insert into t values ('kept')") // its handler may go on
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, h := range heaps {
		if len(h.inUse) > 0 {
			t.Errorf("a heap of %d bytes is still taken", h.bytes)
		}
	}
	other.expect(table, check, `[[1,"ok"]]`)
	s.expect(table, check, `[["kept","ok"]]`)
	s.Crash()
	s.expect(table, check, `[["kept","ok"]]`)
}
