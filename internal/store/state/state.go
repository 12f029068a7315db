// Package state holds what a node's replicas have applied, in one Pebble.
//
// Applying a batch only copies it to the shard's buffer, which readers see at once, so the
// goroutine that applies never waits for Pebble. Flush, on another goroutine, gives Pebble a
// whole buffer as one sorted batch. Shards take turns, which keeps the disk's work small and even.
//
// Pebble keeps no log of its own here. A crash takes each shard back to its last flush, and
// since its Mark is written with its data, the Raft log is applied again from exactly there.
package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/wire"
)

// A key starts with its shard and one of these.
const (
	markSpace = iota
	dataSpace
	endSpace

	prefixSize = 2
)

func markKey(shard wire.Shard) []byte { return []byte{shard, markSpace} }

func appendKey(buf []byte, shard wire.Shard, key []byte) []byte {
	return append(append(buf, shard, dataSpace), key...)
}

// Mark is how far a shard's data has got.
type Mark struct {
	raftlog.Position
	Written uint64 // the term of the last batch that was not empty
	Loss    uint64 // the term of the last entry that recorded a loss
	Lost    bool   // nothing has been written since that entry
	// Reported is how far the witnesses of the last losses had come.
	Reported raftlog.Witnessed
}

func (m Mark) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, m) // it fails only for a type of no fixed size
	return encoded
}

// Config sizes a DB.
type Config struct {
	Shards     int
	CacheBytes int64
	// BufferBytes is the most that all the buffers hold before some are Crowded. At twice that, the DB is Full.
	BufferBytes int64
	// Records is optional.
	Records Records
	// Budget is optional. Background work rests as it says, by the clock Now.
	Budget *budget.Budget
	Now    func() time.Duration
	Log    *slog.Logger
	// Fail is called, from any goroutine, if a read or background work fails.
	Fail func(error)
}

// DB is the data of all shards. Flush, Erase, CopyTo and an Import's Install must be called one at a time.
type DB struct {
	disk    *disk.Disk
	options *pebble.Options
	pebble  *pebble.DB
	fs      pacedFS
	pacer   *pacer
	fail    func(error)

	shards      []pending
	records     Records
	bufferBytes int64
	buffered    atomic.Int64 // bytes that are applied and not yet durable
	flushed     atomic.Int64 // see Flushed
	inflow      inflow
	dataBytes   atomic.Int64 // in tables and blobs, as of the last flush or compaction
	sublevels   atomic.Int64 // of level 0, likewise
	measuring   sync.Mutex
	spareRoom   atomic.Int64
	broken      error // why a flush failed, after which another would leave a hole

	garbage   garbageLimit
	cursors   sync.Map // those that are open, as keys
	imports   atomic.Uint64
	fileReads atomic.Int32
	rewriting atomic.Pointer[string] // see checkedFS

	stopping  atomic.Bool
	givenUp   chan error // why Flush must not wait for Pebble, which repeats a failed flush for ever
	closing   chan struct{}
	compacted chan struct{} // wakes the watcher
	watcher   sync.WaitGroup
}

// pending is a shard's writes on their way to Pebble. Either buffer may be nil.
type pending struct {
	sync.Mutex
	filling  *buffer
	leaving  *buffer // older, and being read by Flush
	hadBulk  atomic.Bool
	lastRuns int // in the last buffer that was sealed
	records  recordCache
}

func (p *pending) buffers() [2]*buffer { return [...]*buffer{p.filling, p.leaving} }

func (p *pending) get(key []byte) (value []byte, ok, known bool) {
	p.Lock()
	defer p.Unlock()
	for _, b := range p.buffers() {
		if b != nil && !known {
			value, ok, known = b.get(key)
		}
	}
	return bytes.Clone(value), ok, known // before the page can be reused
}

// Open opens the data.
func Open(d *disk.Disk, cfg Config) (*DB, error) {
	leftovers, err := d.FS.List(d.Path(disk.Incoming))
	for _, name := range leftovers {
		err = errors.Join(err, d.FS.Remove(d.Path(disk.Incoming, name)))
	}
	if err != nil {
		return nil, err
	}
	return openPebble(d, d.FS, cfg, toWrite)
}

