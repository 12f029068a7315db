package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/klauspost/compress/zstd"

	"berth.dev/berth/internal/wire"
)

// A pack is blobs, one after another. Each is a byte that says whether it is compressed, and then its content.
const (
	plainBlob, zstdBlob = 0, 1
	// A smaller blob is not worth compressing.
	leastCompressed = 256
	// maxUnstored bounds the packs that are being filled together.
	maxUnstored = 16 << 20
	sumLength   = 16
)

// These fail only for bad options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(1<<30))
		return d
	})
)

func sumOf(content []byte) []byte {
	sum := sha256.Sum256(content)
	return sum[:sumLength]
}

func packName(seq, born, nonce uint64) string {
	kind := "states"
	if born == 0 {
		kind = "index"
	}
	return fmt.Sprintf("%s-%d-%d-%016x.age", kind, seq, born, nonce)
}

// parsePackName reports whether a name is a pack's. Nothing else is ever removed.
func parsePackName(name string) (seq, born uint64, ok bool) {
	for _, format := range []string{"states-%d-%d-%x.age", "index-%d-%d-%x.age"} {
		var nonce uint64
		if _, err := fmt.Sscanf(name, format, &seq, &born, &nonce); err == nil && name == packName(seq, born, nonce) {
			return seq, born, true
		}
	}
	return 0, 0, false
}

// shelf is the packs of one namespace in one series.
type shelf struct {
	*vault
	folder string
}

// get decodes a blob into m.
func (s shelf) get(ref *wire.ArchiveRef, m wire.Message) error {
	content, err := s.blob(ref)
	if err != nil {
		return err
	}
	return m.UnmarshalVT(content)
}

func (s shelf) blob(ref *wire.ArchiveRef) ([]byte, error) {
	name := s.folder + packName(ref.GetSeq(), ref.GetBorn(), ref.GetNonce())
	stored, err := s.read(name, int64(ref.GetOffset()), 1+int64(ref.GetLength()))
	if err != nil {
		return nil, err
	}
	content := stored[1:]
	if stored[0] == zstdBlob {
		content, err = decompressor().DecodeAll(content, nil)
	}
	if err != nil || !bytes.Equal(sumOf(content), ref.GetSum()) {
		return nil, s.damaged(name, errors.New("it does not have what the index says"))
	}
	return content, nil
}

// packer fills the packs of one commit. Several goroutines may use it.
type packer struct {
	seq  uint64 // of the head that is to refer to them
	born uint64 // of its packs of states

	mu       sync.Mutex
	open     map[packOf]*pack
	unstored int
	indexes  map[string][]string // by folder: the names of its packs of an index
}

type packOf struct {
	shelf
	born uint64
}

type pack struct {
	packOf
	nonce uint64
	bytes []byte
}

func newPacker(seq, born uint64) *packer {
	return &packer{seq: seq, born: born, open: map[packOf]*pack{}, indexes: map[string][]string{}}
}

func (p *packer) putState(s shelf, content []byte) (*wire.ArchiveRef, error) {
	return p.put(packOf{s, p.born}, content)
}

func (p *packer) putIndex(s shelf, m wire.Message) (*wire.ArchiveRef, error) {
	return p.put(packOf{shelf: s}, wire.Marshal(m))
}

func (p *packer) put(of packOf, content []byte) (*wire.ArchiveRef, error) {
	format, stored := byte(plainBlob), content
	if len(content) >= leastCompressed {
		format, stored = zstdBlob, compressor().EncodeAll(content, nil)
	}
	ref := &wire.ArchiveRef{Seq: p.seq, Born: of.born, Length: uint32(len(stored)), Sum: sumOf(content)}
	if full := p.add(of, ref, format, stored); full != nil {
		return ref, p.store(full)
	}
	return ref, nil
}

// add says in ref where it has put a blob. If that takes too much room, it returns the largest pack, to be stored.
func (p *packer) add(of packOf, ref *wire.ArchiveRef, format byte, stored []byte) (largest *pack) {
	p.mu.Lock()
	defer p.mu.Unlock()
	into := p.open[of]
	if into == nil {
		into = &pack{packOf: of, nonce: rand.Uint64()}
		if p.open[of] = into; of.born == 0 {
			p.indexes[of.folder] = append(p.indexes[of.folder], packName(p.seq, 0, into.nonce))
		}
	}
	ref.Nonce, ref.Offset = into.nonce, uint64(len(into.bytes))
	into.bytes = append(append(into.bytes, format), stored...)
	if p.unstored += 1 + len(stored); p.unstored < maxUnstored {
		return nil
	}
	largest = into
	for _, other := range p.open {
		if len(other.bytes) > len(largest.bytes) {
			largest = other
		}
	}
	delete(p.open, largest.packOf)
	p.unstored -= len(largest.bytes)
	return largest
}

func (p *packer) store(full *pack) error {
	return createUnique(full.vault, full.folder+packName(p.seq, full.born, full.nonce), full.bytes)
}

// flush stores what is left, once nobody puts any more.
func (p *packer) flush() error {
	group := newGroup()
	for _, left := range p.open {
		group.Go(func() error { return p.store(left) })
	}
	p.open, p.unstored = map[packOf]*pack{}, 0
	return group.Wait()
}
