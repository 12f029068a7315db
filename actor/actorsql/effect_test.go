package actorsql

import (
	"crypto/rand"
	"maps"
	"testing"

	"berth.dev/berth/internal/sdkcore/dbfile"
)

type effectKeys struct {
	values map[string][]byte
	last   dbfile.Effect
}

func (k *effectKeys) Read(key string) ([]byte, error) { return k.values[key], nil }

func (k *effectKeys) Write(values map[string][]byte, effect dbfile.Effect) error {
	maps.Copy(k.values, values)
	k.last = effect
	return nil
}

func TestWhichStatementsAreExcusedFromQuotas(t *testing.T) {
	keys, engine := &effectKeys{values: map[string][]byte{}}, dbfile.NewEngine(rand.Reader)
	defer engine.Close()
	var migrations []string
	for _, c := range []struct {
		migration, sql string
		excused, adds  bool
	}{
		{"create table t(v); create table log(v)", "select 1", false, true},
		{"", "insert into t values (1), (2), (3), (4)", false, true},
		{"", "create trigger noted after delete on t begin insert into log values (zeroblob(9000)); end", false, true},
		{"", "select 1; -- a note\n /* another */ DELETE from t where v = 1", true, false},
		{"", "with old as (select 2) delete from t where v in old", true, false},
		{"", "delete from t where v = 3; insert into t values (5)", false, true},
		{"", "/* */ insert into t values ('*/ delete')", false, true},
		{"create index by_v on t(v)", "select 1", true, false},
		{"create table u(v)", "insert into u values (1)", true, true},
		{"", "drop table log", false, false},
	} {
		if c.migration != "" {
			migrations = append(migrations, c.migration)
		}
		if _, err := engine.Exec(keys, "id", migrations, c.sql); err != nil || keys.last.Excused > 0 != c.excused || keys.last.Adds != c.adds {
			t.Errorf("%s: %+v, %v", c.sql, keys.last, err)
		}
	}
}
