package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// goOnWithoutA has a and b commit some lines, and the shard then go on from an old copy of b's disk, on an operator's word.
// a stays down. It returns all that had been committed.
func goOnWithoutA(s *sim, l *ledger, lines int) []string {
	l.write(s.rand.IntN(100))
	s.run(1)
	old, members := s.copyDisk(b), s.machines[b].node.members()
	s.crash(c)
	l.write(lines)
	committed := slices.Clone(l.lines)
	for shard, r := range s.machines[a].node.replicas {
		if r.hard.Members.At.Index != members[shard].Index || !r.settled() {
			s.ledgers[shard].lostChange = slices.Clone(s.ledgers[shard].lines)
		}
	}
	s.crash(a)
	s.replaceDisk(b, old)
	s.startAll(b, c)
	s.run(50)
	l.mayLose, s.reach = true, always
	s.vouch()
	l.write(1)
	return committed
}

// wantSetAside requires a machine's copies of the first shard to have exactly these lines.
// It may have a copy of another shard only if that has lost a change of members, and then with exactly the lines that it had.
func (s *sim) wantSetAside(i int, want []string) {
	s.t.Helper()
	copies, _ := s.machines[i].node.disk.SetAside()
	whole := 0
	for _, folder := range copies {
		var (
			got   []string
			want  = want
			other bool
		)
		err := Salvage(s.machines[i].fs, folder, func(shard Salvaged) error {
			if other = shard.Shard != 0; other {
				if want = s.ledgers[shard.Shard].lostChange; want == nil {
					s.t.Errorf("%s was set aside, and its shard has lost nothing", folder)
				}
			}
			shard.Data.Scan([]byte("line/"), []byte("line0"), func(_, value []byte) bool {
				got = append(got, string(value))
				return true
			})
			return nil
		})
		switch intact := err == nil && slices.Equal(got, want); {
		case intact && !other:
			whole++
		case !intact && s.marks["crashed inside a task"] == 0: // tear, unlike a file system, keeps a part of a folder whose renaming it forgets
			s.t.Errorf("%s has %d of %d lines: %v", folder, len(got), len(want), err)
		}
	}
	if whole == 0 {
		s.t.Errorf("none of %q has the %d lines that were committed", copies, len(want))
	}
}

// reuseTheLog writes until a machine has overwritten its log's files and compacted its data.
func (s *sim) reuseTheLog(l *ledger, i int) {
	for first := s.machines[i].node.log.Newest(); s.machines[i].node.log.Newest() < first+5*tinyLimits.retainSegments; {
		l.write(10)
	}
}

// a cannot know that its last entry was committed, so it is not dropped, and Raft overwrites the entry.
func TestTheOnlyCopyOfTheLastWriteIsSetAside(t *testing.T) {
	s, l := settled(t)
	committed := goOnWithoutA(s, l, 1)
	if s.converge(); s.marks["dropped a replica"] > 0 || slices.Contains(l.lines, committed[len(committed)-1]) {
		t.Fatal("Raft did not overwrite the last line")
	}
	s.reuseTheLog(l, a)
	s.wantSetAside(a, committed)

	var lost []string
	must(t, Salvage(s.machines[a].fs, "data/set-aside-shard-0", func(shard Salvaged) error {
		return shard.LostKeys(func(key []byte) { lost = append(lost, string(key)) })
	}))
	if !slices.Equal(lost, []string{string(lineKey(len(committed) - 1))}) {
		t.Errorf("the lost keys are said to be %q", lost)
	}
}

func TestTheOnlyCopyOutlivesPowerCutsWhileItIsSetAside(t *testing.T) {
	overSeeds(t, 3, []string{"crashed inside a task", "dropped a replica"}, func(s *sim) {
		l := s.ledgers[0]
		s.converge()
		committed := goOnWithoutA(s, l, 1+s.rand.IntN(2)*s.rand.IntN(200))
		for range 4 {
			s.start(a)
			for steps := 0; steps < 100 && len(s.machines[a].tasks[bulkLane]) == 0; steps++ {
				s.step()
			}
			for range s.rand.IntN(2) * s.rand.IntN(8) {
				s.step()
			}
			s.crashInTask(a)
		}
		s.converge()
		s.reuseTheLog(l, a)
		s.wantSetAside(a, committed)
	})
}

