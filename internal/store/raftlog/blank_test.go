package raftlog

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/store/disk"
)

func openOn(t *testing.T, fs vfs.FS) *Log {
	d, err := disk.Open(fs, "data", disk.Owner{})
	must(t, err)
	l, err := Open(d, 1, segmentBytes)
	must(t, err)
	must(t, l.Shard(0).Resume(Position{}))
	return l
}

// Only the log's folder is synced after the rename, so a crash may leave a segment with both of its names.
func TestPowerMayFailAtAnyStepOfABlankSegment(t *testing.T) {
	type crash struct {
		fs      vfs.FS
		durable uint64
	}
	var (
		crashes []crash
		durable uint64
	)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	l := openOn(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), durable})
		}
		return nil
	})))
	for ; durable < 10; durable++ {
		if !l.HasBlank() {
			must(t, l.MakeBlank())
			must(t, disk.SyncDir(memory, l.disk.Path(disk.Incoming))) // as the kernel may at any time
		}
		write(t, l, 1, durable+1, durable+1)
	}
	for _, c := range crashes {
		l := openOn(t, c.fs)
		end := l.Shard(0).End().Index
		if end < c.durable {
			t.Fatalf("the log ends at %d, and %d was durable", end, c.durable)
		}
		must(t, l.MakeBlank())
		write(t, l, 1, end+1, end+1)
		l, err := reopen(t, l, Position{})
		must(t, err)
		wantEntries(t, l, 1, slices.Repeat([]uint64{1}, int(end+1))...)
	}
}

func TestTheLogDoesWithoutABlankSegmentThatFindsNoRoom(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var blank string
		l := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == failing && op.Path == blank {
				return syscall.ENOSPC
			}
			return nil
		})))
		blank = l.files.blankPath()
		must(t, l.MakeBlank())
		if _, err := l.disk.FS.Stat(blank); err == nil || l.HasBlank() {
			t.Fatalf("part of a blank segment is left after operation %d failed", failing)
		}
		write(t, l, 1, 1, 1)
	}
}
