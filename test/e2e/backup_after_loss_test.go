package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// A backup that runs on a schedule goes on running after a loss. It must not put a file without the actors in place of the one with them.
func TestABackupAfterALossKeepsTheGoodFile(t *testing.T) {
	t.Parallel()
	restores := func(s *opsSite, to string) {
		s.Log(s.cli("restore a.backup --dir cluster --dc " + to))
		s.cli("restore release --dir cluster --dc " + to)
		s.expect(1, s.counts(to, "a", "get"))
	}
	nightly := func(s *opsSite, line string) {
		out, err := s.attempt(line)
		s.Logf("berth %s: error %v\n%s\n%s", line, err, out, s.cli("backup verify a.backup"))
	}
	for name, again := range map[string]bool{"control": false, "under the hold": true} {
		t.Run(name, func(t *testing.T) {
			s := newUncopiedOpsSite(t, 2, 1, 1, 1)
			s.host("a")
			s.expect(1, s.counts("a", "a", "add"))
			nightly(s, "backup a.backup --dir cluster --dc a")
			s.wipe("a-node-1")
			s.start("a-node-1")
			s.awaitReady("a-node-1")
			if again {
				nightly(s, "backup a.backup --dir cluster --dc a")
			}
			restores(s, "a")
		})
	}
	t.Run("from the next datacenter that answers", func(t *testing.T) {
		s := newUncopiedOpsSite(t, 2, 1, 1, 1)
		s.host("a")
		s.host("b")
		s.expect(1, s.counts("a", "a", "add"))
		s.cli("backup a.backup --dir cluster --dc a")
		s.wipe("a-node-1")
		nightly(s, "backup a.backup --dir cluster")
		nightly(s, "backup a.backup --dir cluster --dc b")
		s.insist("dc declare-lost a --yes --dir cluster")
		restores(s, "b")
	})
}

// opsKeepCalling reads counters until stop is called, as the callers of a lost datacenter's actors would.
func opsKeepCalling(keys int, call func(key int)) (stop func()) {
	var calling sync.WaitGroup
	var done atomic.Bool
	for key := range keys {
		calling.Go(func() {
			for deadline := time.Now().Add(patience); !done.Load() && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
				call(key)
			}
		})
	}
	return func() { done.Store(true); calling.Wait() }
}

// One datacenter of three is lost, and a second has restarted since. No hold can be decided before the declaration.
func TestTheHoldCanComeBeforeADeclaration(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"control": false, "a survivor has restarted": true} {
		t.Run(name, func(t *testing.T) {
			s := newUncopiedOpsSite(t, 2, 1, 1, 1)
			s.host("a")
			s.host("c")
			s.expect(1, s.counts("c", "c", "add"))
			s.cli("backup c.backup --dir cluster --dc c")
			s.wipe("c-node-1")
			if restart {
				s.kill("b-node-1")
				s.start("b-node-1")
			}
			time.Sleep(5 * time.Second)
			stop := opsKeepCalling(s.keys, func(key int) { s.ask(time.Millisecond, "a", fmt.Sprint("c-", key), "get") })
			defer stop()

			t.Log(s.insist("dc declare-lost c --yes --dir cluster"))
			time.Sleep(time.Second) // to type the next command
			t.Log(s.insist("restore c.backup --dir cluster --dc a"))
			s.cli("restore release --dir cluster --dc a")
			s.expect(1, s.counts("a", "c", "get"))
		})
	}
}

// A datacenter is cut off while another is declared lost.
func TestTheHoldCoversADatacenterThatWasCutOff(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{NodesPerDC: 1, Shards: 1, HostsPerDC: 1, Standby: new(false)})
	berth := func(args ...string) (out string) {
		w.until(fmt.Sprint(args, " succeeds"), func() bool {
			var err error
			out, err = w.berth("", args...)
			return err == nil
		})
		return strings.TrimSpace(out)
	}
	const keys, backlog = 24, 9000
	w.counters(euWest)
	w.counters(apNortheast)
	file := t.TempDir() + "/eu-west.backup"
	berth("backup", file, "--dc", euWest)

	w.must(w.Cut(w.ctx, []string{apNortheast}, nil, false))
	w.must(w.Lose(w.ctx, euWest))
	var creating sync.WaitGroup
	for worker := range 150 { // the others go on creating, as they do in any cut
		creating.Go(func() {
			for i := range backlog / 150 {
				w.do(http.StatusCreated, []string{usEast, usWest, euCentral}[worker%3], "PUT", fmt.Sprintf("%0200d-%d", worker, i), "")
			}
		})
	}
	creating.Wait()
	t.Log(berth("dc", "declare-lost", euWest, "--yes"))

	var afresh atomic.Int32
	stop := opsKeepCalling(keys, func(key int) {
		if w.once(apNortheast, "POST", fmt.Sprintf("%s-%d/call/get", euWest, key), "").Status == http.StatusOK {
			afresh.Add(1)
		}
	})
	w.must(w.Heal(w.ctx))
	time.Sleep(10 * time.Second)
	stop()
	if n := afresh.Load(); n > 0 {
		t.Errorf("under the hold, %d calls ran on actors that have lost their state", n)
	}
	t.Log(berth("restore", file, "--dc", usEast))
	berth("restore", "release", "--dc", usEast)
	var counts []int
	for key := range keys {
		counts = append(counts, w.do(http.StatusOK, usEast, "POST", fmt.Sprintf("%s-%d/call/get", euWest, key), "").Count)
	}
	if strings.Contains(fmt.Sprint(counts), "0") {
		t.Errorf("after the restore the counters are at %v, and each is at 1 in the backup", counts)
	}
}