func TestAFullDiskKeepsTheOnlyCopyUntilItCanBeSetAside(t *testing.T) {
	s, l := settled(t)
	committed := goOnWithoutA(s, l, 5)
	s.machines[a].fs.TestingSetDiskUsage(fullDisk)
	s.start(a)
	before := s.machines[a].node.replicas[0].log.End()
	s.run(300)
	l.write(5)
	if r := s.machines[a].node.replicas[0]; r.log.End() != before || !strings.Contains(r.waitsFor(), "more room") {
		t.Fatalf("its log ended at %v and now ends at %v, and it says: %s", before, r.log.End(), r.waitsFor())
	}
	s.converge()
	s.wantSetAside(a, committed)
}

func TestRestartsAndPowerCutsSetNothingAside(t *testing.T) {
	overSeeds(t, 3, []string{"suspect"}, func(s *sim) {
		s.reach = always
		for range 10 {
			s.converge()
			s.writing = true
			s.run(1 + s.rand.IntN(5))
			for _, i := range s.rand.Perm(3)[s.rand.IntN(3):] {
				s.crashInTask(i)
				s.run(s.rand.IntN(2) * s.rand.IntN(10))
			}
		}
		s.converge()
		for _, m := range s.machines {
			if copies, _ := m.node.disk.SetAside(); len(copies) > 0 {
				s.t.Errorf("machine %d has %q", m.index, copies)
			}
		}
	})
}

// The data of a replica that is being dropped must not pass for a snapshot after a restart.
func TestADropThatWasInterruptedIsFinished(t *testing.T) {
	s, l := settled(t)
	goOnWithoutA(s, l, 200)
	s.start(a)
	m := s.machines[a]
	s.until("the log is dropped", func() bool { return m.node.replicas[0].log.End().Index == 0 })
	m.stall[bulkLane] = s.now + 2*stepsPerTick
	s.run(1)
	s.crash(a)
	s.isolate(a)
	s.start(a)
	if s.run(5); len(l.read(m)) > 0 {
		t.Fatal("the replica has its old data")
	}
	s.converge()
}

// Pebble takes a manifest that is cut short for one whose last write was torn, and would delete the files that it no longer names.
func TestOpeningAStoreWithAShortManifestDeletesNoData(t *testing.T) {
	s, l := settled(t)
	s.reuseTheLog(l, a)
	s.crash(a)
	m := s.machines[a]
	files, err := syncFolders(m.fs, "data/store/state")
	must(t, err)
	for _, path := range files {
		if text, _ := readAll(m.fs, path); strings.Contains(path, "/MANIFEST-") {
			must(t, writeAll(m.fs, path, text[:len(text)/4]))
		}
	}
	if _, err := openNode(s.config(m), tinyLimits, environment{fail: func(error) {}}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("opening it returned %v", err)
	}
	if left, _ := syncFolders(m.fs, "data/store/state"); !slices.Equal(left, files) {
		t.Errorf("it had %q, and now has %q", files, left)
	}
}

func TestAnUnreadableSectorIsCorruption(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".log", ".sst", ".blob", "label"} {
		r := storeStoppedWithValues(t, t.TempDir())
		cfg := r.configs[0]
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.HasSuffix(op.Path, suffix) {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		if err := storeOpenAndRead(cfg); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", suffix, err)
		}
	}
}

func TestAnOnlyReplicaWhoseLogIsDamagedCanBeSalvaged(t *testing.T) {
	r := storeStoppedWithValues(t, t.TempDir())
	must(t, os.Remove(storeFiles(t, r, "log/*.log")[0]))
	var value []byte
	err := Salvage(nil, r.configs[0].Dir, func(shard Salvaged) error {
		value, _ = shard.Data.Get(storeDamageKey(1))
		return nil
	})
	if !errors.Is(err, ErrCorrupt) || !slices.Equal(value, storeDamageValue(1)) {
		t.Errorf("it read %d bytes, and returned %v", len(value), err)
	}
}
