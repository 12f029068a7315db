package actorsql

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/test/knownbug"
)

func TestOnlyAMigrationThatDropsATableSkipsForeignKeyActions(t *testing.T) {
	const first = `create table p(id integer primary key, table_no); create table c(id unique references p on delete cascade);
		insert into p(id) values (1); insert into c values (1)`
	const replace = "; delete from p; insert into p(id) values (1)"
	for _, sql := range []string{"alter table p drop table_no", "select 'drop table p'", "-- drop table p\n", "drop table if exists absent"} {
		newSubject(t).expect(New(first, sql+replace), "select * from c", "[]")
		newSubject(t).expect(New(first, sql+replace+"; insert or rollback into c values (1)"), "select * from c", "[[1]]")
	}
	// It fails without the actions, and must not go on to drop its table with them.
	newSubject(t).expect(New(first, replace+"; insert into c values (1); drop table p"), "select 1", "!UNIQUE")
}

func TestChangesCountsOnlyAStatementsOwnRows(t *testing.T) {
	_ = newSubject(t).handle(func(ctx *actor.Context) error {
		for _, c := range []struct {
			sql  string
			want int64
		}{
			{"create virtual table f using fts5(body)", 0},
			{"insert into f values (1), (2), (3); create index i on t(v)", 3},
			{"; /* a */ -- b\n REPLACE into f values (4); with x as (select 1) select * from f('4')", 1},
			{"with x as (select 1) delete from f where body = 1; /* insert */ drop table f", 1},
		} {
			if result, err := table.Exec(ctx, c.sql); result.Changes != c.want || err != nil {
				t.Errorf("%s changed %d rows, %v", c.sql, result.Changes, err)
			}
		}
		return nil
	})
}

func TestALongScriptIsSplitAsSQLiteSplitsIt(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		var script strings.Builder
		bytes := 0
		for i := range 20 {
			text := strings.Repeat("a;", r.IntN(3)*r.IntN(1000))
			bytes += len(text)
			fmt.Fprintf(&script, []string{
				"insert into t values ('%[2]s');",
				"insert into t values ('') /* %[2]s */, ('%[2]s') -- %[2]s\n;",
				"create trigger g%d after delete on t begin select 1; select '%s'; end; insert into t values ('%[2]s');;",
			}[r.IntN(3)], i, text)
		}
		newSubject(t).expect(table, script.String()+"select sum(length(v)) from t", fmt.Sprintf("[[%d]]", bytes))
	}
}

func TestAColumnFillsTheFieldThatNamesItBest(t *testing.T) {
	type Base struct{ UserId string } // it differs from UserID only in case
	type row struct {
		Base
		Name, UserID, AB, Ab string
		Login                string `sql:"name"`
	}
	for column, want := range map[string][]row{"name": {{Login: "x"}}, "user_id": {{UserID: "x"}}, "Ab": {{Ab: "x"}}, "ab": nil} {
		if got, err := convertRows[row](Result{Columns: []string{column}, Rows: [][]any{{"x"}}}); !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives %+v, %v", column, got, err)
		}
	}
}

func TestAValueFillsAFieldExactlyOrIsRefused(t *testing.T) {
	values := []any{int64(1), int64(-1), int64(300), int64(1<<53 + 1), int64(math.MaxInt64), 0.1, 2.0, 1e300, "[10,20]", "7", []byte("[1]")}
	for _, into := range []any{int8(0), uint(0), 0, float32(0), 0.0, "", []byte{}, json.RawMessage{}, []rune{}, []int{}, [3]byte{}, []string{}} {
		for _, value := range values {
			to := reflect.New(reflect.TypeOf(into)).Elem()
			if assign(to, value) != nil {
				continue
			}
			if to.Kind() == reflect.Slice && to.Type().Elem().Kind() != reflect.Uint8 || !reflect.DeepEqual(to.Convert(reflect.TypeOf(value)).Interface(), value) {
				t.Errorf("%#v reads as %#v", value, to)
			}
		}
	}
}

func TestATableCannotNeedAFunctionThatTypeScriptLacks(t *testing.T) {
	knownbug.Expect(t, "language-change-locks-a-table", "want !regexpi")
	newSubject(t).expect(New(), "create table t(v check (regexpi('a', v)))", "!regexpi")
}
