package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

// pickyFile refuses one write, as a disk with larger blocks refuses a direct one.
type pickyFile struct {
	vfs.File
	refuseIn int
}

func (f *pickyFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.refuseIn--; f.refuseIn == 0 {
		return 0, syscall.EINVAL
	}
	return f.File.WriteAt(p, offset)
}

func TestDirectWritesOfAnySizeArriveEvenIfTheDiskRefusesThem(t *testing.T) {
	for refuseIn := range 4 {
		path := filepath.Join(t.TempDir(), "segment")
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		t.Cleanup(func() { must(t, file.Close()) })
		var w directWriter
		if w.use(&pickyFile{file, refuseIn}); !w.direct {
			t.Skip("this file system has no direct I/O")
		}
		want, noise := make([]byte, 2*directBytes+3*blockSize), rand.NewChaCha8([32]byte{})
		for range 2 { // the second time, the kernel has cached what is overwritten
			_, _ = noise.Read(want[blockSize:])
			must(t, w.writeAt(want[blockSize:], blockSize))
			got, err := os.ReadFile(path)
			must(t, err)
			if !bytes.Equal(got, want) || w.direct != (refuseIn == 0) {
				t.Fatalf("write %d was refused: the file is wrong, or direct is wrongly %v", refuseIn, w.direct)
			}
		}
	}
}

// staleFile shows zeros in its first few reads.
type staleFile struct {
	vfs.File
	stale int
}

func (f *staleFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.stale--; f.stale >= 0 {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset)
}

func TestAStaleCacheIsNoCorruption(t *testing.T) {
	path, entry := filepath.Join(t.TempDir(), "segment"), data(1, 1)
	must(t, os.WriteFile(path, entry, 0o600))
	file, err := vfs.Default.Open(path)
	must(t, err)
	t.Cleanup(func() { must(t, file.Close()) })
	if !Uncache(file) {
		t.Skip("this system has no direct I/O")
	}
	for stale, want := range []error{nil, nil, disk.ErrCorrupt} {
		r := reader{file: &staleFile{file, stale}}
		if _, err := r.read(placeOf(1, 0, 0, entry)); !errors.Is(err, want) {
			t.Errorf("after %d wrong reads: %v, want %v", stale, err, want)
		}
	}
}
