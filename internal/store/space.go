package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

// A node keeps a reserve of free space, so that deletes can always commit and compactions can always free their space.
// The store's caller reads a shard's Space, and holds back its own writes. As free space falls:
//
//	twice the reserve      the node frees what it can (reclaim.go), and keeps less log for its peers
//	the reserve            Space.GrowRoom is 0
//	halfway to minFree     Space.WriteRoom is 0, and the node takes no snapshot
//	minFree                the node takes no entries, and leads nothing; what it has yet to flush counts as written
//
// A shard's Space is that of a majority. So a node reaches minFree only if it is fuller than its peers, which then go on
// without it, or if some other program fills its disk.
const (
	// The reserve is baseReserve, for the log and for flushes, plus a share of the store's files, for garbage and snapshots.
	baseReserve  = 384 << 20
	reserveShare = 16

	// minFree leaves room to flush, compact and vote.
	minFree    = 128 << 20
	resumeFree = 192 << 20
	flushFree  = minFree / 2
	// Below openFree a node does not start, since Pebble panics if it cannot write its manifest.
	openFree = 32 << 20

	// Free space is measured at every tick, or only every ampleCheckEvery if it is ampleFree above the first level.
	// No disk is written that fast, and each measurement wakes the runtime's monitor thread.
	ampleFree       = 4 << 30
	ampleCheckEvery = 500 * time.Millisecond

	// minRetainSegments is the log that is kept for a peer however short space is. Without any, each pause of a follower would cost a snapshot.
	minRetainSegments = 4
)

// ErrFull is wrapped by an error from Ready while the node takes no entries for lack of room.
var ErrFull = errors.New("the disk is nearly full")

// diskSpace is one node's, in bytes. It is zero if the file system does not tell.
type diskSpace struct{ free, reserve int64 }

func (d diskSpace) known() bool { return d.reserve != 0 }

// short reports whether it is time to free what can be freed.
func (d diskSpace) short() bool { return d.free < 2*d.reserve }

func (d diskSpace) growRoom() int64 {
	if !d.known() {
		return wire.Unlimited
	}
	return d.free - d.reserve
}

func (d diskSpace) writeRoom() int64 { return d.growRoom() + (d.reserve-minFree)/2 }

func (d diskSpace) canFlush() bool { return !d.known() || d.free >= flushFree }

func (d diskSpace) describe(node string) *wire.Space {
	if !d.known() {
		return nil
	}
	return &wire.Space{Node: node, GrowRoom: d.growRoom(), WriteRoom: d.writeRoom(), Reserve: d.reserve}
}

func (n *node) checkSpace() {
	before := n.space
	round := n.Now().Truncate(ampleCheckEvery)
	if round == n.spaceCheckedIn && before.free > 2*before.reserve+ampleFree {
		return
	}
	n.spaceCheckedIn = round
	n.space = diskSpace{}
	if free, known := n.disk.Free(); known {
		n.space = diskSpace{free: int64(min(free, wire.Unlimited)), reserve: baseReserve + n.usedBytes.Load()/reserveShare}
	}
	n.state.SetSpareRoom(n.space.growRoom() - n.space.reserve)
	free := n.space.free
	// The buffers may be larger than minFree. Their log is freed only by a flush, so one that found no room would never find any.
	afterFlush := free - n.state.Buffered()
	full := n.space.known() && (afterFlush < minFree || n.full && afterFlush < resumeFree)
	switch {
	case full && !n.full:
		n.Log.Error("the disk is nearly full: taking no entries", "dir", n.Dir, "free_bytes", free)
	case n.full && !full:
		n.Log.Info("the disk has room again", "dir", n.Dir, "free_bytes", free)
	case n.space.short() && !before.short() && n.Now() >= n.quietUntil:
		n.Log.Warn("disk space is short: freeing what can be freed", "dir", n.Dir, "free_bytes", free, "reserve_bytes", n.space.reserve)
		n.quietUntil = n.Now() + time.Minute
	}
	if n.full = full; full {
		n.fullAt = n.Now()
	}
}

// retainable returns how many segments of log the node may keep for peers that are behind, of those that it would like to.
func (n *node) retainable(segments uint32) uint32 {
	if !n.space.known() {
		return segments
	}
	affordable := int64(n.log.Segments()) + (n.space.free-2*n.space.reserve)/int64(n.segmentBytes)
	return uint32(min(int64(segments), max(affordable, minRetainSegments)))
}

