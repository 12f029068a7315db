package actorsql

import (
	"crypto/rand"
	"fmt"
	"maps"
	"testing"

	"berth.dev/berth/internal/sdkcore/dbfile"
)

// seekingKeys counts the reads that go back, each of which would be a round trip.
type seekingKeys struct {
	values map[string][]byte
	last   string
	seeks  int
}

func (k *seekingKeys) Read(key string) ([]byte, error) {
	if key < k.last {
		k.seeks++
	}
	k.last = key
	return k.values[key], nil
}

func (k *seekingKeys) Write(values map[string][]byte, _ dbfile.Effect) error {
	maps.Copy(k.values, values)
	return nil
}

func TestAStatementThatReadsBackwardsSeldomSeeks(t *testing.T) {
	keys := &seekingKeys{values: map[string][]byte{}}
	for _, step := range [][2]string{
		{"create table t as select value, zeroblob(3000) from generate_series(1, 2000)", "[]"},
		{"select sum(value = rowid) from (select rowid, value from t order by rowid desc limit 2000)", "[[2000]]"},
		{"pragma integrity_check", "[[ok]]"},
	} {
		engine := dbfile.NewEngine(rand.Reader)
		keys.seeks = 0
		rows, err := engine.Exec(keys, "actor", nil, step[0])
		if engine.Close(); err != nil || fmt.Sprint(rows) != step[1] || keys.seeks > 200 {
			t.Errorf("%s gave %v and %v, after %d seeks", step[0], rows, err, keys.seeks)
		}
	}
}
