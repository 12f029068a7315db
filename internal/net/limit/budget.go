package limit

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Prices are the CPU time that a Budget counts for each kind of work. They are fixed, and a little above what a current
// server needs. A measured time would be known only after the work, and would count the process's own waits for a core.
const (
	// HandshakePrice is for the node's side of a TLS handshake.
	HandshakePrice = 600 * time.Microsecond
	// CertificatePrice is for one signature in a peer's chain, by the slowest kind of key that the peer could choose.
	CertificatePrice = 2 * time.Millisecond
	// TokenPrice is for checking a token that is not in the cache.
	TokenPrice = 200 * time.Microsecond
	// RefusalPrice is for reading and answering a request that reaches no actor.
	RefusalPrice = 40 * time.Microsecond
	// PingPrice is for a ping on a client's or host's connection.
	PingPrice = time.Microsecond
	// ParsedBytePrice is for a byte of which the worst must be assumed: that it is part of a tiny header, chunk or record.
	ParsedBytePrice = 50 * time.Nanosecond
	// FragmentBytePrice is for a byte of an empty WebSocket frame.
	FragmentBytePrice = 500 * time.Nanosecond
	// DecodedBytePrice is for a byte that decoding adds to a frame's length.
	DecodedBytePrice = 4 * time.Nanosecond
	// BulkBytePrice is for a byte that is only decrypted and copied.
	BulkBytePrice = 2 * time.Nanosecond
)

const (
	// maxTurn is the most that a payer gets before the next one has its turn. It covers a newcomer's whole first payment.
	maxTurn = 2 * time.Millisecond
	// maxSaving is for how long an idle Budget saves up. All of that may be spent at once, which delays other work.
	maxSaving = 20 * time.Millisecond
	// longQueue is the wait from which a newcomer may go ahead of others.
	longQueue = 600 * time.Millisecond
	// crowdedShare is the part of its rate that a Budget hands out while the process is short of cores.
	crowdedShare = 0.25
)

// Budget hands out CPU time at a fixed rate. When it is short, payers take turns, and each payer's own payments keep
// their order. So a payer that asks for little waits for at most one turn of each other payer, however much those want.
type Budget struct {
	cores float64
	// crowded may be nil. Prices leave out garbage collection, page faults and slow machines, and several budgets spend
	// at once. Without this check, those who have paid could pile up in the scheduler's queue, ahead of every ordinary call.
	crowded func() bool

	mu      sync.Mutex
	balance time.Duration // negative after a turn that took more than there was
	updated time.Time
	payers  map[any]*payer // those that are waiting
	turns   list.List      // of the same, next first
	// Preferred payers have a list of their own, which gets every other turn however long the first is.
	preferred     list.List
	preferredNext bool
}

// queueing says where a payment waits.
type queueing struct {
	mayOvertake bool // its payer's earlier payments, if those alone would keep it waiting for long
	preferred   bool
}

type payer struct {
	key      any
	payments list.List
}

type payment struct {
	left time.Duration
	paid chan struct{}
}

// NewBudget returns one that hands out the time of so many cores.
func NewBudget(cores float64) *Budget { return &Budget{cores: cores, payers: map[any]*payer{}} }

// TryPay pays a price if that needs no waiting.
func (b *Budget) TryPay(price time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.payers) > 0 {
		return false
	}
	b.accrue(1)
	if b.balance < price {
		return false
	}
	b.balance -= price
	return true
}

// Pay waits until a price has been paid, or ctx ends. Payments with equal keys are one payer's.
func (b *Budget) Pay(ctx context.Context, key any, price time.Duration) error {
	return b.pay(ctx, key, price, queueing{})
}

func (b *Budget) pay(ctx context.Context, key any, price time.Duration, q queueing) error {
	if b.TryPay(price) {
		return nil
	}
	m := &payment{left: price, paid: make(chan struct{})}
	b.mu.Lock()
	if len(b.payers) == 0 {
		b.scheduleTurns()
	}
	p := b.payers[key]
	if p == nil {
		p = &payer{key: key}
		b.payers[key] = p
		turns := &b.turns
		if q.preferred {
			turns = &b.preferred
		}
		turns.PushBack(p)
	}
	place := p.payments.PushBack(m)
	if q.mayOvertake && float64(p.payments.Len())*float64(price) > b.cores*float64(longQueue) {
		p.payments.MoveToFront(place)
	}
	b.mu.Unlock()

	select {
	case <-m.paid:
		return nil
	case <-ctx.Done():
		b.mu.Lock()
		defer b.mu.Unlock()
		p.payments.Remove(place)
		return ctx.Err()
	}
}

// refund returns time that was paid for and not used.
func (b *Budget) refund(unused time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balance += unused
}

func (b *Budget) accrue(share float64) {
	now := time.Now()
	earned := share * b.cores * float64(min(now.Sub(b.updated), maxSaving))
	b.balance, b.updated = min(b.balance+time.Duration(earned), time.Duration(b.cores*float64(maxSaving))), now
}

// scheduleTurns is called when the first payer starts to wait, and by takeTurns while any does.
func (b *Budget) scheduleTurns() {
	time.AfterFunc(max(time.Millisecond, time.Duration(float64(-b.balance)/b.cores)), b.takeTurns)
}

func (b *Budget) takeTurns() {
	share := 1.0
	if b.crowded != nil && b.crowded() {
		share = crowdedShare
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.accrue(share)
	for b.balance > 0 && len(b.payers) > 0 {
		turns := &b.turns
		if b.preferred.Len() > 0 && (b.preferredNext || turns.Len() == 0) {
			turns = &b.preferred
		}
		b.preferredNext = turns == &b.turns
		turn := turns.Front()
		p := turn.Value.(*payer)
		if first := p.payments.Front(); first != nil { // all may have been cancelled
			m := first.Value.(*payment)
			part := min(m.left, maxTurn)
			b.balance, m.left = b.balance-part, m.left-part
			if m.left == 0 {
				p.payments.Remove(first)
				close(m.paid)
			}
		}
		if p.payments.Len() > 0 {
			turns.MoveToBack(turn)
		} else {
			turns.Remove(turn)
			delete(b.payers, p.key)
		}
	}
	if len(b.payers) > 0 {
		b.scheduleTurns()
	}
}
