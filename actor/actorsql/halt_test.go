package actorsql

import (
	"container/list"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
)

func execUntil(limit time.Duration, sql string, args ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	f := &file{random: rand.Reader, written: map[uint32][]byte{}}
	p := pool{byActor: map[string]*list.Element{}}
	_, err := p.exec(ctx, "id", f, len(heaps)-1, nil, sql, args, func(Result) error { return errors.New("it ran to its end") })
	return err
}

// Each of these would spend many minutes in one of SQLite's instructions.
func TestAFunctionOrSearchThatIsUnderWayIsInterrupted(t *testing.T) {
	text, words := strings.Repeat("a", 15<<20), strings.Repeat("a ", 100_000)
	for sql, args := range map[string][]any{
		"select instr(?, ?)":       {text, text[:7<<20] + "b"},
		"select replace(?, ?, '')": {text, text[:7<<20] + "b"},
		"select trim(?, ?)":        {text, strings.Repeat("b", 1<<20) + "a"},
		"create virtual table s using fts5(v); insert into s values (?); select rank from s where s match ?": {words, words[:200]},
	} {
		ended := make(chan error, 1)
		go func() { ended <- execUntil(500*time.Millisecond, sql, args...) }()
		select {
		case err := <-ended:
			if !errors.Is(err, sqlite3.INTERRUPT) {
				t.Errorf("%s: %v", sql, err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%s runs on", sql)
		}
	}
}

func TestAStatementCanBeHaltedAnywhere(t *testing.T) {
	const endless = `create virtual table s using fts5(v); create table t(v unique);
		with recursive n(i) as (select 1 union all select i+1 from n limit 500) insert into s select hex(randomblob(999)) from n;
		insert into t select base64(cast(v as blob)) from s; select * from t;
		with recursive n(i) as (select 1 union all select i+1 from n) select count(*) from n`
	for i := range 100 {
		if err := execUntil(time.Duration(i*i)*5*time.Microsecond, endless); !errors.Is(err, sqlite3.INTERRUPT) {
			t.Fatal(err)
		}
	}
}
