package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A shard tells its peers two lists: its catalog, and the versions of its hosts. A short one goes with each Renew until the peer
// has it. Of a long one the Renew offers only the checksum. One shard of the peer's node asks for it, and the others use that copy.
// See journal/bugs/many-shards-multiply-hosts-work.md.

// Up to this size, to repeat a list with every Renew costs little, and mends a loss sooner.
const longListBytes = 16 << 10

// ownList is one of this shard's lists.
type ownList[T any] struct {
	list  []T
	sum   uint64 // 0 if it is empty
	bytes int
}

func (d *Directory) ownCatalog() ownList[string] {
	return ownList[string]{d.methods, d.methodsSum, d.catalogSize.total}
}

func (d *Directory) ownNewest() ownList[*wire.Newest] {
	if list := d.Newest(); len(list) == 0 {
		d.newest = ownList[*wire.Newest]{}
	} else if !slices.Equal(list, d.newest.list) {
		encoded := wire.Marshal(&wire.Renew{Newest: list})
		sum := sha256.Sum256(encoded)
		d.newest = ownList[*wire.Newest]{list, binary.BigEndian.Uint64(sum[:]) | 1, len(encoded)}
	}
	return d.newest
}

// fillLists adds to a Renew all that it says of either side's lists.
func (d *Directory) fillLists(p *peer, m *wire.Renew) *wire.Renew {
	asks := d.t.ClusterVersion() >= wire.Version2 // release 0.1.0 does not
	m.Methods, m.OffersMethods = p.sentMethods.next(d.t.Now, d.ownCatalog(), asks)
	m.Newest, m.OffersNewest = p.sentNewest.next(d.t.Now, d.ownNewest(), asks)
	m.NewestSum = d.newest.sum
	m.HasMethods, m.WantsMethods = p.methods.report()
	m.HasNewest, m.WantsNewest = p.newest.report()
	return m
}

// hearLists takes in what fillLists added. It reports whether there is now a list to ask for or to send, which should not wait.
func (d *Directory) hearLists(p *peer, m *wire.Renew) (pressing bool) {
	if len(m.Methods) > 0 {
		p.methods.take(m.Methods, checksum(m.Methods))
	}
	if len(m.Newest) > 0 || m.NewestSum == 0 { // release 0.1.0 sends it each time, with no checksum
		p.newest.take(m.Newest, m.NewestSum)
	}
	asksMethods, asksNewest := p.methods.onOffer(d.t.Now, m.OffersMethods), p.newest.onOffer(d.t.Now, m.OffersNewest)
	p.sentMethods.onRenew(m.HasMethods, m.WantsMethods)
	p.sentNewest.onRenew(m.HasNewest, m.WantsNewest)
	// A short list that has changed and changed back was not sent again, and the peer would go on taking a host for gone.
	wantsNewest := m.WantsNewest || m.HasNewest != 0 && d.newest.bytes <= longListBytes
	return asksMethods || asksNewest || m.WantsMethods && p.sentMethods.lacks(d.methodsSum) || wantsNewest && p.sentNewest.lacks(d.newest.sum)
}

// sentList is how far a peer has got with one of this shard's lists.
type sentList[T any] struct {
	has       uint64 // the checksum of its copy
	wants     bool
	inTransit listInTransit
}

// listInTransit is a copy that is not yet known to have arrived or been lost. If a long one were repeated with every Renew,
// a link that had once fallen behind would stay full of copies, and seem to be cut.
type listInTransit struct {
	sum    uint64 // 0 if there is none
	sentAt time.Duration
	passed bool // the peer has answered that Renew or a later one, so its own next one says whether the copy came
}

func (s *sentList[T]) lacks(sum uint64) bool { return s.has != sum && s.inTransit.sum != sum }

// next returns what a Renew has of a list, given whether peers ask for long ones.
func (s *sentList[T]) next(now time.Duration, own ownList[T], asks bool) (list []T, offer uint64) {
	long := own.bytes > longListBytes
	if long && asks {
		offer = own.sum
	}
	if s.has == own.sum || long && !s.lacks(own.sum) || offer != 0 && !s.wants {
		return nil, offer
	}
	s.wants, s.inTransit = false, listInTransit{sum: own.sum, sentAt: now}
	return own.list, offer
}

func (s *sentList[T]) onGrant(askedAt time.Duration) {
	s.inTransit.passed = s.inTransit.passed || askedAt >= s.inTransit.sentAt
}

func (s *sentList[T]) onRenew(has uint64, wants bool) {
	if s.has, s.wants = has, wants; s.inTransit.passed || has == s.inTransit.sum {
		s.inTransit = listInTransit{}
	}
}

// heardList is this shard's copy of one of a peer's lists.
type heardList[T any] struct {
	cache *lead.ListCache[T]
	from  wire.DC

	list    []T
	sum     uint64
	offered uint64 // by its last Renew, or 0
	asking  bool   // this shard does so for its node
	askedAt time.Duration
}

// behind reports whether the peer has offered a list that has yet to reach this node. It takes up one that has.
func (h *heardList[T]) behind() bool {
	if h.offered == 0 || h.offered == h.sum {
		return false
	}
	list := h.cache.Get(h.from, h.offered)
	if list != nil {
		h.list, h.sum = list, h.offered
	}
	return list == nil
}

// get returns the last list that is known.
func (h *heardList[T]) get() []T {
	h.behind()
	return h.list
}

func (h *heardList[T]) report() (has uint64, wants bool) {
	wants = h.behind() && h.asking
	return h.sum, wants
}

func (h *heardList[T]) take(list []T, sum uint64) {
	h.list, h.sum = list, sum
	h.cache.Put(h.from, sum, list)
}

// onOffer reports whether this shard begins to ask for the list.
func (h *heardList[T]) onOffer(now time.Duration, sum uint64) bool {
	h.offered, h.asking = sum, h.asking && sum == h.offered
	if h.asking || !h.behind() {
		return false
	}
	if h.asking = h.cache.MayAsk(now, h.askedAt, h.from, sum); h.asking {
		h.askedAt = now
	}
	return h.asking
}
