package limit

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// Small is the size up to which a frame, a message, a body or a request's headers are read without a reservation.
	// It is about what a connection's TLS buffers take anyway.
	Small = 32 << 10
	// maxReserved bounds what one Party has reserved, which is mostly for large things that have only partly arrived.
	maxReserved = 128 << 20
	// retryReserve is how often the first in line looks for room. Any party's release may have made some.
	retryReserve = 2 * time.Millisecond
)

// These serve the whole process, whose memory and cores they are.
var (
	// Reads is the memory of all accounts. A node resizes it to its budget.
	Reads        = NewPool(maxReserved)
	tenantBudget = sync.OnceValue(quarterOfTheCores)
	accounts     sync.Map // Party → *Account

	// Sends is the memory for what waits to be sent to clients and hosts. A node resizes it to its budget.
	Sends      = NewPool(maxReserved)
	sendShares sync.Map // Party → *Share
)

// SendsOf returns the share of Sends that pays for the frames and responses that wait for a party's connections.
func SendsOf(p Party) *Share {
	share, ok := sendShares.Load(p)
	if !ok {
		share, _ = sendShares.LoadOrStore(p, Sends.NewShare())
	}
	return share.(*Share)
}

func quarterOfTheCores() *Budget {
	cores := runtime.GOMAXPROCS(0)
	b := NewBudget(float64(cores) / 4)
	b.crowded = func() bool {
		waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		metrics.Read(waiting)
		return waiting[0].Value.Uint64() > uint64(2*cores)
	}
	return b
}

// Account is what all of a Party's connections are charged to, before the node reads or parses what they send: memory
// for whatever is not Small, and CPU time for whatever an ordinary call does not need. Ordinary calls never touch it.
// A connection that cannot pay is not read until it can, so it slows only its own party.
type Account struct {
	memory *Share
	budget *Budget
	first  chan struct{} // held by the first in line for memory
	users  *users
	user   string // whose part of the party's account this is, or "" for the whole
}

// AccountFor returns what a caller's connections are charged to in this process.
func AccountFor(c Caller) *Account {
	if !c.Subject.Narrowed {
		return AccountOf(c.Party)
	}
	return AccountOf(c.Party).partOf(c.Subject.Name)
}

// AccountOf returns a party's Account in this process.
func AccountOf(p Party) *Account {
	a, ok := accounts.Load(p)
	if !ok {
		a, _ = accounts.LoadOrStore(p, NewAccount(Reads, tenantBudget()))
	}
	return a.(*Account)
}

// NewAccount returns one that shares a pool and a budget with others.
func NewAccount(pool *Pool, budget *Budget) *Account {
	return &Account{memory: pool.NewShare(), budget: budget, first: make(chan struct{}, 1), users: &users{byName: map[string]*user{}}}
}

// TryPay pays for CPU time if that needs no waiting.
func (a *Account) TryPay(price time.Duration) bool { return a.budget.TryPay(price) }

// Pay waits until CPU time has been paid for, or ctx ends.
func (a *Account) Pay(ctx context.Context, price time.Duration) error {
	if a.user != "" {
		return a.inTurn(ctx, forTime, func() error { return a.budget.Pay(ctx, a.memory, price) })
	}
	return a.budget.Pay(ctx, a.memory, price)
}

// TryReserve counts bytes until Release, if that needs no waiting.
func (a *Account) TryReserve(bytes int) bool {
	if len(a.first) > 0 || !a.userHasRoom(bytes) || !a.memory.TakeAtLeastOnce(bytes) {
		return false
	}
	a.countForUser(bytes)
	return true
}

// Reserve waits until it can count bytes, or ctx ends. The caller must reserve at once all that it needs to finish:
// if readers waited for more while they held some, they could all wait for each other.
func (a *Account) Reserve(ctx context.Context, bytes int) error {
	if a.user == "" {
		return a.reserve(ctx, bytes)
	}
	return a.inTurn(ctx, forMemory, func() error {
		// A user that has its part waits outside the party's line, or it would hold up the others there.
		if err := await(ctx, func() bool { return a.userHasRoom(bytes) }); err != nil {
			return err
		}
		if err := a.reserve(ctx, bytes); err != nil {
			return err
		}
		a.countForUser(bytes)
		return nil
	})
}

func (a *Account) reserve(ctx context.Context, bytes int) error {
	select {
	case a.first <- struct{}{}:
		defer func() { <-a.first }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return await(ctx, func() bool { return a.memory.TakeAtLeastOnce(bytes) })
}

func await(ctx context.Context, room func() bool) error {
	for !room() {
		select {
		case <-time.After(retryReserve):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Release undoes a reservation, or a part of one.
func (a *Account) Release(bytes int) {
	if bytes != 0 {
		a.memory.Return(bytes)
		a.countForUser(-bytes)
	}
}

// Tight reports whether the account has used up half of its room. Its connections should then stop reading ahead.
func (a *Account) Tight() bool { return a.memory.Tight() }
