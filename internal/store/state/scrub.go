package state

import "context"

// Scrub returns once no file has a value whose deletion had been flushed before the call. Pebble rewrites blob files only after
// a flush, so the caller must keep those coming. pause waits for a moment, and reports false once ctx has ended.
func (db *DB) Scrub(ctx context.Context, pause func() bool) error {
	if err := db.Reclaim(ctx); err != nil {
		return err
	}
	db.garbage.none.Store(true)
	defer db.garbage.none.Store(false)
	// Pebble does not say which garbage is old, so there must be a moment with none. The files that it has left behind go later.
	for _, left := range []func() uint64{db.blobGarbage, db.deadFiles} {
		for left() > 0 {
			if !pause() {
				return ctx.Err()
			}
		}
	}
	return ctx.Err() // which may have cut the compaction short
}

func (db *DB) blobGarbage() uint64 {
	blobs := db.pebble.Metrics().BlobFiles
	return blobs.ValueSize - min(blobs.ValueSize, blobs.ReferencedValueSize)
}

// deadFiles counts those that wait to be deleted, or for a reader to finish.
func (db *DB) deadFiles() uint64 {
	m := db.pebble.Metrics()
	return uint64(m.Table.ObsoleteCount+m.Table.ZombieCount) + m.BlobFiles.ObsoleteCount + m.BlobFiles.ZombieCount
}
