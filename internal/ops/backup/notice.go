package backup

import "berth.dev/berth/internal/wire"

// Notice tells each shard that a whole backup of its datacenter has been saved. Until then, an actor that has moved there
// stays in the backups of its former homes. So a notice that is lost only makes those larger.
type Notice struct {
	taker *Taker
	next  uint32
}

// NewNotice is given a Taker whose file has been saved.
func NewNotice(taker *Taker) *Notice { return &Notice{taker: taker} }

// Next returns a question to ask once, or nil.
func (n *Notice) Next() *wire.Backup {
	header := &n.taker.Header
	if header.Export || n.taker.Failed > 0 || n.next == header.Shards {
		return nil
	}
	n.next++
	return &wire.Backup{Shard: n.next - 1, Saved: header.Taken, From: []byte{0xff}} // an older leader reads from there, and finds nothing
}

// Take needs nothing of an answer.
func (n *Notice) Take(*wire.Backup, *wire.BackedUp) error { return nil }

// Fail gives up on the shards that are left, each of which might take as long.
func (n *Notice) Fail(_ *wire.Backup, why error) error { return why }