// runbook returns the commands of "A lost datacenter" in docs/operations.md, for a site that has lost e and restores in a.
func runbook(s *opsSite) (lines []string) {
	page, err := os.ReadFile("../../docs/operations.md")
	s.must(err)
	_, section, _ := strings.Cut(string(page), "### A lost datacenter\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var commands string
	for _, block := range strings.Split(section, "```sh\n")[1:] {
		block, _, _ = strings.Cut(block, "```")
		commands += block
	}
	for line := range strings.Lines(strings.NewReplacer("eu-west", "e", "us-east", "a").Replace(commands)) {
		line, _, _ = strings.Cut(strings.TrimPrefix(line, "berth "), "#")
		if strings.Contains(line, "declare-lost") {
			line += " --yes"
		}
		lines = append(lines, line)
	}
	return lines
}

// The cluster is secured, backups run on a schedule throughout, callers keep writing, and d is frozen, which cuts it off.
func TestTheRunbookForALostDatacenter(t *testing.T) {
	s := newUncopiedOpsSite(t, 2, 1, 1, 1, 1, 1)
	homes := []string{"a", "d", "e"}
	for _, dc := range homes {
		s.host(dc)
		s.expect(1, s.counts(dc, dc, "add"))
	}
	s.cli("backup e.backup --dir cluster --dc e")
	stopBackups := opsKeepCalling(len(homes), func(i int) {
		_, _ = s.attempt(fmt.Sprintf("backup %[1]s.backup --dir cluster --dc %[1]s", homes[i])) // nobody reads a schedule's errors
		time.Sleep(time.Second)
	})
	defer stopBackups()
	s.expect(1, s.counts("a", "busy", "add"))
	acknowledged := slices.Repeat([]int{1}, s.keys)
	stopLoad := opsKeepCalling(s.keys, func(key int) {
		acknowledged[key]++
		if a := s.ask(4*patience, "b", fmt.Sprint("busy-", key), "add"); a.Status != http.StatusOK || a.Count != acknowledged[key] {
			t.Errorf("write %d to busy-%d is answered with %d %s", acknowledged[key], key, a.Status, a.Body)
		}
	})
	defer stopLoad()

	s.wipe("e-node-1")
	s.killHost("e")
	s.signal(syscall.SIGSTOP, "d-node-1")
	var writing sync.WaitGroup
	defer writing.Wait()
	for key := range s.keys {
		for _, home := range []string{"a", "e"} {
			writing.Go(func() {
				if a := s.ask(4*patience, "b", fmt.Sprint(home, "-", key), "add"); a.Status != http.StatusOK || a.Count != 2 {
					t.Errorf("%s-%d had counted 1, and answers %d %s", home, key, a.Status, a.Body)
				}
			})
		}
	}
	s.until("both are seen to be gone", func() bool {
		text, _ := s.attempt("status --dir cluster --dc a")
		return strings.Contains(text, "No node of d answers") && strings.Contains(text, "No node of e answers")
	})

	steps := runbook(s)
	t.Log(s.insist(steps[0])) // it is refused until every shard has missed e
	if text, _ := s.attempt("status --dir cluster --dc a"); !strings.Contains(text, "berth restore release") {
		t.Errorf("the status does not say what to do next:\n%s", text)
	}
	s.signal(syscall.SIGCONT, "d-node-1")
	stopReading := opsKeepCalling(s.keys, func(key int) { s.ask(time.Millisecond, "d", fmt.Sprint("e-", key), "get") })
	defer stopReading()
	s.start("e-node-1")
	s.awaitReady("e-node-1")
	if out, err := s.attempt("backup e.backup --dir cluster --dc e"); err == nil {
		t.Errorf("the replacement's backup passes for whole: %s", out)
	}
	for _, step := range steps[1:] {
		t.Log(s.cli(step))
	}

	writing.Wait()
	stopLoad()
	if counts := s.counts("c", "busy", "get"); !slices.Equal(counts, acknowledged) {
		t.Errorf("the busy counters are at %v, and %v were acknowledged", counts, acknowledged)
	}
	s.expect(2, s.counts("c", "e", "get"))
	s.expect(1, s.counts("c", "e", "told"))
	s.expect(2, s.counts("c", "a", "get"))
	s.expect(1, s.counts("c", "d", "get"))
	s.insist("backup e.backup --dir cluster --dc e")
}
