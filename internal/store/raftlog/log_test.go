package raftlog

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/disk"
)

// Each test entry makes a frame of two blocks, and so four of them make a segment.
const (
	frameBytes   = 2 * blockSize
	segmentBytes = 4 * frameBytes
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func data(term, index uint64) []byte { return bytes.Repeat([]byte{byte(term), byte(index)}, 3000) }

func newLog(t *testing.T) *Log {
	d, err := disk.Open(vfs.NewMem(), "data", disk.Owner{})
	must(t, err)
	l, err := Open(d, 1, segmentBytes)
	must(t, err)
	return l
}

func reopen(t *testing.T, l *Log, applied Position) (*Log, error) {
	must(t, l.Close())
	l, err := Open(l.disk, 1, segmentBytes)
	if err != nil {
		return nil, err
	}
	return l, l.Shard(0).Resume(applied)
}

func write(t *testing.T, l *Log, term, first, last uint64) {
	s := l.Shard(0)
	for index := first; index <= last; index++ {
		s.SetHard(Hard{Term: term})
		s.Append([]pb.Entry{{Term: term, Index: index, Data: data(term, index)}})
		w := l.Cut()
		must(t, w.Run())
		l.Done(w)
	}
}

func wantEntries(t *testing.T, l *Log, first uint64, terms ...uint64) {
	t.Helper()
	s := l.Shard(0)
	entries, err := s.Entries(first, s.End().Index+1, math.MaxUint64)
	must(t, err)
	if len(entries) != len(terms) {
		t.Fatalf("the log ends at %v; want %d entries from %d", s.End(), len(terms), first)
	}
	for i, e := range entries {
		if e.Term != terms[i] || !bytes.Equal(e.Data, data(terms[i], first+uint64(i))) {
			t.Fatalf("entry %d is wrong", e.Index)
		}
	}
}

// damage changes a byte of the nth frame ever written, counting from 0.
func damage(t *testing.T, l *Log, n int) {
	f, err := l.disk.FS.OpenReadWrite(segmentPath(l.disk, uint32(n/4)), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte{0xff}, int64(n%4*frameBytes+blockSize))
	must(t, errors.Join(err, f.Close()))
}

func TestTornTailIsDropped(t *testing.T) {
	l := newLog(t)
	write(t, l, 1, 1, 6)
	must(t, l.end.note(5)) // the sixth write never ended
	damage(t, l, 5)
	l, err := reopen(t, l, Position{})
	must(t, err)
	write(t, l, 2, 6, 7)
	l, err = reopen(t, l, Position{})
	must(t, err)
	wantEntries(t, l, 4, 1, 1, 2, 2)
}

func TestDamageElsewhereIsCorruption(t *testing.T) {
	for n := range 10 {
		l := newLog(t)
		write(t, l, 1, 1, 10)
		damage(t, l, n)
		if _, err := reopen(t, l, Position{}); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("frame %d: %v", n, err)
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	for segment := range uint32(3) {
		l := newLog(t)
		write(t, l, 1, 1, 10)
		must(t, l.disk.FS.Remove(segmentPath(l.disk, segment)))
		if _, err := reopen(t, l, Position{}); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("segment %d: %v", segment, err)
		}
	}
}

func TestAVanishedLogIsCorruption(t *testing.T) {
	l := newLog(t)
	write(t, l, 1, 1, 1)
	must(t, l.disk.FS.Remove(segmentPath(l.disk, 0)))
	if _, err := reopen(t, l, Position{}); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("it passed for a new log: %v", err)
	}
}

func TestDamageIsFoundOnReading(t *testing.T) {
	l := newLog(t)
	write(t, l, 1, 1, 2)
	l.Shard(0).Applied(2)
	damage(t, l, 0)
	err := func() (err error) {
		defer disk.Recover(&err)
		_, err = l.Shard(0).Entries(1, 3, math.MaxUint64)
		return err
	}()
	if !errors.Is(err, disk.ErrCorrupt) {
		t.Fatal(err)
	}
}

func TestReusedSegmentsForgetTheirPast(t *testing.T) {
	l := newLog(t)
	write(t, l, 1, 1, 12)
	l.Trim(l.Shard(0).SegmentAfter(9))
	write(t, l, 2, 12, 16)
	if _, err := l.disk.FS.Stat(segmentPath(l.disk, 0)); err == nil {
		t.Fatal("the first segment was not reused")
	}
	l, err := reopen(t, l, Position{1, 9})
	must(t, err)
	wantEntries(t, l, 10, 1, 1, 2, 2, 2, 2, 2)
	if hard := l.Shard(0).Hard(); hard.Term != 2 {
		t.Fatalf("the hard state is %+v", hard)
	}
}

func TestLogYieldsToASnapshot(t *testing.T) {
	l, snapshot := newLog(t), Position{2, 3}
	write(t, l, 1, 1, 5)
	l, err := reopen(t, l, snapshot)
	must(t, err)
	write(t, l, 2, 4, 4)
	l, err = reopen(t, l, snapshot)
	must(t, err)
	wantEntries(t, l, 4, 2)
}

// BenchmarkSync compares the ways to put one block durably at the end of a log.
func BenchmarkSync(b *testing.B) {
	block := bytes.Repeat([]byte{1}, blockSize)
	for _, way := range []string{"append", "preallocate", "log"} {
		b.Run(way, func(b *testing.B) {
			d, err := disk.Open(vfs.Default, b.TempDir(), disk.Owner{})
			must(b, err)
			log := files{disk: d, segmentBytes: 64 << 20}
			plain, err := d.FS.Create(d.Path("plain"), vfs.WriteCategoryUnspecified)
			must(b, err)
			if way == "preallocate" {
				must(b, plain.Preallocate(0, 64<<20))
			}
			for offset := 0; b.Loop(); offset += blockSize {
				if way == "log" {
					must(b, log.write(0, offset, block))
					continue
				}
				_, err := plain.Write(block)
				must(b, errors.Join(err, plain.SyncData()))
			}
			must(b, errors.Join(plain.Close(), log.close(), d.Close()))
		})
	}
}

func TestABlankSegmentIsUsedWhenNoneCanBeReused(t *testing.T) {
	l := newLog(t)
	write(t, l, 1, 1, 4)
	must(t, l.MakeBlank())
	write(t, l, 2, 5, 5)
	if _, err := l.disk.FS.Stat(l.files.blankPath()); err == nil || l.HasBlank() {
		t.Fatal("the blank segment was not used")
	}
	l, err := reopen(t, l, Position{})
	must(t, err)
	wantEntries(t, l, 1, 1, 1, 1, 1, 2)
}
