package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"berth.dev/berth/internal/wire"
)

// newestNews is the versions of this datacenter's hosts. A peer is sent them only until it says that it has them, since
// every shard has the same long list, and sends a Renew twice a second.
type newestNews struct {
	list []*wire.Newest
	sum  uint64 // 0 if it is empty
}

func (n *newestNews) set(list []*wire.Newest) {
	if slices.Equal(list, n.list) {
		return
	}
	*n = newestNews{list: list}
	if len(list) > 0 {
		sum := sha256.Sum256(wire.Marshal(&wire.Renew{Newest: list}))
		n.sum = binary.BigEndian.Uint64(sum[:]) | 1
	}
}

func (n *newestNews) newsFor(p *peer) []*wire.Newest {
	if p.hasNewest == n.sum {
		return nil
	}
	return n.list
}

// hearNewest keeps the last list unless a Renew has another, or says that there is none. Release 0.1.0 sends it each time, with no checksum.
func (p *peer) hearNewest(m *wire.Renew) {
	if p.hasNewest = m.HasNewest; len(m.Newest) > 0 || m.NewestSum == 0 {
		p.newest, p.newestSum = m.Newest, m.NewestSum
	}
}
