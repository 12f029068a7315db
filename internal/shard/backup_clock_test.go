package shard

import (
	"bytes"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// backUpAt backs up a as the command does, on a machine whose clock says so.
func (s *backupStage) backUpAt(operatorsTime uint64) homeBackup {
	var file bytes.Buffer
	taker := backup.NewTaker(&file, operatorsTime, backup.Options{ByLeadersClock: true})
	for m := taker.Next(); m != nil; m = taker.Next() {
		if err := taker.Take(m, s.ask(dcA, m).(*wire.BackedUp)); err != nil {
			s.Fatal(err)
		}
	}
	r, err := backup.NewReader(&file)
	if err != nil {
		s.Fatal(err)
	}
	bundle, _ := r.Next()
	return homeBackup{r.Header, bundle}
}

func TestTheOperatorsClockOrdersNoBackup(t *testing.T) {
	t.Parallel()
	inBothFormats(t, testTheOperatorsClockOrdersNoBackup)
}

func testTheOperatorsClockOrdersNoBackup(t *testing.T, format fileFormat) {
	const hourAhead = uint64(time.Hour / time.Millisecond)
	for name, story := range map[string]func(*backupStage) (file homeBackup, newest byte){
		"it is ahead, and an overwrite follows": func(s *backupStage) (homeBackup, byte) {
			good := s.homeBackUp() // has 1s
			s.write(s.call(dcA), 2, savedPages)
			bad := s.backUpAt(hourAhead)
			s.overwrite(good, 1, 2*savedPages)
			return bad, 1
		},
		"it is ahead, and the disks have more": func(s *backupStage) (homeBackup, byte) {
			file := s.backUpAt(hourAhead)
			s.write(s.call(dcA), 2, savedPages)
			s.run(time.Second)
			s.putBack(s.copyDisk(dcA))
			return file, 2
		},
		"it is behind, and the disks have less": func(s *backupStage) (homeBackup, byte) {
			old := s.copyDisk(dcA)
			s.write(s.call(dcA), 2, savedPages)
			file := s.backUpAt(1)
			s.putBack(old)
			return file, 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.run(time.Second)
			file, newest := story(s)
			if got := s.homeRestore(format(file), 2, 2*savedPages); s.homeFill() != newest {
				t.Fatalf("wrong state: the restore gets %v, and the actor wakes with write %d, not %d", got, s.homeFill(), newest)
			}
		})
	}
}

// The clocks are an hour ahead for the backup, and are then put right.
func TestTheNodesClocksOrderNoBackup(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	right := s.leaders[dcA].t.Wall
	s.leaders[dcA].t.Wall = func() time.Time { return right().Add(time.Hour) }
	s.run(time.Second)
	file := s.backUpAt(wire.Millis(s.leaders[dcA].t.Wall())) // has 1s
	s.leaders[dcA].t.Wall = right
	s.write(s.call(dcA), 2, savedPages)
	s.run(time.Second)
	s.putBack(s.copyDisk(dcA))
	if got := s.homeRestore(file, 1, 2*savedPages); s.homeFill() != 2 {
		t.Fatalf("lost write: an older backup replaces what the disks have left: %v", got)
	}
}
