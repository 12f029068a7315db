package limit

import (
	"context"
	"sync"
)

// A user is a subject of narrowed tokens. Users share their party's Account as parties share the node: each may hold a fair
// part of its memory, and has one place in each of its lines, however many connections it opens.

// users has those of one party that hold memory, or are waiting.
type users struct {
	mu     sync.Mutex
	byName map[string]*user
}

type user struct {
	held, waiting int
	first         [2]chan struct{} // by line, held by the one connection that waits there
}

// The lines of an Account.
const (
	forMemory = iota
	forTime
)

func (a *Account) partOf(user string) *Account {
	part := *a
	part.user = user
	return &part
}

// change keeps a user only for as long as it holds or waits for something.
func (all *users) change(name string, held, waiting int) *user {
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.byName[name]
	if u == nil {
		u = &user{first: [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}}
		all.byName[name] = u
	}
	if u.held, u.waiting = u.held+held, u.waiting+waiting; u.held == 0 && u.waiting == 0 {
		delete(all.byName, name)
	}
	return u
}

// inTurn runs wait once the user's earlier connections have left a line.
func (a *Account) inTurn(ctx context.Context, line int, wait func() error) error {
	first := a.users.change(a.user, 0, 1).first[line]
	defer a.users.change(a.user, 0, -1)
	select {
	case first <- struct{}{}:
		defer func() { <-first }()
		return wait()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *Account) countForUser(bytes int) {
	if a.user != "" {
		a.users.change(a.user, bytes, 0)
	}
}

// userHasRoom never refuses a user that holds nothing.
func (a *Account) userHasRoom(bytes int) bool {
	if a.user == "" {
		return true
	}
	a.users.mu.Lock()
	defer a.users.mu.Unlock()
	u := a.users.byName[a.user]
	return u == nil || u.held == 0 || fair(int64(u.held+bytes), a.memory.room()-int64(bytes))
}
