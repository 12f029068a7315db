package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// TestTimeSQL is TestTimeLazyKinds for databases, with rows of 1 KB. It takes the same flags.
func TestTimeSQL(t *testing.T) {
	if *wakeSizes == "" {
		t.Skip("it only measures: see the flag -wake-mb")
	}
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 3, HostsPerDC: 1})
	_, err := w.berth("", "namespace", "set", "default", "--limit", "actor_bytes=20000000000", "--limit", "state_bytes=40000000000")
	w.must(err)
	languages := buildProbes(t)
	s := &story{world: w, kind: "sql", dc: usEast, firstLanguage: languages[0]}
	eachSize := func(do func(key string, rows int)) {
		for size := range strings.SplitSeq(*wakeSizes, ",") {
			megabytes, err := strconv.Atoi(size)
			s.must(err)
			do(size, 1000*megabytes)
		}
	}
	s.withLazyKeys("BERTH_HOST_CACHE=")
	eachSize(s.fillRows)
	time.Sleep(32 * time.Second) // a wake loads the receipts of the last 30 s in which the actor was awake
	for _, s.firstLanguage = range languages {
		s.withLazyKeys("PROBE_SLEEP_MS=1", "BERTH_HOST_CACHE=")
		eachSize(s.timeColdQueries)
	}
	for _, s.firstLanguage = range languages {
		s.withLazyKeys("PROBE_SLEEP_MS=600000", "BERTH_HOST_MEMORY=512MiB", "BERTH_HOST_CACHE=")
		eachSize(s.timeInserts)
		for i := range *wakeCrowd {
			s.fillRows(fmt.Sprint(s.firstLanguage.name, i), 300)
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.first.command.Process.Pid))
		fmt.Printf("%-10s %d databases of 300 KB: %s\n", s.firstLanguage.name, *wakeCrowd, regexp.MustCompile(`VmHWM.*`).Find(status))
	}
}

func (s *story) fillRows(key string, rows int) {
	const fill = "create table if not exists t(id integer primary key, v);" + endlessRows + "insert into t(v) select randomblob(1000) from r limit %d"
	for ; rows > 0; rows -= 1000 {
		s.expect(s.admitted(key, "sql", s.sqlOrder(fmt.Sprintf(fill, min(rows, 1000)))), "[[]]")
	}
}

func (s *story) anyRow(rows int) string {
	return s.sqlOrder(fmt.Sprint("select length(v) from t where id = ", 1+rand.IntN(rows)))
}

func (s *story) timeColdQueries(key string, rows int) {
	var took []time.Duration
	for len(took) < *wakeRounds {
		// An error closes the connection, whose cache would otherwise outlast the sleep.
		generation := s.call(key, "sql", s.sqlOrder("fail"), `["error"]`).generation()
		time.Sleep(350 * time.Millisecond)
		if s.timed(&took, key, "sql", s.anyRow(rows), "[[[1000]]]").generation() == generation {
			took = took[:len(took)-1]
		}
	}
	s.report(key+" MB: wake and read", took)
}

func (s *story) timeInserts(key string, rows int) {
	var reads, inserts, writes []time.Duration
	first := int(serial.Add(1)) * 1000
	for i := range 500 {
		s.timed(&reads, key, "sql", s.anyRow(rows), "[[[1000]]]")
		s.timed(&inserts, key, "sql", s.sqlOrder("insert into t(v) values (randomblob(100))"), "[[]]")
		s.timed(&writes, key, "fill", fmt.Sprintf(`{"from": %d, "keys": 1, "bytes": 100}`, first+i), "1")
	}
	s.report(key+" MB: read any row", reads)
	s.report(key+" MB: insert a row", inserts)
	s.report(key+" MB: append a key", writes)
}
