package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/state"
)

const (
	// Below minFree a node takes no more entries, which leaves room to flush, compact and vote.
	minFree    = 256 << 20
	resumeFree = 384 << 20
	// Below openFree it does not start, since Pebble panics if it cannot write its manifest.
	openFree = 32 << 20
)

// ErrFull is wrapped by an error from Ready while the node refuses writes for lack of room.
var ErrFull = errors.New("the disk is nearly full")

func (n *node) checkSpace() {
	free, known := n.disk.Free()
	full := known && (free < minFree || n.full && free < resumeFree)
	if full && !n.full {
		n.Log.Error("the disk is nearly full: refusing writes", "dir", n.Dir, "free_bytes", free)
	} else if n.full && !full {
		n.Log.Info("the disk has room again", "dir", n.Dir, "free_bytes", free)
	}
	n.full = full
}

// retainable returns how many segments of log the node may keep for peers that are behind, of those that it would like to.
func (n *node) retainable(segments uint32) uint32 {
	if free, known := n.disk.Free(); known && free < 4*resumeFree {
		return min(segments, n.retainSegments)
	}
	return segments
}

// Debt says how far compactions are behind. It may wait for the disk.
func (s *Store) Debt() state.Debt { return s.node.state.Debt() }

// DiskBytes adds up the store's files.
func (s *Store) DiskBytes() (total int64) {
	d := s.node.disk
	for _, folder := range []string{disk.Log, disk.State, disk.Incoming} {
		names, _ := d.FS.List(d.Path(folder)) // files come and go meanwhile
		for _, name := range names {
			if info, err := d.FS.Stat(d.Path(folder, name)); err == nil {
				total += info.Size()
			}
		}
	}
	return total
}

func needRoomToOpen(fs vfs.FS, dir string) error {
	if usage, err := fs.GetDiskUsage(dir); err == nil && usage.AvailBytes < openFree {
		return fmt.Errorf("%s needs %d MiB free to start: %w", dir, openFree>>20, syscall.ENOSPC)
	}
	return nil
}

// awaitRoom holds up a write that found no room at all, since something else can fill a disk between two checks.
// To the loop that is only a slow disk. Outside Run nothing could end the wait, so there the write fails.
func (s *Store) awaitRoom() {
	if s.running.Load() {
		s.node.Log.Error("a write found the disk full, and waits", "dir", s.node.Dir)
	}
	for s.running.Load() {
		if free, known := s.node.disk.Free(); !known || free >= resumeFree {
			return
		}
		time.Sleep(tickInterval)
	}
}
