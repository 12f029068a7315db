package main

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	pb "go.etcd.io/raft/v3/raftpb"
)

// pebbleLog keeps each entry under its group and index, with its term before its data, and each group's hard state
// under index 0. One synced batch serves all groups, and trimming is a range deletion that rides with the next.
type pebbleLog struct {
	db    *pebble.DB
	batch *pebble.Batch
}

// openPebble tunes Pebble for a log. A memtable much larger than the log that is kept lets a flush skip most entries,
// which have been trimmed by then. The price is twice that much memory, and as much log to replay after a crash.
func openPebble(dir string, memtableBytes uint64) (raftLog, error) {
	o := &pebble.Options{
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   int64(2*memtableBytes) + 32<<20, // memtables are charged to it
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		// Most tables are trimmed whole before they are compacted.
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 1000,
		Logger:                quiet{pebble.DefaultLogger},
	}
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	o.Levels[0].BlockSize = 64 << 10
	// Compactions then copy no entry that is large, and nothing is gained by rewriting a blob that will soon be trimmed.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 1}
	}
	db, err := pebble.Open(dir, o)
	if err != nil {
		return nil, err
	}
	return &pebbleLog{db, db.NewBatch(pebble.WithMaxRetainedSizeBytes(8 << 20))}, nil
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

const keyBytes, termBytes = 9, 8

func appendKey(key []byte, group int, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key, byte(group)), index)
}

func (p *pebbleLog) add(group int, e pb.Entry) error {
	op := p.batch.SetDeferred(keyBytes, termBytes+len(e.Data))
	appendKey(op.Key[:0], group, e.Index)
	binary.BigEndian.PutUint64(op.Value, e.Term)
	copy(op.Value[termBytes:], e.Data)
	if err := op.Finish(); err != nil {
		return err
	}
	hard := p.batch.SetDeferred(keyBytes, 2*termBytes)
	appendKey(hard.Key[:0], group, 0)
	binary.BigEndian.PutUint64(hard.Value, e.Term)
	binary.BigEndian.PutUint64(hard.Value[termBytes:], e.Index-1)
	return hard.Finish()
}

func (p *pebbleLog) sync() error {
	err := p.batch.Commit(pebble.Sync)
	p.batch.Reset()
	return err
}

func (p *pebbleLog) trim(first [groups]uint64) (err error) {
	for group, index := range first {
		err = errors.Join(err, p.batch.DeleteRange(appendKey(nil, group, 1), appendKey(nil, group, index), nil))
	}
	return err
}

func (p *pebbleLog) read(group int, from, to uint64) (entries []pb.Entry, err error) {
	it, err := p.db.NewIter(&pebble.IterOptions{LowerBound: appendKey(nil, group, from), UpperBound: appendKey(nil, group, to)})
	if err != nil {
		return nil, err
	}
	size := 0
	for it.First(); it.Valid() && size < readBytes; it.Next() {
		value := it.Value()
		term, index := binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(it.Key()[1:])
		entries = append(entries, pb.Entry{Term: term, Index: index, Data: append([]byte(nil), value[termBytes:]...)})
		size += len(value)
	}
	return entries, it.Close()
}

func (p *pebbleLog) close() error { return errors.Join(p.batch.Close(), p.db.Close()) }
