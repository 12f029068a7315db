package archive

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/wire"
)

// A state that came in one part is one chunk. A larger one is cut into chunks, and the list of those is cut likewise. Both cuts
// are chosen by the hashes of keys, and not by position. So a change leaves all other chunks and lists as they were, and the next
// state refers to those where they are.
const (
	usualChunk, maxChunk = 32 << 10, 128 << 10 // bytes
	usualList, maxList   = 128, 1024           // chunks
)

// chunks returns those of a large state. It also tells known, unless that is nil, of every blob below the state's root.
func (s shelf) chunks(root *wire.ArchiveRef, known map[string]*wire.ArchiveRef) ([]*wire.ArchiveItem, error) {
	var top wire.ArchiveList
	if err := s.get(root, &top); err != nil {
		return nil, err
	}
	lists, group := make([][]*wire.ArchiveItem, len(top.Items)), newGroup()
	for i, item := range top.Items {
		group.Go(func() error {
			var list wire.ArchiveList
			err := s.get(item.Ref, &list)
			lists[i] = list.Items
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	all := slices.Concat(lists...)
	if known != nil {
		for _, item := range slices.Concat(all, top.Items) {
			known[string(item.Ref.Sum)] = item.Ref
		}
	}
	return all, nil
}

func (s shelf) entries(chunk *wire.ArchiveRef) ([]*wire.Entry, error) {
	var state wire.ActorState
	err := s.get(chunk, &state)
	return state.Entries, err
}

func chunkOf(entries []*wire.Entry) []byte { return wire.Marshal(&wire.ActorState{Entries: entries}) }

// chunker stores a large state, whose entries come in order.
type chunker struct {
	shelf  shelf
	packer *packer
	known  map[string]*wire.ArchiveRef // by sum: the blobs of the actor's last state

	open      []*wire.Entry
	openBytes int
	chunks    []*wire.ArchiveItem
	last      []byte // the key of the last entry
	bytes     int64

	// What is left of the last state, for a patch to be merged with: entries of a chunk that has been read, and then whole chunks.
	oldEntries []*wire.Entry
	oldChunks  []*wire.ArchiveItem
}

// newChunker is given the root of a large state that is likely to be much the same, or nil.
func newChunker(s shelf, p *packer, earlier *wire.ArchiveRef) (c *chunker, err error) {
	c = &chunker{shelf: s, packer: p, known: map[string]*wire.ArchiveRef{}}
	if earlier != nil {
		c.oldChunks, err = s.chunks(earlier, c.known)
	}
	return c, err
}

func (c *chunker) add(entries ...*wire.Entry) error {
	for _, e := range entries {
		size := len(e.Key) + len(e.Value)
		c.open, c.openBytes, c.last = append(c.open, e), c.openBytes+size, e.Key
		if xxhash.Sum64(e.Key)%usualChunk < uint64(size) || c.openBytes >= maxChunk {
			if err := c.cut(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *chunker) cut() error {
	if len(c.open) == 0 {
		return nil
	}
	ref, err := c.put(chunkOf(c.open))
	c.keep(&wire.ArchiveItem{Ref: ref, Key: bytes.Clone(c.open[0].Key), Bytes: uint64(c.openBytes)})
	c.open, c.openBytes = nil, 0
	return err
}

func (c *chunker) keep(chunk *wire.ArchiveItem) {
	c.chunks, c.bytes = append(c.chunks, chunk), c.bytes+int64(chunk.Bytes)
}

func (c *chunker) put(content []byte) (*wire.ArchiveRef, error) {
	if ref := c.known[string(sumOf(content))]; ref != nil {
		return ref, nil
	}
	return c.packer.putState(c.shelf, content)
}

// patch is add for only the entries that may differ from the last state's. Those that were added before are all up to their last.
func (c *chunker) patch(entries []*wire.Entry) error {
	for _, e := range entries {
		if err := c.carryOver(e.Key); err != nil {
			return err
		}
		if c.last = e.Key; !e.Deleted {
			if err := c.add(e); err != nil {
				return err
			}
		}
	}
	return nil
}

// carryOver adds the last state's entries that come after c.last and before a key, or all if that is nil.
// It reads only the chunks that it cannot take whole.
func (c *chunker) carryOver(before []byte) (err error) {
	precedes := func(key []byte) bool { return before == nil || bytes.Compare(key, before) < 0 }
	for err == nil {
		switch {
		case len(c.oldEntries) > 0:
			e := c.oldEntries[0]
			if !precedes(e.Key) {
				return nil
			}
			if c.oldEntries = c.oldEntries[1:]; bytes.Compare(e.Key, c.last) > 0 {
				err = c.add(e)
			}
		case len(c.oldChunks) == 0 || !precedes(c.oldChunks[0].Key):
			return nil
		default:
			chunk, rest := c.oldChunks[0], c.oldChunks[1:]
			c.oldChunks = rest
			switch whollyBefore := before == nil || len(rest) > 0 && bytes.Compare(rest[0].Key, before) <= 0; {
			case len(rest) > 0 && bytes.Compare(rest[0].Key, c.last) <= 0: // it has been replaced
			case whollyBefore && len(c.open) == 0 && bytes.Compare(chunk.Key, c.last) > 0:
				c.keep(chunk)
			default:
				c.oldEntries, err = c.shelf.entries(chunk.Ref)
			}
		}
	}
	return err
}

// end returns the state's root.
func (c *chunker) end(patched bool) (*wire.ArchiveRef, error) {
	if patched {
		if err := c.carryOver(nil); err != nil {
			return nil, err
		}
	}
	if err := c.cut(); err != nil {
		return nil, err
	}
	var top wire.ArchiveList
	start := 0
	for i, chunk := range c.chunks {
		if i+1 == len(c.chunks) || i+1-start == maxList || xxhash.Sum64(chunk.Key)%usualList == 0 {
			ref, err := c.put(wire.Marshal(&wire.ArchiveList{Items: c.chunks[start : i+1]}))
			if err != nil {
				return nil, err
			}
			top.Items, start = append(top.Items, &wire.ArchiveItem{Ref: ref}), i+1
		}
	}
	return c.put(wire.Marshal(&top))
}

// readAhead is how many chunks are fetched side by side.
const readAhead = 256

// eachEntry visits those of a large state, in order.
func (s shelf) eachEntry(root *wire.ArchiveRef, visit func(*wire.Entry) error) error {
	chunks, err := s.chunks(root, nil)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(chunks, readAhead) {
		entries, group := make([][]*wire.Entry, len(some)), newGroup()
		for i, chunk := range some {
			group.Go(func() (err error) {
				entries[i], err = s.entries(chunk.Ref)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, e := range slices.Concat(entries...) {
			if err := visit(e); err != nil {
				return err
			}
		}
	}
	return nil
}