// Inspect opens the data without changing its files. Batches may be applied, but not flushed.
func Inspect(d *disk.Disk, cfg Config) (*DB, error) { return openPebble(d, d.FS, cfg, toRead) }

type purpose int

const (
	toWrite purpose = iota
	toRead
	toSalvage // as toRead, but files may be missing
)

func openPebble(d *disk.Disk, fsys vfs.FS, cfg Config, why purpose) (_ *DB, err error) {
	db := &DB{disk: d, fail: cfg.Fail, shards: make([]pending, cfg.Shards), bufferBytes: cfg.BufferBytes, records: cfg.Records}
	db.givenUp, db.closing, db.compacted = make(chan error, 1), make(chan struct{}), make(chan struct{}, 1)
	db.pacer = &pacer{budget: cfg.Budget, now: cfg.Now, sleep: time.Sleep}
	db.fs = pacedFS{checkedFS{readCountingFS{fsys, &db.fileReads}, &db.rewriting}, db.pacer.newUpkeep(db.flushDebt), db.pacer.newUpkeep(db.compactionDebt)}
	db.options = db.tune(cfg)
	db.options.ReadOnly, db.options.DisableConsistencyCheck = why != toWrite, why == toSalvage
	db.garbage.govern(db.options)
	if db.pebble, err = pebble.Open(d.Path(disk.State), db.options); err != nil {
		return nil, classifyOpen(err)
	}
	if err := db.findBlobs(); err != nil && why != toSalvage {
		return nil, errors.Join(err, db.pebble.Close())
	}
	db.measure()
	db.watcher.Go(db.watch)
	return db, nil
}

// Mark reads a shard's mark, as of its last Flush.
func (db *DB) Mark(shard wire.Shard) (Mark, error) {
	var m Mark
	value, closer, err := db.pebble.Get(markKey(shard))
	if errors.Is(err, pebble.ErrNotFound) {
		return m, nil
	}
	if err != nil {
		return m, classify(err)
	}
	_, err = binary.Decode(value, binary.BigEndian, &m)
	return m, errors.Join(err, closer.Close())
}

// Apply makes a batch visible at once, which takes its shard to the mark. It never waits for the disk.
func (db *DB) Apply(shard wire.Shard, mark Mark, batch kv.Batch) error {
	p := &db.shards[shard]
	p.Lock()
	defer p.Unlock()
	if p.filling == nil {
		p.filling = newBuffer(p.lastRuns)
	}
	b := p.filling
	before := b.bytes
	err := batch.Each(b.write)
	db.buffered.Add(int64(b.bytes - before))
	db.inflow.given.Add(int64(len(batch)))
	b.mark, b.malformed = mark, cmp.Or(b.malformed, err)
	return err
}

// Memory returns the bytes that the block cache and the buffers hold. It may wait for the disk.
func (db *DB) Memory() (cached, buffered int64) {
	return db.pebble.Metrics().BlockCache.Size, db.buffered.Load()
}

// Hurry stops pacing and waiting for room, for good, since the node is stopping.
func (db *DB) Hurry() {
	db.stopping.Store(true)
	db.pacer.hurry()
}

// backgroundError leaves Pebble to retry by itself, which is the cure for a full disk and for nothing else.
func (db *DB) backgroundError(err error) {
	switch {
	case errors.Is(err, pebble.ErrCancelledCompaction):
		return
	case !errors.Is(err, syscall.ENOSPC):
		db.fail(classify(err))
	case !db.stopping.Load():
		return
	}
	select {
	case db.givenUp <- err:
	default:
	}
}

// Close closes the data, dropping whatever has not been flushed.
func (db *DB) Close() error {
	db.Hurry()
	close(db.closing)
	db.watcher.Wait()
	db.closeCursors()
	return db.pebble.Close()
}
