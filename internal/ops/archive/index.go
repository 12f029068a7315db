package archive

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"sync"

	"berth.dev/berth/internal/wire"
)

const (
	// A block ends at either of these.
	blockRecords, blockBytes = 512, 256 << 10
	// Latest is a time after every record.
	Latest = math.MaxUint64
)

// position is a place in the order of records.
type position struct {
	shard uint32
	key   string
	at    uint64
}

func positionOf(r *wire.ArchiveRecord) position { return position{r.Shard, r.Key, r.At} }

func firstIn(block *wire.ArchiveItem) position {
	return position{block.Shard, string(block.Key), block.At}
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.shard, q.shard), strings.Compare(p.key, q.key), cmp.Compare(q.at, p.at))
}

// runWriter makes one run. Each shard's records must come in order, but several shards' may come at once.
type runWriter struct {
	shelf  shelf
	packer *packer

	mu     sync.Mutex
	run    wire.ArchiveRun
	blocks []*wire.ArchiveItem
}

// blockWriter adds one goroutine's records to runs.
type blockWriter struct {
	to    *runWriter
	block []*wire.ArchiveRecord
	bytes int
}

func (b *blockWriter) add(to *runWriter, r *wire.ArchiveRecord) error {
	if len(b.block) > 0 && (to != b.to || r.Shard != b.block[0].Shard || len(b.block) == blockRecords || b.bytes > blockBytes) {
		if err := b.flush(); err != nil {
			return err
		}
	}
	b.to, b.block, b.bytes = to, append(b.block, r), b.bytes+r.SizeVT()
	return nil
}

func (b *blockWriter) flush() error {
	w, records := b.to, b.block
	if b.block, b.bytes = nil, 0; len(records) == 0 {
		return nil
	}
	ref, err := w.packer.putIndex(w.shelf, &wire.ArchiveBlock{Records: records})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocks = append(w.blocks, &wire.ArchiveItem{Ref: ref, Shard: records[0].Shard, Key: []byte(records[0].Key), At: records[0].At})
	for _, r := range records {
		w.run.Records, w.run.From, w.run.To = w.run.Records+1, min(cmp.Or(w.run.From, r.At), r.At), max(w.run.To, r.At)
	}
	return err
}

// end returns the run, or none if it has no records. It is stored once the packer has been flushed.
func (w *runWriter) end() (runs []*wire.ArchiveRun, err error) {
	if len(w.blocks) == 0 {
		return nil, nil
	}
	slices.SortFunc(w.blocks, func(a, b *wire.ArchiveItem) int { return firstIn(a).compare(firstIn(b)) })
	w.run.Root, err = w.packer.putIndex(w.shelf, &wire.ArchiveList{Items: w.blocks})
	w.run.Packs = w.packer.indexes[w.shelf.folder]
	return []*wire.ArchiveRun{w.run.CloneVT()}, err
}

// run is one that is being read.
type run struct {
	*wire.ArchiveRun
	shelf  shelf
	blocks func() ([]*wire.ArchiveItem, error)
}

func openRuns(s shelf, stored []*wire.ArchiveRun) (runs []*run) {
	for _, r := range stored {
		runs = append(runs, &run{r, s, sync.OnceValues(func() ([]*wire.ArchiveItem, error) {
			var list wire.ArchiveList
			err := s.get(r.Root, &list)
			return list.Items, err
		})})
	}
	return runs
}

// cursor is one goroutine's place in a run. It keeps its block, so seeks in order cost little.
type cursor struct {
	*run
	block   int
	records []*wire.ArchiveRecord // that block's, or nil before the first seek
	index   int
}

func cursorsOf(runs []*run) (all []*cursor) {
	for _, r := range runs {
		all = append(all, &cursor{run: r})
	}
	return all
}

// record returns nil at the end.
func (c *cursor) record() *wire.ArchiveRecord {
	if c.index < len(c.records) {
		return c.records[c.index]
	}
	return nil
}

// seek goes to the first record that is not before a position.
func (c *cursor) seek(p position) error {
	if err := c.seekInBlock(p); err != nil {
		return err
	}
	c.index--
	return c.next()
}

// seekInBlock is seek, but stays at the end of a block if the next starts with another key. A listing looks for many keys that fall
// between two blocks, and would otherwise decode both for each.
func (c *cursor) seekInBlock(p position) error {
	blocks, err := c.blocks()
	if err != nil {
		return err
	}
	after := sort.Search(len(blocks), func(i int) bool { return firstIn(blocks[i]).compare(p) > 0 })
	if err := c.load(max(0, after-1)); err != nil {
		return err
	}
	c.index = sort.Search(len(c.records), func(i int) bool { return positionOf(c.records[i]).compare(p) >= 0 })
	if c.index < len(c.records) || after == len(blocks) || blocks[after].Shard != p.shard || string(blocks[after].Key) != p.key {
		return nil
	}
	c.index = 0
	return c.load(after)
}

func (c *cursor) next() error {
	blocks, _ := c.blocks() // a seek has read them
	if c.index++; c.index < len(c.records) || c.block+1 == len(blocks) {
		return nil
	}
	c.index = 0
	return c.load(c.block + 1)
}

func (c *cursor) load(number int) error {
	if c.records != nil && c.block == number {
		return nil
	}
	blocks, _ := c.blocks()
	var block wire.ArchiveBlock
	err := c.shelf.get(blocks[number].Ref, &block)
	c.block, c.records = number, block.Records
	return err
}

// find returns a key's last record up to a time, or nil. The cursors are those of an index's runs.
func find(cursors []*cursor, p position) (*wire.ArchiveRecord, error) {
	for _, c := range slices.Backward(cursors) {
		if c.From > p.at {
			continue
		}
		if err := c.seekInBlock(p); err != nil {
			return nil, err
		}
		if r := c.record(); r != nil && r.Shard == p.shard && r.Key == p.key {
			return r, nil
		}
	}
	return nil, nil
}

// seekAll seeks side by side, since each seek may take several round trips.
func seekAll(cursors []*cursor, p position) error {
	group := newGroup()
	for _, c := range cursors {
		group.Go(func() error { return c.seek(p) })
	}
	return group.Wait()
}

// least returns the first record that any of the cursors is at, or nil.
func least(cursors []*cursor) (first *wire.ArchiveRecord) {
	for _, c := range cursors {
		if r := c.record(); r != nil && (first == nil || positionOf(r).compare(positionOf(first)) < 0) {
			first = r
		}
	}
	return first
}

// takeKey moves an index's cursors past the records of one key, and returns those, the latest first.
func takeKey(cursors []*cursor, shard uint32, key string) (records []*wire.ArchiveRecord, _ error) {
	for _, c := range slices.Backward(cursors) {
		for r := c.record(); r != nil && r.Shard == shard && r.Key == key; r = c.record() {
			records = append(records, r)
			if err := c.next(); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}