// snapshotFits reports whether the node has room for so many more bytes of a snapshot. A snapshot may use part of the
// reserve, or a replica could never catch up with peers that are as full as it will be.
func (n *node) snapshotFits(bytes int64) bool { return n.space.writeRoom() > bytes }

// shardSpace returns the space of the fullest voter that a commit needs. It leaves out silent voters only if the others can commit
// without them. A full disk takes no entries, so going by its space would turn a pause of another voter into refusals.
func (r *replica) shardSpace() *wire.Space {
	type voter struct {
		addr    wire.Addr
		space   diskSpace
		present bool
	}
	members := r.hard.Members
	known, voting, taking := make([]voter, 0, len(members.Voters)), 0, 0
	for _, addr := range members.Voters {
		if addr == 0 || addr == members.Absent {
			continue
		}
		voting++
		a, recent := r.recentAnswer(addr)
		if a.from == 0 { // it has never answered
			continue
		}
		v := voter{addr, a.space, recent || r.peer(addr).present()}
		if known = append(known, v); v.present && !a.blocked {
			taking++
		}
	}
	if taking > voting/2 {
		known = slices.DeleteFunc(known, func(v voter) bool { return !v.present })
	}
	if len(known) == 0 {
		return nil
	}
	slices.SortStableFunc(known, func(a, b voter) int { return cmp.Compare(b.space.growRoom(), a.space.growRoom()) })
	needed := known[min(voting/2, len(known)-1)]
	return needed.space.describe(r.node.Name(needed.addr))
}

// present reports whether a peer is there, although its last answer is to an old question. An answer waits behind entries, for
// its sender's disk, and for a stall here. So silence is counted in this node's ticks, and replies to heartbeats make up for
// answers until the peer is due to be suspended. Otherwise one small disk would refuse writes for which the other two have room.
func (p *peer) present() bool {
	const lifeTicks = int(answerLife / tickInterval)
	return p != nil && (p.silent < lifeTicks || p.quiet < lifeTicks && p.silent < absentTicks)
}

// spaces is what a node knew of disk space at its last tick.
type spaces struct {
	own    diskSpace
	shards []*wire.Space // of those in which it votes
}

func (n *node) spaces() *spaces {
	all := &spaces{own: n.space, shards: make([]*wire.Space, len(n.replicas))}
	for i, r := range n.replicas {
		if r.votes() { // and not only if it leads, so that a new leader need not wait for a tick
			all.shards[i] = r.shardSpace()
		}
	}
	return all
}

// Space returns how much disk space is left to a shard that this node leads, or nil if that is not known. It must not be changed.
func (s *Store) Space(shard wire.Shard) *wire.Space { return s.spaces.Load().shards[shard] }

// OwnSpace returns how much this node has left, or nil if that is not known.
func (s *Store) OwnSpace() *wire.Space { return s.spaces.Load().own.describe(s.node.Name(s.node.Self)) }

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

// cappedFS reports no more free space than Config.MaxBytes leaves. Pebble asks it too, to size compactions and pace deletions.
type cappedFS struct {
	vfs.FS
	maxBytes  int64
	usedBytes *atomic.Int64
}

func (fs cappedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	usage.AvailBytes = min(usage.AvailBytes, uint64(max(0, fs.maxBytes-fs.usedBytes.Load())))
	return usage, err
}

func needRoomToOpen(fs vfs.FS, dir string) error {
	if usage, err := fs.GetDiskUsage(dir); err == nil && usage.AvailBytes < openFree {
		return fmt.Errorf("%s needs %d MiB free to start: %w", dir, openFree>>20, syscall.ENOSPC)
	}
	return nil
}

// awaitRoom holds up a write that found no room at all, since something else can fill a disk between two checks.
// To the loop that is only a slow disk. Outside Run nothing could end the wait, so there the write fails.
// It waits for little, since the write may belong to the compaction that will free the rest.
func (s *Store) awaitRoom() {
	if s.running.Load() {
		s.node.Log.Error("a write found the disk full, and waits", "dir", s.node.Dir)
	}
	for s.running.Load() {
		if free, known := s.node.disk.Free(); !known || free >= openFree {
			return
		}
		time.Sleep(tickInterval)
	}
}
