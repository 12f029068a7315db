package state

import (
	"context"
	"maps"
	"path/filepath"

	"berth.dev/berth/internal/store/disk"
)

// Scrub returns once no file has a value whose deletion had been flushed before the call. It waits for particular files, so
// garbage that is made meanwhile does not hold it up. Pebble rewrites blob files only after a flush, so the caller must keep
// those coming. pause waits for a moment, and reports false once ctx has ended.
func (db *DB) Scrub(ctx context.Context, pause func() bool) error {
	if err := db.Reclaim(ctx); err != nil {
		return err
	}
	db.rewriteBlobs(pause)
	// What Pebble has in use from here on is clean. Any other file waits for a reader or to be deleted, or is still being written.
	names, err := db.fs.List(db.disk.Path(disk.State))
	if err != nil {
		return classify(err)
	}
	suspects := map[string]bool{}
	for _, name := range names {
		suspects[name] = filepath.Ext(name) == ".sst" || filepath.Ext(name) == ".blob"
	}
	for len(suspects) > 0 && pause() {
		live, _ := db.liveFiles()
		if names, err = db.fs.List(db.disk.Path(disk.State)); err != nil {
			return classify(err)
		}
		left := map[string]bool{}
		for _, name := range names {
			if suspects[name] && !live[name] {
				left[name] = true
			}
		}
		suspects = left
	}
	return ctx.Err() // which may have cut any step short
}

// rewriteBlobs waits until each blob file that has garbage has none, or has been rewritten twice: the first rewrite may have begun
// before the values were dropped.
func (db *DB) rewriteBlobs(pause func() bool) {
	db.garbage.none.Store(true)
	defer db.garbage.none.Store(false)
	_, waiting := db.liveFiles()
	rewrites := map[blobID]int{}
	for len(waiting) > 0 && pause() {
		_, dirty := db.liveFiles()
		for id, name := range waiting {
			if dirty[id] != name {
				waiting[id] = dirty[id]
				rewrites[id]++
			}
		}
		maps.DeleteFunc(waiting, func(id blobID, name string) bool { return name == "" || rewrites[id] == 2 })
	}
}

// blobID is what tables call a blob file. A rewrite keeps it, and changes the file's name.
type blobID uint64

// liveFiles returns the names of the tables and blob files that are in use, and those of the blob files that have garbage.
func (db *DB) liveFiles() (live map[string]bool, dirty map[blobID]string) {
	live, dirty = map[string]bool{}, map[blobID]string{}
	// Nothing else tells of single blob files. An iterator that was opened while a version was current keeps it from being emptied.
	version := db.pebble.DebugCurrentVersion()
	pin, _ := db.pebble.NewIter(nil) // which fails only for bad options
	defer pin.Close()
	if version != db.pebble.DebugCurrentVersion() {
		return db.liveFiles()
	}
	referenced := map[blobID]uint64{}
	for _, level := range version.Levels {
		for table := range level.All() {
			live[table.TableBacking.DiskFileNum.String()+".sst"] = true
			for _, r := range table.BlobReferences {
				referenced[blobID(r.FileID)] += r.ValueSize
			}
		}
	}
	for blob := range version.BlobFiles.All() {
		id, name := blobID(blob.FileID), blob.Physical.FileNum.String()+".blob"
		live[name] = true
		if referenced[id] < blob.Physical.ValueSize {
			dirty[id] = name
		}
	}
	return live, dirty
}
