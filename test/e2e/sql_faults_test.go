package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/ops/dev"
)

var sqlMB = flag.Int("sql-mb", 30, "the size of each database in TestADatabaseOutlastsEachFault")

// ledgerStory numbers its writes. Each adds a row, replaces a value of several pages, and changes a full-text index.
type ledgerStory struct {
	*story
	answered atomic.Int64
}

func newLedger(s *story, megabytes int) *ledgerStory {
	s.call("k", "sql?home="+usEast, s.sqlOrder(`create table hooks(name); create table log(n); create table bulk(id integer primary key, body);
		create virtual table words using fts5(text)`), "[[]]")
	for range megabytes {
		s.call("k", "sql", s.sqlOrder(endlessRows+"insert into bulk(body) select randomblob(20000) from r limit 50"), "[[]]")
	}
	return &ledgerStory{story: s}
}

// write makes the next write, and reports whether it got the right answer.
func (l *ledgerStory) write() bool {
	n := l.answered.Load() + 1
	order := l.sqlOrder(fmt.Sprintf(`insert into log values (%d); insert into words values ('w%[1]d');
		replace into bulk values (%[1]d * 37 %% 1000, randomblob(%[1]d * 997 %% 40000)); select count(*) from log`, n))
	if a := l.ask("POST", "k/call/sql", order, unique()); a.Body != fmt.Sprintf("[[[%d]]]", n) {
		l.Errorf("%s answered write %d with %d %s", l.kind, n, a.Status, a.Body)
		return false
	}
	l.answered.Add(1)
	return true
}

func (l *ledgerStory) check() {
	l.Helper()
	n := l.answered.Load()
	l.call("k", "sql", l.sqlOrder("pragma integrity_check", "select count(*), sum(n), (select count(*) from words('w*')) from log"),
		fmt.Sprintf(`[[["ok"]],[[%d,%d,%[1]d]]]`, n, n*(n+1)/2))
}

func (l *ledgerStory) useEachHook() {
	l.call("k", "later", "", "")
	conn, status := l.dial("ada")
	if conn == nil {
		l.Fatalf("a socket was refused with %d", status)
	}
	l.must(conn.Write(l.ctx, websocket.MessageText, []byte("hello")))
	l.must(conn.Close(websocket.StatusNormalClosure, ""))
	l.until("each hook has left one row", func() bool {
		return l.try("k", "sql", l.sqlOrder("select group_concat(name order by name) from hooks")).Body == `[[["alarm,close,end,message,open,task"]]]`
	})
}

// Two actors are written without a pause through each fault. They start in different languages, and the second fails over by itself.
func TestADatabaseOutlastsEachFault(t *testing.T) {
	soak(t)
	w, languages := startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 3}), buildProbes(t)
	w.succeed("namespace", "set", "default", "--limit", "actor_bytes=2000000000")
	var ledgers []*ledgerStory
	for i, option := range []string{"PROBE_REPLICATED=1", "PROBE_FAILOVER=1"} {
		s := &story{world: w, kind: fmt.Sprint("ledger-", i), dc: usEast, env: []string{"PROBE_SQL=1", option}}
		s.first = s.host(languages[i], usEast)
		s.serves(s.first, usEast, "k")
		s.serves(s.host(languages[1-i], usWest), usWest, "k")
		s.serves(s.host(languages[i], euWest), euWest, "k")
		ledgers = append(ledgers, newLedger(s, *sqlMB))
		ledgers[i].useEachHook()
	}
	underWrites := func(what string, fault func()) {
		var writers sync.WaitGroup
		var over atomic.Bool
		stop := func() { over.Store(true); writers.Wait() }
		defer stop()
		progress := func() {
			for _, l := range ledgers {
				before := l.answered.Load()
				w.until("writes go on around "+what, func() bool { return l.answered.Load() > before+10 })
			}
		}
		for _, l := range ledgers {
			writers.Go(func() {
				for !over.Load() && l.write() {
					continue
				}
			})
		}
		began := time.Now()
		progress()
		fault()
		progress()
		stop()
		t.Logf("%s took %v; %d and %d writes so far", what, time.Since(began), ledgers[0].answered.Load(), ledgers[1].answered.Load())
		for _, l := range ledgers {
			l.check()
		}
	}

	for _, node := range w.processes("node", usEast) {
		underWrites("the death of "+node.Name, func() {
			w.each(w.Kill, node)
			w.each(w.Start, node)
			w.ready(node)
		})
	}
	underWrites("the death of the hosts", func() {
		for i, l := range ledgers {
			l.first.kill()
			l.host(languages[i], usEast)
		}
	})
	underWrites("a move", func() {
		for _, l := range ledgers {
			l.change("POST", "k/move", `{"home": "us-west"}`)
		}
	})
	w.until("a failover is possible", func() bool {
		problems := w.status(usEast).Problems // which tell of the killed hosts for five minutes
		return len(problems) == 0 || len(problems) == 1 && strings.Contains(problems[0].Summary, "without draining")
	})
	underWrites("the loss of the home", func() {
		w.must(w.Lose(w.ctx, usWest))
		before := ledgers[1].answered.Load()
		w.until("the second fails over", func() bool { return ledgers[1].answered.Load() > before+1 })
		w.declareLost(usWest)
	})

	file := filepath.Join(t.TempDir(), "backup")
	for _, l := range ledgers {
		l.change("POST", "k/move", `{"home": "us-east"}`)
	}
	w.succeed("backup", file, "--dc", usEast)
	w.must(w.cluster.Stop())
	w.must(os.RemoveAll(w.options.Dir))
	w.up()
	for i, l := range ledgers {
		l.serves(l.host(languages[1-i], usEast), usEast, "k")
	}
	w.succeed("restore", file)
	underWrites("a restore", func() {})
}

// sqlAcrossTheUpgrade makes a database in each language at version 1. What it returns goes on writing to them.
func (w *oldWorld) sqlAcrossTheUpgrade(languages []language) (goOn func()) {
	var ledgers []*ledgerStory
	for _, l := range languages {
		s := &story{world: w.world, kind: "ledger-" + l.name, dc: usEast}
		s.serves(s.host(l, usEast, "PROBE_SQL=1"), usEast, "k")
		ledgers = append(ledgers, newLedger(s, 1))
	}
	goOn = func() {
		for _, l := range ledgers {
			l.write()
			l.change("POST", "k/reschedule", "")
			l.check()
		}
	}
	goOn()
	return goOn
}
